package relay

import (
	"cmp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/model"
)

// Twins are senders that scrape the same targets. They differ in their address, or in a replica label. A label that
// --replica-label names always marks them. One with a usual name may as well be an exporter's, so it does only if its
// target's up has it too, as a sender puts its own on everything. Until then, series that differ in one wait.

var usualReplicaLabels = []string{"replica", "*_replica", "*.replica", "__replica__", "replica_id"}

// identity is the hashes of a series' labels.
type identity struct {
	// series stands for all but the replica labels, and is never zero. replica stands for those and the sender's address.
	series, replica int64
	// instance stands for the job and the instance, and is an [anySibling]. others has each further label but the name.
	instance int64
	others   []uint64
	// doubtful has each replica label that only its name suggests.
	doubtful []uint64
}

func hashOf(name, value string) uint64 { return xxh3.HashStringSeed(value, xxh3.HashString(name)) }

func (r *request) identify(labels labelSet) identity { return r.identifyAt(r.sender, labels) }

func (r *Relay) identifyAt(address string, labels labelSet) identity {
	id := identity{others: make([]uint64, 0, len(labels))}
	var series, instance uint64
	replica := xxh3.HashString(address)
	for _, label := range labels {
		hash := hashOf(label.Name, label.Value)
		if r.isReplicaLabel(label.Name) {
			if replica += hash; r.ReplicaLabels == nil {
				id.doubtful = append(id.doubtful, hash)
			}
			continue
		}
		series += hash
		if label.Name == "job" || label.Name == "instance" {
			instance += hash
		} else if label.Name != nameLabel {
			id.others = append(id.others, hash)
		}
	}
	id.series, id.replica, id.instance = int64(series|1), int64(replica), anySibling(int64(instance))|(siblingBits+1)
	return id
}

func (r *Relay) isReplicaLabel(name string) bool {
	if r.ReplicaLabels == nil {
		return isUsualReplicaLabel(name) && r.pairLabels.allows(name)
	}
	return matchesAny(name, r.ReplicaLabels)
}

func isUsualReplicaLabel(name string) bool {
	describesDatabase := strings.Contains("_"+name, "_is_") || strings.HasSuffix(name, "read_replica")
	return !describesDatabase && matchesAny(name, usualReplicaLabels)
}

func matchesAny(name string, patterns []string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		end, isPattern := strings.CutPrefix(pattern, "*")
		return name == pattern || isPattern && strings.HasSuffix(name, end)
	})
}

// maxProofs is how many replica labels are kept of one exporter's up.
const maxProofs = 16

// addProofs takes in the replica labels of the request's ups, and has the samples judged again that waited for them.
func (r *request) addProofs() {
	for _, up := range r.proofs {
		k := originKey{r.sender, up.instance}
		if r.peek(k).unproved(up.doubtful) == 0 {
			r.origin(k)
			continue
		}
		o := r.origin(k)
		proofs := slices.DeleteFunc(slices.Clone(o.proofs), func(label uint64) bool { return slices.Contains(up.doubtful, label) })
		proofs = append(proofs, up.doubtful...)
		o.proofs, o.changed = proofs[max(len(proofs)-maxProofs, 0):], true
		for _, k := range o.books {
			if r.books[k] != nil {
				r.deliveryFor(k)
			}
		}
	}
}

// unproved returns a hash of those labels that no up has had, which is zero if there are none. o may be nil.
func (o *origin) unproved(labels []uint64) (hash int64) {
	for _, label := range labels {
		if o == nil || !slices.Contains(o.proofs, label) {
			hash += int64(label)
		}
	}
	return hash
}

// resolveSenders works out the sender of each series in the book.
func (f *feed) resolveSenders() {
	for i := range f.book.series {
		s := &f.book.series[i]
		var unproved int64
		if len(s.doubtful) > 0 && !s.isTarget {
			unproved = f.peek(s.origin()).unproved(s.doubtful)
		}
		if s.unproved != 0 && unproved != s.unproved {
			f.reopen(0, model.Forever)
		}
		s.sender, s.unproved = s.replica-unproved, unproved
	}
}

// untoldTwins returns an obstacle if the series around some time differ in labels that may or may not mark twins.
func (j *judge) untoldTwins(t int64) *obstacle {
	var first *series
	for i := 0; j.doubtful && i < len(j.book.series); i++ {
		s := &j.book.series[i]
		if s.isTarget || s.excluded || s.labels == nil && j.rule.Sum || !j.isAround(s, t) {
			continue
		}
		if first = cmp.Or(first, s); s.unproved != first.unproved {
			return &obstacle{kind: twinsUntold, series: first, other: s}
		}
	}
	return nil
}

