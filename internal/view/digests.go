package view

import (
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
)

// AddDigests adds, to a checksum for each of some blocks that fill the span, all that can still change an answer about that block
// while the inventory stays the same: the holes that it rests on, and the limits that readings have broken. Readings come only
// into holes. The sums are the same on every replica with the same facts, however the sources are shared among them.
func (p *Pending) AddDigests(shard Shard, digests []uint64) error {
	length := p.Span.Length() / int64(len(digests))
	blocks := model.Grid{Span: p.Span, Step: length, Width: length, Buckets: len(digests)}
	return p.read(shard, p.Sources, func(r *Reader, sources []catalog.Source) error {
		var holes []model.Hole
		var ofAll [1]uint64
		for i := range sources {
			s := &sources[i]
			holes = r.Sources[i].Holes(holes[:0], p.window(s))
			for _, h := range holes {
				p.addHole(digests, &blocks, s, h)
			}
			if s.Target == nil {
				ofAll[0] += digestOfLimits(r, i, s)
			}
			err := p.eachEarlier(r, i, s, func(earlier *Pending) error {
				if earlier.Span.Empty() {
					return nil
				}
				return earlier.AddDigests(shard, ofAll[:])
			})
			if err != nil {
				return err
			}
		}
		for i := range digests {
			digests[i] += ofAll[0]
		}
		return nil
	})
}

// addHole adds a hole to the blocks that rest on it. A tail counts only with its part in each, since its beginning moves on.
func (p *Pending) addHole(digests []uint64, blocks *model.Grid, s *catalog.Source, h model.Hole) {
	reach := p.reachOf(s)
	first, end := blocks.Overlapping(model.Span{From: h.From, To: min(h.To, p.Span.To) + reach})
	for i := first; i < end; i++ {
		part, block := h.Span(), blocks.Bucket(i)
		if h.IsTail() {
			part = part.Intersect(model.Span{From: block.From - reach, To: block.To})
		}
		digests[i] += hashOf(int64(s.ID), part.From, part.To, h.Count)
	}
}

func digestOfLimits(r *Reader, i int, s *catalog.Source) uint64 {
	limits, broken := s.Limits(r.Extremes(i))
	if !broken {
		return 0
	}
	return hashOf(int64(s.ID), int64(math.Float64bits(limits.Min)), int64(math.Float64bits(limits.Max)))
}

func hashOf(numbers ...int64) uint64 {
	b := make([]byte, 0, 48)
	for _, n := range numbers {
		b = binary.LittleEndian.AppendUint64(b, uint64(n))
	}
	return xxh3.Hash(b)
}
