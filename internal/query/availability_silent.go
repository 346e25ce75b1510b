package query

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// findSilent returns the sources of which nothing is known from a time on, and adds them to their groups.
func (a *availability) findSilent(ctx context.Context, now int64) ([]wire.SilentSource, error) {
	// Holes are listed whole, so one instant shows where a tail begins, and whether it ends.
	answer, err := a.answerOn(ctx, a.holesRequest(a.Match, model.Span{From: now, To: now + 1}), a.plan)
	if err != nil {
		return nil, err
	}
	byTarget, silent := map[string][]wire.Report{}, []wire.SilentSource{}
	for _, r := range answer.Sources {
		byTarget[r.Target] = append(byTarget[r.Target], r)
	}
	for _, target := range slices.Sorted(maps.Keys(byTarget)) {
		if silent, err = a.appendSilent(ctx, silent, byTarget[target], now); err != nil {
			return nil, err
		}
	}
	return silent, nil
}

// appendSilent is findSilent for the reports of the present on streams, or on targets of one name.
func (a *availability) appendSilent(ctx context.Context, silent []wire.SilentSource, reports []wire.Report, now int64) ([]wire.SilentSource, error) {
	metric, _ := a.plan.snapshot.MetricID(cmp.Or(reports[0].Target, a.Metric))
	own := a.newSilences(metric)
	own.note(reports, now)
	if err := own.follow(ctx); err != nil {
		return nil, err
	}
	maps.DeleteFunc(own.since, func(_ string, since int64) bool { return since > now-int64(a.SilentFor) })
	lastHeard, err := a.lastHeard(ctx, own, now)
	if err != nil {
		return nil, err
	}
	for _, r := range reports {
		s := a.sources[nameIn(&r)]
		if since, isSilent := own.since[r.Machine]; isSilent && runs(s.Source, now) {
			s.group.silent++
			labels := make(map[string]string, len(a.By))
			for _, name := range a.By {
				labels[name] = s.label(name)
			}
			silent = append(silent, wire.SilentSource{
				Machine: r.Machine, Target: r.Target, Site: s.Machine.Site, Labels: labels,
				Since: since, Narrowing: a.addNarrowing(s, lastHeard[r.Machine]),
			})
		}
	}
	return silent, nil
}

// runs reports whether a source is that of the present, and neither it nor its machine is retired yet. A stream that
// is retired now ends with the present slot.
func runs(s *catalog.Source, now int64) bool {
	return s != nil && s.Start <= now && s.Machine.End > now && (s.End >= s.Machine.End || s.End > model.Ceil(now, s.Period))
}

// lastHeard returns, for each silent machine, when the last of all its streams fell silent. Retiring it "at last"
// ends it there. It is [model.Forever] if that is not possible.
func (a *availability) lastHeard(ctx context.Context, own *silences, now int64) (map[string]int64, error) {
	last, others := maps.Clone(own.since), map[uint32][]string{}
	for name := range own.since {
		m := a.plan.snapshot.Machine(name)
		if m.End != catalog.NoEnd || m.Since > now {
			last[name] = model.Forever
			continue
		}
		for _, stream := range m.Streams {
			if stream.Metric != own.metric && stream.End == catalog.NoEnd {
				others[stream.Metric] = append(others[stream.Metric], name)
			}
		}
	}
	for metric, names := range others {
		other := a.newSilences(metric)
		other.pending[now] = names
		if err := other.follow(ctx); err != nil {
			return nil, err
		}
		for _, name := range names {
			since, isSilent := other.since[name]
			if !isSilent {
				since = model.Forever
			}
			last[name] = max(last[name], since)
		}
	}
	for name, end := range last { // a machine cannot end before one of its streams
		for _, s := range a.plan.snapshot.Machine(name).Streams {
			if s.Ended && s.End-s.Period >= max(end, s.Start) {
				last[name] = model.Forever
			}
		}
	}
	return last, nil
}

