package importer

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
)

// uncovered compares the terms, as some planned entries leave them, with what the rows show: that each machine had the metric from its
// first row on. It returns entries that make a tail of any such time without a source, at all sites. This is the one check of that,
// whatever the planning has done. A replacement covers nothing, since it ends, and may be reversed.
func (j *job) uncovered(planned []client.Machine) (tails []client.Machine) {
	entries := map[string][]client.Machine{}
	for _, entry := range planned {
		entries[entry.Name] = append(entries[entry.Name], entry)
	}
	for _, s := range j.sources {
		if s.isLaterTerm {
			continue
		}
		terms, like := j.withPlan(j.terms[s.machine], entries[s.machine])
		has := func(m client.Machine) bool { return m.Streams[j.Metric].Period != 0 }
		// A term after the last that was listed with the metric was meant to lack it.
		seen := listings.Sighting{Name: j.Metric, Lived: !slices.ContainsFunc(j.terms[s.machine], has)}
		seen.Span = model.Span{From: model.Floor(s.existed(), max(int64(like.Period), 1)), To: model.Forever}
		lacks := listings.Uncovered([]listings.Sighting{seen}, terms, j.horizonOf(""))
		for _, m := range terms {
			isOwn := func(l listings.Lack) bool {
				return !l.Intersect(listings.TimeOf(&m)).Empty() && (l.Kind == listings.BeforeStart || l.Kind != listings.Ceded && !has(m))
			}
			tail := client.Stream{History: &seen.From}
			if !has(m) {
				tail.Period, tail.Hold, tail.Interval, tail.Min, tail.Max, tail.Summed = like.Period, like.Hold, like.Interval, like.Min, like.Max, like.Summed
				if tail.End = j.endBeforeTarget(m.Name, m.Term, tail); seen.Lived {
					tail.Start = like.Start
				}
			}
			if like.Period != 0 && slices.ContainsFunc(lacks, isOwn) && (tail.End == nil || *tail.End > max(seen.From, listings.TimeOf(&m).From)) {
				tails = append(tails, client.Machine{Name: m.Name, Term: max(m.Term, 1), Streams: map[string]client.Stream{j.Metric: tail}})
			}
		}
	}
	return tails
}

// withPlan returns some terms with the metric as some entries declare it, and a stream after which a new one can be modelled.
func (j *job) withPlan(listed, entries []client.Machine) (terms []client.Machine, like client.Stream) {
	var start *int64
	origin := int64(model.Forever)
	for _, entry := range entries {
		for name, stream := range entry.Streams {
			if like, start = stream, cmp.Or(start, stream.Start); name == j.Metric {
				origin = min(origin, *cmp.Or(stream.History, stream.Start, &origin))
			}
		}
	}
	for _, term := range listed {
		stream, has := term.Streams[j.Metric]
		if has {
			like = stream
		} else if at := slices.IndexFunc(entries, func(entry client.Machine) bool { return entry.Term == term.Term }); at >= 0 {
			stream, has = entries[at].Streams[j.Metric]
		}
		if term.Streams = maps.Clone(term.Streams); has { // all terms share it
			stream.History = new(min(origin, *cmp.Or(stream.History, stream.Start, &origin)))
			term.Streams[j.Metric] = stream
		}
		terms = append(terms, term)
	}
	like.Start = start
	return terms, like
}

// endBeforeTarget returns where a new stream of the metric must end in a term, so that no hold reaches a target that gives it too.
func (j *job) endBeforeTarget(machine string, term int, stream client.Stream) (end *int64) {
	terms, period := j.terms[machine], int64(stream.Period)
	for i, m := range terms {
		for name, s := range m.Streams {
			if m.Term == term && period != 0 && listings.Answers(s.Target, j.Metric) {
				before := model.Floor(listings.Reach(terms, i, name).From-max(int64(stream.Hold)-period, 0), period)
				end = new(min(before, *cmp.Or(end, &before)))
			}
		}
	}
	return end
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
