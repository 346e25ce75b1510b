package movein

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Relabelling may take a label of an up off its series, and an exporter's own value may take its place. As in a relay, such a
// label is overridden for its job: it stays on the series that have it, and neither describes a new target nor rules a selector out.
// A target that is listed with it is still the same one, and takes the scrapes whose series do have it (fit.go).

// jobLabel names a label of a job's targets: of all, unless it has an instance.
type jobLabel struct{ job, instance, name string }

// isOpen tells whether a label is left on an exporter's series. One that tells its targets apart is not.
func (j *job) isOpen(job, instance, name string) bool {
	return j.overridden[jobLabel{job, "", name}] && !j.tellsApart[jobLabel{job, instance, name}]
}

// targetOf returns that of a report.
func (j *job) targetOf(report *origin.Series) *relay.Target {
	job, instance := report.Label("job"), report.Label("instance")
	return j.namer.Target(slices.DeleteFunc(slices.Clone(report.Labels), func(l prompb.Label) bool { return j.isOpen(job, instance, l.Name) }))
}

// shared returns a target's labels without the open ones.
func (j *job) shared(all map[string]string) map[string]string {
	kept := maps.Clone(all)
	maps.DeleteFunc(kept, func(name, _ string) bool {
		return name == wire.OwnLabels || j.isOpen(all["job"], all["instance"], name)
	})
	return kept
}

// describes tells whether a listed target has some labels, and besides them only open ones.
func (j *job) describes(h *home, labels map[string]string) bool {
	return maps.Equal(j.shared(h.Target.Labels), labels)
}

// overrides tells whether a selected series must not be stored under a target that has some value for a label.
func (j *job) overrides(s *origin.Series, name, value string) bool {
	return s.Label(name) != value && name != j.Relay.MachineLabel
}

// sightUp notes a day of a report with all its labels, if its job and instance do not rule all selectors out.
func (j *job) sightUp(report *origin.Series) {
	a := j.addressOf(report)
	if len(j.Relay.Series.For(map[string]string{"job": a.job, "instance": a.instance})) == 0 {
		return
	}
	if j.ups[a] == nil {
		j.ups[a] = newExporter(a)
	}
	j.ups[a].sight(j.namer.Target(report.Labels), report, j.interval)
}

// findOverridden goes through all that the old archive has, whatever the range, so that each part of a history finds the same.
func (j *job) findOverridden(ctx context.Context) error {
	having := map[jobLabel]map[string][]address{}
	for a, e := range j.ups {
		for _, id := range e.identities {
			for name, value := range id.Labels {
				for sibling := range id.beside {
					if e.identities[sibling].Labels[name] != value {
						j.tellsApart[jobLabel{a.job, a.instance, name}] = true
					}
				}
				l := jobLabel{a.job, "", name}
				if name == "job" || name == "instance" || name == j.Relay.MachineLabel {
					continue
				} else if having[l] == nil {
					having[l] = map[string][]address{}
				}
				having[l][value] = append(having[l][value], a)
			}
		}
	}
	advance := j.Progress("comparing labels", int64(len(having)))
	for l, byValue := range having {
		for from := j.began; from < j.now && !j.overridden[l]; from += month {
			span := model.Span{From: from, To: min(from+month, j.now)}
			suspects, err := j.suspects(ctx, l, byValue, span)
			for i := 0; i < len(suspects) && !j.overridden[l] && err == nil; i++ {
				j.overridden[l], err = j.isOverriddenAt(ctx, suspects[i], l.name, span)
			}
			if err != nil {
				return err
			}
		}
		advance(1)
	}
	maps.DeleteFunc(j.overridden, func(_ jobLabel, is bool) bool { return !is })
	return nil
}

func unequal(name, value string) *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchNotEqual, name, value)
}

// suspects asks the old archive's index for the exporters whose series may override a label. An external label is not in it, and no series lacks that.
func (j *job) suspects(ctx context.Context, l jobLabel, byValue map[string][]address, span model.Span) (found []address, err error) {
	job := equal("job", l.job)
	instances := func(selectors ...origin.Selector) map[string]bool {
		var values []string
		if err == nil {
			values, err = j.old.Values(ctx, "instance", span, selectors...)
		}
		set := map[string]bool{}
		for _, value := range values {
			set[value] = true
		}
		return set
	}
	lacking := instances(j.selected(job, equal(l.name, ""))...)
	for instance := range instances(origin.Selector{named(selection.Up), job, unequal(l.name, "")}) {
		if lacking[instance] {
			found = append(found, address{job: l.job, instance: instance})
		}
	}
	for value, addresses := range byValue {
		differing := instances(j.selected(job, unequal(l.name, ""), unequal(l.name, value))...)
		for _, a := range addresses {
			if differing[a.instance] || a.instance == "" {
				found = append(found, a)
			}
		}
	}
	slices.SortFunc(found, compareAddresses)
	return slices.Compact(found), err
}

// isOverriddenAt tells whether any scrape of an exporter in a span has a selected series that overrides a label.
func (j *job) isOverriddenAt(ctx context.Context, a address, name string, span model.Span) (found bool, _ error) {
	ups, room := batch{}, excess*excess*usualWindow
	if err := ups.read(ctx, j.old, j.at(a, named(selection.Up)), span, &room); err != nil {
		return false, err
	}
	var views []*view
	lives := map[string]model.Span{}
	for _, up := range ups {
		views = append(views, &view{Target: j.namer.Target(up.Labels), reports: map[string]*origin.Series{selection.Up: up}})
		if value := up.Label(name); value != "" {
			lives[value] = hull(lives[value], valuesSpan(up))
		}
	}
	look := func(s *origin.Series) error {
		if found || selection.IsReport(s.Label(selection.NameLabel)) || !j.isSelected(s) {
			return nil
		}
		for v, share := range j.share(views, s) {
			isScraped := func(sample origin.Sample) bool {
				_, has := find(v.reports[selection.Up], sample.Time)
				return has && !sample.IsMarker()
			}
			found = found || v.Labels[name] != "" && j.overrides(s, name, v.Labels[name]) && slices.ContainsFunc(share.Samples, isScraped)
		}
		return nil
	}
	for value, life := range lives {
		for from := life.From; from < life.To && !found; from += model.Day {
			for _, selector := range j.selected(j.at(a, unequal(name, value))...) {
				if err := j.old.Read(ctx, selector, model.Span{From: from, To: min(from+model.Day, life.To)}, look); err != nil {
					return false, err
				}
			}
		}
	}
	return found, nil
}
