package movein

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// A saved scrape says that it has all the series of its metrics, and a profile does not tell which were selected then. So each
// is compared with the old archive. The series that they lack get a tail, since no second source may give a part of a metric.

const (
	// comparedAtOnce is how many saved scrapes are read at a time.
	comparedAtOnce = 256
	// joinedWithin is how many intervals apart two misses may lie, and share a tail.
	joinedWithin = 16
	// mostStretches is how many tails a source gets.
	mostStretches = 16
	// mostLabels is the archive's limit on those of a target.
	mostLabels = 64
)

// shortfall is what a source's saved scrapes lack: series of some metrics, which all have some labels.
type shortfall struct {
	spans   []model.Span
	example scrape.Series
	metrics map[string]bool
	labels  map[string]string
}

func (f *shortfall) add(series scrape.Series, span model.Span) {
	if f.example == "" {
		f.example, f.metrics, f.labels = series, map[string]bool{}, maps.Collect(series.Labels())
	}
	f.spans, f.example, f.metrics[series.Metric()] = model.Union(append(f.spans, span), mostStretches), min(f.example, series), true
	maps.DeleteFunc(f.labels, func(name, value string) bool { return series.Label(name) != value })
}

// contents is the series of a scrape without the labels that its target fixes, and how many each metric has.
type contents struct {
	list   scrape.List
	names  []scrape.Series
	has    map[scrape.Series]bool
	counts map[string]int
}

// turnTo tells whether the list is another than before.
func (c *contents) turnTo(list scrape.List, t *client.Target) bool {
	if c.has != nil && c.list == list {
		return false
	}
	*c = contents{list: list, has: map[scrape.Series]bool{}, counts: map[string]int{}}
	c.names, _ = list.Series() // it has been checked
	for i, name := range c.names {
		c.names[i] = withoutLabels(name, t.Labels)
		c.has[c.names[i]] = true
		c.counts[name.Metric()]++
	}
	return true
}

// audit compares a window of a source's saved scrapes with the whole ones of the old archive.
type audit struct {
	*home
	old []event
	// isSelectedAlike is [Options.SameSelectors].
	isSelectedAlike bool
	// saved is the scrape in hand, and before and after are the old archive's around it.
	saved, before, after contents
	// previous has the series of the saved scrape before, which has the time previousTime.
	previous     map[scrape.Series]bool
	previousTime int64
	// absentBefore and absentAfter have the indexes of the series of before and of after that saved lacks.
	absentBefore, absentAfter []int
	// misses has the scrapes that lack each series.
	misses map[scrape.Series][]miss
}

// miss is a saved scrape that lacks a series, which the old archive has before it, after it, or at that very time.
type miss struct {
	time          int64
	before, after bool
	// isNearby says that the saved scrape before or after has the series. Two scrapers meet its coming and going at their own turns.
	isNearby bool
}

