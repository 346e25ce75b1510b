package movein

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

type streamKey struct {
	machine string
	rule    *relay.Rule
}

// stream is what a --metric takes of one machine.
type stream struct {
	streamKey
	// span is from when it may have begun to its last sample. lost is an earlier time whose scrapes lack samples.
	span, lost model.Span
	pace
	// from has the exporters that give it. For a sum, it has all that may.
	from   map[address]bool
	passed witness
}

func (j *job) stream(k streamKey) *stream {
	if j.streams[k] == nil {
		j.streams[k] = &stream{streamKey: k, from: map[address]bool{}, passed: witness{}}
	}
	return j.streams[k]
}

func (j *job) sightStream(rule *relay.Rule, series *origin.Series) error {
	series.Samples = slices.DeleteFunc(series.Samples, origin.Sample.IsMarker)
	if len(series.Samples) == 0 || !rule.Takes(series.Labels) {
		return nil
	}
	machine := j.namer.Machine(series.Labels)
	return j.see(machine, series, func() *pace {
		s := j.stream(streamKey{machine, rule})
		s.span, s.from[j.addressOf(series)] = hull(s.span, spanOf(series.Samples)), true
		j.sites[series.Label(siteLabel)] = true
		for _, name := range j.Relay.PassLabels {
			s.passed.sight(name, series.Label(name), j.presences(series))
		}
		return &s.pace
	})
}

// feeds tells whether a series is a stream's, or one of its parts.
func (j *job) feeds(series *origin.Series, s *stream) bool {
	return s.rule.Takes(series.Labels) && j.namer.Machine(series.Labels) == s.machine
}

// single returns the events of a stream that takes one series at a time. It is unknown where two overlap.
func (j *job) single(b batch) (events []event) {
	type presence struct {
		model.Span
		series int64
	}
	var all []presence
	for _, s := range b {
		id, replica := j.namer.Identify(s.Labels)
		pace := max(j.interval, usualStep(s.Samples))
		for i, sample := range s.Samples {
			e := event{time: sample.Time, replica: replica, value: sample.Value}
			switch {
			case sample.IsMarker():
				e.verdict = stray
			case i == 0 || s.Samples[i-1].IsMarker() || cadence.Silent(sample.Time-s.Samples[i-1].Time, pace):
				all = append(all, presence{model.Span{From: e.time, To: e.time + 1}, id})
			default:
				all[len(all)-1].To = e.time + 1
			}
			if e.verdict == whole && !scrape.IsKnown(e.value) {
				e.verdict = doubtful
			}
			events = append(events, e)
		}
	}
	sortEvents(events)
	slices.SortFunc(all, func(a, b presence) int { return cmp.Compare(a.From, b.From) })
	// Each series is scraped at a time of its own, so two overlap for up to an interval more on each side.
	var furthest presence
	var doubtedTo int64
	for _, one := range all {
		if both := one.Intersect(furthest.Span); !both.Empty() && one.series != furthest.series {
			both = model.Span{From: max(both.From-j.interval*9/10, doubtedTo), To: both.To + j.interval*9/10}
			doubted := within(events, both)
			for k := range doubted {
				doubted[k].verdict = max(doubted[k].verdict, doubtful)
			}
			doubtedTo = max(doubtedTo, both.To)
		}
		if one.To > furthest.To {
			furthest = one
		}
	}
	return events
}

// addend is what one scrape gives to a sum.
type addend struct {
	event
	identity string
	parts    []*origin.Series
}

func (j *job) addends(of *stream, views []*view) (all []addend) {
	rule := of.rule
	isNoPart := func(s *origin.Series) bool { return s == nil || !j.feeds(s, of) }
	for _, v := range views {
		own := make([]addend, len(v.events))
		for i, e := range v.events {
			own[i] = addend{event: e, identity: v.Identity}
			if selection.IsReport(rule.Name) || e.health.Covers(rule.Name) { // a report is so until it has come
				own[i].verdict = doubtful
			}
		}
		series := []*origin.Series{v.reports[rule.Name]}
		for _, m := range v.members {
			series = append(series, m.Series)
		}
		for _, s := range slices.DeleteFunc(series, isNoPart) {
			v.each(s, func(i int, sample origin.Sample) {
				if i < 0 {
					all = append(all, addend{event{time: sample.Time, replica: v.Replica, verdict: doubtful}, v.Identity, []*origin.Series{s}})
					return
				}
				own[i].value, own[i].parts = own[i].value+sample.Value, append(own[i].parts, s)
				if selection.IsReport(rule.Name) {
					own[i].verdict = whole
				}
			})
		}
		if mayFeed(v.Target, rule) || slices.ContainsFunc(own, func(a addend) bool { return len(a.parts) > 0 }) { // by labels of their own
			all = append(all, own...)
		}
	}
	slices.SortStableFunc(all, func(a, b addend) int { return cmp.Or(cmp.Compare(a.replica, b.replica), cmp.Compare(a.time, b.time)) })
	return all
}

// sums returns the events of a sum, and the labels of its parts. A sum is whole if all its parts have one time, and every
// target that passes the selector has only whole scrapes around that.
func (j *job) sums(s *stream, views []*view) (events []event, summed *client.Summed) {
	all, together := j.addends(s, views), relay.Together(j.interval)
	var declared []*origin.Series
	for i, low := 0, 0; i < len(all); i++ {
		first := all[i]
		if len(first.parts) == 0 {
			if first.verdict != whole {
				events = append(events, first.event)
			}
			continue
		}
		for all[low].replica != first.replica || all[low].time < first.time-j.interval*9/10 {
			low++
		}
		sum, heard := event{time: first.time, replica: first.replica}, map[string]bool{}
		var parts []*origin.Series
		for k := low; k < len(all) && all[k].replica == first.replica && all[k].time <= first.time+j.interval*9/10; k++ {
			switch a := all[k]; {
			case a.time >= first.time && a.time <= first.time+together:
				sum.value, sum.verdict, parts, i = sum.value+a.value, max(sum.verdict, a.verdict), append(parts, a.parts...), k
			case a.identity != first.identity && (a.verdict != whole || len(a.parts) > 0):
				sum.verdict = doubtful
			}
			heard[all[k].identity] = true
		}
		if sum.verdict == whole && (!scrape.IsKnown(sum.value) || j.lacksTarget(s, sum.time, heard)) {
			sum.verdict = doubtful
		}
		if sum.verdict == whole && !slices.Equal(parts, declared) {
			var labels [][]prompb.Label
			for _, part := range parts {
				labels = append(labels, part.Labels)
			}
			summed, _ = summed.With(j.namer.Summed(labels))
			declared = parts
		}
		events = append(events, sum)
	}
	return events, summed
}

// lacksTarget tells whether one that bears on a sum at time t has not been heard.
func (j *job) lacksTarget(s *stream, t int64, heard map[string]bool) bool {
	for a := range s.from {
		for _, l := range cmp.Or(j.exporters[a], &exporter{}).lives {
			if l.first <= t && t < l.until && !heard[l.Identity] && mayFeed(l.Target, s.rule) {
				return true
			}
		}
	}
	return false
}