// addNarrowing adds to the groups of a machine's terms what ending it at a time would do, and returns the part that
// falls to the group of one source. Once a last hold has run out, the machine may be off or anywhere within its limits,
// and would then be off.
func (a *availability) addNarrowing(of servedSource, end int64) (own wire.Narrowing) {
	for _, m := range a.plan.snapshot.Terms(of.Machine.Name) {
		s, matched := a.sources[termName{m.Name, m.ReportedTerm(), of.target}]
		if !matched || end >= s.End {
			continue
		}
		silence := a.timeIn(max(model.Ceil(end, s.Period), s.Start)+s.Reach(), s.End)
		if silence == 0 { // which must not meet an infinite limit
			continue
		}
		share := silence / a.timeIn(s.group.start, model.Forever)
		limits := s.totalLimits(a.Metric)
		add := func(to *wire.Narrowing) {
			to.LowerRises += wire.Float(share * max(0, -limits.Min))
			to.UpperFalls += wire.Float(share * max(0, limits.Max))
		}
		if add(&s.group.narrowing); s.group == of.group {
			add(&own)
		}
	}
	return own
}

// totalLimits returns those of the source's part in a total of a metric. A target has none in one of its own name.
func (s servedSource) totalLimits(metric string) (limits model.Limits) {
	if s.Target == nil {
		limits, _ = s.Limits(math.Inf(1), math.Inf(-1))
	} else if s.target != "" {
		declared, _ := s.Target.Limits(metric)
		hidden := model.AcrossSum.Hidden(declared)
		limits = model.Limits{Min: hidden.Least.Float(), Max: hidden.Greatest.Float()}
	}
	return limits
}

// silences follows the last tails of one metric back over seams, which cut a silence into a tail for each term.
type silences struct {
	*availability
	metric uint32
	// since has the earliest time found, by machine, and pending the machines to ask about at an instant.
	since   map[string]int64
	pending map[int64][]string
}

func (a *availability) newSilences(metric uint32) *silences {
	return &silences{a, metric, map[string]int64{}, map[int64][]string{}}
}

// note takes the reports on an instant.
func (s *silences) note(reports []wire.Report, at int64) {
	for i := range reports {
		r := &reports[i]
		terms := s.plan.snapshot.Terms(r.Machine)
		term := slices.IndexFunc(terms, func(m *catalog.Machine) bool { return m.ReportedTerm() == r.Term })
		if term < 0 {
			continue
		}
		source, has := terms[term].Source(s.metric)
		last := slices.IndexFunc(r.Tails, func(t wire.Tail) bool {
			return has && !t.Retracted() && t.From <= at && (t.To == 0 || t.To >= source.End)
		})
		if last < 0 {
			continue
		}
		s.since[r.Machine] = r.Tails[last].From
		if term > 0 && r.Tails[last].From <= source.Start && source.Start > s.plan.snapshot.HorizonOf(s.metric) {
			if before, has := terms[term-1].Source(s.metric); has && before.End >= source.Start && source.Start <= at {
				s.pending[source.Start-1] = append(s.pending[source.Start-1], r.Machine)
			}
		}
	}
}

// follow asks about what is pending, the latest first, so that machines with the same seam share a question.
func (s *silences) follow(ctx context.Context) error {
	for len(s.pending) > 0 {
		at := slices.Max(slices.Collect(maps.Keys(s.pending)))
		names := s.pending[at]
		delete(s.pending, at)
		for some := range slices.Chunk(names, listedAtOnce) {
			answer, err := s.holesOf(ctx, s.plan.snapshot.MetricName(s.metric), some, model.Span{From: at, To: at + 1})
			if wire.HasCode(err, wire.CodeNoMatch) || wire.HasCode(err, wire.CodeExpired) {
				continue // the token cannot read those terms, or their time is not kept
			} else if err != nil {
				return err
			}
			s.note(slices.DeleteFunc(answer.Sources, func(r wire.Report) bool { return r.Target != "" }), at)
			memory.Shrink(ctx, AnswerBytes(answer))
		}
	}
	return nil
}