func (c *contents) lackedBy(other *contents, indexes []int) []int {
	for i, name := range c.names {
		if !other.has[name] {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func (a *audit) take(t int64, saved scrape.Scrape) {
	isNew := a.saved.turnTo(saved.List, a.Target)
	defer func() { a.previous, a.previousTime = a.saved.has, t }()
	for i := 0; i < len(a.saved.names) && isNew; i++ {
		if misses := a.misses[a.saved.names[i]]; len(misses) > 0 && misses[len(misses)-1].time == a.previousTime {
			misses[len(misses)-1].isNearby = true
		}
	}
	earlier := within(a.old, model.Span{From: t - 2*a.interval, To: t + 1})
	later := within(a.old, model.Span{From: t, To: t + 2*a.interval})
	if len(earlier) == 0 || len(later) == 0 {
		a.before, a.after = contents{}, contents{}
		return
	}
	before, after := earlier[len(earlier)-1], later[0] // of one time, they are the last twin's and the first's
	if a.before.turnTo(before.scrape.List, a.Target) || isNew {
		a.absentBefore = a.before.lackedBy(&a.saved, a.absentBefore[:0])
	}
	if a.after.turnTo(after.scrape.List, a.Target) || isNew {
		a.absentAfter = a.after.lackedBy(&a.saved, a.absentAfter[:0])
	}
	isExact := before.time == t
	if !isExact && a.isSelectedAlike {
		return
	}
	note := func(side *contents, values []float64, i int) {
		name := side.names[i]
		if name.Metric() == scrape.FailedMetric { // no exporter has given it
			return
		}
		m := miss{time: t, before: a.before.has[name], after: a.after.has[name], isNearby: a.previous[name]}
		mayBeRelabelled := !isExact && a.saved.counts[name.Metric()] >= side.counts[name.Metric()]
		if (!isExact || m.before && m.after) && !mayBeRelabelled && scrape.IsKnown(values[i]) { // a VictoriaMetrics drops other values
			a.misses[name] = append(a.misses[name], m)
		}
	}
	for _, i := range a.absentBefore {
		note(&a.before, before.scrape.Values, i)
	}
	for _, i := range a.absentAfter {
		if !a.before.has[a.after.names[i]] {
			note(&a.after, after.scrape.Values, i)
		}
	}
}

// mayBeLeftOut tells whether the saved scrapes have passed over a series: one lacks it where the old archive has it on both sides,
// or two do that lie around a scrape with it. Nothing tells whether it was not selected, or lived only between them.
func mayBeLeftOut(misses []miss) bool {
	var cameAfter bool
	for _, m := range misses {
		if !m.isNearby && m.before && (m.after || cameAfter) {
			return true
		}
		cameAfter = m.after && !m.isNearby
	}
	return false
}

func (a *audit) finish() {
	for name, misses := range a.misses {
		if !mayBeLeftOut(misses) {
			continue
		}
		for from, i := 0, 0; i < len(misses); i++ {
			if i+1 == len(misses) || misses[i+1].time-misses[i].time > joinedWithin*a.interval {
				a.shortfall.add(name, model.Span{From: misses[from].time, To: misses[i].time + 1}.Whole(int64(a.Period)))
				from = i + 1
			}
		}
	}
}

// auditSaved notes what the window's saved scrapes of an outlet lack.
func (w *window) auditSaved(ctx context.Context, o *outlet, eventsIn map[*home][]event) error {
	for _, h := range o.homes {
		a := audit{home: h, old: wholeOnes(eventsIn[h]), misses: map[scrape.Series][]miss{}, isSelectedAlike: w.SameSelectors}
		if len(a.old) == 0 {
			continue
		}
		for times := range slices.Chunk(w.auditedTimes(o, h), comparedAtOnce) {
			held, err := w.archive.Readings(ctx,
				client.Selection{Metric: h.name, Match: client.MatchMachines(h.machine), From: times[0], To: times[len(times)-1] + 1, Scrapes: true})
			if err != nil {
				return err
			}
			for _, source := range held.Sources {
				for _, run := range source.Runs {
					for i, t := range run.Times {
						if _, is := slices.BinarySearch(times, t); is {
							a.take(t, run.Scrapes[i])
						}
					}
				}
			}
		}
		a.finish()
	}
	return nil
}

// auditedTimes returns those of a source's saved scrapes that count. One that ends may close with an empty scrape.
func (w *window) auditedTimes(o *outlet, h *home) (times []int64) {
	exempt := listings.VoidedIn(o.machine.declared, h.name)
	if h.End != nil {
		exempt = append(exempt, model.Span{From: h.span.To - int64(h.Period), To: h.span.To})
	}
	for _, run := range w.held[h].Runs {
		times = append(times, run.Times...)
	}
	slices.Sort(times)
	return slices.DeleteFunc(times, func(t int64) bool { return containsTime(exempt, t) || !o.span.Contains(t) || t >= w.Options.To })
}

// declareShortfalls gives each a tail.
func (j *job) declareShortfalls(ctx context.Context, machines []*machine) error {
	for _, m := range machines {
		for _, member := range m.family() {
			for _, o := range member.outlets {
				for _, h := range o.homes {
					if len(h.shortfall.spans) > 0 {
						m.trouble = append(m.trouble, j.planShortfall(o, h))
					}
				}
			}
		}
		if err := j.submit(ctx, m); isRefusal(err) {
			m.trouble = append(m.trouble, fmt.Errorf("the archive refuses that tail of %s, so totals are without those series: %w", m.name, err))
		} else if err != nil {
			return err
		}
	}
	return nil
}

var fixableLabel = regexp.MustCompile(`^[a-zA-Z]\w{0,63}$`)

// planShortfall plans the tail of a source's, and returns the error that tells of it.
func (j *job) planShortfall(o *outlet, h *home) error {
	f, tail := h.shortfall, client.Target{Labels: maps.Collect(maps.All(o.stream.Target.Labels))}
	for _, name := range slices.Sorted(maps.Keys(f.labels)) {
		isFree := tail.Labels[name] == "" && name != "site" && name != "machine" && !j.isOpen(o.life.of.job, o.life.of.instance, name)
		if isFree && len(tail.Labels) < mostLabels && fixableLabel.MatchString(name) && wire.CheckText("its value", f.labels[name], maxLabelBytes) == nil {
			tail.Labels[name] = f.labels[name]
		}
	}
	var rules []client.Rule
	for _, metric := range slices.Sorted(maps.Keys(f.metrics)) {
		rule, profile := client.Rule{}, o.stream.Target.Profile
		if at := slices.IndexFunc(profile, func(r client.Rule) bool { return listings.Allows(r)(metric) }); at >= 0 {
			rule = profile[at]
		}
		rule.Metric, rule.Pattern, rule.Except = metric, "", ""
		rules = append(rules, rule)
	}
	for tail.Profile = range slices.Chunk(rules, scrape.MaxRules) {
		for _, span := range f.spans {
			j.addTail(o.machine, lack{span, h.name, h.Stream, tail})
		}
	}
	target, _ := split(h.name)
	return fmt.Errorf("the saved scrapes of %s on %s lack %.200s, and take no more series of a metric, so such series are unknown between %s and %s\n"+
		"  to do without them, void that tail, %s/%s…; to get them, also void that target, and copy the machine under another name with --machine-name\n"+
		"  if they were scraped by another clock under these very selectors, nothing is lacking: void the tail, and give --same-selectors from now on",
		h.name, h.machine, f.example.String(), spell(f.spans[0].From), spell(f.spans[len(f.spans)-1].To), target, leftOutReport)
}
