package series

import (
	"cmp"
	"slices"
)

// Series that come and go from one scrape to the next have a stretch for every other sample. A day of them takes far
// more memory than their values do, so no reader holds them all at once unless it has reserved that.

// condense rewrites the stretches of a piece's strand in place. Those outside the span only tell how many samples each
// hour has, so they become one for each hour on either side of it.
func (p *piece) condense(present []Stretch) []Stretch {
	kept, hours := present[:0], p.hours
	for _, s := range present {
		for len(hours) > 1 && hours[0].To <= s.From {
			hours = hours[1:]
		}
		if n := len(kept) - 1; n >= 0 && kept[n].From >= hours[0].From && s.To <= hours[0].To && (s.To <= p.shown.From || kept[n].From >= p.shown.To) {
			kept[n].To += s.Len()
		} else {
			kept = append(kept, s)
		}
	}
	return kept
}

// mostStretches is about how many of those in files are gathered at once for a whole day.
const mostStretches = 1 << 20

// gatherInTurn gathers all the lanes of a target, some after others in the order of their series, and calls use after each.
func (s *Samples) gatherInTurn(t *target, use func() error) error {
	var bytes int64
	for i := range t.pieces {
		if p := &t.pieces[i]; p.cursor != nil {
			if err := s.turn(p.cursor); err != nil {
				return err
			}
			if p.cursor.hasMetric {
				bytes += extentOf(&p.cursor.headEnds, p.member).size
			}
		}
	}
	if bytes/2 <= mostStretches { // each takes at least two
		return cmp.Or(s.gather(t, nil), use())
	}
	var names, stretches []int32
	err := s.gather(t, func(name int32) bool {
		if stretches = cover(stretches, name); stretches[name] == 0 {
			names = append(names, name)
		}
		stretches[name] += 1 + int32(len(s.strand.present))
		return false
	})
	slices.SortFunc(names, func(a, b int32) int { return cmp.Compare(s.Series(a), s.Series(b)) })
	turnOf, sum := make([]int, len(stretches)), 0
	for _, name := range names {
		turnOf[name], sum = sum/mostStretches, sum+int(stretches[name])
	}
	for turn := 0; turn*mostStretches < sum && err == nil; turn++ {
		err = cmp.Or(s.gather(t, func(name int32) bool { return turnOf[name] == turn }), use())
	}
	return err
}
