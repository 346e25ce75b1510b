package chaos

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
	scrapes "github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// isShown tells whether the archive has shown all that was taken in a step, and that is something.
func (s *source) isShown(t int64) bool {
	taken := slices.DeleteFunc(s.takenSoFar(), func(at int64) bool { return stepOf(at) != stepOf(t) })
	return len(taken) > 0 && !slices.ContainsFunc(taken, func(at int64) bool { return !isAmong(s.shown, at) })
}

// hidesBreach tells whether a hole in some time may hide a scrape beyond its limits, for which no bound can allow.
func (s *source) hidesBreach(span model.Span) bool { return len(s.hiddenBreaches(span)) > 0 }

// hiddenBreaches returns the steps in which one may.
func (s *source) hiddenBreaches(span model.Span) (steps []int64) {
	for _, m := range s.moods {
		for t := max(m.From, span.From); t < min(m.To, span.To) && breaksLimit(m.kind); t += step {
			if !s.isShown(t) || s.excused(vague, stepOf(t)) {
				steps = append(steps, t)
			}
		}
	}
	return steps
}

func (g group) hiddenBreaches(span model.Span) map[*source][]int64 {
	all := map[*source][]int64{}
	for _, s := range g.strands {
		if steps := s.hiddenBreaches(span); len(steps) > 0 {
			all[s.source] = steps
		}
	}
	return all
}

// hasUnknown tells whether a scrape in some time may have a value that is not finite.
func (s *source) hasUnknown(span model.Span) bool {
	return slices.ContainsFunc(s.moods, func(m mood) bool { return (m.kind == "nan" || m.kind == "inf") && touch(m.Span, span) })
}

// falseScrape is that of a wrong clock.
var falseScrape = sync.OnceValue(func() scrapes.Scrape {
	s, _ := client.NewScrape(client.Sample{Metric: slots, Labels: slotLabels[0], Value: 0.125}) // it is valid
	return s
})

type scrapeKey struct {
	time   int64
	digest float64
}

// gave tells whether a scrape has, of each of its metrics, just what the exporter gave. It returns those metrics.
func (s *source) gave(t int64, stored scrapes.Scrape) (metrics []string, ok bool) {
	key := scrapeKey{t, stored.Digest()}
	if metrics, ok = s.genuine[key]; ok {
		return metrics, true
	}
	series, err := stored.List.Series()
	if err != nil {
		return nil, false
	}
	for _, family := range scrapes.Families(series) {
		metrics = append(metrics, family.Metric)
	}
	given := append(s.exposed(t), client.Sample{Metric: jobs + "_parts", Value: client.Float(s.machine.source(jobs).nodePart(t))})
	given = append(given, s.machine.heldParts(heldJobs+"_parts", t)...)
	for _, zone := range s.machine.valuesEver("zone") { // a relay may keep that with the series, in place of their target
		for i := 0; i < len(given) && len(series) > 0 && strings.Contains(series[0].String(), `zone="`+zone+`"`); i++ {
			own := map[string]string{"zone": zone}
			maps.Copy(own, given[i].Labels)
			given[i].Labels = own
		}
	}
	wanted, err := client.NewScrape(slices.DeleteFunc(given, func(s client.Sample) bool { return !slices.Contains(metrics, s.Metric) })...)
	ok = err == nil && wanted.Digest() == key.digest
	if ok {
		s.genuine[key] = metrics
	}
	return metrics, ok
}

// storedScrape is one that an exporter has given, and where the archive has it.
type storedScrape struct {
	name    string
	term    int
	time    int64
	metrics []string
}

// timesWith returns those of the scrapes that have a metric.
func (h *held) timesWith(metric string) (times []int64) {
	for _, stored := range slices.Concat(h.beforeSlots, h.scrapes) {
		if slices.Contains(stored.metrics, metric) {
			times = append(times, stored.time)
		}
	}
	return times
}

func termAt(terms []client.Machine, t int64) client.Machine {
	for len(terms) > 1 && *terms[1].Since <= t {
		terms = terms[1:]
	}
	return terms[0]
}

func hasQueueAsSeries(term client.Machine) bool {
	return listings.Answers(term.Streams[nodeTarget].Target, queue)
}

// checkProfiles holds each stored scrape against what is listed of its term.
func (s *source) checkProfiles(h *held, terms map[string][]client.Machine) error {
	for _, stored := range h.scrapes {
		i := slices.IndexFunc(terms[stored.name], func(m client.Machine) bool { return max(m.Term, 1) == max(stored.term, 1) })
		if err := s.checkProfile(stored, terms[stored.name][i].Streams[nodeTarget].Target); err != nil {
			return err
		}
	}
	return nil
}

