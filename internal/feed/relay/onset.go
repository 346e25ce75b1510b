package relay

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

// A stream whose first samples are lost would seem to have begun later, or not at all. Only a scrape that is short of its
// count tells. But a sender's filter makes scrapes short too, so that counts only in a job whose other scrapes are whole,
// or if the sender shows that it has no filter.

// shortScrape is one that has settled with fewer samples than its count says.
type shortScrape struct {
	awaited
	up arrival
	// opened is when it began to come, by the relay's clock.
	opened int64
	// follows is the time of its exporter's last earlier scrape that is done with, or zero. newest is that of the latest to have come.
	follows, newest int64
	// isBare says that it has only reports. isOvertaken says that a later one is whole.
	isBare, isOvertaken bool
}

// jobRule names what the senders at one address have of a job for a rule.
type jobRule struct {
	address, job string
	rule         *Rule
}

// noteUnfiltered notes that an exporter's scrape of time t is whole by its count.
func (r *request) noteUnfiltered(of instanceKey, up func() arrival, t int64) {
	for i := range r.Rules {
		k := jobRule{of.address, of.job, &r.Rules[i]}
		whole := r.unfiltered[k]
		if t <= whole.last || !r.targets.hasGiven(of.job, k.rule) || !r.targets.feeds(key{r.machineOfUp(new(up())), k.rule}) {
			continue
		}
		if t-whole.last > patienceAt(r.interval, slowestTarget) {
			whole.first = t
		}
		r.unfiltered[k] = run{first: whole.first, last: t}
	}
}

// precedesSum tells whether something came before the relay had a sum for its machine, under any selector.
func (r *request) precedesSum(k key, arrived int64) bool {
	b := r.books[k]
	return k.rule.Sum && arrived < r.summedSince(k.rule) && (b == nil || b.opened >= r.summedSince(k.rule))
}

// isFirstFor tells whether no earlier scrape is known to have shown what the exporter has for a rule. A plain rule may be as new as the process.
func (r *request) isFirstFor(s shortScrape, rule *Rule) bool {
	since := r.watch.began
	if rule.Sum {
		since = r.summedSince(rule)
	}
	return s.follows == 0 || s.follows < since
}

// formerRules stands for those of earlier flags, among the rules that are done with.
var formerRules = new(Rule)

// noteFormerStreams leaves a hole from a short first scrape until the flags changed, for each stream that the machine may have had
// under the flags of then. It tells whether that is done.
func (r *request) noteFormerStreams(s shortScrape) (isDone bool) {
	machine, isDone := r.machineOfUp(&s.up), true
	for _, former := range r.tx.FormerStreams(s.time+s.interval, s.opened) {
		own := r.tx.Peek(machine, former.Metric)
		hadItsTime := former.Until-s.opened > patienceAt(s.interval, keepMember) // as behind a filter, where every scrape is short
		if machine == "" || hadItsTime || own != nil && own.Start != 0 && own.Start <= s.time {
			continue
		}
		if !former.IsDropped && !spool.NewTarget(nil, r.selectorsOf(s.instanceKey).Profile(s.labels())).Allows()(former.Metric) {
			continue
		}
		next := s.time + model.Ceil(max(former.Until-s.time, 1), s.interval)
		isDone = r.tx.MayLack(machine, former.Metric, model.Span{From: s.time, To: next}) && isDone
	}
	return isDone
}

// noteShort sees to it that a machine's streams begin no later than a scrape which may lack all their samples. If the machine
// has none yet, a bare first scrape makes those due that others of its job have. Any other may have met a filter that spares
// those others. It adds to the rules that are done with.
func (r *request) noteShort(s shortScrape, done []*Rule) []*Rule {
	hold := cadence.Hold(s.interval)
	// Series that have come with other times than their scrapes were not lost.
	mayHaveOwnTimes := s.isBare && len(cmp.Or(r.instances[s.instanceKey], &instance{}).members) > 0
	if s.isBare && s.follows == 0 && !slices.Contains(done, formerRules) && r.noteFormerStreams(s) {
		done = append(slices.Clip(done), formerRules)
	}
	hasNoFilter := r.isUnfiltered(s.instanceKey)
	for i := range r.Rules {
		rule := &r.Rules[i]
		k := key{r.machineOfUp(&s.up), rule}
		if k.machine == "" || slices.Contains(done, rule) || !r.mayFeed(rule, s.up.labels) || r.precedesSum(k, s.opened) {
			continue
		}
		others := r.unfiltered[jobRule{s.address, s.job, rule}]
		exists := r.tx.Interval(k.machine, rule.As) != 0
		isUnfiltered := hasNoFilter && (!mayHaveOwnTimes || exists && s.follows != 0)
		isLoss := others.last >= s.time || isUnfiltered
		// If a filter has just been taken away, this exporter's next scrape must have had its turn.
		lastFiltered := s.time + model.Floor(max(others.first+r.settling()-s.time, 0), s.interval)
		isOverdue := (isUnfiltered || max(others.last, s.newest) > lastFiltered+hold) && r.clock.hasLeft(s.awaited, r.now, r.settling()) ||
			others.first <= s.time+hold && r.now >= r.clock.after(s.address, s.time, s.arrived, longestPause.Milliseconds()+hold)
		switch {
		case !exists && s.isOvertaken: // the machine has no such series
		case exists && (isLoss || rule.Sum), isLoss && s.isBare && r.isFirstFor(s, rule) && isOverdue:
			d := r.deliveryFor(k)
			if d.downSince = earlier(d.downSince, s.time); !exists {
				r.warn("onset", "only the up and the count of a machine's scrapes have come. They may lack a metric that others of its job have, so that is a tail. "+
					"If it has none, retire the stream", "machine", k.machine, "metric", rule.As)
			}
		default:
			continue
		}
		done = append(slices.Clip(done), rule)
	}
	return done
}
