package spool

import (
	"math"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// Source is the numbering of one metric of one machine.
type Source struct {
	client.Counter
	// Broken is set while the source has no numbering that can be trusted. Whoever takes its
	// readings must then call [Tx.Restart] before the next one.
	Broken bool
	// Memo is kept for the caller, who replaces it and never changes it in place.
	Memo []byte
	// Start is when the archive says that the source began; zero until it has been asked.
	Start int64

	id uint64
	// first is the epoch with which the spool began to number the source.
	first int64
	// claims are the pauses that the archive has not confirmed yet, oldest first. The readings
	// after one are held back.
	claims []anchor
	// shifts are the claims that the archive refused, oldest first. The readings after one are
	// sent in an epoch that begins there.
	shifts []anchor
	// retry is the earliest time at which to try again what the archive turned down.
	retry time.Time
}

// anchor says that an epoch took seq readings before a slot boundary.
type anchor struct{ epoch, seq, through int64 }

// maxClaims bounds the claims of a source that keeps restarting without a link.
const maxClaims = 64

// entry is a reading, or a mark through its time if its value is NaN.
type entry struct {
	source           uint64
	epoch, seq, time int64
	value            float64
	attempt          attempt
	// ownEpoch is where the reading's epoch begins if it gets one of its own.
	ownEpoch int64
}

// attempt is a way to send a reading. After a refusal, it is sent the next way.
type attempt int64

const (
	// inRun sends it with its neighbours.
	inRun attempt = iota
	// inOwnEpoch does not rest on any other reading's number.
	inOwnEpoch
	// alone keeps its number, which fits if only its neighbours were at fault.
	alone
)

func (e entry) isMark() bool { return math.IsNaN(e.value) }

// follows tells whether the entry's number counts on from an anchor.
func (e entry) follows(a anchor) bool {
	return e.epoch == a.epoch && (e.time > a.through || e.time == a.through && !e.isMark())
}

// keepEarly is how long after a source's start the readings from before it wait for an administrator.
const keepEarly = 7 * 24 * time.Hour

// keepsEarly tells whether readings from before the source's start may be waiting.
func (s *Source) keepsEarly() bool {
	return s.first != 0 && s.first < s.Start && time.Since(time.UnixMilli(s.Start)) < keepEarly
}

// held tells whether an entry must wait for a declaration or a proof.
func (s *Source) held(e entry) bool {
	if s.Start == 0 || e.time < s.Start && s.keepsEarly() {
		return true
	}
	for _, claim := range s.claims {
		if e.follows(claim) {
			return true
		}
	}
	return false
}

// due tells whether it is time to try again what the archive turned down.
func (s *Source) due() bool { return time.Now().After(s.retry) }

// shifted returns an entry with the numbers under which the archive knows it.
func (s *Source) shifted(e entry) entry {
	if e.attempt == inOwnEpoch {
		e.epoch, e.seq = e.ownEpoch, 1
		return e
	}
	for i := len(s.shifts) - 1; i >= 0; i-- {
		if shift := s.shifts[i]; e.follows(shift) {
			e.epoch, e.seq = shift.through, e.seq-shift.seq
			break
		}
	}
	return e
}

// mark returns the mark that an entry stands for.
func (s *Source) mark(e entry) client.Mark {
	e = s.shifted(e)
	// The entry may have been made before the archive told of a different period.
	return client.Mark{Machine: s.Machine, Metric: s.Metric, Epoch: e.epoch, Seq: e.seq, Through: s.Tick(e.time)}
}