func (s *source) checkProfile(stored storedScrape, target *client.Target) error {
	profile, err := scrapes.NewProfile(target.Profile)
	if err != nil {
		return err
	}
	var count, total, least, most float64
	for _, sample := range s.exposed(stored.time) {
		if _, allowed := profile.Limits(sample.Metric); allowed != slices.Contains(stored.metrics, sample.Metric) {
			return breaks("a scrape is whole", "that of %s at %s has %v, in a term with the profile %+v",
				stored.name, clock(stored.time), stored.metrics, target.Profile)
		}
		if v := float64(sample.Value); sample.Metric == slots && !math.IsNaN(v) && !math.IsInf(v, 0) {
			count, total, least, most = count+1, total+v, min(least, v), max(most, v)
		}
	}
	limits, _ := profile.Limits(slots)
	if slices.Contains(target.Broken[slots], "min") { // no bound rests on a total of values that may be negative
		limits.TotalMax = math.Inf(1)
	}
	for name, broken := range map[string]bool{
		"min": least < limits.Min, "max": most > limits.Max, "total_max": total > limits.TotalMax, "max_series": count > limits.MaxSeries,
	} {
		if broken && !slices.Contains(target.Broken[slots], name) {
			return breaks("a broken limit stays broken", "the scrape of %s at %s breaks %s, and its term lists %v",
				stored.name, clock(stored.time), name, target.Broken)
		}
	}
	if slices.Contains(stored.metrics, debris) && target.Quota == 0 {
		return breaks("a flood waits for its quota", "%s has that of %s", stored.name, clock(stored.time))
	}
	return nil
}

// readAside returns the times of the samples of each source that count in no question.
func (f *federation) readAside(ctx context.Context, metrics ...string) (map[*source][]int64, error) {
	times := map[*source][]int64{}
	for _, metric := range metrics {
		all, err := readings(ctx, f.admin, client.Selection{Metric: wire.AsideOf(stream(metric))})
		if err != nil {
			return nil, err
		}
		for _, r := range all {
			for _, run := range r.Runs {
				s := f.sourceOf(r.Machine, metric)
				times[s] = append(times[s], run.Times...)
			}
		}
	}
	return times, nil
}

// readSubstitutes returns the times of the substitutes' readings that questions count, by source. It adds the others to aside.
func (f *federation) readSubstitutes(ctx context.Context, listing *client.Listing, aside map[*source][]int64) (map[*source][]int64, error) {
	counted, isRead := map[*source][]int64{}, map[[2]string]bool{}
	for _, term := range listing.Machines {
		for _, name := range slices.Sorted(maps.Keys(term.Streams)) {
			named, is := wire.ParseSubstitute(name)
			if !is || isRead[[2]string{term.Name, name}] {
				continue
			}
			isRead[[2]string{term.Name, name}] = true
			stored, err := readings(ctx, f.admin, client.Selection{Metric: name, Match: client.MatchMachines(term.Name)})
			if err != nil {
				return nil, err
			}
			for _, metric := range f.metrics() {
				s := f.sourceOf(term.Name, metric)
				if s == nil || metric != named.For && (!wire.IsTarget(name) || !listings.Allows(term.Streams[name].Target.Profile...)(metric)) {
					continue
				}
				asked, err := f.admin.Readings(ctx, client.Selection{Metric: metric, Match: client.MatchMachines(term.Name), From: dawn, To: now() + model.Hour})
				if err != nil && !client.HasCode(err, client.CodeNoMatch) {
					return nil, err
				}
				for _, t := range timesIn(stored) {
					// A scrape may have no series of the metric.
					isEmpty := metric == slots && !slices.ContainsFunc(s.exposed(t), func(sample client.Sample) bool { return sample.Metric == slots })
					if s.voidAt(t) != nil || isEmpty || err == nil && slices.Contains(timesIn(asked.Sources), t) {
						counted[s] = append(counted[s], t)
					} else {
						aside[s] = append(aside[s], t)
					}
				}
			}
		}
	}
	return counted, nil
}

func timesIn(sources []client.SourceReadings) (times []int64) {
	for _, source := range sources {
		for _, run := range source.Runs {
			times = append(times, run.Times...)
		}
	}
	return times
}
