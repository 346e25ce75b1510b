package importer

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

// uncovered compares the planned entries with what the rows show: that each machine had the metric from its first row on. It returns
// entries that make a tail of any such time without a source, in the terms of all sites. This is the one check of that, whatever the
// planning has done. A replacement covers nothing, since it ends, and may be reversed.
func (j *job) uncovered(planned []client.Machine) (tails []client.Machine) {
	type term struct {
		name   string
		number int
	}
	isPlanned, like, starts := map[term]bool{}, map[string]client.Stream{}, map[string]*int64{}
	for _, entry := range planned {
		for name, stream := range entry.Streams {
			isPlanned[term{entry.Name, entry.Term}], like[entry.Name] = name == j.Metric, stream
			starts[entry.Name] = cmp.Or(starts[entry.Name], stream.Start)
		}
	}
	for _, s := range j.sources {
		if s.isLaterTerm {
			continue
		}
		terms, pattern, hasStart := j.terms[s.machine], like[s.machine], false
		for i := len(terms) - 1; i >= 0; i-- {
			if stream, has := terms[i].Streams[j.Metric]; has { // a later term that lacks it was meant to
				terms, pattern, hasStart = terms[:i+1], stream, true
			}
		}
		for _, m := range terms {
			period := max(int64(pattern.Period), 1)
			begins := model.Floor(s.begins(), period)
			listed, has := m.Streams[j.Metric]
			tail := client.Stream{History: &begins}
			switch end := *cmp.Or(listed.End, m.End, new(int64(model.Forever))); {
			case pattern.Period == 0 || end <= max(begins, j.horizonOf(j.Metric)) || isPlanned[term{m.Name, m.Term}]:
				continue
			case !has:
				if taken := targetBegins(m, j.Metric); taken != model.Forever { // no hold of the stream may reach that
					tail.End = new(model.Floor(taken-int64(pattern.Hold)+period, period))
					if *tail.End <= max(begins, *cmp.Or(m.Since, new(int64))) {
						continue
					}
				}
				tail.Period, tail.Hold, tail.Interval, tail.Min, tail.Max = pattern.Period, pattern.Hold, pattern.Interval, pattern.Min, pattern.Max
				if tail.Summed = pattern.Summed; !hasStart {
					tail.Start = starts[s.machine]
				}
			case *cmp.Or(listed.History, listed.Start, m.Start) < begins+period:
				continue
			}
			tails = append(tails, client.Machine{Name: m.Name, Term: max(m.Term, 1), Streams: map[string]client.Stream{j.Metric: tail}})
		}
	}
	return tails
}

// targetBegins returns from when a target of a term gives a metric.
func targetBegins(m client.Machine, metric string) int64 {
	first := int64(model.Forever)
	for _, s := range m.Streams {
		if t := s.Target; t != nil && !t.Aside && !slices.Contains(t.LeftOut, metric) && spool.NewTarget(nil, t.Profile).Allows()(metric) {
			first = min(first, *cmp.Or(s.Waiting, s.History, s.Start, m.Start))
		}
	}
	return first
}

// byMachine sorts entries into one declaration for each machine, with one entry for each term. A machine's tails must not be parted
// from its sources: a second run would take a term that lacks the stream for one that was meant to.
func byMachine(entries []client.Machine) (machines [][]client.Machine) {
	slices.SortStableFunc(entries, func(a, b client.Machine) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(max(a.Term, 1), max(b.Term, 1)))
	})
	for i, entry := range entries {
		if i == 0 || entries[i-1].Name != entry.Name {
			machines = append(machines, nil)
		}
		own := &machines[len(machines)-1]
		if n := len(*own); n > 0 && max((*own)[n-1].Term, 1) == entry.Term {
			maps.Copy((*own)[n-1].Streams, entry.Streams)
		} else {
			*own = append(*own, entry)
		}
	}
	return machines
}
