package movein

import (
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Relabelling may take a label of an up off its series, and an exporter's own value may take its place. As in a relay, such a
// label is overridden for its job: it stays on the series that have it, and neither describes a target nor rules a selector out.

type jobLabel struct{ job, name string }

// errOverridden has the survey begin again, since its targets have other labels now.
var errOverridden = errors.New("another label is overridden")

// targetOf returns that of a report.
func (j *job) targetOf(report *origin.Series) *relay.Target {
	job := report.Label("job")
	return j.namer.Target(slices.DeleteFunc(slices.Clone(report.Labels), func(l prompb.Label) bool { return j.overridden[jobLabel{job, l.Name}] }))
}

// probeOf returns a day's first sample of an up that is 1, if its job and instance do not rule all selectors out.
func (j *job) probeOf(report *origin.Series) []*origin.Series {
	at := slices.IndexFunc(report.Samples, func(s origin.Sample) bool { return s.Value == 1 })
	bare := &relay.Target{Labels: map[string]string{"job": report.Label("job"), "instance": report.Label("instance")}}
	if at < 0 || report.Label(selection.NameLabel) != selection.Up || !j.wants(bare) {
		return nil
	}
	return []*origin.Series{{Labels: report.Labels, Samples: []origin.Sample{report.Samples[at]}}}
}

// findOverridden compares some ups, of one sample each, with the series of their scrapes.
func (j *job) findOverridden(ctx context.Context, ups []*origin.Series) error {
	known := len(j.overridden)
	for _, up := range ups {
		t, b, room := j.targetOf(up), batch{}, excess*excess*usualWindow
		if err := b.read(ctx, j.old, j.at(j.addressOf(up)), spanOf(up.Samples), &room); err != nil {
			return err
		}
		var found []string
		scrapes := 0
		for _, s := range b {
			if name := s.Label(selection.NameLabel); name == selection.Up {
				scrapes++
			} else if !selection.IsReport(name) && !s.Samples[0].IsMarker() {
				found = append(found, j.overriddenIn(s, t)...)
			}
		}
		for i := 0; i < len(found) && scrapes == 1; i++ { // or the series may be a sibling's
			j.overridden[jobLabel{up.Label("job"), found[i]}] = true
		}
	}
	if len(j.overridden) > known {
		return errOverridden
	}
	return nil
}

// overriddenIn returns the labels of a target that a selected series lacks, or by whose other value it may be selected.
func (j *job) overriddenIn(s *origin.Series, t *relay.Target) (names []string) {
	for name, value := range t.Labels {
		selectsBy := func(selector *selection.Selector) bool {
			return slices.ContainsFunc(selector.Matchers(), func(m *labels.Matcher) bool { return m.Name == name })
		}
		own := s.Label(name)
		if own != value && name != j.Relay.MachineLabel && (own == "" || slices.ContainsFunc(j.Relay.Series, selectsBy)) && j.isSelected(s) {
			names = append(names, name)
		}
	}
	return names
}

// addReport gives a view a report. Two differ only in overridden labels: they follow each other, or nothing tells their series apart.
func (v *view) addReport(name string, s *origin.Series) {
	if before := v.reports[name]; before != nil {
		v.isAmbiguous = v.isAmbiguous || !valuesSpan(before).Intersect(valuesSpan(s)).Empty()
		v.reports[name] = &origin.Series{Labels: s.Labels, Samples: withoutRepeats(slices.Concat(before.Samples, s.Samples))}
	} else {
		v.reports[name] = s
	}
	v.reported = append(v.reported, s)
}

func valuesSpan(s *origin.Series) (span model.Span) {
	if values := slices.DeleteFunc(slices.Clone(s.Samples), origin.Sample.IsMarker); len(values) > 0 {
		return spanOf(values)
	}
	return span
}

// keepTo leaves out the metrics that a target's profile lacks, as when a series that overrides a label was in no probe. They get a tail.
func (v *view) keepTo(t *client.Target) {
	allows := spool.NewTarget(nil, t.Profile).Allows()
	for _, m := range v.members {
		m.stored = slices.DeleteFunc(m.stored, func(s scrape.Series) bool {
			if !allows(s.Metric()) {
				v.unscraped[s.Metric()] = true
			}
			return !allows(s.Metric())
		})
	}
}
