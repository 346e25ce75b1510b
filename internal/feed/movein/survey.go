package movein

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// earliest is 2010, before there was a Prometheus.
	earliest = 14610 * model.Day
	// month is within the 40 days for which VictoriaMetrics heeds the time of a question about labels.
	month = 30 * model.Day
)

// address names an exporter. Only one without an instance has a machine.
type address struct{ job, instance, machine string }

func compareAddresses(a, b address) int {
	return cmp.Or(cmp.Compare(a.instance, b.instance), cmp.Compare(a.machine, b.machine), cmp.Compare(a.job, b.job))
}

func (j *job) addressOf(s *origin.Series) address {
	a := address{job: s.Label("job"), instance: s.Label("instance")}
	if a.instance == "" {
		a.machine = s.Label(j.Relay.MachineLabel)
	}
	return a
}

func equal(name, value string) *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchEqual, name, value)
}

// at narrows a selector to an exporter.
func (j *job) at(a address, selector ...*labels.Matcher) origin.Selector {
	selector = append(slices.Clip(selector), equal("job", a.job), equal("instance", a.instance))
	if a.instance == "" {
		selector = append(selector, equal(j.Relay.MachineLabel, a.machine))
	}
	return selector
}

func (j *job) reports() *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchRegexp, selection.NameLabel, strings.Join(j.Relay.Series.Reports(), "|"))
}

func named(metric string) *labels.Matcher { return equal(selection.NameLabel, metric) }

// selected returns selectors that pass at least the selected series, each with some more matchers. The old archive is asked by name, job
// and instance alone: a Prometheus adds its external labels only after it has matched.
func (j *job) selected(more ...*labels.Matcher) (all []origin.Selector) {
	for _, s := range j.Relay.Series {
		selector := append(slices.DeleteFunc(s.Matchers(), func(m *labels.Matcher) bool {
			return m.Name != selection.NameLabel && m.Name != "job" && m.Name != "instance"
		}), more...)
		if !slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return !m.Matches("") }) { // Prometheus wants one
			selector = append(selector, labels.MustNewMatcher(labels.MatchNotEqual, selection.NameLabel, ""))
		}
		all = append(all, selector)
	}
	return all
}

// isSelected tells whether a series is, in either spelling.
func (j *job) isSelected(s *origin.Series) bool {
	t := j.namer.Implied(s.Labels)
	return slices.ContainsFunc([][]prompb.Label{s.Labels, j.spelled(t, s, func(string) bool { return true })}, func(labels []prompb.Label) bool {
		stored, err := j.namer.Stored(t, labels)
		return len(stored) > 0 || err != nil
	})
}

// survey finds the targets and the streams, and when they were there, from the old archive's beginning up to some time.
// One that is silent as the range begins has not begun later for that.
func (j *job) survey(ctx context.Context, until int64) error {
	var days []model.Span
	for _, part := range []model.Span{{From: earliest, To: j.From}, {From: cmp.Or(j.From, earliest), To: j.To}, {From: j.To, To: until}} {
		for from := part.From; from < part.To; from += month {
			to := min(from+month, part.To)
			names, err := j.old.Values(ctx, selection.NameLabel, model.Span{From: from, To: to})
			if err != nil {
				return err
			}
			for day := from; day < to && len(names) > 0; day += model.Day {
				days = append(days, model.Span{From: day, To: min(day+model.Day, to)})
			}
		}
	}
	err := j.surveyDays(ctx, days)
	if err == nil && len(days) > 0 {
		j.began = days[0].From
		err = j.checkSiblings()
	}
	if err == nil && len(days) > 0 {
		err = j.findOverridden(ctx)
	}
	if err == nil && len(days) > 0 {
		err = j.findOwnLabels(ctx)
	}
	if err == nil && len(j.overridden) > 0 { // the targets have other labels now
		err = j.surveyDays(ctx, days)
	}
	if err != nil {
		return err
	}
	if j.seen.Empty() {
		return errors.New("the old archive has nothing that is selected in that time: " +
			"check the selectors, its retention, --from, and --to, which is a minute ago by default")
	}
	if err := j.checkOneSite(); err != nil {
		return err
	}
	for _, e := range j.exporters {
		e.findLives()
		for _, l := range e.lives {
			span := model.Span{From: l.first, To: min(l.last+1, l.until)}
			j.lived[l.Machine] = hull(j.lived[l.Machine], span)
			for _, name := range j.Relay.PassLabels {
				if !j.isOpen(e.job, e.instance, name) {
					j.witness(l.Machine, e.address).sight(name, l.Labels[name], []model.Span{span})
				}
			}
		}
	}
	return j.expectStreams(ctx)
}

func (j *job) surveyDays(ctx context.Context, days []model.Span) error {
	j.exporters, j.streams, j.witnesses = map[address]*exporter{}, map[streamKey]*stream{}, map[string]map[address]witness{}
	j.ups, j.sites = map[address]*exporter{}, map[string]bool{}
	advance := j.Progress("finding targets", int64(len(days)))
	for _, day := range days {
		if err := j.surveyDay(ctx, day); err != nil {
			return err
		}
		if err := j.checkBeginning(); err != nil {
			return err
		}
		advance(1)
	}
	return nil
}

func (j *job) witness(machine string, a address) witness {
	if j.witnesses[machine] == nil {
		j.witnesses[machine] = map[address]witness{}
	}
	if j.witnesses[machine][a] == nil {
		j.witnesses[machine][a] = witness{}
	}
	return j.witnesses[machine][a]
}

