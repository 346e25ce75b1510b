package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// A sender may say how many samples a scrape had. Until its gathering has as many, the scrape has no sum. Once it has,
// the sums' books get that verdict, and keep it beside the parts. A series that such a scrape lacks is certainly absent.

const (
	countName = selection.Count
	// A sender that has counted an exporter's scrapes is expected to for this long.
	expectCounts = 5 * time.Minute
)

// verdict is what the count of a target's scrape shows.
type verdict int

const (
	uncounted verdict = iota
	short
	// enough is an earlier release's, which may have counted some samples twice.
	enough
	whole
	// flawed is for a scrape whose exporter says that a collector of the sum's parts has failed, or has given some of them times of their own.
	flawed
)

// labelsOf returns those of a series as its sender has given them.
func (k instanceKey) labelsOf(metric string, own []scrape.Label) labelSet {
	all := labelSet{{Name: nameLabel, Value: metric}, {Name: "job", Value: k.job}, {Name: "instance", Value: k.instance}}
	for _, l := range own {
		all = append(all, prompb.Label{Name: l.Name, Value: l.Value})
	}
	slices.SortFunc(all, func(a, b prompb.Label) int { return cmp.Compare(a.Name, b.Name) })
	return slices.DeleteFunc(all, func(l prompb.Label) bool { return l.Value == "" })
}

// sumsWith returns the sums in which a series has a part.
func (r *Relay) sumsWith(of *instance, series scrape.Series) (keys []key) {
	for _, rule := range r.rulesByName[series.Metric()] {
		if all := of.labelsOf(rule.Name, labelsOf(series)); rule.Sum && rule.matches(all) && r.namedIn(all) != "" {
			keys = append(keys, key{r.namedIn(all), rule})
		}
	}
	return keys
}

// upOf returns a view's up, without samples.
func (r *Relay) upOf(of *instance, v *view) arrival {
	if v.up == nil {
		all := of.labelsOf(selection.Up, v.own)
		v.up = &arrival{address: of.address, labels: all, identity: r.identifyAt(of.address, all), isTarget: true}
	}
	return *v.up
}

// noteCounted notes that a view's sender has counted its scrape of time t.
func (r *request) noteCounted(of *instance, v *view, t int64) {
	if r.tx != nil && r.interestIn(of.instanceKey).inSums {
		o := r.origin(originKey{of.address, r.upOf(of, v).instance})
		o.counted, o.changed = max(o.counted, t), o.changed || t > o.counted
	}
}

// isCounted tells whether the sender of a target counted its scrapes up to some time.
func (r *request) isCounted(target *series, t int64) bool {
	o := r.peek(target.origin())
	return o != nil && o.counted != 0 && t-o.counted <= patienceAt(r.interval, expectCounts)
}

// tellSums gives the verdict on a view's scrape to the sums that it bears on. That is whole or uncounted, unless it is flawed.
func (a *assembly) tellSums(v *view, samples []gathered, sound verdict) {
	if len(a.sums) == 0 || slices.Contains(a.told, v) {
		return
	}
	if sound == whole {
		a.told = append(slices.Clip(a.told), v)
	}
	up, seen := a.upOf(a.of, v), map[key]bool{}
	up.samples = []prompb.Sample{{Timestamp: a.time, Value: 1}}
	unknown := a.verdictOn(v, samples)
	tell := func(k key) {
		if seen[k] {
			return
		}
		seen[k], up.counted = true, sound
		if unknown.Covers(k.rule.Name) || a.hasJoinedPart(k) {
			up.counted = flawed
		}
		if up.counted != uncounted && k.rule.Sum && a.mayFeed(k.rule, up.labels) {
			d := a.deliveryFor(k)
			d.arrivals = append(d.arrivals, up)
		}
	}
	for _, s := range samples {
		for _, k := range s.sums {
			tell(k)
		}
	}
	for _, rule := range a.sums {
		k := key{a.machineOfUp(&up), rule}
		if d := a.bySource[k]; a.tx.Interval(k.machine, rule.As) != 0 || d != nil && len(d.samples) > 0 {
			tell(k)
		}
	}
	for _, k := range cmp.Or(a.peek(originKey{up.address, up.instance}), &origin{}).books {
		if k.rule.Sum && a.books[k].waits() && a.opened > a.summedSince(k.rule) { // or it may have the parts that other flags gave it
			tell(k)
		}
	}
}

