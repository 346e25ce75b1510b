package tile

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Edge is a time inside a slot.
type Edge struct{ Slot, Offset int64 }

// PaneSums is what the readings of a group are added to.
type PaneSums struct {
	// Sums has their sum in each pane, unless it is empty in every group. Stored has their number in the pane
	// before each cut, and Early in each edge's slot before it.
	Sums          []exact.Sum
	Stored, Early []int64
}

// Panes adds up, from pages and runs in any order, the readings of groups of sources between cuts at whole
// slots. A [Table] would keep the sources apart, which for a few groups takes several times as long.
// It is complete after Finish, and reuses its memory.
type Panes struct {
	// Stored has each column's number of readings in the span.
	Stored [MaxColumns]int64
	// Unsuited tells that some readings lie in a form that only a table adds quickly. The sums then lack them.
	Unsuited bool

	grouper
	span   model.Span
	period int64
	cuts   []int64
	edges  []Edge
	out    []PaneSums
	summed bool // or only counted
	walk   *paneWalk
}

// Reset prepares for the readings in a span. The cuts are rising slots, the first and the last of which bound
// those that overlap it. The slot of each edge is a pane of its own, and an end of the span that lies inside
// a slot is an edge. Groups has the index in out for each column, or -1 for one that is left out. The others
// must have that period.
func (s *Panes) Reset(span model.Span, period int64, cuts []int64, edges []Edge, groups []int, out []PaneSums) {
	s.span, s.period, s.cuts, s.edges, s.out, s.summed = span, period, cuts, edges, out, len(out[0].Sums) > 0
	s.setGroups(groups)
	clear(s.Stored[:len(groups)])
	if s.Unsuited = false; s.walk == nil {
		s.walk = new(paneWalk)
	}
	s.walk.forget()
}

// Span returns the time of all the panes.
func (s *Panes) Span() model.Span { return s.span.Whole(s.period) }

// Cuts tells whether a span lies in more than one pane.
func (s *Panes) Cuts(span model.Span) bool {
	next := s.cutAfter(span.From / s.period)
	return next < len(s.cuts) && s.cuts[next]*s.period < span.To
}

// cutAfter returns the index of the first cut after the beginning of a slot.
func (s *Panes) cutAfter(slot int64) int {
	i, _ := slices.BinarySearch(s.cuts, slot+1)
	return i
}

// edgeFrom returns the index of the first edge in or after a slot.
func (s *Panes) edgeFrom(slot int64) int {
	i, _ := slices.BinarySearchFunc(s.edges, slot, func(e Edge, slot int64) int { return cmp.Compare(e.Slot, slot) })
	return i
}

// AddRun adds a run of the source of some column.
func (s *Panes) AddRun(column int, f *model.Fact) {
	if s.groups[column] < 0 {
		return
	}
	s.Stored[column] += int64(f.Before(s.span.To) - f.Before(s.span.From))
	out, first := &s.out[s.groups[column]], f.Time/s.period
	cut, e := max(s.cutAfter(first), 1), s.edgeFrom(first)
	for i := f.Before(s.cuts[cut-1] * s.period); i < f.Len() && cut < len(s.cuts); cut++ {
		j := f.Before(s.cuts[cut] * s.period)
		for ; e < len(s.edges) && s.edges[e].Slot < s.cuts[cut]; e++ {
			if i < j && f.At(i) < s.edges[e].Slot*s.period+s.edges[e].Offset {
				out.Early[e]++
			}
		}
		if out.Stored[cut] += int64(j - i); s.summed && i < j {
			out.Sums[cut-1] = out.Sums[cut-1].Add(exact.Total(f.Values[i:j]))
		}
		i = j
	}
}

// AddPage adds the wanted lanes of a page. The columns must stay as they are until Finish. It loads no block
// that lies within one pane, except loose ones for their sums.
func (s *Panes) AddPage(p *Page, blocks Blocks, columns *Columns) error {
	g, span := s.groupingOf(columns), s.Span()
	for i := range p.blocks {
		h := &p.blocks[i]
		if h.lanes&g.wanted == 0 || h.span().Intersect(span).Empty() {
			continue
		}
		first, last := h.first/s.period, h.last/s.period
		v := paneVisit{head: h, grouping: g, directory: p.data, cut: s.cutAfter(first)}
		whole := v.cut > 0 && s.cuts[v.cut] > last && first < last // a single slot may have an edge
		switch {

		case h.largeBases || !whole && h.loose == nil && (h.width != s.period || h.start%s.period != 0):
			s.Unsuited = true
			return nil
		case !whole || h.loose != nil && s.summed:
			var err error
			if v.block, err = blocks.Block(i); err != nil {
				return err
			}
		}
		switch {
		case h.loose == nil:
			s.walk.add(s, v)
		case whole:
			s.addWholeLoose(&v)
		default:
			(&queued{head: h, block: v.block, columns: columns, lanes: g.wanted}).eachLoose(s.AddRun)
		}
	}
	s.walk.run(s, 2*blocksAhead)
	return nil
}

// Finish adds what is left of the pages.
func (s *Panes) Finish() {
	s.walk.run(s, 0)
	s.forgetGroupings()
}

// addWholeLoose adds a loose block to one pane.
func (s *Panes) addWholeLoose(v *paneVisit) {
	for lanes := v.head.lanes & v.wanted; lanes != 0; lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(lanes)
		l, column := &v.head.loose[v.head.rank(lane)], v.of[lane]
		out := &s.out[s.groups[column]]
		s.Stored[column] += int64(l.count)
		if out.Stored[v.cut] += int64(l.count); s.summed {
			out.Sums[v.cut-1] = out.Sums[v.cut-1].Add(v.block.looseSum(v.head.rank(lane)))
		}
	}
}
