package backup

import (
	"context"
	"fmt"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A spool may have sent some of the backup's readings to a stand-in. It has retracted their time under its machine's name, but
// knows of no alias. So the stand-in gives up the time of the readings that are restored under one.

// findStandIns notes those of the terms that go under an alias.
func (r *restorer) findStandIns() {
	r.standIns = map[termName][]*client.Machine{}
	for _, m := range r.target.machines {
		for _, term := range r.listed[m[0].Labels[wire.StandsFor]] {
			if name := (termName{term.Name, term.Term}); r.names[name] != term.Name && r.listed[m.name()] == nil && spool.TakesReadingsOf(&m[0], &term) {
				r.standIns[name] = append(r.standIns[name], &m[0])
			}
		}
	}
}

// retractFromStandIns makes room for some runs of a source.
func (r *restorer) retractFromStandIns(ctx context.Context, source sourceName, runs []client.StoredRun) error {
	for _, m := range r.standIns[termName{source.machine, source.term}] {
		has, ok := lifeOf(m, m.Streams[source.metric])
		if !ok {
			continue
		}
		if waiting := m.Streams[source.metric].Waiting; waiting != nil {
			has.begin = min(has.begin, *waiting)
		}
		var spans []model.Span
		for _, run := range runs {
			held := max(has.hold-has.period, 0)
			span := model.Span{From: run.Times[0] - held, To: run.Times[len(run.Times)-1] + 1 + held}
			if span = span.Intersect(model.Span{From: has.begin, To: has.end}); !span.Empty() {
				spans = append(spans, span.Whole(has.period))
			}
		}
		if len(spans) == 0 {
			continue
		}
		entry := client.Machine{Name: m.Name, Retracted: map[string][]client.Span{}}
		for _, span := range model.Union(spans, wire.MaxRetracted) {
			entry.Retracted[source.metric] = append(entry.Retracted[source.metric], client.Span(span))
		}
		if _, err := r.client.Declare(ctx, client.Declaration{Machines: []client.Machine{entry}}); err != nil {
			return fmt.Errorf("retracting the restored time of the stand-in %s: %w", m.Name, err)
		}
	}
	return nil
}
