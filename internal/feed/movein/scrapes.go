package movein

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/health"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
	"github.com/lacuna-archive/lacuna/internal/feed/relay"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// A scrape is whole if its up is 1, and the old archive has as many samples of that time as its count says, selected or not.
// Under --kept-all, it also is if no series is missing that was there before.

type verdict int

const (
	whole verdict = iota
	failed
	short
	uncounted
	doubtful
	// stray is a sample at whose time the old archive has no scrape. So it has lost one.
	stray
	// foreign is a reading that only the new archive has.
	foreign
)

// event is what the old archive has of a source at some time.
type event struct {
	time, replica int64
	verdict       verdict
	value         float64
	scrape        scrape.Scrape
	// isUnfit says that one of its series lacks a label of the target.
	isUnfit bool
	// health is what a whole scrape does not know, by its exporter's own word.
	health health.Verdict
}

// batch is a window of an exporter's series, by their labels.
type batch map[string]*origin.Series

var errTooMany = errors.New("an exporter has too many samples in a few scrapes: check --interval")

// read adds to the batch, as long as there is room for more samples.
func (b batch) read(ctx context.Context, old Origin, selector origin.Selector, span model.Span, room *int) error {
	return old.Read(ctx, selector, span, func(s *origin.Series) error {
		var key strings.Builder
		for _, l := range s.Labels {
			key.WriteString(l.Name + "\xff" + l.Value + "\xff")
		}
		*room -= len(s.Samples) + key.Len()/4
		if *room < 0 {
			return errTooMany
		}
		if known := b[key.String()]; known != nil {
			s.Samples = slices.Concat(known.Samples, s.Samples)
		}
		s.Samples, b[key.String()] = withoutRepeats(s.Samples), s
		return nil
	})
}

// withoutRepeats leaves one sample for each time. If they differ, its value is unknown.
func withoutRepeats(samples []origin.Sample) []origin.Sample {
	slices.SortFunc(samples, func(a, b origin.Sample) int { return cmp.Compare(a.Time, b.Time) })
	kept := samples[:1]
	for _, s := range samples[1:] {
		switch last := &kept[len(kept)-1]; {
		case s.Time != last.Time:
			kept = append(kept, s)
		case last.IsMarker():
			*last = s
		case !s.IsMarker() && s.Value != last.Value:
			last.Value = math.NaN()
		}
	}
	return kept
}

// find returns the index of the first sample from time t on, and whether that is a value of that very time.
func find(s *origin.Series, t int64) (int, bool) {
	if s == nil {
		return 0, false
	}
	at, found := slices.BinarySearchFunc(s.Samples, t, func(s origin.Sample, t int64) int { return cmp.Compare(s.Time, t) })
	return at, found && !s.Samples[at].IsMarker()
}

// view is a window of a target, as one sender had it.
type view struct {
	*relay.Target
	// reports has the samples of those that are reported, by name.
	reports     map[string]*origin.Series
	reported    []*origin.Series
	isAmbiguous bool
	members     []*member
	// events are its scrapes, by time, without their samples. strays are the times of those that are lost.
	events []event
	strays []int64
	// unscraped has the selected metrics with a series that belongs to no scrape.
	unscraped map[string]bool
	// counted is the time of its last scrape that is whole by its count.
	counted int64
}

// member is a series of a view.
type member struct {
	*origin.Series
	key string
	// stored is empty if it is not selected. flawed says that the archive would not take it.
	stored []scrape.Series
	flawed bool
	// scraped says that it has a sample at the time of a scrape.
	scraped bool
}

// views sorts a batch by target, and judges the scrapes in a span.
func (j *job) views(e *exporter, b batch, span model.Span) (views []*view) {
	viewOf := func(t *relay.Target) *view {
		at := slices.IndexFunc(views, func(o *view) bool { return o.Identity == t.Identity && o.Replica == t.Replica })
		if at < 0 {
			at = len(views)
			views = append(views, &view{Target: t, reports: map[string]*origin.Series{}, unscraped: map[string]bool{}})
		}
		return views[at]
	}
	var members []*member
	metrics := map[string]bool{}
	for _, key := range slices.Sorted(maps.Keys(b)) {
		if name := b[key].Label(selection.NameLabel); selection.IsReport(name) {
			j.addReport(viewOf(j.targetOf(b[key])), name, b[key])
		} else {
			members, metrics[name] = append(members, &member{Series: b[key], key: key}), true
		}
	}
	for _, m := range members {
		shares := map[*view]*member{}
		if e.hasUp() {
			shares = j.share(views, m.Series)
		} else {
			shares[viewOf(j.namer.Implied(m.Labels))] = m
		}
		for v, share := range shares {
			stored, err := j.namer.Stored(v.Target, j.spelled(v.Target, m.Series, func(metric string) bool { return metrics[metric] }))
			share.key, share.stored, share.flawed = m.key, stored, share.flawed || err != nil
			v.members = append(v.members, share)
		}
	}
	for _, v := range views {
		j.judge(v, v.times(span, e.hasUp()), span)
	}
	return views
}

