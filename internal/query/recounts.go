package query

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A node of the last release asks the replicas a second time about a complete cell whose terms have cancelled, since its
// own sums leave bounds that differ. This program's sums would not fit its terms. So it has that node ask itself, or
// keep those bounds, which are true, or else sends levels in which nothing is added up. No node asks once
// [placement.ToldFeatures] are on.
const methodRecount, methodWhole = "query.recount", "query.whole"

// recountRequest names some buckets of the groups of some machines.
type recountRequest struct {
	Doubts []doubt
	Scan   scanRequest
}

type doubt struct {
	Machine uint32
	Buckets []int
}

func (r *recountRequest) code(c *coder) {
	codeList(c, &r.Doubts, func(c *coder, d *doubt) {
		codeNumber(c, &d.Machine)
		codeList(c, &d.Buckets, codeNumber)
	})
	r.Scan.code(c)
}

// serveWhole declines a shortcut. The asker then goes on to a recount.
func (e *Service) serveWhole(context.Context, string, []byte) ([]byte, error) {
	return nil, wire.TooLargef("this node does not look for whole readings")
}

var errNoRecount = errors.New("this node is upgraded, and the one that was asked is not: ask an upgraded node")

func (e *Service) serveRecount(ctx context.Context, from string, payload []byte) ([]byte, error) {
	var r request
	var body recountRequest
	if _, err := decode(payload, &r, &body); err != nil {
		return nil, err
	}
	q, shards := &body.Scan.Question, e.Inventory.Current().Shards
	askerLacks := func(shard int) bool { return shard >= len(shards) || !slices.Contains(shards[shard].Holders(), from) }
	if !slices.ContainsFunc(r.Shards, askerLacks) {
		return nil, errNoRecount
	}
	if q.Level && q.Across.Picks() { // the asker cannot take an infinite one
		return e.scanWith(ctx, from, &r, &body.Scan, func(ctx context.Context, q *scan.Question, in *scan.Input) ([]byte, error) {
			return e.extremeLevels(ctx, q, in, body.Doubts)
		})
	}
	reply := encode(&replyHead{revision: r.Revision})
	for _, d := range body.Doubts {
		for _, bucket := range d.Buckets {
			reply = subanswer.AppendShare(reply, d.Machine, bucket, func(b []byte) []byte { return appendInfiniteCell(b, q.Across) })
		}
	}
	return reply, nil
}

// extremeLevels scans each group in doubt by itself, as part of a larger one, and replies with the steps of its level.
func (e *Service) extremeLevels(ctx context.Context, q *scan.Question, in *scan.Input, doubts []doubt) ([]byte, error) {
	one, groups, reply := *q, selectedByGroup(q, in.Selected), slices.Clone(in.Prefix)
	one.By, one.CellsOnly, in.Sole, in.Prefix = nil, true, false, nil
	for _, d := range doubts {
		in.Selected = groups[string(q.AppendKey(nil, in.Inventory.MachineByID(d.Machine)))]
		if len(in.Selected) == 0 {
			continue
		}
		scanned, err := e.scanner.Scan(ctx, &one, in)
		if err != nil {
			return nil, err
		}
		err = e.Run(ctx, sched.Single(in.Asker, time.Duration(len(scanned))*byteCost, func() (err error) {
			reply, err = appendExtremeLevels(reply, q, d, scanned, in.Memory)
			return err
		}))
		if err != nil {
			return nil, err
		}
	}
	return reply, nil
}

func selectedByGroup(q *scan.Question, all []catalog.Selected) map[string][]catalog.Selected {
	groups := map[string][]catalog.Selected{}
	for _, selected := range all {
		sources := map[string][]catalog.Source{}
		for _, source := range selected.Sources {
			key := string(q.AppendKey(nil, source.Machine))
			sources[key] = append(sources[key], source)
		}
		selected.Whole = selected.Whole && len(sources) == 1
		for key := range sources {
			selected.Sources = sources[key]
			groups[key] = append(groups[key], selected)
		}
	}
	return groups
}

// appendExtremeLevels appends a share for each bucket in doubt. After its start, it has a term for each step of the level.
func appendExtremeLevels(b []byte, q *scan.Question, d doubt, scanned []byte, held *memory.Reservation) ([]byte, error) {
	var set subanswer.Set
	if err := set.Decode(scanned); err != nil {
		return nil, err
	}
	var share level.Share
	for _, g := range set.Groups {
		first, end := int(g.First), min(int(g.First)+subanswer.Stretch, q.Buckets)
		share.Reset(q.Cut(first, end), q.LevelReduction(), nil)
		if err := share.ReceiveRounded(g.Data); err != nil {
			return nil, err
		}
		var merger level.Merger
		from, _ := slices.BinarySearch(d.Buckets, first)
		to, _ := slices.BinarySearch(d.Buckets, end)
		for _, bucket := range d.Buckets[from:to] {
			before := len(b)
			b = subanswer.AppendShare(b, d.Machine, bucket, func(b []byte) []byte {
				b = binary.AppendUvarint(b, 0)
				for lasts, extreme := range share.Picked(&merger, q.Bucket(bucket)) {
					b = appendTerm(b, uint64(lasts.From), uint64(lasts.To), extreme, 0)
				}
				return b
			})
			if err := held.TryGrow(2 * int64(len(b)-before)); err != nil {
				return nil, err
			}
		}
	}
	return b, nil
}

// appendTerm appends a key, a count of 1, and two lists of one float: a small one or the extreme, and one that counts 2⁶⁴ times.
func appendTerm(b []byte, from, to uint64, small, large float64) []byte {
	b = append(binary.AppendUvarint(binary.AppendUvarint(b, from), to), 1)
	for _, f := range [...]float64{small, large} {
		b = binary.LittleEndian.AppendUint64(append(b, 1), math.Float64bits(f))
	}
	return b
}

// appendInfiniteCell appends a share that puts a recounted cell beyond the range of float64, where the asker leaves the
// cell as it was. After its start, it has one term by weight and one by time.
func appendInfiniteCell(b []byte, across model.Across) []byte {
	extreme := math.Inf(1)
	if across == model.AcrossMin {
		extreme = math.Inf(-1)
	} else if across != model.AcrossMax {
		extreme = 0
	}
	b = appendTerm(binary.AppendUvarint(b, model.Forever), 1, 1, extreme, 0x1p1012)
	return appendTerm(b, 0, model.Forever, extreme, 0x1p1012)
}
