package spool

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
)

// Each write names the archive, and each fact the latest term and the hold under which it was numbered. The archive
// refuses what does not fit before it saves anything. The spool then keeps the entries, and lists the machine again.

// termHold is a stream's hold from a seam on, or zero if it has none there.
type termHold struct {
	seam         int64
	period, hold client.Duration
	// checksum is that of the term; see [life.checksum].
	checksum uint32
	// target is the listed one, if the stream is one, and shape is its [shapeOf].
	target *client.Target
	shape  uint64
}

func termHolds(lives []life, metric string) []termHold {
	holds := make([]termHold, len(lives))
	for i := range lives {
		holds[i] = termHold{lives[i].seam, lives[i].Period, lives[i].Hold, lives[i].checksum(metric), lives[i].Target, shapeOf(lives[i].Target)}
	}
	return holds
}

// termAt returns the term that takes a reading of time t, or zero if there is none.
func termAt(holds []termHold, t int64) termHold {
	for i, h := range slices.Backward(holds) {
		if h.seam <= t || i == 0 {
			return h
		}
	}
	return termHold{}
}

// HoldAt returns the hold that the archive has for a reading of time t; zero if it has none, or has not been asked.
func (s *Source) HoldAt(t int64) client.Duration {
	if len(s.holds) == 0 {
		return s.Hold
	}
	return termAt(s.holds, t).hold
}

// meantHold returns how long a reading of time t stands, as far as the spool knows.
func (s *Source) meantHold(t int64) client.Duration {
	return cmp.Or(s.HoldAt(t), holdFor(s.Interval, s.Period))
}

func (s *Source) belief(e entry) client.Belief {
	if p := s.displacedAt(e.last()); p != nil && !e.isMark() {
		stream := p.Streams[s.Metric]
		return client.Belief{Hold: cmp.Or(stream.Hold, stream.Period)}
	}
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
	s.holds = termHolds(lives, s.Metric)
	s.adoptQuota(lives)
	if hold := s.HoldAt(s.Next - 1); hold != 0 && hold < meant && s.Next > s.Epoch {
		s.Broken, s.shifts, s.claims = true, slices.Concat(s.shifts, s.claims), nil
	}
}