func (j *job) checkBeginning() error {
	switch first := j.seen.From; {
	case j.seen.Empty():
	case first < j.horizon:
		return j.beyondRetention("the old archive begins at", first)
	case j.From != 0 && j.ever.From > j.From+max(model.Day, cadence.Hold(j.interval)):
		return fmt.Errorf("the old archive has nothing that is selected from %s to %s, which may be beyond its retention: give --from %[2]s, or leave that out",
			spell(j.From), spell(first))
	}
	return nil
}

func (j *job) surveyDay(ctx context.Context, day model.Span) error {
	firstUp := map[address]int64{}
	err := j.old.Read(ctx, origin.Selector{j.reports()}, day, func(s *origin.Series) error {
		target, a := j.targetOf(s), j.addressOf(s)
		s.Samples = slices.DeleteFunc(s.Samples, origin.Sample.IsMarker)
		if j.sightUp(s); len(s.Samples) == 0 || !j.wants(target) {
			return nil
		}
		for _, name := range j.Relay.PassLabels { // an open one still describes the machine
			if j.isOpen(a.job, a.instance, name) {
				j.witness(target.Machine, a).sight(name, s.Label(name), j.presences(s))
			}
		}
		return j.see(target.Machine, s, func() *pace {
			firstUp[a] = min(cmp.Or(firstUp[a], day.To), s.Samples[0].Time)
			j.exporter(a).sight(target, s, j.interval)
			j.sites[s.Label(siteLabel)] = true
			return &j.exporter(a).identity(target).pace
		})
	})
	if err != nil {
		return err
	}
	for _, e := range j.ups {
		e.joinRuns()
	}
	for a := range firstUp {
		j.exporters[a].joinRuns()
	}
	for i := range j.Relay.Rules {
		rule := &j.Relay.Rules[i]
		if err := j.old.Read(ctx, origin.Selector{named(rule.Name)}, day, func(s *origin.Series) error { return j.sightStream(rule, s) }); err != nil {
			return err
		}
	}
	return j.surveyWithoutUp(ctx, day, firstUp)
}

func (j *job) wants(t *relay.Target) bool {
	return len(j.Relay.Series.For(t.Labels)) > 0 || slices.ContainsFunc(j.Relay.Rules, func(r relay.Rule) bool { return mayFeed(t, &r) })
}

func mayFeed(t *relay.Target, rule *relay.Rule) bool {
	return selection.MayMatch(rule.Matchers, func(name string) string { return t.Labels[name] })
}

func (j *job) exporter(a address) *exporter {
	if j.exporters[a] == nil {
		j.exporters[a] = newExporter(a)
	}
	return j.exporters[a]
}

// see notes the time of a series without markers, and refuses one in the range that has no machine.
// For any other it calls sight, which returns the pace of its source.
func (j *job) see(machine string, s *origin.Series, sight func() *pace) error {
	span := spanOf(s.Samples)
	inRange := j.From <= span.From && span.From < j.To
	if machine == j.Relay.Unnamed || wire.CheckName("machine", machine) != nil {
		if !inRange {
			return nil
		}
		return fmt.Errorf(`%.100s of the job %.100q names no machine in its label %s: give another --machine-label, or leave it out with a matcher such as %[3]s!=%.100[4]q`,
			s.Label(selection.NameLabel), s.Label("job"), j.Relay.MachineLabel, s.Label(j.Relay.MachineLabel))
	}
	p := sight()
	if j.ever = hull(j.ever, span); inRange {
		j.seen, p.step, p.lastInRange = hull(j.seen, span), least(p.step, usualStep(s.Samples)), max(p.lastInRange, span.To-1)
	}
	return nil
}

func spanOf(samples []origin.Sample) model.Span {
	return model.Span{From: samples[0].Time, To: samples[len(samples)-1].Time + 1}
}

// surveyWithoutUp finds the selected series that have no up in a day, or come before the first.
func (j *job) surveyWithoutUp(ctx context.Context, day model.Span, firstUp map[address]int64) error {
	addresses, err := j.addresses(ctx, day)
	if err != nil {
		return err
	}
	for _, a := range addresses {
		before := model.Span{From: day.From, To: cmp.Or(firstUp[a], day.To)}
		if e := j.exporters[a]; before.Empty() || e != nil && len(e.runs) > 0 && e.runs[0].first < day.From {
			continue
		}
		for _, selector := range j.selected(j.at(a)...) {
			err := j.old.Read(ctx, selector, before, func(s *origin.Series) error {
				s.Samples = slices.DeleteFunc(s.Samples, origin.Sample.IsMarker)
				if len(s.Samples) == 0 || !j.isSelected(s) {
					return nil
				}
				target := j.namer.Implied(s.Labels)
				return j.see(target.Machine, s, func() *pace {
					j.exporter(a).sightWithoutUp(target, s)
					j.exporter(a).sites[s.Label(siteLabel)] = true
					return &j.exporter(a).identity(target).pace
				})
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// addresses returns those that may have selected series in a day.
func (j *job) addresses(ctx context.Context, day model.Span) (all []address, err error) {
	values := func(label string, matchers ...*labels.Matcher) (found []string) {
		if err == nil && len(j.Relay.Series) > 0 {
			found, err = j.old.Values(ctx, label, day, j.selected(matchers...)...)
		}
		return found
	}
	for _, job := range append(values("job"), "") {
		for _, instance := range values("instance", equal("job", job)) {
			all = append(all, address{job: job, instance: instance})
		}
		if len(values(selection.NameLabel, equal("job", job), equal("instance", ""))) == 0 {
			continue
		}
		for _, machine := range append(values(j.Relay.MachineLabel, equal("job", job), equal("instance", "")), "") {
			all = append(all, address{job: job, machine: machine})
		}
	}
	return all, err
}