// shortSince returns the time of a target's first scrape that still lacks samples, or zero.
func (j *judge) shortSince(target *series) int64 {
	for _, g := range cmp.Or(j.instanceOf(target), &instance{}).open {
		if j.WholeAfter == 0 && j.isShort(g, target) && !j.precedesSum(j.key, g.opened) {
			return g.time
		}
	}
	return 0
}

func (r *Relay) isShort(g *gathering, target *series) bool {
	return slices.ContainsFunc(g.reports, func(one reported) bool {
		up := r.upOf(g.of, one.view)
		return up.series == target.series && up.replica == target.replica && !slices.Contains(g.told, one.view) && !slices.Contains(one.closed, g.time)
	})
}

// instanceOf returns the exporter of a book's series, or nil.
func (r *Relay) instanceOf(s *series) *instance {
	return r.instances[r.exporterOf(s.address, s.labels)]
}

// gatheringsOf returns those of a series' exporter that are open for a scrape.
func (j *judge) gatheringsOf(w *series, s *addition) []*gathering {
	if of := j.instanceOf(w); of != nil {
		return of.openIn(s.time-j.together(), s.time+j.together()+1)
	}
	return nil
}

// readCounts marks the targets of a scrape whose gatherings still lack samples.
func (j *judge) readCounts(s *addition) {
	for _, target := range j.targets {
		if target.sender != s.sender || s.verdicts[target] != uncounted || !j.isCounted(target, s.time) {
			continue
		}
		for _, g := range j.gatheringsOf(target, s) {
			if j.isShort(g, target) {
				s.verdicts[target] = short
			}
		}
	}
}

// objectionOfCount is that of a target which was up when it was last heard of. isLatest says that this was no later than the scrape.
func (j *judge) objectionOfCount(w *series, s *addition, isLatest bool) *obstacle {
	switch {
	case !j.needsCount(s):
	case s.verdicts[w] == short:
		return &obstacle{kind: countShort, series: w}
	case s.verdicts[w] != uncounted || !isLatest || !j.isCounted(w, s.time):
	case slices.ContainsFunc(s.parts, func(p part) bool { return j.targetOf(p.series, s.sender, s.time) == w }):
		return &obstacle{kind: countShort, series: w}
	case distance(s.time-w.history.last(), j.interval) <= j.together(): // it is due in this scrape too
		return j.until(s, s.arrived, j.longestWait())
	}
	return nil
}

func (j *judge) needsCount(s *addition) bool { return j.WholeAfter == 0 && s.time > j.book.uncounted }

// objectionOfUpgrade is that to a scrape of which an earlier release may have taken samples, ups or counts.
// It kept no record of those, so only the operator can say that none was lost.
func (j *judge) objectionOfUpgrade(s *addition) *obstacle {
	if j.WholeAfter != 0 || s.time > j.book.uncounted || s.time < j.WholeBefore {
		return nil
	}
	return &obstacle{kind: upgraded, series: s.parts[0].series}
}

// objectionOfNoCount is that of an exporter whose samples nobody has counted. A series whose first samples were lost
// would pass for one that began later.
func (j *judge) objectionOfNoCount(s *addition) *obstacle {
	if !j.needsCount(s) {
		return nil
	}
	hasCount := map[int64]bool{}
	for target := range s.verdicts {
		hasCount[target.instance] = hasCount[target.instance] || s.verdicts[target] >= enough
	}
	for _, p := range s.parts {
		// It may be of a second target of its exporter, whose up has not come.
		if !hasCount[p.instance] || slices.ContainsFunc(j.gatheringsOf(p.series, s), func(g *gathering) bool { return g.hasLooseParts }) {
			return &obstacle{kind: countLacking, series: p.series}
		}
	}
	for _, target := range j.targets {
		at, _ := target.history.around(s.time + j.together())
		isUp := at != nil && at.state == present && at.last >= s.time-j.together()
		if isUp && target.sender == s.sender && !hasCount[target.instance] && !j.isCounted(target, s.time) {
			return &obstacle{kind: countLacking, series: target}
		}
	}
	return nil
}
