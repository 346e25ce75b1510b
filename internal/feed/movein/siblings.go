package movein

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// checkSiblings refuses targets of one job and instance that the old archive has side by side, unless a label says that they
// measure different things. Nothing there tells one sender's probes from two senders' copies of an exporter.
func (j *job) checkSiblings() error {
	for _, a := range slices.SortedFunc(maps.Keys(j.ups), compareAddresses) {
		all := j.ups[a].identities
		for _, name := range slices.Sorted(maps.Keys(all)) {
			for _, other := range slices.Sorted(maps.Keys(all[name].beside)) {
				first, second := all[name], all[other]
				if first.Machine != second.Machine || len(j.Relay.Series.Profile(first.Labels)) == 0 || len(j.Relay.Series.Profile(second.Labels)) == 0 {
					continue
				}
				if advice := j.namer.DoubtOfDoubles(first.Target, second.Target); advice != "" {
					return fmt.Errorf("the old archive has %s beside %s, so totals could count it twice: %s", name, other, advice)
				}
			}
		}
	}
	return nil
}

// findOwnLabels finds the passed labels for which a job's series, or an exporter's up, may have other values than their
// machine. As in a relay, their targets are declared with [wire.OwnLabels].
func (j *job) findOwnLabels(ctx context.Context) error {
	for _, name := range j.Relay.PassLabels {
		ofJob, ofMachine := map[string]map[string]bool{}, map[string]map[address]string{}
		for a, e := range j.ups {
			if ofJob[a.job] == nil {
				ofJob[a.job] = map[string]bool{}
			}
			for _, r := range e.runs {
				if ofMachine[r.Machine] == nil {
					ofMachine[r.Machine] = map[address]string{}
				}
				if value := r.Labels[name]; value != "" {
					ofJob[a.job][value], ofMachine[r.Machine][a] = true, value
				}
			}
		}
		for _, latest := range ofMachine {
			for a := range latest {
				j.ownLabels[jobLabel{a.job, a.instance, name}] = len(slices.Compact(slices.Collect(maps.Values(latest)))) > 1
			}
		}
		for job, ofUps := range ofJob {
			l := jobLabel{job, "", name}
			for from := j.began; from < j.now && !j.ownLabels[l]; from += month {
				values, err := j.old.Values(ctx, name, model.Span{From: from, To: min(from+month, j.now)}, j.selected(equal("job", job))...)
				if err != nil {
					return err
				}
				j.ownLabels[l] = slices.ContainsFunc(values, func(value string) bool { return !ofUps[value] || j.overridden[l] && len(ofUps) > 1 })
			}
		}
	}
	return nil
}

// withOwnLabels returns the labels under which a target is declared. A report has no labels but its target's.
func (j *job) withOwnLabels(labels map[string]string, report string) map[string]string {
	return wire.WithOwnLabels(labels, slices.DeleteFunc(slices.Clone(j.Relay.PassLabels), func(name string) bool {
		isOwn := j.ownLabels[jobLabel{labels["job"], "", name}] || j.ownLabels[jobLabel{labels["job"], labels["instance"], name}]
		return !isOwn || report != "" && labels[name] == ""
	})...)
}
