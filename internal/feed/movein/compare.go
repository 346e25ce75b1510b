package movein

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// compared is how many intervals of a source's readings are compared with the old archive, at each end.
const compared = 16

// checkNotMoved refuses to give a machine a name of its own, if the one with its name at another site has readings of the same source in
// the same time, or a hole that a backlog may fill. It may have moved. Once it has such a name, only the very same readings say so.
func (j *job) checkNotMoved(ctx context.Context, m *machine) error {
	if j.Relay.Names.Alike == naming.Distinct || j.Relay.Names.Names[m.given] == m.given {
		return nil
	}
	var saved, alike, different int
	var isAwaited bool
	for _, o := range m.wanted {
		kin := j.rivals(o.of(m), m.elsewhere) // one in another job is another machine's
		for i := 0; i < len(kin) && o.report == ""; i++ {
			voided := listings.VoidedIn(m.elsewhere, kin[i].name)
			err := j.compare(ctx, o, kin[i], func(c comparison) {
				if containsTime(voided, c.time) {
					return
				}
				if saved, different = saved+1, different+c.different; c.same > 0 && c.different == 0 {
					alike++
				}
			})
			if err == nil && !isAwaited && len(m.listed) == 0 {
				isAwaited, err = j.hasOpenHole(ctx, kin[i], o.due, voided)
			}
			if err != nil {
				return err
			}
		}
	}
	if saved == 0 && !isAwaited || len(m.listed) > 0 && (alike == 0 || different > 0) {
		return nil
	}
	return fmt.Errorf("%s is at the site %s here, with readings or a hole in that time, so totals could count it twice: give --site %[2]s for "+
		"the time before it moved, or first move it with lacuna machines change %[1]s --site %[3]s; "+
		"if they are two machines, give --machine-name %[1]s=%[1]s, or --alike distinct for all such",
		m.given, m.elsewhere[len(m.elsewhere)-1].Site, j.Site)
}

// hasOpenHole tells whether readings that would count may still come for a source in a span.
func (j *job) hasOpenHole(ctx context.Context, h *home, span model.Span, voided []model.Span) (bool, error) {
	span = span.Intersect(h.span)
	holes, err := j.holesOf(ctx, h, span)
	return mayFill(holes, span, voided), err
}

// mayFill tells whether a source has a gap or a tail in a span that is neither retracted nor voided.
func mayFill(holes client.Report, span model.Span, voided []model.Span) bool {
	isOpen := func(from, to int64) bool {
		open := span.Intersect(model.Span{From: from, To: to})
		return !open.Empty() && len(model.Subtract([]model.Span{open}, voided)) > 0
	}
	return slices.ContainsFunc(holes.Gaps, func(gap client.Gap) bool { return isOpen(gap.From, gap.To) }) ||
		slices.ContainsFunc(holes.Tails, func(tail client.Tail) bool {
			return !tail.Retracted() && isOpen(tail.From, cmp.Or(tail.To, model.MaxTime))
		})
}

// comparison is that of a saved reading with the old archive's of the very same time, if there is one. It counts the samples that both have.
type comparison struct {
	time            int64
	same, different int
}

func (c *comparison) count(saved, old float64) {
	if saved == old || !scrape.IsKnown(saved) && !scrape.IsKnown(old) {
		c.same++
	} else {
		c.different++
	}
}

func (c *comparison) countAll(saved, old scrape.Scrape) {
	values := map[scrape.Series]float64{}
	savedNames, _ := saved.List.Series() // both lists have been checked
	oldNames, _ := old.List.Series()
	for i, name := range savedNames {
		values[name] = saved.Values[i]
	}
	for i, name := range oldNames {
		if value, has := values[name]; has {
			c.count(value, old.Values[i])
		}
	}
}

// compare goes through the first and the last readings that a source has in an outlet's time.
func (j *job) compare(ctx context.Context, o *outlet, h *home, tell func(comparison)) error {
	all := h.span.Intersect(o.due).Intersect(model.Span{From: max(j.horizon, j.horizons[h.name]), To: j.now})
	holes, err := j.holesOf(ctx, h, model.Span{From: max(all.From, all.To-1), To: all.To})
	for _, tail := range holes.Tails {
		all.To = min(all.To, tail.From)
	}
	if h.End != nil { // it may close with an empty scrape
		all.To = min(all.To, h.span.To-int64(h.Period))
	}
	early := all.From + compared*j.interval
	for _, span := range []model.Span{{From: all.From, To: min(early, all.To)}, {From: max(early, all.To-compared*j.interval), To: all.To}} {
		if err == nil && !span.Empty() {
			err = j.compareIn(ctx, o, h, span, tell)
		}
	}
	return err
}

func (j *job) compareIn(ctx context.Context, o *outlet, h *home, span model.Span, tell func(comparison)) error {
	held, err := j.archive.Readings(ctx, client.Selection{Metric: h.name, Match: client.MatchMachines(h.machine), From: span.From, To: span.To, Scrapes: h.Target != nil})
	if err != nil {
		return err
	}
	var events []event
	switch {
	case (o.life == nil) != (h.Target == nil): // a stream's readings and a target's cannot be compared
	case o.life == nil:
		events, _, err = (&window{task: &task{job: j, stream: o.plain}, wide: span, room: excess * usualWindow}).streamEvents(ctx)
	default:
		err = j.viewAll(ctx, o.life.of, span, func(views []*view) bool {
			events = append(events, j.eventsFor(o, views, h.Target)...)
			return true
		})
	}
	for _, source := range held.Sources {
		for _, run := range source.Runs {
			for i, t := range run.Times {
				c := comparison{time: t}
				if at := slices.IndexFunc(events, func(e event) bool { return e.isWhole() && e.time == t }); at >= 0 && h.Target != nil {
					c.countAll(run.Scrapes[i], events[at].scrape)
				} else if at >= 0 {
					c.count(run.Values[i], events[at].value)
				}
				tell(c)
			}
		}
	}
	return err
}
