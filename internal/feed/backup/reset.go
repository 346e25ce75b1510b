package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Resets and take-backs are corrections, so a restore sees which of them only one side has. If that is the archive, the
// backup's dropped facts are left out. If it is the backup, the archive repeats the reset. See journal/resets-in-backups.md.

// beyond returns a machine's corrections of one kind that another state of it lacks.
func (t terms) beyond(other terms, kind wire.CorrectionKind) (news []wire.Correction) {
	seen := map[string]bool{}
	for _, m := range other {
		for _, c := range m.Corrections {
			seen[c.ID] = true
		}
	}
	for _, m := range t {
		for _, c := range m.Corrections {
			if c.Kind == kind && !seen[c.ID] {
				news, seen[c.ID] = append(news, c), true
			}
		}
	}
	return news
}

// newResets returns those of a machine of the backup that one of the archive lacks, and would keep.
func (r *restorer) newResets(m terms, home string) []wire.Correction {
	return slices.DeleteFunc(m.beyond(r.target.machines[home], wire.ResetAway), func(c wire.Correction) bool { return c.To <= r.horizon })
}

// withoutUndone returns some terms of the backup without what the archive has undone since: the far ends that a reset has
// dropped, and the limits and other figures that were taken back.
func (r *restorer) withoutUndone(m placed) terms {
	known, listed, left := r.target.machines[m.as], r.listed[m.name()], slices.Clone(m.terms)
	resets, takeBacks := known.beyond(listed, wire.ResetAway), known.beyond(listed, wire.TakenBack)
	for i := range left {
		term := &left[i]
		term.Streams = maps.Clone(term.Streams)
		for _, c := range resets {
			isFar := func(end *int64) bool { return end != nil && *end > c.Made+wire.PlannedAhead }
			if s, has := term.Streams[c.Metric]; has && term.Term == listed.last().Term && isFar(cmp.Or(s.End, term.End)) {
				s.End, term.End = nil, nil
				term.Streams[c.Metric] = s
			}
		}
		for _, c := range takeBacks {
			s, has := term.Streams[c.Metric]
			if same := known.at(c.From); has && c.Of == wire.Figures && same != nil && same == known.counterpart(term) {
				now := same.Streams[c.Metric]
				s.Min, s.Max, s.Lowest, s.Highest = now.Min, now.Max, now.Lowest, now.Highest
				s.Interval, s.GivenUp, s.FormerHold = now.Interval, now.GivenUp, now.FormerHold
				term.Streams[c.Metric] = s
			}
		}
	}
	return left
}

// newTakeBacks returns the sources whose figures were taken back in the backup, and not in the archive.
func (r *restorer) newTakeBacks(known []terms) (sources []sourceName) {
	for _, m := range known {
		for _, c := range m.beyond(r.target.machines[cmp.Or(r.homes(m)...)], wire.TakenBack) {
			if term := m.at(c.From); c.Of == wire.Figures && term != nil {
				sources = append(sources, sourceName{m.name(), c.Metric, term.Term})
			}
		}
	}
	return sources
}

// noteWider notes those of them whose limits the archive has not narrowed, since somebody may have meant them.
func (r *restorer) noteWider(sources []sourceName) {
	for _, source := range sources {
		l, name := r.lives[source], r.names[termName{source.machine, source.term}]
		term := r.target.machines[name].at(l.since)
		if term == nil {
			continue
		}
		if s := term.Streams[source.metric]; l.min != nil && (s.Min == nil || *s.Min < *l.min) || l.max != nil && (s.Max == nil || *s.Max > *l.max) {
			r.wider = slices.Compact(append(r.wider, source.metric+" of "+name))
		}
	}
}

// retractDropped retracts the facts that an earlier backup has brought to a machine of the archive, and that a reset of this
// one has dropped, with the time that rests on them. That is for an archive that cannot repeat the reset, since a producer
// has written there meanwhile. It tells whether there are any.
func (r *restorer) retractDropped(ctx context.Context, m terms, home string) (found bool, _ error) {
	if r.keeps(m.name()) {
		return false, nil
	}
	spans, err := r.droppedTime(ctx, m, home)
	if err != nil || len(spans) == 0 {
		return false, err
	} else if !r.drops(m.name()) {
		return false, errMayBeDropped
	}
	return true, r.step(ctx, wire.Restore{}, client.Machine{Name: home, Term: r.target.machines[home].last().Term, Corrections: spans})
}

