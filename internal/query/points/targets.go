package points

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// targetWork is a worker's memory for targets.
type targetWork struct {
	terms []*term // for each source of the chain, and spare ones
	// resting has first terms of earlier tasks, the latest first. The next task of a question mostly meets the same series.
	resting []*term
	// fixed has the labels that all series of one source have.
	fixed   []catalog.Label
	fixedOf *catalog.Source
	// fixedKept has the text that the fixed labels add to a key, and fixedCuts its length before each of them, and after all.
	fixedKept []byte
	fixedCuts []int32
	// repeats tells that a series of the metric in hand has one of them too.
	repeats bool
	// failures has the failed time of each source of the target in hand, by its index.
	failures map[int]*view.Failures
	// These are the lanes and samples of the series in hand.
	lanes  []lane
	times  []int64
	values []float64
	// present has the scrapes of the series before, if that was one lane.
	present []series.Stretch
}

// term is what one source has of a metric.
type term struct {
	view.Samples
	judged
	metric string
	// question is the team's for which it has judged.
	question *Question
	next     int // lane
}

func (t *term) reset(metric string) {
	t.Reset(metric)
	t.forget()
	t.metric = metric
}

func (w *Worker) addTargets() error {
	defer func() {
		for k, t := range w.targets.terms {
			if k > 0 || !t.Rest() {
				t.reset("")
			}
			if w.Lists() {
				t.forgetListings()
			}
			t.Memory = nil
		}
		w.targets.fixedOf, w.targets.failures = nil, nil
	}()
	prefetchLabels(w.Sources)
	if w.Lists() {
		return w.listTargets()
	}
	candidates := catalog.CandidatesOf(w.Metrics)
	for _, terms := range chains(w.Sources, w.MetricName) {
		parts := [][]int{terms}
		if len(terms) > 1 {
			parts = w.sharingSeries(terms)
		}
		for _, chain := range parts {
			w.fix(chain[0])
			if err := w.addTarget(chain, candidates); err != nil {
				return err
			}
		}
	}
	return nil
}

// prefetchLabels asks memory for the labels of some targets, all at once. They lie behind three pointers, which it would otherwise
// wait for one by one.
func prefetchLabels(targets []catalog.Source) {
	for i := range targets {
		vector.PrefetchAt(targets[i].Target)
	}
	for i := range targets {
		vector.Prefetch(targets[i].Target.Labels)
		vector.Prefetch(targets[i].Machine.Labels)
	}
}

// fix takes the fixed labels of a source in hand.
func (w *Worker) fix(source int) {
	s, t := &w.Sources[source], &w.targets
	if s == t.fixedOf {
		return
	}
	t.fixed, t.fixedOf = s.FixedIn(t.fixed), s
	t.fixedKept, t.fixedCuts = t.fixedKept[:0], append(t.fixedCuts[:0], 0)
	for _, l := range t.fixed {
		if !w.isDropped(l) {
			t.fixedKept = appendLabel(t.fixedKept, l)
		}
		t.fixedCuts = append(t.fixedCuts, int32(len(t.fixedKept)))
	}
}

// addTarget adds each metric of a chain. Those that are not named have one unseen row together.
func (w *Worker) addTarget(chain []int, candidates func(catalog.Profile) catalog.Candidates) error {
	if err := w.findFailures(chain); err != nil {
		return err
	}
	if c := candidates(w.Sources[chain[0]].Target.Profile); len(chain) == 1 && !c.Others { // as for most selectors
		var err error
		for i := 0; i < len(c.Named) && err == nil; i++ {
			err = w.addMetric(chain, c.Named[i], true)
		}
		return err
	}
	named, stored := map[string]bool{}, map[string]bool{}
	var open []int
	for _, i := range chain {
		c := candidates(w.Sources[i].Target.Profile)
		for _, metric := range c.Named {
			named[metric], stored[metric] = true, true
		}
		if !c.Others {
			continue
		}
		open = append(open, i)
		if err := w.Reader.AddMetrics(stored, w.Metrics.Pass, i, w.spanOf(i), w.memory); err != nil {
			return err
		}
	}
	for _, metric := range slices.Sorted(maps.Keys(stored)) {
		if !w.Metrics.Pass(metric) {
			continue
		}
		if err := w.addMetric(chain, metric, named[metric]); err != nil {
			return err
		}
	}
	return w.addMetric(open, catalog.AnyMetric, true)
}

// limitsIn returns those of a metric in a source, and whether that answers for it.
func (w *Worker) limitsIn(source int, metric string) (scrape.Limits, bool) {
	if metric == catalog.AnyMetric {
		return scrape.Unlimited, true
	}
	return w.Sources[source].Target.Limits(metric)
}