// isAround tells whether a series has not ended at time t, or begins within that scrape.
func (j *judge) isAround(s *series, t int64) bool {
	at, next := s.history.around(t)
	if next != nil && next.state == present && next.first-t < j.nearlyInterval() {
		return true
	}
	if at == nil || at.state == ended {
		return false
	}
	if next != nil && next.state == ended && next.first <= t+j.markerSlack() && at.last < t {
		return false
	}
	return t <= at.last || cmp.Or(s.history.nextAlive(t), j.book.newest)-j.silentSince(at.last) <= j.endsAfter()
}

// needsBook tells whether a delivery for a source of one series has a label that may or may not mark a twin, or another site.
func (r *request) needsBook(d *delivery) bool {
	return r.awaitsSite(d) || slices.ContainsFunc(d.arrivals, func(a arrival) bool {
		return r.peek(originKey{r.sender, a.instance}).unproved(a.doubtful) != 0
	})
}

// screen takes the delivery for a source of one series into its book, and returns the samples that can go on.
func (f *feed) screen() []sample {
	if len(f.book.series) == 0 {
		f.enterOwner()
	}
	fresh, _ := f.enter()
	passed := slices.DeleteFunc(slices.Clone(f.samples), func(s sample) bool { return !s.isStale() })
	targets := map[int64]int64{}
	for _, s := range f.samples {
		targets[s.series] = s.target
	}
	j := f.newJudge()
	f.review(fresh, func(entries []entry) (left []waiting) {
		for _, e := range entries {
			s := f.book.numbered(e.series)
			if s == nil || s.isTarget {
				continue
			}
			if s.excluded {
				left = append(left, waiting{entry: e})
			} else if o := j.obstacleToSample(s, e); o != nil {
				left = append(left, waiting{e, o.wake, o.mend})
			} else {
				passed = append(passed, sample{e.time, e.value, s.series, s.replica, cmp.Or(targets[s.series], s.instance), nil})
			}
		}
		return left
	})
	sortSamples(passed)
	return passed
}

// enterOwner gives a new book the series that has fed its source so far, all of whose labels were known to be a twin's.
func (f *feed) enterOwner() {
	at := slices.IndexFunc(f.arrivals, func(a arrival) bool { return a.series == f.owner })
	isOwn := func(a arrival) bool { return a.replica == f.newestReplica }
	if at < 0 || f.hasEnded(f.owner, f.until, model.Forever) || slices.ContainsFunc(f.arrivals, isOwn) {
		return
	}
	id := identity{series: f.owner, replica: f.newestReplica, instance: f.arrivals[at].instance}
	f.addSeries(series{identity: id, history: history{{f.since, f.until, present}}})
}

// obstacleToSample returns why a sample waits, or nil.
func (j *judge) obstacleToSample(s *series, e entry) *obstacle {
	if o := j.objectionOfSites(e.time, s); o != nil {
		j.tx.Ran(j.source, instant(e.time))
		j.explain(o)
		return o
	}
	o, alone := j.untoldTwins(e.time), &addition{time: e.time, arrived: e.arrived, address: s.address}
	if o == nil {
		// Were it stored before a second value could show, it would have to be retracted.
		if s.unproved != 0 && s.history[0].first > e.time-j.interval && len(j.stretches) == 0 {
			return cmp.Or(j.until(alone, e.arrived, j.settling()), j.untilNextScrape(alone))
		}
		if s.unproved != 0 && len(j.stretches) == 0 {
			return j.until(alone, j.book.opened, j.settling())
		}
		return nil
	}
	if early := j.until(alone, e.arrived, j.settling()); early != nil { // its up may be in the next request
		return early
	}
	j.doubtStored(e.time)
	j.tx.Ran(j.source, instant(e.time))
	j.explain(o)
	return o
}

// doubtStored retracts what was stored for a scrape that has turned out to have a second series.
func (f *feed) doubtStored(t int64) {
	for _, taken := range f.takenIn(model.Span{From: t - f.interval/2, To: t + f.interval/2 + 1}, func(int64) bool { return true }) {
		f.retractAround(taken)
	}
}

// isClear tells whether a source of one series needs its book no longer.
func (b *book) isClear() bool {
	return len(b.pages) == 0 && !slices.ContainsFunc(b.series, func(s series) bool { return s.unproved != 0 && !s.excluded })
}