// droppedTime returns what retracts the time of each new reset in which a machine of the archive has facts.
func (r *restorer) droppedTime(ctx context.Context, m terms, home string) (spans []wire.Correction, _ error) {
	for _, c := range r.newResets(m, home) {
		term := r.target.machines[home].at(c.To - 1)
		has, err := r.hasFacts(ctx, term, c)
		if err != nil {
			return nil, err
		} else if !has {
			continue
		}
		from := max(sinceOf(term), c.Made)
		if cut := m.at(c.Made + wire.SoonAfter); cut != nil && sinceOf(cut) > sinceOf(term) {
			from = min(from, sinceOf(cut))
		}
		spans = append(spans, wire.Correction{Kind: wire.Unfounded, Metric: c.Metric, From: min(from, c.To-1), To: c.To, Made: c.Made})
	}
	return spans, nil
}

// hasFacts tells whether a term of the archive, if there is one, has any fact in the time of a reset.
func (r *restorer) hasFacts(ctx context.Context, term *client.Machine, reset wire.Correction) (bool, error) {
	span := model.Span{From: reset.From, To: reset.To}
	if span.Empty() { // it has dropped only marks
		span.From = reset.Made
	}
	if term == nil {
		return false, nil
	}
	l, declared := lifeOf(term, term.Streams[reset.Metric])
	span = span.Intersect(model.Span{From: max(l.begin, r.horizonOf(reset.Metric)), To: l.end})
	if !declared || span.Empty() {
		return false, nil
	}
	selection := client.Selection{Metric: reset.Metric, Match: client.MatchMachines(term.Name), From: span.From, To: span.To}
	stored, err := r.client.Readings(ctx, selection)
	if err != nil {
		return false, err
	}
	covers := func(t client.Tail) bool {
		return !t.Retracted() && t.From <= span.From && cmp.Or(t.To, model.Forever) >= span.To
	}
	return !slices.ContainsFunc(stored.Sources, func(s client.SourceReadings) bool { return slices.ContainsFunc(s.Tails, covers) }), nil
}

// sieve is which of a source's facts the archive does not get.
type sieve struct {
	// resets are the archive's, and the backup lacks them.
	resets []wire.Correction
	// from is a time from which it gets none, since they lay ahead at the backup, and what became of them is not known.
	from int64
}

// sieveOf returns that of a source of the backup, whose facts go to some machine of the archive.
func (r *restorer) sieveOf(machine string, source sourceName) sieve {
	known := r.target.machines[machine]
	s := sieve{from: model.Forever}
	s.resets = slices.DeleteFunc(known.beyond(r.listed[source.machine], wire.ResetAway), func(c wire.Correction) bool {
		return c.Metric != source.metric
	})
	l := r.lives[source]
	// A later term that the backup lacks may be that of a reset, which its producer has declared again.
	later := slices.IndexFunc(known, func(m client.Machine) bool { return m.Term > source.term && sinceOf(&m) > l.since })
	if later >= 0 && model.Ceil(sinceOf(&known[later]), l.period) < l.end {
		s.from = max(model.Ceil(sinceOf(&known[later]), l.period), r.header.Began)
	}
	if r.unplanned[termName{source.machine, source.term}] {
		s.from = r.header.Began
	}
	// The resets after a backup without corrections may have left no record. But a later state has all that they have not dropped.
	if from, later := r.hasLaterState(); later && !r.header.Corrections && (!r.own || !r.Merge) {
		s.from = min(s.from, max(from, r.header.Began+wire.SoonAfter))
	}
	return s
}

func (s sieve) passesAll() bool { return len(s.resets) == 0 && s.from == model.Forever }

func (s sieve) drops(f *model.Fact) bool {
	return f.Time > s.from || f.Time == s.from && f.Kind == model.Run || slices.ContainsFunc(s.resets, func(c wire.Correction) bool {
		return model.Dropped(f, model.Span{From: c.From, To: c.To}, c.Made)
	})
}

// addSifted adds the facts of another write that pass a sieve. It returns how many readings do not.
func (w *facts) addSifted(other *facts, s sieve) (dropped int64) {
	for _, run := range other.runs {
		first := 0
		for i := 0; i <= len(run.Times); i++ {
			if i < len(run.Times) && !s.drops(&model.Fact{Kind: model.Run, Times: run.Times[i : i+1], Time: run.Times[i], Values: run.Values[i : i+1]}) {
				continue
			}
			if first < i {
				w.runs = append(w.runs, partOf(run, first, i))
			}
			if first = i + 1; i < len(run.Times) {
				dropped++
			}
		}
	}
	for _, p := range other.pauses {
		if !s.drops(&model.Fact{Kind: model.Mark, Time: p.Through}) {
			w.pauses = append(w.pauses, p)
		}
	}
	return dropped
}