// addMetric adds the series of a metric, from the terms that answer for it, and perhaps its unseen row.
func (w *Worker) addMetric(terms []int, metric string, unseen bool) error {
	isSilent := func(i int) bool {
		_, answers := w.limitsIn(i, metric)
		return !answers
	}
	if len(terms) == 1 && !isSilent(terms[0]) {
		return w.addChain(terms, metric, unseen)
	}
	terms = slices.DeleteFunc(slices.Clone(terms), isSilent)
	var chain []int
	for _, i := range terms {
		if len(terms) == 1 || !w.isTail(i) || !slices.ContainsFunc(terms, func(k int) bool { return w.givesWay(i, k) }) {
			chain = append(chain, i)
		} else if err := w.addMetric([]int{i}, metric, unseen); err != nil {
			return err
		}
	}
	if len(chain) == 0 {
		return nil
	}
	return w.addChain(chain, metric, unseen)
}

// addChain is addMetric for terms that all answer for the metric, and do not overlap.
func (w *Worker) addChain(chain []int, metric string, unseen bool) error {
	unseen = unseen && !w.Observed
	w.targets.repeats = false
	err := w.take(chain, metric)
	if err == nil && len(chain) == 1 && len(w.targets.terms[0].Lanes) < 2 { // one series cannot be the same as another
		w.targets.repeats = false
	}
	if err == nil && (len(chain) > 1 || w.targets.repeats) {
		if guises := w.guisesOf(chain); len(guises) > 1 || w.targets.repeats {
			return w.addRelabelled(relabelled{chain, guises, metric}, unseen)
		}
	}
	for err == nil {
		next := w.nextSeries()
		if next == "" {
			break
		}
		err = w.addLanes(next)
	}
	if err != nil || !unseen {
		return err
	}
	return w.addUnseen(metric)
}

// take opens a metric in each term of a chain, and finds what its series have in common.
func (w *Worker) take(chain []int, metric string) error {
	if err := w.turnTo(chain); err != nil {
		return err
	}
	for k, source := range chain {
		w.limits[k], _ = w.limitsIn(source, metric)
		w.retractFailed(source, metric)
		if err := w.open(k, source, metric, w.spanOf(source)); err != nil {
			return err
		}
		before := len(w.times)
		w.times, _ = w.standing(k, append(w.times, w.targets.terms[k].Times...), nil, before)
		own, _ := slices.BinarySearch(w.times[before:], w.takenOver(k))
		w.times = w.times[:before+own]
	}
	w.targets.present = w.targets.present[:0]
	w.prepare()
	return nil
}

func (w *Worker) isTail(source int) bool {
	name := w.MetricName(w.Sources[source].Metric)
	_, is := wire.CutUncounted(name)
	return is || wire.IsSubstitute(name)
}

// givesWay tells whether an uncounted tail, or a substitute, must leave a chain to another source, since no two of a chain may overlap.
// Between two tails the names decide, since a restore gives metrics other ids.
func (w *Worker) givesWay(tail, other int) bool {
	a, b := &w.Sources[tail], &w.Sources[other]
	return max(a.Start, b.Start) < min(a.End, b.End) && (w.MetricName(b.Metric) < w.MetricName(a.Metric) || !w.isTail(other))
}

// termFor returns term k, ready for a metric of a source.
func (w *Worker) termFor(k, source int, metric string) *term {
	if k == len(w.targets.terms) {
		w.targets.terms = append(w.targets.terms, new(term))
		w.targets.terms[k].reset(metric)
	}
	if k == 0 && !w.hasOpened {
		w.targets.wake(metric)
	}
	const keptNames = 1 << 14
	t := w.targets.terms[k]
	if t.question != w.origin {
		t.forget()
	}
	t.question, w.hasOpened = w.origin, true
	if t.metric != metric || len(t.verdicts) > keptNames {
		t.TurnTo(metric)
		t.forget()
		t.metric = metric
	}
	t.next, t.Memory = 0, w.memory
	w.fix(source)
	t.turnTo(w.targets.fixed, w.Matchers)
	return t
}

// wake makes the first term one that has rested with a metric, if there is one. It is for a task that has opened no file yet.
func (t *targetWork) wake(metric string) {
	const mostResting = 3
	if t.terms[0].metric == metric || t.terms[0].metric == "" {
		return
	}
	i := slices.IndexFunc(t.resting, func(other *term) bool { return other.metric == metric })
	if i < 0 && len(t.resting) < mostResting {
		t.resting = append(t.resting, new(term))
		t.resting[len(t.resting)-1].reset(metric)
	}
	if i < 0 {
		i = len(t.resting) - 1
	}
	woken := t.resting[i]
	copy(t.resting[1:], t.resting[:i])
	t.terms[0], t.resting[0] = woken, t.terms[0]
}

// open has term k find the series of a source that match.
func (w *Worker) open(k, source int, metric string, span model.Span) error {
	t := w.termFor(k, source, metric)
	var met time.Duration
	err := w.Reader.Samples(&t.Samples, source, span, func(name int32) bool {
		met++
		return w.wants(t, name)
	})
	return cmp.Or(err, w.ctx.Err(), w.spend(seriesCost+met*windowCost+time.Duration(len(t.Times))*sampleCost))
}

func valueOf(all []catalog.Label, name string) string {
	for _, l := range all {
		if l.Name == name {
			return l.Value
		}
	}
	return ""
}