// addReport gives a view a report. Two under the same labels of a target follow each other, or nothing tells their series apart.
func (j *job) addReport(v *view, name string, s *origin.Series) {
	if before := v.reports[name]; before != nil {
		v.isAmbiguous = v.isAmbiguous || j.takeTurns(before, s)
		v.reports[name] = &origin.Series{Labels: s.Labels, Samples: withoutRepeats(slices.Concat(before.Samples, s.Samples))}
	} else {
		v.reports[name] = s
	}
	v.reported = append(v.reported, s)
}

// takeTurns tells whether two series were scraped side by side.
func (j *job) takeTurns(a, b *origin.Series) bool {
	present := j.presences(&origin.Series{Samples: slices.DeleteFunc(slices.Clone(a.Samples), origin.Sample.IsMarker)})
	return slices.ContainsFunc(b.Samples, func(s origin.Sample) bool { return !s.IsMarker() && containsTime(present, s.Time) })
}

func valuesSpan(s *origin.Series) (span model.Span) {
	if values := slices.DeleteFunc(slices.Clone(s.Samples), origin.Sample.IsMarker); len(values) > 0 {
		return spanOf(values)
	}
	return span
}

// times returns those of a view's scrapes. Without an up, only its series tell.
func (v *view) times(span model.Span, hasUp bool) []int64 {
	times := map[int64]bool{}
	note := func(s *origin.Series) {
		for _, sample := range s.Samples {
			if !sample.IsMarker() && span.Contains(sample.Time) {
				times[sample.Time] = true
			}
		}
	}
	note(cmp.Or(v.reports[selection.Up], &origin.Series{}))
	for _, m := range v.members {
		if !hasUp && len(m.stored) > 0 {
			note(m.Series)
		}
	}
	return slices.Sorted(maps.Keys(times))
}

// each calls visit with each of a series' values, and the index of its scrape, or -1.
func (v *view) each(s *origin.Series, visit func(scrape int, sample origin.Sample)) {
	at := 0
	for _, sample := range s.Samples {
		for at < len(v.events) && v.events[at].time < sample.Time {
			at++
		}
		switch {
		case sample.IsMarker():
		case at < len(v.events) && v.events[at].time == sample.Time:
			visit(at, sample)
		default:
			visit(-1, sample)
		}
	}
}

func (j *job) judge(v *view, times []int64, span model.Span) {
	for _, t := range times {
		v.events = append(v.events, event{time: t, replica: v.Replica})
	}
	j.joinStamped(v)
	counts, flawed := v.count(span)
	up, count := v.reports[selection.Up], v.reports[selection.Count]
	for i := range v.events {
		e := &v.events[i]
		upAt, hasUp := find(up, e.time)
		countAt, hasCount := find(count, e.time)
		switch {
		case hasUp && up.Samples[upAt].Value != 1:
			e.verdict = failed
		case flawed[i], v.isAmbiguous:
			e.verdict = doubtful
		case hasCount && count.Samples[countAt].Value == float64(counts[i]):
			v.counted = e.time
		case !j.KeptAll && hasCount:
			e.verdict = short
		case !j.KeptAll:
			e.verdict = uncounted
		case slices.ContainsFunc(v.members, func(m *member) bool { return j.isMissing(v, m, e.time, span.To) }):
			e.verdict = doubtful
		}
	}
}

// count returns how many samples each scrape has, and whether any is flawed. It notes the selected ones that are in none.
func (v *view) count(span model.Span) (counts []int, flawed []bool) {
	counts, flawed = make([]int, len(v.events)), make([]bool, len(v.events))
	strays, scraped := map[*member][]int64{}, map[string]bool{}
	for _, m := range v.members {
		v.each(m.Series, func(i int, s origin.Sample) {
			if i >= 0 {
				counts[i], flawed[i], m.scraped = counts[i]+1, flawed[i] || m.flawed, true
			} else if len(m.stored) > 0 && span.Contains(s.Time) {
				strays[m] = append(strays[m], s.Time)
			}
		})
		if m.scraped && len(m.stored) > 0 {
			scraped[m.stored[0].Metric()] = true
		}
	}
	lost := map[int64]bool{}
	for m, times := range strays {
		// A lost scrape may have had a series of its own, but hardly a metric, and no series outlasts a scrape that lacks it.
		isOwn := !scraped[m.stored[0].Metric()] && len(v.events) > 0 && v.events[0].time < times[0] && slices.Max(counts) > 0
		if !m.scraped && (isOwn || len(within(v.events, model.Span{From: times[0], To: times[len(times)-1]})) > 0) {
			for _, series := range m.stored {
				v.unscraped[series.Metric()] = true
			}
			m.stored, times = nil, nil
		}
		for _, t := range times {
			lost[t] = true
		}
	}
	v.strays = slices.Collect(maps.Keys(lost))
	return counts, flawed
}

