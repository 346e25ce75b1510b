package relay

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/prompb"
	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/feed/selection"
)

// A sender may say how many samples a scrape had. The relay counts those that have come, whether it wants them or not.
// Until they are as many, the scrape has no sum. Once they are, a series that it lacks is certainly absent.

const countName = selection.Count

// verdict is what the count of a target's scrape shows.
type verdict int

const (
	uncounted verdict = iota
	short
	// enough samples have come, but some may have been counted twice.
	enough
	whole
)

// count is what has come from one exporter for one time.
type count struct {
	// touched is when it last grew, by the relay's clock.
	time, touched int64
	shares        []share
	claims        []claim
}

// share is the samples that have the same replica labels. Whose those labels are may be known only later.
type share struct {
	replica  int64
	doubtful []uint64
	n        int64
	// batches has a hash for those of each request, and seen their series, in order, so that a retry counts once.
	// Only the first is stored, which serves for a request that is repeated as it was.
	batches, seen []int64
}

// claim is how many samples a sender says that a target gave, or -1 if only its up has come.
type claim struct {
	target, replica, n int64
	hasUp              bool
}

const (
	// A count forgets its series after keepSeen, and is given up after keepCount, or when there are maxCounts later ones.
	keepSeen, keepCount = time.Minute, 10 * time.Minute
	maxCounts           = 4096
	// Those that are met, or that no sender gives and no sum needs, are kept only among the fewCounts latest.
	fewCounts = 16
	// A sender that has counted an exporter's scrapes is expected to for this long.
	expectCounts = 5 * time.Minute
)

// isCounted tells whether the sender of a target counted its scrapes up to some time.
func (r *request) isCounted(target *series, t int64) bool {
	o := r.peek(target.origin())
	return o != nil && o.counted != 0 && t-o.counted <= patienceAt(r.interval, expectCounts)
}

// countIn counts a series, if its target may have a part in a sum.
func (r *request) countIn(name string, s *sent) {
	exporter := labelSet{{Name: "job", Value: s.labels.get("job")}, {Name: "instance", Value: s.labels.get("instance")}}
	if exporter[1].Value == "" || strings.HasPrefix(name, "scrape_") && name != countName ||
		!slices.ContainsFunc(r.sums, func(rule *Rule) bool { return rule.mayMatch(exporter) }) {
		return
	}
	id := r.identify(s.labels)
	if r.counted == nil {
		r.counted = map[int64][]counted{}
	}
	for _, given := range slices.Concat(s.samples, s.histograms) {
		if isReal(given) && r.isPlausible(given.Timestamp) {
			c := counted{series: id.series, replica: id.replica, doubtful: id.doubtful, Sample: given}
			if name == "up" || name == countName {
				c.series, c.isClaim = id.targetHash(), true
			}
			if name == "up" {
				c.Value = -1
			}
			r.counted[id.instance] = append(r.counted[id.instance], c)
		}
	}
}

// counted is a sample that is counted, or that makes a claim for a target.
type counted struct {
	series, replica int64
	doubtful        []uint64
	prompb.Sample
	isClaim bool
}

// addCounts adds the request's samples to their counts, and has the sums judged again whose counts have a verdict.
func (r *request) addCounts() {
	for instance, all := range r.counted {
		o := r.origin(originKey{r.sender, instance})
		r.forgetCounts(o)
		slices.SortStableFunc(all, func(a, b counted) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
		for len(all) > 0 {
			t := all[0].Timestamp
			n, _ := slices.BinarySearchFunc(all, t+1, func(c counted, t int64) int { return cmp.Compare(c.Timestamp, t) })
			at, found := slices.BinarySearchFunc(o.counts, t, func(c count, t int64) int { return cmp.Compare(c.time, t) })
			if !found {
				o.counts = slices.Insert(o.counts, at, count{time: t})
			}
			c := &o.counts[at]
			c.add(all[:n], r.now)
			if slices.ContainsFunc(c.claims, func(c claim) bool { return c.n >= 0 }) {
				o.counted = max(o.counted, t)
				if slices.ContainsFunc(all[:n], func(c counted) bool { return c.isClaim }) || slices.ContainsFunc(c.claims, o.meets(c)) {
					r.recount(o, t)
				}
			}
			all = all[n:]
		}
		o.changed = true
	}
}

func (r *request) recount(o *origin, t int64) {
	for _, k := range o.books {
		if k.rule.Sum && r.books[k].waits() {
			d := r.deliveryFor(k)
			d.recounted = append(d.recounted, t)
		}
	}
}

func (c *count) add(all []counted, now int64) {
	c.touched, c.shares, c.claims = now, slices.Clone(c.shares), slices.Clone(c.claims)
	added := map[int][]int64{}
	for _, one := range all {
		if one.isClaim {
			at := slices.IndexFunc(c.claims, func(c claim) bool { return c.target == one.series && c.replica == one.replica })
			if at < 0 {
				at, c.claims = len(c.claims), append(c.claims, claim{target: one.series, replica: one.replica, n: -1})
			}
			c.claims[at].n, c.claims[at].hasUp = max(c.claims[at].n, int64(one.Value)), c.claims[at].hasUp || one.Value < 0
			continue
		}
		at := slices.IndexFunc(c.shares, func(s share) bool { return s.replica == one.replica })
		if at < 0 {
			at, c.shares = len(c.shares), append(c.shares, share{replica: one.replica, doubtful: one.doubtful})
		}
		added[at] = append(added[at], one.series)
	}
	for at, series := range added {
		s := &c.shares[at]
		var batch int64
		for _, one := range series {
			batch += int64(xxh3.HashSeed(nil, uint64(one)))
		}
		if slices.Contains(s.batches, batch) {
			continue
		}
		s.batches = append(slices.Clip(s.batches), batch)
		seen := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.seen, series))))
		s.n, s.seen = s.n+int64(len(seen)-len(s.seen)), seen
	}
}