// standing drops the samples of term k that are retracted, from some index on. The values may be nil.
func (w *Worker) standing(k int, times []int64, values []float64, n int) ([]int64, []float64) {
	facts := &w.Reader.Sources[w.chain[k]]
	if facts.AllStandIn(w.Reader.Span()) {
		return times, values
	}
	for i := n; i < len(times); i++ {
		if !facts.AllStandIn(model.Span{From: times[i], To: times[i] + 1}) {
			continue
		}
		times[n] = times[i]
		if values != nil {
			values[n] = values[i]
		}
		n++
	}
	return times[:n], values[:min(n, len(values))]
}

// head returns the series of the next lane, or "".
func (t *term) head() scrape.Series {
	if t.next == len(t.Lanes) {
		return ""
	}
	return t.Series(t.Lanes[t.next].Name)
}

// nextSeries returns the first that any term has left, or "".
func (w *Worker) nextSeries() (first scrape.Series) {
	for _, t := range w.targets.terms[:len(w.chain)] {
		if head := t.head(); head != "" && (first == "" || head < first) {
			first = head
		}
	}
	return first
}

// addLanes adds a series from the terms whose next it is.
func (w *Worker) addLanes(s scrape.Series) error {
	lanes := w.targets.lanes[:0]
	for k, t := range w.targets.terms[:len(w.chain)] {
		if t.head() == s {
			lanes, t.next = append(lanes, lane{k, t.next}), t.next+1
		}
	}
	w.targets.lanes = lanes
	t := w.targets.terms[lanes[0].term]
	w.setKeyOf(t, t.Lanes[lanes[0].index].Name)
	return w.addJoined(lanes)
}

// lane is one series of one term of the chain.
type lane struct{ term, index int }

// addJoined adds the series with the worker's key, from lanes that share no scrape.
func (w *Worker) addJoined(lanes []lane) (err error) {
	times, values := w.targets.times[:0], w.targets.values[:0]
	present := w.targets.terms[lanes[0].term].Lanes[lanes[0].index].Present
	isSole := len(w.chain) == 1 && len(lanes) == 1
	w.hasTimes = isSole && slices.Equal(present, w.targets.present)
	w.targets.present = w.targets.present[:0]
	if isSole {
		w.targets.present = append(w.targets.present, present...)
	}
	for _, l := range lanes {
		t, before := w.targets.terms[l.term], len(values)
		values, err = t.Values(values, l.index, series.Stretch{To: len(t.Times)})
		if err != nil {
			return err
		}
		if len(values)-before == len(w.times) && len(t.Times) == len(w.times) && len(w.chain) == 1 { // as most are
			w.targets.values = values
			return w.addSeries(w.times, values)
		}
		for _, present := range t.Lanes[l.index].Present {
			times = append(times, t.Times[present.From:present.To]...)
		}
		times, values = w.standing(l.term, times, values, before)
	}
	if len(lanes) > 1 && !slices.IsSorted(times) {
		sort.Sort(byTime{times, values})
	}
	w.targets.times, w.targets.values = times, values
	return w.addSeries(times, values)
}

func (w *Worker) setKey(s scrape.Series) {
	w.labels = withLabel(catalog.SeriesLabels(w.labels, w.targets.fixed, s), NameLabel, s.Metric())
	w.key = appendKey(w.key[:0], w.labels, w.By, Names{})
}

// addUnseen adds the row for what the chain's holes may hide. A matcher for one value fixes its label too.
func (w *Worker) addUnseen(metric string) error {
	if w.Function == Samples {
		w.setUnseenKey(metric)
		return w.writeSamples(nil, nil)
	}
	if !w.mayHide() {
		return nil
	}
	crowd, err := w.setUnseen()
	if err != nil {
		return err
	}
	w.setUnseenKey(metric)
	return w.addCrowds(crowd)
}

// mayHide tells whether the chain has any hole that matters. Most have none.
func (w *Worker) mayHide() bool {
	if w.Function == Level || w.Function == LastScrape {
		return w.levels.hasDoubts()
	}
	return len(w.windows.allHoles) > 0
}

// setUnseen sets the worker's points to what the chain's holes may hide.
func (w *Worker) setUnseen() (hidden, error) {
	if w.Function == Level || w.Function == LastScrape {
		return w.setUnseenLevels(), nil
	}
	return w.setUnseenWindows()
}

func (w *Worker) setUnseenKey(metric string) {
	w.labels = append(w.labels[:0], w.targets.fixed...)
	if metric != catalog.AnyMetric {
		w.labels = withLabel(w.labels, NameLabel, metric)
	}
	for _, m := range w.Matchers {
		if m.Type == labels.MatchEqual {
			w.labels = withLabel(w.labels, m.Name, m.Value)
		}
	}
	open := Names{AllBut: true}
	for _, l := range w.labels {
		if l.Name != catalog.MachineLabel || !catalog.StandsForMany(l.Value) {
			open.Listed = append(open.Listed, l.Name)
		}
	}
	w.key = appendKey(w.key[:0], w.labels, w.By, open.And(w.By))
}
