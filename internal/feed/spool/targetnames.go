package spool

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
)

// A machine may have several exporters of one job, whose targets are numbered. Each must keep its name whatever becomes of the
// others, or it would take over another's tail, or its end. So an exporter goes by the name that the spool has for it, and a new
// source by the one that the listing has.

// NamedTarget is the name of a target, and its labels.
type NamedTarget struct {
	Name   string
	Labels map[string]string
}

// sameExporter has the signs that two targets of one job and machine are of one exporter, the surest first. The last is
// for a host that is spelt in two ways.
var sameExporter = []func(a, b map[string]string) bool{
	maps.Equal[map[string]string, map[string]string],
	func(a, b map[string]string) bool { return a["instance"] == b["instance"] },
	func(a, b map[string]string) bool { return portOf(a["instance"]) == portOf(b["instance"]) },
}

func portOf(instance string) string {
	_, port, _ := net.SplitHostPort(instance) // one without a port is like no other
	return cmp.Or(port, instance)
}

// pair gives those of a machine's targets that lack a name that of the same exporter among some others, if there is one. The only
// exporter of a job is the same under any address.
func pair(targets, others []NamedTarget) {
	isOnly := func(all []NamedTarget, labels map[string]string) bool {
		return !slices.ContainsFunc(all, func(t NamedTarget) bool { return t.Labels["job"] == labels["job"] && !maps.Equal(t.Labels, labels) })
	}
	for _, isSame := range append(slices.Clip(sameExporter), func(a, b map[string]string) bool { return isOnly(targets, a) && isOnly(others, b) }) {
		for i := range targets {
			for _, other := range others {
				if t := &targets[i]; t.Name == "" && t.Labels["job"] == other.Labels["job"] && isSame(t.Labels, other.Labels) && !hasName(targets, other.Name) {
					t.Name = other.Name
				}
			}
		}
	}
}

func hasName(targets []NamedTarget, name string) bool {
	return slices.ContainsFunc(targets, func(t NamedTarget) bool { return t.Name == name })
}

// cutReport splits the name of a target into that of its exporter's own, and the rest, such as "/up".
func cutReport(name string) (exporter, report string) {
	job, _, _ := strings.Cut(strings.TrimPrefix(name, client.TargetPrefix), "/")
	return client.TargetPrefix + job, strings.TrimPrefix(name, client.TargetPrefix+job)
}

func (s *Source) isOfExporter() bool { return s.target != nil && s.target.Labels["job"] != "" }

// NameTargets names all the exporters that the caller scrapes on a machine.
func (s *Spool) NameTargets(machine string, targets []NamedTarget) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var sources []*Source
	for _, source := range s.byName {
		if source.local == machine && source.isOfExporter() {
			sources = append(sources, source)
		}
	}
	slices.SortFunc(sources, func(a, b *Source) int { return cmp.Or(cmp.Compare(b.Next, a.Next), cmp.Compare(a.id, b.id)) })
	var known []NamedTarget
	for _, source := range sources {
		if name, _ := cutReport(source.name().metric); !hasName(known, name) {
			known = append(known, NamedTarget{name, source.target.Labels})
		}
	}
	pair(targets, known)
	for i := range targets {
		if t := &targets[i]; t.Name == "" {
			t.Name = selection.TargetName(t.Labels["job"], func(name string) bool { return hasName(targets, name) || hasName(known, name) })
		}
	}
}

// adoptTargetNames gives the new targets of the copies' machines the names that the listing has for their exporters.
func (d *declarer) adoptTargetNames() {
	machines := map[string]bool{}
	for i := range d.copies {
		if source := &d.copies[i]; source.term == 0 && source.isOfExporter() && len(d.known[source.Machine]) > 0 {
			machines[source.Machine] = true
		}
	}
	if len(machines) == 0 {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for machine, family := range d.families(func(machine string) bool { return machines[machine] }) {
		for id, metric := range namesIn(d.known[machine], family) {
			source := d.sources[id]
			source.localMetric, source.Metric, d.unsaved[source] = source.name().metric, metric, true
		}
	}
	for i := range d.copies {
		if source := d.sources[d.copies[i].id]; source != nil {
			d.copies[i].localMetric, d.copies[i].Metric = source.localMetric, source.Metric
		}
	}
}

// isCopiedPast tells whether a target is named JOB@DATE, for the earlier labels of an exporter that goes on under another name.
func isCopiedPast(t NamedTarget) bool {
	return strings.Count(t.Name, "@") > strings.Count(t.Labels["job"], "@")
}

// namesIn returns, by id, the names under which some terms are to have a machine's new targets, where those are not their present ones.
func namesIn(terms []client.Machine, family []Source) map[uint64]string {
	var listed, targets []NamedTarget
	for i := range slices.Backward(terms) {
		for _, metric := range slices.Sorted(maps.Keys(terms[i].Streams)) {
			name, _ := cutReport(metric)
			if t := terms[i].Streams[metric].Target; t != nil && t.Labels["job"] != "" && !hasName(listed, name) {
				listed = append(listed, NamedTarget{name, t.Labels})
			}
		}
	}
	family = slices.DeleteFunc(family, func(s Source) bool { return !s.isOfExporter() })
	slices.SortFunc(family, func(a, b Source) int { return cmp.Or(cmp.Compare(b.term, a.term), cmp.Compare(a.id, b.id)) })
	var callers []string // the caller's name for each of the targets
	for i := range family {
		if caller, _ := cutReport(family[i].name().metric); !slices.Contains(callers, caller) {
			callers, targets = append(callers, caller), append(targets, NamedTarget{Labels: family[i].target.Labels})
			if family[i].term != 0 {
				targets[len(targets)-1].Name, _ = cutReport(family[i].Metric)
			}
		}
	}
	pair(targets, slices.DeleteFunc(slices.Clone(listed), isCopiedPast))
	isTaken := func(name string) bool { return hasName(targets, name) || hasName(listed, name) }
	for i := range targets {
		if t := &targets[i]; t.Name == "" && !isTaken(callers[i]) {
			t.Name = callers[i]
		} else if t.Name == "" {
			t.Name = selection.TargetName(t.Labels["job"], isTaken)
		}
	}
	names := map[uint64]string{}
	for i := range family {
		caller, report := cutReport(family[i].name().metric)
		if name := targets[slices.Index(callers, caller)].Name + report; family[i].term == 0 && name != family[i].Metric {
			names[family[i].id] = name
		}
	}
	return names
}