// verdict returns that of a sender's scrape. Targets that share a job, an instance and a time are counted together.
func (o *origin) verdict(c *count, sender int64) verdict {
	var claimed, come int64
	for _, one := range c.claims {
		if one.replica == sender && one.n < 0 {
			return short
		} else if one.replica == sender {
			claimed += one.n
		}
	}
	exact := true
	for _, s := range c.shares {
		if s.replica-o.unproved(s.doubtful) == sender {
			come, exact = come+s.n, exact && s.n == int64(len(s.seen))
		}
	}
	switch {
	case come < claimed:
		return short
	case come == claimed && exact:
		return whole
	}
	return enough
}

// meets returns the test of whether a claim of a count is met.
func (o *origin) meets(c *count) func(claim) bool {
	return func(one claim) bool { return o.verdict(c, one.replica) != short }
}

// isDone tells whether all that a count was kept for has come, and no more.
func (o *origin) isDone(c *count) bool {
	var surplus int64
	for _, s := range c.shares {
		surplus += s.n
	}
	for _, one := range c.claims {
		if surplus -= one.n; !one.hasUp || one.n < 0 {
			return false
		}
	}
	return surplus == 0
}

func (r *request) forgetCounts(o *origin) {
	var kept []count
	for i, c := range o.counts {
		idle, later, done := distance(r.now, c.touched), len(o.counts)-1-i, o.isDone(&c)
		unwanted := r.WholeAfter != 0 && o.counted == 0 && (idle > r.settling() || later >= maxCounts/16)
		if later >= fewCounts && (done || unwanted) {
			continue
		}
		if idle > keepSeen.Milliseconds() || done && idle > r.settling() {
			c.shares = slices.Clone(c.shares)
			for i := range c.shares {
				c.shares[i].seen = nil
			}
		}
		if idle <= keepCount.Milliseconds() && later < maxCounts {
			kept = append(kept, c)
		}
	}
	o.counts = kept
}

// readCounts gives a scrape the verdicts of its targets. It keeps them, since it may wait for longer than a count is kept.
func (j *judge) readCounts(s *addition) {
	for _, target := range j.targets {
		if target.sender != s.sender || !j.isCounted(target, s.time) {
			continue
		}
		o := j.peek(target.origin())
		at, _ := slices.BinarySearchFunc(o.counts, s.time-j.together(), func(c count, t int64) int { return cmp.Compare(c.time, t) })
		for ; at < len(o.counts) && o.counts[at].time <= s.time+j.together(); at++ {
			c := &o.counts[at]
			if !c.hasClaimOf(target) {
				continue
			}
			// Once whole, it may have forgotten its series.
			if v := o.verdict(c, s.sender); v != enough || s.verdicts[target] != whole {
				s.verdicts[target] = v
			}
		}
	}
}

func (c *count) hasClaimOf(target *series) bool {
	return slices.ContainsFunc(c.claims, func(one claim) bool { return one.target == target.targetHash() && one.replica == target.sender })
}

// objectionOfCount is that of a target which was up when it was last heard of. isLatest says that this was no later than the scrape.
func (j *judge) objectionOfCount(w *series, s *addition, isLatest bool) *obstacle {
	switch {
	case !j.needsCount(s):
	case s.verdicts[w] == short:
		return &obstacle{kind: countShort, series: w}
	case s.verdicts[w] != uncounted || !isLatest || !j.isCounted(w, s.time):
	case slices.ContainsFunc(s.parts, func(p part) bool { return j.targetOf(p.series, s.sender) == w }):
		return &obstacle{kind: countShort, series: w}
	case distance(s.time-w.history.last(), j.interval) <= j.together(): // it is due in this scrape too
		return j.until(s.arrived + j.longestWait())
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
		if !hasCount[p.instance] {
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
