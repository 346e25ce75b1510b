package spool

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// Each write names the archive, and each fact the latest term and the hold under which it was numbered. The archive
// refuses what does not fit before it saves anything. The spool then keeps the entries, and lists the machine again.

// termHold is a stream's hold from a seam on, or zero if it has none there.
type termHold struct {
	seam int64
	hold client.Duration
}

// HoldAt returns the hold that the archive has for a reading of time t; zero if it has none, or has not been asked.
func (s *Source) HoldAt(t int64) client.Duration {
	for i, h := range slices.Backward(s.holds) {
		if h.seam <= t || i == 0 {
			return h.hold
		}
	}
	return s.Hold
}

// meantHold returns how long a reading of time t stands, as far as the spool knows.
func (s *Source) meantHold(t int64) client.Duration {
	return cmp.Or(s.HoldAt(t), holdFor(s.Interval, s.Period))
}

func (s *Source) belief(e entry) client.Belief {
	hold := s.meantHold(e.last())
	return client.Belief{Term: s.term, Hold: min(cmp.Or(e.hold, hold), hold)}
}

// outlastsHold tells whether an entry was numbered under a longer hold than its term has. An entry that is sent alone
// lies among saved facts of its own epoch.
func (s *Source) outlastsHold(e entry) bool {
	hold := s.HoldAt(e.last())
	return s.Start != 0 && hold != 0 && e.hold > hold && (e.attempt == inRun || e.attempt == inOwnEpoch)
}

// sendApart gives such a reading an epoch that begins with its own slot, so that the slots around it stay unknown.
// For a mark it returns nil.
func (s *Source) sendApart(e *entry) *Source {
	if e.isMark() {
		return nil
	}
	e.attempt, e.ownEpoch = inOwnEpoch, e.time
	return s
}

// adoptHolds learns the holds of a source's terms. If its newest entries were numbered under a longer one, their epoch
// ends, since they will not be saved in it.
func (s *Source) adoptHolds(lives []life) {
	meant := s.meantHold(s.Next - 1)
	s.holds = make([]termHold, len(lives))
	for i, l := range lives {
		s.holds[i] = termHold{l.seam, l.Hold}
	}
	if hold := s.HoldAt(s.Next - 1); hold != 0 && hold < meant && s.Next > s.Epoch {
		s.Broken, s.shifts, s.claims = true, slices.Concat(s.shifts, s.claims), nil
	}
}

// outlived tells whether some terms are the earlier ones of a source's machine, whose later term may be at another site.
func (s *Source) outlived(terms []client.Machine) bool {
	n := len(terms)
	return n > 0 && terms[n-1].Term < s.term && terms[n-1].Start != nil && *terms[n-1].Start == s.born
}

// noteLostTerms finds the sources that knew a later term of their machine than the archive lists, and has them ask
// for what it changed. That is saved first, since the listing is about to replace what they knew.
func (d *declarer) noteLostTerms() {
	var changed []Source
	for i := range d.copies {
		if d.recallLostTerm(&d.copies[i]) {
			changed = append(changed, d.copies[i])
		}
	}
	if len(changed) > 0 {
		d.change(changed, func(source *Source) { d.recallLostTerm(source) })
	}
}

// recallLostTerm takes a flag for not yet applied if the listing differs from the term that the source knew. Where
// it does not, the listing may have an administrator's change, which stands.
func (d *declarer) recallLostTerm(source *Source) (lost bool) {
	latest, known := d.latest(source.Machine)
	if source.lostReturn = 0; !known || latest.Term >= source.term || source.successor != 0 {
		return false
	}
	if latest.Site != source.site {
		source.site, source.applied.site = latest.Site, latest.Site
	}
	if labels := labelSum(latest.Labels); labels != source.listedLabels && source.listedLabels == labelSum(d.declaredLabels(source, source.Machine)) {
		source.applied.labels = ^d.labels
	}
	if listed, has := latest.Streams[source.Metric]; has && source.applied.period != 0 && (listed.Period != source.Period || listed.Hold != source.Hold) {
		source.applied.period, source.applied.interval = listed.Period, listed.Hold
	}
	if latest.End != nil {
		// If several terms are lost, the machine may have come back at any time.
		if source.lostReturn = max(*latest.End, d.expired); source.term == latest.Term+1 {
			source.lostReturn = max(source.lostReturn, source.since)
		}
		source.addRan(model.Span{From: source.lostReturn, To: model.Ceil(source.lostReturn, int64(source.Period)) + 1})
	}
	source.wantsTerm = source.wantsTerm || d.runsNow(source)
	return true
}
