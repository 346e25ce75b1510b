package scan

import "github.com/lacuna-archive/lacuna/model"

// When a site is cut off, and until its backlog is in, the same buckets lie wholly within a hole of
// source after source. There the sources differ only in period and limits, so those that are alike
// are counted, and folded in one pass.

// silence is what such sources have in common. Their hole is a tail, or a gap that fills its slots.
type silence struct {
	row    uint8
	tail   bool
	period int64
	limits model.Limits
}

// shortSilence is the most buckets that are not worth sharing.
const shortSilence = 3

// silences counts the silent sources of each kind in each bucket of a grid.
type silences struct {
	// starts has each kind's place in changes, which says by how much its count differs from the
	// bucket before.
	starts  map[silence]int
	changes []int32
}

func (n *silences) reset() {
	clear(n.starts)
	n.changes = n.changes[:0]
}

// note sets aside the buckets from..to-1 that lie wholly in a source's hole, among those from first to end-1,
// if they are worth sharing.
func (n *silences) note(g *model.Grid, first, end int, s *source, row uint8, h *model.Hole) (from, to int) {
	if h.To-h.From <= shortSilence*g.Step && h.To < g.To || !h.IsTail() && h.Count*s.Period != h.To-h.From {
		return 0, 0
	}
	if from, to = int((max(h.From-g.From, 0)+g.Step-1)/g.Step), g.Buckets; h.To < g.To {
		to = g.FirstAfter(h.To)
	}
	if from, to = max(from, first), min(to, end); to-from <= shortSilence {
		return 0, 0
	}
	kind := silence{row, h.IsTail(), s.Period, s.limits}
	start, known := n.starts[kind]
	if !known {
		if n.starts == nil {
			n.starts = map[silence]int{}
		}
		start, n.changes = len(n.changes), append(n.changes, make([]int32, g.Buckets+1)...)
		n.starts[kind] = start
	}
	n.changes[start+from]++
	n.changes[start+to]--
	return from, to
}

// allSilent sets some sources aside whole, if nothing is known of any of them.
func (f *folder) allSilent(sources []source, rows []uint8) bool {
	g := &f.grid
	for i := range sources {
		if s := &sources[i]; max(s.Start, s.Timeline.Tail().From) > g.From || s.End < g.To || !s.Plain() ||
			g.Buckets <= shortSilence {
			return false
		}
	}
	for i := range sources {
		f.silences.note(g, 0, g.Buckets, &sources[i], rows[i], &model.Hole{To: model.Forever})
	}
	return true
}

// addSilences adds the buckets that were set aside.
func (f *folder) addSilences() {
	for k, start := range f.silences.starts {
		var sources int32
		for i, change := range f.silences.changes[start:][:f.grid.Buckets] {
			if sources += change; sources == 0 {
				continue
			}
			slots := model.SlotsOf(f.grid.Bucket(i), k.period)
			b := model.Bucket{Missing: slots.Touch, AtLeast: slots.Inside}
			if k.tail {
				b.AtLeast, b.InTail = 0, slots.Touch
			}
			f.AddAbsent(f.cell(k.row, i), &b, k.limits, sources)
		}
	}
}
