package listings

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Admissions returns the entries that take in the readings which wait. A stream gets a history back to
// those before its start, an earlier term gets a stream that it lacks for those of its time, and a term moves back to
// those between it and the one before.
func Admissions(machines []wire.Machine) []wire.Machine {
	admitted := make([]wire.Machine, len(machines))
	for i, m := range machines {
		entry := &admitted[i]
		*entry = wire.Machine{Name: m.Name, Term: m.Term, Streams: map[string]wire.Stream{}}
		first := i == 0 || machines[i-1].Name != m.Name
		for metric, stream := range m.Streams {
			if end := cmp.Or(stream.End, m.End); stream.Waiting == nil || end != nil && *end <= *stream.Waiting {
				continue
			}
			early := *stream.Waiting < *cmp.Or(stream.History, stream.Start)
			entry.Streams[metric] = wire.Stream{}
			if early {
				entry.Streams[metric] = wire.Stream{History: stream.Waiting}
			}
			if resumes, ended := ResumesFrom(machines, i, metric); ended != 0 && ended <= *stream.Waiting {
				for k := i - 1; k >= 0 && machines[k].Name == m.Name; k-- { // it may have ended before its own term began
					if before := &machines[k]; before.Site != m.Site || !maps.Equal(before.Labels, m.Labels) {
						resumes = max(resumes, model.Ceil(*cmp.Or(before.End, m.Since), int64(stream.Period)))
					}
				}
				own := entry.Streams[metric]
				own.Since = new(max(resumes, *stream.Waiting))
				entry.Streams[metric] = own
				if *own.Since >= m.SinceOf(stream) { // the machine had other labels then
					delete(entry.Streams, metric)
				}
				continue
			}
			from := *stream.Waiting
			_, isTail := wire.CutUncounted(metric)
			for k := i - 1; k >= 0 && machines[k].Name == m.Name && *cmp.Or(machines[k].End, &from) > *stream.Waiting; k-- {
				if _, has := machines[k].Streams[metric]; has || isTail || hasTargetFor(&machines[k], metric) {
					break
				}
				admitted[k].Streams[metric] = wire.Stream{
					Period: stream.Period, Hold: stream.Hold, Interval: stream.Interval, Min: stream.Min, Max: stream.Max, Target: stream.Target,
					History: stream.Waiting, // or a term without a slot would not take it
				}
				from = max(from, *machines[k].End)
			}
			moves := first || !early || from != *stream.Waiting || *cmp.Or(machines[i-1].End, &from) <= from
			if !first { // a restore may have put the seam within a slot of the term before
				from = max(from, *cmp.Or(machines[i-1].End, &from))
			}
			if m.Since != nil && moves && from < *cmp.Or(entry.Since, m.Since) {
				entry.Since = &from
			}
		}
	}
	return slices.DeleteFunc(admitted, func(entry wire.Machine) bool { return len(entry.Streams) == 0 })
}

// hasTargetFor tells whether a target of a listed term answers for a metric to the end.
func hasTargetFor(term *wire.Machine, metric string) bool {
	for _, s := range term.Streams {
		if s.End == nil && Answers(s.Target, metric) {
			return true
		}
	}
	return false
}

// AdmissionsSince is [Admissions] for the readings that wait from some time on. It leaves out the entries that would change nothing.
func AdmissionsSince(machines []wire.Machine, since int64) []wire.Machine {
	machines = slices.Clone(machines)
	for i := range machines {
		m := &machines[i]
		m.Streams = maps.Clone(m.Streams)
		for metric, s := range m.Streams {
			if s.Waiting == nil || *s.Waiting >= since {
				continue
			}
			from, origin := model.Ceil(since, int64(s.Period)), *cmp.Or(s.History, s.Start)
			if *s.Waiting < origin && origin <= from {
				s.Waiting = nil
			} else {
				s.Waiting = &from
			}
			m.Streams[metric] = s
		}
	}
	return slices.DeleteFunc(Admissions(machines), func(entry wire.Machine) bool {
		return entry.Since == nil && !slices.ContainsFunc(slices.Collect(maps.Values(entry.Streams)), func(s wire.Stream) bool { return s != wire.Stream{} })
	})
}

// Halve divides some entries, which are in order, between two machines. The first part is empty if all are of one machine.
func Halve(entries []wire.Machine) (first, second []wire.Machine) {
	var beginnings []int
	for i := range entries {
		if i == 0 || entries[i].Name != entries[i-1].Name {
			beginnings = append(beginnings, i)
		}
	}
	half := beginnings[len(beginnings)/2]
	return entries[:half], entries[half:]
}
