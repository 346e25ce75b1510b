package relay

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/model"
)

// The series of one scrape have one time, but come in different requests. So they wait in a book until nothing is
// known to be missing (whole.go). What comes later and shows that a stored sum was not whole has it retracted.

// settling is longer than Prometheus keeps a batch that is not full.
const settling = 6 * time.Second

// addition is the samples that one sender has given for one time.
type addition struct {
	time, sender int64
	address      string
	// arrived is when the last part came, by the relay's clock.
	arrived int64
	parts   []part
	// verdicts has those of its targets' counts.
	verdicts map[*series]verdict
	// returns has the absences that end with its parts.
	returns map[absence]bool
}

// absence is that of an exporter's series which got their stale markers at one time.
type absence struct{ instance, marker int64 }

type part struct {
	*series
	entry
}

func (s *addition) has(p *series) bool {
	_, found := slices.BinarySearchFunc(s.parts, p, func(a part, p *series) int { return bySeries(a.series, p) })
	return found
}

// bySeries is an order that does not depend on that of arrival, so a retry gives the same bits.
func bySeries(a, b *series) int {
	return cmp.Or(cmp.Compare(a.series, b.series), cmp.Compare(a.number, b.number))
}

func (s *addition) sample() sample {
	sum := sample{time: s.time, replica: s.parts[0].replica}
	for _, p := range s.parts {
		sum.value += p.value
	}
	// No part is a marker, whatever bits their NaN has.
	if sum.isStale() || slices.Contains(slices.Collect(maps.Values(s.verdicts)), flawed) {
		sum.value = math.NaN()
	}
	return sum
}

// together is how far apart the parts of one scrape may be. A sender that aligns its scrapes still stamps each
// target by its clock.
func (f *feed) together() int64 { return Together(f.interval) }

// settling returns how long a scrape waits for parts that nothing has announced.
func (r *Relay) settling() int64 { return cmp.Or(int64(r.WholeAfter), settling.Milliseconds()) }

func (f *feed) longestWait() int64 { return f.settling() + f.interval }

// addUp takes a delivery into its book, and numbers the sums that are whole.
func (f *feed) addUp() {
	former := f.enterFormer()
	fresh, news := f.enter()
	for _, s := range f.samples {
		if s.isStale() {
			f.count(stale)
		} else {
			f.count(summed)
		}
	}
	j := f.newJudge()
	j.declareLabels(news)
	for i := 0; i < len(j.targets) && f.source.Epoch == 0; i++ { // a new source begins with the time in which they were down or short
		f.downSince = earlier(f.downSince, j.shortSince(j.targets[i]))
		if at := slices.IndexFunc(j.targets[i].history, func(r run) bool { return r.state == down }); at >= 0 {
			f.downSince = earlier(f.downSince, j.targets[i].history[at].first)
		}
	}
	for _, n := range news {
		j.retractContradicted(n)
	}
	j.retractCut(news)
	f.review(append(former, fresh...), j.release)
}

// release numbers the sums that are whole, and returns the entries that go on waiting.
func (j *judge) release(entries []entry) (left []waiting) {
	scrapes, unused := j.gather(entries)
	obstacles := make([]*obstacle, len(scrapes))
	for i, s := range scrapes {
		j.readCounts(s)
		if obstacles[i] = j.obstacleTo(s); obstacles[i] == nil {
			j.declareParts(s)
			j.put(s.sample(), false)
		}
	}
	for i, s := range scrapes {
		o := obstacles[i]
		if o == nil {
			continue
		}
		if o.wake == 0 && o.kind != twinsUntold && j.isSpokenFor(s.sample()) {
			continue
		}
		if o.wake == 0 {
			j.tx.Ran(j.source, instant(s.time))
			j.explain(o)
		}
		for _, p := range s.parts {
			left = append(left, waiting{p.entry, o.wake, o.mend})
		}
		for target, v := range s.verdicts {
			left = append(left, waiting{entry: entry{series: target.number, time: s.time, arrived: s.arrived, value: float64(v)}})
		}
	}
	// Another selector may want these, or parts may follow a verdict, unless their time has its sum.
	hasSamples := slices.ContainsFunc(unused, func(e entry) bool { return !j.book.isVerdict(e) })
	for _, e := range unused {
		if !j.covers(e.time, j.together()) && (hasSamples || !j.hasHadItsTime(e.arrived)) {
			left = append(left, waiting{entry: e})
		}
	}
	return left
}

