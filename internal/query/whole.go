package query

import (
	"context"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/query/recount"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Whole readings give a cell a value that is a fraction with a limited denominator. If its bounds are too close for two
// such fractions and have a whole number between them, that is its value. So before any recount, the replicas are
// asked whether such cells have only whole readings. That is quicker, and needs no memory.
// The same look settles a cell of 0 with no positive reading, since nothing in it can cancel.

// checkedInOne is how many readings can be checked with the work of recounting one.
const checkedInOne = 10

// settleAlone makes those complete cells exact in which nothing was added up, since their group is one source.
func (m *merger) settleAlone(r *recounter) error {
	if m.SumsOverTime() {
		return nil
	}
	return m.settle(r, func(c *doubted) bool { return c.sources == 1 }, func(v float64) float64 { return v })
}

// settleWhole makes those complete cells exact to which the kind of their readings leaves only one value.
func (m *merger) settleWhole(ctx context.Context, r *recounter) error {
	doubts, work, err := m.doubts(r.spread, func(c *doubted) bool { return c.Observed == 0 || m.pinned(c) })
	if work /= checkedInOne; len(doubts) == 0 || work > mostRecounted || err != nil {
		return err
	}
	return m.askAgain(ctx, r, methodWhole, doubts, work, func(parts []subanswer.Group) error {
		kinds := map[uint32]recount.Kind{}
		for _, part := range parts {
			if _, seen := kinds[part.Machine]; !seen {
				kinds[part.Machine] = recount.EveryKind
			}
			kinds[part.Machine] &= recount.ReadKind(part.Data)
		}
		return m.settle(r, func(c *doubted) bool {
			kind := kinds[c.group]
			return kind&recount.Whole != 0 && m.pinned(c) || kind&recount.NotPositive != 0 && c.Observed == 0
		}, math.Round)
	})
}

// pinned tells whether a cell's value is the whole number nearest to its figure, if its readings are whole.
func (m *merger) pinned(c *doubted) bool {
	denominator := int64(1) // at most
	switch {
	case m.Level && m.Then == model.ThenAvg:
		denominator = m.Width
	case m.Level && m.Then == model.ThenIntegral:
		denominator = 1000
	case !m.Level && m.Over == model.OverAvg:
		denominator = c.stored
		if m.Across.Sums() && !m.ByMachine() { // each machine's mean has a denominator of its own
			return false
		}
	}
	if m.Across == model.AcrossAvg && !m.ByMachine() {
		if denominator > 1 { // likewise each instant's
			return false
		}
		denominator = c.sources
	}
	n := math.Round(c.Observed)
	return c.Lower <= n && n <= c.Upper && (c.Upper-c.Lower)*float64(denominator) < 0.25
}

// settle gives some of the complete cells whose bounds differ a value that follows from their figure.
func (m *merger) settle(r *recounter, wanted func(*doubted) bool, value func(float64) float64) error {
	doubts, _, err := m.doubts(r.spread, func(c *doubted) bool { return !math.IsInf(c.Observed, 0) && wanted(c) })
	if err != nil {
		return err
	}
	buckets := map[uint32][]int{}
	for _, d := range doubts {
		buckets[d.Machine] = d.Buckets
	}
	var cells wire.Series
	var left []int
	for k := range m.received.Groups {
		g := &m.received.Groups[k]
		if g.First == 0 {
			left = buckets[g.Machine]
		}
		n, _ := slices.BinarySearch(left, int(g.First)+subanswer.Stretch)
		if n == 0 {
			continue
		}
		if err := m.readColumns(&cells, g); err != nil {
			return err
		}
		for _, bucket := range left[:n] {
			i := bucket - int(g.First)
			v := value(cells.Observed[i]) + 0 // not -0
			cells.Observed[i], cells.Lower[i], cells.Upper[i] = v, v, v
		}
		g.Data, left = subanswer.AppendColumns(nil, &cells), left[n:]
	}
	return nil
}
