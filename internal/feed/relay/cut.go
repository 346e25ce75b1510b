package relay

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/model"
)

// A sender that is killed loses what it had yet to send, so its last scrapes may have come in part. A series that goes on
// shows that by itself. One that begins or ends over the sender's silence does not, and only a count could tell.

// cutAfter returns such a series, if the sender of a scrape at time t falls silent before that has settled.
func (j *judge) cutAfter(t, sender int64) *series {
	last, resumes := t, int64(0)
	isOwn := func(s *series) bool { return s.sender == sender && !s.isTarget && !s.excluded }
	for i := range j.book.series {
		s := &j.book.series[i]
		if at, next := s.history.around(t + j.settling()); isOwn(s) && at != nil && at.state == present {
			if last = max(last, at.last); next != nil && next.state == present && at.last >= t-j.settling()-j.interval {
				resumes = earlier(resumes, next.first)
			}
		}
	}
	if last > t+j.settling() || resumes-last <= cadence.Hold(j.interval) {
		return nil
	}
	for i := range j.book.series {
		s := &j.book.series[i]
		at, next := s.history.around(t + j.together())
		switch {
		case !isOwn(s):
		case at == nil || at.state == ended:
			if next != nil && next.state == present && distance(next.first, resumes) < j.nearlyInterval() {
				return s
			}
		case at.last < t-j.together() && at.last >= last-j.settling()-j.interval && (next == nil || next.first > last+j.markerSlack()):
			return s
		}
	}
	return nil
}

// objectionOfCut is that to a scrape which may have come in part.
func (j *judge) objectionOfCut(s *addition) *obstacle {
	if w := j.cutAfter(s.time, s.sender); w != nil && s.verdicts[j.targetOf(w, s.sender, s.time)] != whole {
		return &obstacle{kind: partMissing, series: w}
	}
	return nil
}

// retractCut retracts such scrapes if they are stored already, once their sender is back.
func (j *judge) retractCut(all []news) {
	seen := map[[2]int64]bool{}
	for _, n := range all {
		s := &j.book.series[n.place]
		goesOn := n.before != nil && n.before.state == present && n.time-n.before.last <= cadence.Hold(j.interval)
		if goesOn || s.isTarget || s.excluded || n.state != present || seen[[2]int64{s.sender, n.time}] {
			continue
		}
		seen[[2]int64{s.sender, n.time}] = true
		var last int64
		for i := range j.book.series {
			other := &j.book.series[i]
			if at, _ := other.history.around(n.time - j.nearlyInterval()); at != nil && other.sender == s.sender && !other.isTarget && !other.excluded {
				last = max(last, at.last)
			}
		}
		isCounted := func(target *series) bool { return target.sender == s.sender && j.isCounted(target, last) }
		if last == 0 || n.time-last <= cadence.Hold(j.interval) || j.WholeAfter == 0 && slices.ContainsFunc(j.targets, isCounted) {
			continue
		}
		for _, t := range j.takenIn(model.Span{From: last - j.settling(), To: last + 1}, func(replica int64) bool { return j.isOfSender(replica, s) }) {
			if j.cutAfter(t, s.sender) != nil {
				j.retractAround(t)
				j.refuse("the sum of %s for %s may lack a series that began as its sender stopped, and is retracted", j.rule.Name, j.machine)
			}
		}
	}
}
