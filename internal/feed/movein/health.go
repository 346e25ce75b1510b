package movein

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/health"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// judgeHealth gives each whole scrape of an exporter's views the verdict of its health series.
func (t *task) judgeHealth(ctx context.Context, e *exporter, views []*view) error {
	checks := t.Relay.Series.Checks()
	if t.records == nil {
		t.records = map[address]*health.Record{}
	}
	if t.records[e.address] == nil {
		record, err := t.earlierHealth(ctx, e, checks)
		if err != nil {
			return err
		}
		t.records[e.address] = record
	}
	for _, v := range views {
		for i, report := range t.healthReports(v, checks) {
			if v.events[i].verdict != whole {
				report.Metrics = nil
			}
			v.events[i].health = checks.Judge(report, t.records[e.address])
		}
	}
	return nil
}

// healthReports returns a report for each of a view's events.
func (j *job) healthReports(v *view, checks health.Checks) []health.Report {
	reports := make([]health.Report, len(v.events))
	for i, e := range v.events {
		reports[i] = health.Report{Time: e.time, Target: v.Labels, Metrics: func(yield func(string) bool) {
			for _, m := range v.members {
				if _, has := find(m.Series, e.time); has && !yield(m.Label(selection.NameLabel)) {
					return
				}
			}
		}}
	}
	for _, m := range v.members {
		if !checks.Reads(m.Label(selection.NameLabel)) {
			continue
		}
		series, err := j.namer.Stripped(v.Target, m.Labels)
		v.each(m.Series, func(i int, s origin.Sample) {
			if i >= 0 && err == nil {
				reports[i].Samples = append(reports[i].Samples, scrape.Sample{Series: series, Value: s.Value})
			}
		})
	}
	return reports
}

// earlierHealth returns which of an exporter's collectors had worked before the task's time, since one may fail as that begins.
// It looks at ever more distant hours of the old archive.
func (t *task) earlierHealth(ctx context.Context, e *exporter, checks health.Checks) (*health.Record, error) {
	record := new(health.Record)
	names := labels.MustNewMatcher(labels.MatchRegexp, selection.NameLabel, strings.Join(checks.Patterns(), "|"))
	for back := int64(model.Hour); back <= min(2*365*model.Day, t.span.From); back *= 4 {
		span, b, room := model.Span{From: t.span.From - back, To: t.span.From - back + model.Hour}, batch{}, excess*excess*usualWindow
		if err := b.read(ctx, t.old, t.at(e.address, names), span, &room); err != nil {
			return nil, err
		}
		for _, s := range b {
			target := t.namer.Implied(s.Labels)
			if at := slices.IndexFunc(e.lives, func(l *life) bool { return !l.Contradicts(s.Labels) }); at >= 0 {
				target = e.lives[at].Target
			}
			series, err := t.namer.Stripped(target, s.Labels)
			for i := 0; i < len(s.Samples) && err == nil; i++ {
				if sample := s.Samples[i]; !sample.IsMarker() {
					checks.Judge(health.Report{Time: sample.Time, Target: target.Labels, Samples: []scrape.Sample{{Series: series, Value: sample.Value}}}, record)
				}
			}
		}
	}
	return record, nil
}

// readPlain adds to a batch what an exporter has for the window's plain stream. The values that it disowns are unknown.
func (w *window) readPlain(ctx context.Context, a address, b batch) error {
	metric, signs := w.stream.rule.Name, batch{}
	if err := b.read(ctx, w.old, w.at(a, named(metric)), w.wide, &w.room); err != nil || !health.MayDisown(metric) {
		return err
	}
	names := labels.MustNewMatcher(labels.MatchRegexp, selection.NameLabel, strings.Join(health.Known.Patterns(), "|"))
	if err := signs.read(ctx, w.old, w.at(a, names), w.wide, &w.room); err != nil {
		return err
	}
	disowned := map[int64]bool{}
	for _, s := range signs {
		for _, sample := range s.Samples {
			if !sample.IsMarker() && health.Disowns(s.Label(selection.NameLabel), s.Label, sample.Value, metric) {
				disowned[sample.Time] = true
			}
		}
	}
	for _, s := range b {
		for i, sample := range s.Samples {
			if disowned[sample.Time] && !sample.IsMarker() && w.addressOf(s) == a {
				s.Samples[i].Value = math.NaN()
			}
		}
	}
	return nil
}

// addFailures has some whole scrapes say what they do not know of a target's metrics.
func (j *job) addFailures(events []event, t *client.Target) {
	for i := range events {
		e := &events[i]
		if e.verdict != whole || len(e.health.Causes) == 0 {
			continue
		}
		var err error
		e.scrape, err = j.Relay.Series.Amend(e.scrape, e.health, t)
		if err != nil {
			e.verdict = doubtful
		}
	}
}
