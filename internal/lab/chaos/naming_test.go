package chaos

import (
	"fmt"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

const changesAreNamed = "an answer that has changed names a new correction"

// checkNaming compares an answer with the last one to its question. If missing has grown in a cell, or a complete cell has another
// figure, the answer must name a correction that the last one did not. A reversal shows by its void being gone.
func (f *federation) checkNaming(q client.Query, a *client.Answer) error {
	key := fmt.Sprint(describe(q), " step=", q.Step, " from ", clock(q.From))
	was, asked := f.answered[key]
	if f.upgrading { // which records no late descriptions
		return nil
	}
	f.answered[key] = answered{q.To, a}
	if !asked || len(a.Series) == 0 || hasOtherThan(a.Corrections, was.Corrections, "") || hasOtherThan(was.Corrections, a.Corrections, wire.Voided) {
		return nil
	}
	nameOf := func(s *client.Series) string {
		return groupName(q, func(label string) string { return s.Labels[label] })
	}
	earlier, hadUnseen := map[string]*client.Series{}, false
	for i := range was.Series {
		earlier[nameOf(&was.Series[i])], hadUnseen = &was.Series[i], hadUnseen || was.Series[i].Unseen
	}
	for i := range a.Series {
		series, before := &a.Series[i], earlier[nameOf(&a.Series[i])]
		for k := range int((min(q.To, was.to) - q.From) / int64(q.Step)) {
			c := cellOf(series, k)
			c.inventory = a.Inventory
			switch {
			case before == nil && (hadUnseen || c.missing == 0 && (c.observed == 0 || math.IsNaN(c.observed))):
			case before == nil:
				return breaks(changesAreNamed, "%s lacked the group %q, and has %+v in step %d; both name %v", key, nameOf(series), c, k, a.Corrections)
			case c.isSurpriseAfter(cellOf(before, k)):
				return breaks(changesAreNamed, "%s had %+v in step %d of %q at version %d, and has %+v; both name %v",
					key, cellOf(before, k), k, nameOf(series), was.Inventory, c, a.Corrections)
			}
		}
	}
	return nil
}

// answered is the last answer to a question, which ended at a time.
type answered struct {
	to int64
	*client.Answer
}

// hasOtherThan tells whether some corrections have one of a kind, or of any if that is empty, which others lack.
func hasOtherThan(some, others []client.Correction, kind wire.CorrectionKind) bool {
	return slices.ContainsFunc(some, func(c client.Correction) bool {
		return (kind == "" || c.Kind == kind) && !slices.ContainsFunc(others, func(other client.Correction) bool { return other.ID == c.ID })
	})
}

func (c cell) isSurpriseAfter(was cell) bool {
	isSame := near(c.observed, was.observed) || math.IsNaN(c.observed) && math.IsNaN(was.observed)
	return c.missing > was.missing || was.missing == 0 && !isSame
}
