package movein

import (
	"context"
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/model"
)

// compared is how many intervals of a namesake's readings are compared with the old archive.
const compared = 16

// checkNotMoved refuses to give a machine a name of its own, if the one with its name at another site has the very readings of the
// old archive. That is then the same machine, and the archive has yet to hear that it has moved.
func (j *job) checkNotMoved(ctx context.Context, m *machine) error {
	if len(m.listed) > 0 || j.Relay.Names.Alike == naming.Distinct {
		return nil
	}
	var same, different int
	for _, o := range m.wanted {
		kin, _ := j.kin(o.of(m), m.elsewhere) // one in another job is another machine's
		for i := 0; i < len(kin) && o.report == ""; i++ {
			err := j.compare(ctx, o, kin[i], func(isSame bool) {
				if isSame {
					same++
				} else {
					different++
				}
			})
			if err != nil {
				return err
			}
		}
	}
	if same == 0 || different > 0 {
		return nil
	}
	return fmt.Errorf("%s is at the site %s here, with the readings of the old archive, so totals would count it twice: give --site %[2]s for "+
		"the time before it moved, or first move it with lacuna machines change %[1]s --site %[3]s; if they are two machines, give --alike distinct",
		m.given, m.elsewhere[len(m.elsewhere)-1].Site, j.Site)
}

// compare tells for each of a source's last readings, if the old archive has one of that very time, whether they are the same.
func (j *job) compare(ctx context.Context, o *outlet, h *home, tell func(isSame bool)) error {
	span := h.span.Intersect(o.due).Intersect(model.Span{From: max(j.horizon, j.horizons[h.name]), To: j.now})
	holes, err := j.holesOf(ctx, h, model.Span{From: max(span.From, span.To-1), To: span.To})
	for _, tail := range holes.Tails {
		span.To = min(span.To, tail.From)
	}
	if span.From = max(span.From, span.To-compared*j.interval); err != nil || span.Empty() {
		return err
	}
	held, err := j.archive.Readings(ctx, client.Selection{Metric: h.name, Match: client.MatchMachines(h.machine), From: span.From, To: span.To, Scrapes: h.Target != nil})
	if err != nil {
		return err
	}
	var events []event
	if o.life == nil {
		events, _, err = (&window{task: &task{job: j, stream: o.plain}, wide: span, room: excess * usualWindow}).streamEvents(ctx)
	} else {
		err = j.viewAll(ctx, o.life.of, span, func(views []*view) bool {
			events = append(events, j.eventsFor(o, views, h.Target)...)
			return true
		})
	}
	for _, source := range held.Sources {
		for _, run := range source.Runs {
			for _, e := range wholeOnes(events) {
				if i := slices.Index(run.Times, e.time); i >= 0 && h.Target != nil {
					tell(slices.Equal(run.Scrapes[i].Values, e.scrape.Values))
				} else if i >= 0 {
					tell(run.Values[i] == e.value)
				}
			}
		}
	}
	return err
}