// isMissing tells whether a selected series has no sample at time t, and nothing says that it has ended. Its samples are
// known up to some later time.
func (j *job) isMissing(v *view, m *member, t, known int64) bool {
	at, has := find(m.Series, t)
	if has || at == 0 || len(m.stored) == 0 || m.Samples[at-1].IsMarker() || m.Samples[at-1].Time < v.counted {
		return false
	}
	if at < len(m.Samples) {
		known = m.Samples[at].Time
		if m.Samples[at].IsMarker() && known <= t+relay.MarkerSlack(j.interval) {
			return false
		}
	}
	endsAfter := j.namer.EndsAfter(v.Target, m.Labels)
	return endsAfter == 0 || known-m.Samples[at-1].Time <= endsAfter
}

// owed adds to a batch the last sample before time t of each series that the scrapes from then on must account for.
func (j *job) owed(v *view, t int64, next batch) {
	for _, m := range v.members {
		if at, _ := find(m.Series, t); j.isMissing(v, m, t, t) {
			next[m.key] = &origin.Series{Labels: m.Labels, Samples: []origin.Sample{m.Samples[at-1]}}
		}
	}
}

// scrapes returns a view's events, with the samples that a target takes of those that are whole.
func (j *job) scrapes(v *view, t *client.Target) []event {
	type column struct {
		name scrape.Series
		*member
	}
	var columns []column
	events, sizes, allows := slices.Clone(v.events), make([]int, len(v.events)), listings.Allows(t.Profile...)
	for _, m := range v.members {
		for _, name := range m.stored {
			if !allows(name.Metric()) {
				continue
			}
			name, fits := j.under(t, v, m, name)
			columns = append(columns, column{name, m})
			v.each(m.Series, func(i int, _ origin.Sample) {
				if i >= 0 {
					sizes[i], events[i].isUnfit = sizes[i]+1, events[i].isUnfit || !fits
				}
			})
		}
	}
	slices.SortFunc(columns, func(a, b column) int { return cmp.Compare(a.name, b.name) })
	present := make([][]int32, len(v.events))
	for i, size := range sizes {
		events[i].scrape.Values, present[i] = make([]float64, 0, size), make([]int32, 0, size)
	}
	for k, c := range columns {
		v.each(c.Series, func(i int, s origin.Sample) {
			if i >= 0 {
				events[i].scrape.Values, present[i] = append(events[i].scrape.Values, s.Value), append(present[i], int32(k))
			}
		})
	}
	packed := -1
	for i := range events {
		switch e := &events[i]; {
		case e.verdict != whole:
		case packed >= 0 && slices.Equal(present[i], present[packed]):
			e.scrape.List = events[packed].scrape.List
		default:
			names := make([]scrape.Series, len(present[i]))
			for at, k := range present[i] {
				names[at] = columns[k].name
			}
			list, err := scrape.NewList(names)
			if err != nil { // two series have come to one name
				e.verdict = doubtful
				continue
			}
			e.scrape.List, packed = list, i
		}
	}
	j.addFailures(events, t)
	return append(events, v.lost()...)
}

func (v *view) lost() (events []event) {
	for _, t := range v.strays {
		events = append(events, event{time: t, replica: v.Replica, verdict: stray})
	}
	return events
}

// reported returns the events of one of a view's reports. Each is whole by itself.
func (j *job) reported(v *view, report string, t *client.Target) (events []event) {
	for _, s := range v.reported {
		stored, err := j.namer.Stored(v.Target, s.Labels)
		if s.Label(selection.NameLabel) != report || err != nil || len(stored) != 1 || v.isAmbiguous {
			continue
		}
		name, fits := j.under(t, v, &member{Series: s}, stored[0])
		list, _ := scrape.NewList([]scrape.Series{name}) // one series is always in order
		for _, sample := range s.Samples {
			if !sample.IsMarker() {
				taken := scrape.Scrape{List: list, Values: []float64{sample.Value}}
				events = append(events, event{time: sample.Time, replica: v.Replica, scrape: taken, isUnfit: !fits})
			}
		}
	}
	return append(events, v.lost()...)
}
