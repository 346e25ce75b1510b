package importer

import (
	"cmp"

	"github.com/lacuna-archive/lacuna/client"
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
	isPlanned, like := map[term]bool{}, map[string]client.Stream{}
	for _, entry := range planned {
		for name, stream := range entry.Streams {
			isPlanned[term{entry.Name, entry.Term}], like[entry.Name] = name == j.Metric, stream
		}
	}
	for _, s := range j.sources {
		if s.isLaterTerm {
			continue
		}
		terms, pattern, hasStart := j.terms[s.machine], like[s.machine], !s.replaces()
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
				tail.Period, tail.Hold, tail.Interval, tail.Min, tail.Max = pattern.Period, pattern.Hold, pattern.Interval, pattern.Min, pattern.Max
				if tail.Summed = pattern.Summed; !hasStart {
					tail.Start, hasStart = &begins, true
				}
			case *cmp.Or(listed.History, listed.Start, m.Start) < begins+period:
				continue
			}
			tails = append(tails, client.Machine{Name: m.Name, Term: max(m.Term, 1), Streams: map[string]client.Stream{j.Metric: tail}})
		}
	}
	return tails
}
