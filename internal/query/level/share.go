package level

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// CellSize is the memory that a cell of a share takes.
const CellSize = int64(unsafe.Sizeof(model.LevelCell{}))

// Share is what some of a group's sources give to some buckets. Shares of disjoint sources add up.
type Share struct {
	model.LevelRow
	// Start is the earliest start of the sources.
	Start int64
	// Walked takes the sources that are read reading by reading, if the question is not additive.
	// The shares of a group's tasks have one in common.
	Walked *Walked
	tracks []Track
	// reduced tells that the cells have their figures already, though the question is not additive.
	reduced bool
}

// Walked is the level of the sources that have no totals. It is safe for concurrent use.
type Walked struct {
	mu     sync.Mutex
	curves Curves
	bytes  int64
}

// Release frees the curves, once no share needs them, and returns the memory that they took.
func (w *Walked) Release() (bytes int64) {
	w.curves.release()
	bytes, w.bytes = w.bytes, 0
	return bytes
}

func (w *Walked) add(c *curve) (grown int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	grown = w.curves.add(c)
	w.bytes += grown
	return grown
}

// Reset empties the share for some buckets. It keeps its memory.
func (s *Share) Reset(grid model.Grid, r model.LevelReduction, walked *Walked) {
	s.Forget()
	s.Grid, s.LevelReduction, s.Cells = grid, r, zeroed(s.Cells, grid.Buckets)
	s.Start, s.Walked, s.reduced, s.Large, s.Slack = model.Forever, walked, false, nil, nil
}

// Forget lets go of the tracks, so that a share that waits to be used again holds only its own memory.
func (s *Share) Forget() {
	clear(s.tracks)
	s.Walked, s.tracks = nil, s.tracks[:0]
}

// Add adds the sources of another share, which has the same buckets and the same Walked.
func (s *Share) Add(o *Share) {
	for i := range s.Cells {
		s.Cells[i].Add(&o.Cells[i])
	}
	for i, f := range o.Large {
		s.AddLarge(i, f)
	}
	for i, slack := range o.Slack {
		s.Slacken(i, slack)
	}
	s.Start, s.tracks = min(s.Start, o.Start), append(s.tracks, o.tracks...)
}

func (s *Share) allTracks() []Track {
	if s.Walked == nil || len(s.Walked.curves.pieces) == 0 {
		return s.tracks
	}
	return append(slices.Clip(s.tracks), &s.Walked.curves)
}

// slackFollows stands where a share's start does, and is more than that can be.
const slackFollows = 1 << 63

// Append appends the share for another node: any slack, its start, its cells, any large parts of those, and, if the
// question is not additive, its level. It stops early once b has over limit bytes.
func (s *Share) Append(b []byte, m *Merger, limit int64) []byte {
	if s.Slack != nil {
		b = binary.AppendUvarint(b, slackFollows)
	}
	for _, slack := range s.Slack {
		b = binary.LittleEndian.AppendUint64(b, math.Float64bits(slack))
	}
	b = binary.AppendUvarint(b, uint64(s.Start))
	additive := s.Additive()
	for i := range s.Cells {
		c := &s.Cells[i]
		stored := c.Stored << 1
		if c.Seen {
			stored++
		}
		for _, v := range [...]int64{stored, c.Missing, c.InTail, c.Alive, c.Holed} {
			b = binary.AppendUvarint(b, uint64(v))
		}
		for _, f := range [...]float64{c.Observed, c.Lower, c.Upper} {
			if additive {
				b = binary.LittleEndian.AppendUint64(b, math.Float64bits(f))
			}
		}
	}
	for _, large := range s.Large {
		for _, f := range [...]float64{large.Observed, large.Lower, large.Upper} {
			b = binary.LittleEndian.AppendUint64(b, math.Float64bits(f))
		}
	}
	m.reset(s)
	defer m.close()
	for at := s.From; !additive && at < s.To && int64(len(b)) <= limit; at = m.curve.To {
		m.seek(at)
		b = appendCurve(b, m.curve)
	}
	return b
}

// Receive adds a share that another node appended for the same buckets. It keeps the bytes.
func (s *Share) Receive(data []byte) error {
	r, additive := codec.Reader{B: data}, s.Additive()
	number := func() int64 { return int64(r.Uvarint()) }
	figure := func() float64 { return math.Float64frombits(r.Uint64()) }
	start := r.Uvarint()
	if start == slackFollows {
		for i := range s.Cells {
			s.Slacken(i, figure())
		}
		start = r.Uvarint()
	}
	s.Start = min(s.Start, int64(start))
	for i := range s.Cells {
		c := model.LevelCell{Stored: number(), Missing: number(), InTail: number(), Alive: number(), Holed: number()}
		if c.Stored, c.Seen = c.Stored>>1, c.Stored&1 != 0; additive {
			c.Observed, c.Lower, c.Upper = figure(), figure(), figure()
		}
		s.Cells[i].Add(&c)
	}
	for i, large := 0, additive && len(r.B) > 0; large && i < len(s.Cells); i++ {
		s.AddLarge(i, model.Figures{Observed: figure(), Lower: figure(), Upper: figure()})
	}
	if !additive {
		s.tracks = append(s.tracks, receive(&r, s.Span))
	}
	if len(r.B) > 0 {
		r.Fail()
	}
	return r.Err()
}

// Finish turns the cells of a share that has the whole group into the result.
func (s *Share) Finish(m *Merger) error {
	if s.reduced {
		kept := func(span model.Span) model.Figures { return s.Cells[s.FirstAfter(span.From)].Figures }
		s.LevelRow.Finish(s.Start, kept)
		return nil
	}
	m.reset(s)
	defer m.close()
	s.LevelRow.Finish(s.Start, m.figures)
	large, refusal := m.Budget.end()
	if large {
		m.levels, m.reducer = [3]levels{}, model.Reducer{}
	}
	if refusal != nil {
		return refusal
	}
	for _, t := range s.tracks {
		if r, ok := t.(*received); ok && r.damage != nil {
			return r.damage
		}
	}
	return nil
}