// gather sorts entries into scrapes, by time. It also returns those that the selector leaves out, and verdicts without parts.
func (j *judge) gather(entries []entry) (scrapes []*addition, unused []entry) {
	var all, verdicts []part
	var orphaned []int64
	for _, e := range entries {
		switch s := j.book.numbered(e.series); {
		case s == nil:
			orphaned = append(orphaned, e.time)
		case s.excluded:
			unused = append(unused, e)
		case s.isTarget:
			verdicts = append(verdicts, part{s, e})
		default:
			all = append(all, part{s, e})
		}
	}
	slices.SortStableFunc(all, func(a, b part) int { return cmp.Or(cmp.Compare(a.sender, b.sender), cmp.Compare(a.time, b.time)) })
	var s *addition
	for _, p := range all {
		if s == nil || p.sender != s.sender || p.time-s.time > j.together() {
			s = &addition{time: p.time, sender: p.sender, address: p.address, verdicts: map[*series]verdict{}}
			scrapes = append(scrapes, s)
		}
		s.parts, s.arrived = append(s.parts, p), max(s.arrived, p.arrived)
	}
	for _, v := range verdicts {
		at, _ := slices.BinarySearchFunc(scrapes, v, func(s *addition, v part) int {
			return cmp.Or(cmp.Compare(s.sender, v.sender), cmp.Compare(s.time, v.time-j.together()))
		})
		if at < len(scrapes) && scrapes[at].sender == v.sender && scrapes[at].time <= v.time+j.together() {
			scrapes[at].verdicts[v.series] = max(scrapes[at].verdicts[v.series], verdict(v.value))
		} else if verdict(v.value) != short {
			unused = append(unused, v.entry)
		}
	}
	scrapes = slices.DeleteFunc(scrapes, func(s *addition) bool {
		return slices.ContainsFunc(orphaned, func(t int64) bool { return distance(t, s.time) <= j.together() })
	})
	for _, s := range scrapes {
		s.parts, s.returns = j.withoutRetries(s.parts), map[absence]bool{}
		for _, p := range s.parts {
			if before, _ := p.history.around(p.time - 1); before != nil && before.state == ended {
				s.returns[absence{p.instance, before.first}] = true
			}
		}
	}
	slices.SortStableFunc(scrapes, func(a, b *addition) int { return cmp.Compare(a.time, b.time) })
	return scrapes, unused
}

// withoutRetries leaves one part of each series, in order. If a series has given two values, its part is unknown.
func (j *judge) withoutRetries(parts []part) []part {
	slices.SortStableFunc(parts, func(a, b part) int { return bySeries(a.series, b.series) })
	kept := parts[:1]
	for _, p := range parts[1:] {
		switch last := &kept[len(kept)-1]; {
		case p.series != last.series:
			kept = append(kept, p)
		case p.value != last.value && !j.book.isFormer(last.entry):
			last.value = math.NaN()
		}
	}
	return kept
}

func distance(a, b int64) int64 { return max(a-b, b-a) }

// isSpokenFor tells whether a sum that is not whole has no place anyway, since its time has been numbered. It is then a
// retry or a twin's copy, or else that time becomes a hole.
func (f *feed) isSpokenFor(s sample) bool {
	switch {
	case f.isSpare(s):
	case !f.covers(s.time, f.together()) && !f.isSettled(s.time):
		return false
	case !f.isTwinsCopy(s) && !f.mayHaveBeenTaken(s, f.together()):
		f.lose(s, "the sum of %s for %s has parts between two sums that were stored as consecutive, and is unknown there")
	}
	return true
}

// retractContradicted retracts the stored sums that lacked a part, as a late sample or report shows.
func (j *judge) retractContradicted(n news) {
	s := &j.book.series[n.place]
	if s.excluded || n.time <= j.book.forgotten || len(j.stretches) == 0 {
		return
	}
	wrong := model.Span{From: n.time - j.together(), To: n.time + j.nearlyInterval()}
	switch {
	case n.before == nil && j.mayHaveLostParts(s, j.stretches[0].first) && (!s.isTarget || n.state == down) && !j.wasCounted(s):
		wrong.From = 0
		if n.state == ended {
			wrong.To = n.time - j.markerSlack()
		}
	case n.state == ended, s.isTarget && n.state == present:
		return
	case n.before == nil || n.before.state == ended:
		wrong.From = n.time - j.reachBack(s, n.time, j.hasOthers(s))
	}
	if _, next := s.history.around(n.time); s.isTarget && next != nil && next.state != down {
		wrong.To = next.first - j.together()
	}
	if wrong.From > j.newest {
		return
	}
	stranger := j.isStranger(s)
	for _, t := range j.takenIn(wrong, func(replica int64) bool { return stranger || j.isOfSender(replica, s) }) {
		j.retractAround(t)
		j.refuse("the sum of %s for %s was stored before it was known to lack a part, and is retracted", j.rule.Name, j.machine)
	}
}

// wasCounted tells whether every stored sum has had the count of a series' exporter, and so lacks nothing of that.
func (j *judge) wasCounted(of *series) bool {
	return j.WholeAfter == 0 && !of.isTarget && slices.ContainsFunc(j.targets, func(t *series) bool {
		return t == j.targetOf(of, of.sender, of.history[0].first) && t.history.begunBy(j.stretches[0].first+j.together()) > 0
	})
}

// isOfSender tells whether a sum that was taken is from the sender of a series.
func (j *judge) isOfSender(replica int64, of *series) bool {
	return replica == of.replica ||
		slices.ContainsFunc(j.book.series, func(s series) bool { return s.replica == replica && s.sender == of.sender })
}

// isStranger tells whether the sender of a series has nothing in common with the others, so that it is no twin of theirs.
func (j *judge) isStranger(of *series) bool {
	if is, known := j.strangers[of.sender]; known {
		return is
	}
	j.strangers[of.sender] = !slices.ContainsFunc(j.views, func(views []*series) bool {
		isOwn := func(s *series) bool { return s.sender == of.sender }
		return slices.ContainsFunc(views, isOwn) && slices.ContainsFunc(views, func(s *series) bool { return !isOwn(s) })
	})
	return j.strangers[of.sender]
}

// hasOthers tells whether another series of the book has the job and the instance of one.
func (j *judge) hasOthers(of *series) bool {
	return slices.ContainsFunc(j.book.series, func(s series) bool { return !s.isTarget && s.instance == of.instance && s.number != of.number })
}
