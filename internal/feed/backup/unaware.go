package backup

import (
	"cmp"
	"context"
	"fmt"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A merge cuts a term's unaware spans at the end that the archive has for it. The backup's facts go to the term of their
// time, though, and may lie beyond that end. So the part of the spans that the facts reach is declared by time too.

// reachOf returns the time from which a source's facts say nothing.
func reachOf(s *client.SourceReadings, l life) int64 {
	if n := len(s.Tails); n > 0 && cmp.Or(s.Tails[n-1].To, model.Forever) >= l.end {
		return s.Tails[n-1].From
	}
	return l.end
}

// lackingFormerHolds returns the former hold of each source that is listed without one, although an earlier term had a
// longer hold. The terms of each machine are in order.
func lackingFormerHolds(entries []client.Machine) map[sourceName]client.Duration {
	lacking, longest := map[sourceName]client.Duration{}, map[string]client.Duration{}
	for i, m := range entries {
		if i > 0 && m.Name != entries[i-1].Name {
			clear(longest)
		}
		for metric, s := range m.Streams {
			if s.FormerHold == 0 && longest[metric] > max(s.Hold, s.Period) {
				lacking[sourceName{m.Name, metric, m.Term}] = longest[metric]
			}
			longest[metric] = max(longest[metric], s.Hold, s.Period)
		}
	}
	return lacking
}

// doubtUnchecked does to the entries of an archive without former holds what the end of its upgrade would.
func (r *restorer) doubtUnchecked(entries []client.Machine) {
	lacking := lackingFormerHolds(entries)
	for _, m := range entries {
		for metric, s := range m.Streams {
			source := sourceName{m.Name, metric, m.Term}
			if lacking[source] == 0 {
				continue
			}
			s.FormerHold = lacking[source]
			if m.Streams[metric] = s; s.Hold != 0 {
				r.unaware[source] = []client.Span{{From: r.lives[source].begin, To: model.Forever}}
			}
		}
	}
}

// doubts has unaware spans by the archive's name of a machine, and by metric.
type doubts map[string]map[string][]client.Span

func (d doubts) add(machine, metric string, spans ...client.Span) {
	if len(spans) == 0 {
		return
	}
	if d[machine] == nil {
		d[machine] = map[string][]client.Span{}
	}
	d[machine][metric] = append(d[machine][metric], spans...)
}

// overrun is the time of a source's facts that the archive has in a later term, whose hold is shorter or new.
type overrun struct {
	client.Span
	term int
	hold client.Duration
}

// overruns returns those of one of the backup's sources, whose facts lie in some span, in a machine of the archive.
func (r *restorer) overruns(machine string, source sourceName, facts model.Span) (all []overrun) {
	hold := r.lives[source].hold
	for _, m := range r.target.machines[machine] {
		later, ok := lifeOf(&m, m.Streams[source.metric])
		span := facts.Intersect(model.Span{From: later.begin, To: later.end})
		if ok && sinceOf(&m) > r.lives[source].since && later.hold != 0 && (hold == 0 || later.hold < hold) && !span.Empty() {
			all = append(all, overrun{client.Span(span), m.Term, client.Duration(later.hold)})
		}
	}
	return all
}

// noteDoubts adds the unaware spans of one of the backup's sources, as far as its restored facts reach.
func (r *restorer) noteDoubts(d doubts, source sourceName) {
	r.mu.Lock()
	defer r.mu.Unlock()
	name := r.names[termName{source.machine, source.term}]
	for _, span := range r.unaware[source] {
		if span.To = min(span.To, r.reach[source]); span.From < span.To {
			d.add(name, source.metric, r.stillDoubted(name, source, span)...)
		}
	}
}

// stillDoubted returns a span less what the archive has taken back since the backup. A doubt that is declared now would
// be later than that take-back.
func (r *restorer) stillDoubted(machine string, source sourceName, span client.Span) (left []client.Span) {
	var trusted []model.Span
	for _, c := range r.target.machines[machine].beyond(r.listed[source.machine], wire.TakenBack) {
		if c.Of == wire.Doubted && c.Metric == source.metric {
			trusted = append(trusted, model.Span{From: c.From, To: c.To})
		}
	}
	for _, part := range model.Subtract([]model.Span{model.Span(span)}, model.Union(trusted, len(trusted))) {
		left = append(left, client.Span(part))
	}
	return left
}

func (r *restorer) declareDoubts(ctx context.Context, d doubts) error {
	var entries []client.Machine
	for name, byMetric := range d {
		entries = append(entries, client.Machine{Name: name, Unaware: byMetric})
	}
	clear(d)
	return r.declareEach(ctx, entries)
}

// declareEach halves a declaration that is refused, so that one machine does not stop the others.
func (r *restorer) declareEach(ctx context.Context, entries []client.Machine) error {
	if len(entries) == 0 {
		return nil
	}
	_, err := r.client.Declare(ctx, client.Declaration{Backdate: true, Machines: entries})
	switch half := len(entries) / 2; {
	case !disagrees(err):
		return err
	case half == 0:
		r.refused.note(fmt.Errorf("the doubted pauses of machine %s: %w", entries[0].Name, err))
		return nil
	default:
		return cmp.Or(r.declareEach(ctx, entries[:half]), r.declareEach(ctx, entries[half:]))
	}
}
