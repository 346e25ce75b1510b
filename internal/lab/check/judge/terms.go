package judge

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// mover is a machine that begins new terms, as far as its events have been read. They come one at a
// time. Near a seam bounds need not be the tightest, so answers are held to the truth alone.
type mover struct {
	terms []term
	// taken is every reading, and saved those that were acknowledged. Both are in order.
	taken, saved []atom
	// writes are those that were acknowledged.
	writes []*record.Event
}

// term is a mover's one stream from a seam to the next.
type term struct {
	source
	site string
	end  int64
}

func (j *judge) checkMovers(events []*record.Event) {
	movers := map[string]*mover{}
	for _, e := range events {
		if movers[e.Mover] == nil {
			movers[e.Mover] = &mover{}
		}
		switch m := movers[e.Mover]; {
		case e.Kind == record.Restored:
			j.checkRestoredMover(e, m)
		case e.Kind != record.Taken && !e.Decided(): // It is sent again before anything else is.
		case e.Kind != record.Taken && (e.Status != 200 || e.Malformed != ""):
			j.fail(Terms, e, "a sound request got %d: %s", e.Status, cmp.Or(e.Malformed, e.Error, firstRefusal(e)))
		case e.Kind == record.Declare:
			j.count(Terms, "terms", 1)
			m.begin(e.Declaration.Machines[0])
		case len(m.terms) == 0:
			j.fail(Terms, e, "%s was never declared", e.Mover)
		case e.Write != nil:
			m.note(e)
		case e.Kind == record.Query:
			j.checkMoverAnswer(e, m)
		}
	}
}

func firstRefusal(e *record.Event) string {
	if e.Result == nil || len(e.Result.Refused) == 0 {
		return ""
	}
	return e.Result.Refused[0].Message
}

func (m *mover) begin(d client.Machine) {
	t := term{site: d.Site, end: forever}
	t.start = *cmp.Or(d.Since, d.Start, new(int64))
	for _, stream := range d.Streams {
		t.period, t.hold = max(1, int64(stream.Period)), int64(stream.Hold)
	}
	if len(m.terms) > 0 {
		m.terms[len(m.terms)-1].end = t.start
	}
	m.terms = append(m.terms, t)
}

func (m *mover) note(e *record.Event) {
	add := func(all, more []atom) []atom {
		return slices.Compact(slices.SortedFunc(slices.Values(append(all, more...)), compareAtoms))
	}
	if e.Kind == record.Write {
		m.writes = append(m.writes, e)
	}
	for _, r := range e.Write.Runs {
		atoms := m.terms[0].runAtoms(r)
		if m.taken = add(m.taken, atoms); e.Kind == record.Write {
			m.saved = add(m.saved, atoms)
		}
	}
}

// termFigures returns the cells of a group of terms, if the given readings were all that there are.
func termFigures(terms []term, readings []atom, q *client.Query) []cell {
	edges := bucketEdges(q)
	var views []*view
	var starts []int64
	var all source
	for _, t := range terms {
		t.truth = between(readings, t.start, t.end)
		all.truth = append(all.truth, t.truth...)
		v := t.trueView(q, edges)
		if q.Then != "" {
			// A hold stops where the next term begins.
			known := slices.DeleteFunc(v.levels.known, func(s step) bool { return s.from >= t.end })
			v.levels.known = append(known, step{from: max(t.end, q.From)})
		}
		views, starts = append(views, v), append(starts, t.start)
	}
	// A machine's terms in one group reduce as one source.
	cells := all.cells(all.truth, nil, limitsOf(client.Stream{}), cmp.Or(q.Over, "count"), edges)
	if q.Then == "" {
		for i := range cells {
			cells[i] = combine([]*cell{&cells[i]}, q.Across)
		}
		return cells
	}
	levels := levelFigures(views, starts, q, edges)
	for i := range levels {
		levels[i].Stored = cells[i].Stored
	}
	return levels
}

func (j *judge) checkMoverAnswer(e *record.Event, m *mover) {
	groups := map[string][]term{}
	for _, t := range m.terms {
		key := groupKey(e.Query.By, map[string]string{"site": t.site})
		groups[key] = append(groups[key], t)
	}
	if len(e.Answer.Series) != len(groups) {
		j.fail(Terms, e, "there are %d series, for %d groups of terms", len(e.Answer.Series), len(groups))
		return
	}
	for _, s := range e.Answer.Series {
		key := groupKey(e.Query.By, s.Labels)
		if groups[key] == nil || !fits(&s, e.Query) {
			j.fail(Terms, e, "series %q has no term, or does not have a cell for each bucket", key)
			return
		}
		g := group{e: e, got: &s}
		truth, saved := termFigures(groups[key], m.taken, e.Query), termFigures(groups[key], m.saved, e.Query)
		j.count(Terms, "cells against the true value", len(truth))
		for i, want := range truth {
			got, magnitude := g.cell(i), max(want.magnitude, saved[i].magnitude)
			switch said := fmt.Sprintf("group %q, bucket %d: %v", key, i, got); {
			case got.Stored != saved[i].Stored || got.Missing < want.Stored-got.Stored:
				j.fail(Terms, e, "%s, but %d readings are saved of %d", said, saved[i].Stored, want.Stored)
			case !within(want, got, magnitude) || !g.coherent(got, magnitude):
				j.fail(Terms, e, "%s, but the true value is %v", said, want.observed)
			case !same(got.observed, saved[i].observed, magnitude) && (got.Missing == 0 || !math.IsNaN(got.observed)):
				j.fail(Terms, e, "%s, but the saved readings give %v", said, saved[i].observed)
			default:
				continue
			}
			return
		}
	}
}
