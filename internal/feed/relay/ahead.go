package relay

import (
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

// No sample arrives before it is taken. One that seems to was stamped by a fast clock, and says nothing of the time that
// it names. It is stored, and that time retracted. This takes two witnesses, the relay's clock and the archive's, since
// either may be the one that is wrong, unless the archive's has a witness of its own. Until the spool has heard the second, it keeps the doubt.

const (
	// ordinarySkew is how far clocks may differ before their samples are doubted.
	ordinarySkew = 30 * time.Second
	// leastSkew is how far they may always differ.
	leastSkew = 3 * time.Second
	// retractionStep is how far a retraction is rounded up, so that not every scrape changes the inventory.
	retractionStep = time.Minute
)

// allowedSkew returns how far a sender's clock may be off, once the archive's time is known. A sample that is off by over an
// interval takes the place of another.
func (r *request) allowedSkew() int64 {
	return min(ordinarySkew.Milliseconds(), max(r.interval, leastSkew.Milliseconds()))
}

// doubtSamplesAhead retracts the time of the samples that have come too early to be true.
func (f *feed) doubtSamplesAhead() {
	f.tx.FollowClock(f.source)
	archive, known := f.tx.ArchiveTime()
	now, hold, skew := f.now, cadence.Hold(f.interval), ordinarySkew.Milliseconds()
	if known {
		now, skew = max(now, archive), f.allowedSkew()
	}
	if f.tx.IsArchiveTimeRight() {
		now = archive
	}
	for _, s := range slices.Backward(f.samples) {
		if s.time <= now+skew {
			return
		}
		if s.isStale() {
			continue
		}
		// The scrape before it may have been just within the ordinary skew.
		wrong := model.Span{From: max(now, s.time-hold), To: s.time + hold}
		rounded := model.Span{From: wrong.From, To: model.Ceil(wrong.To, retractionStep.Milliseconds())}
		if !known {
			f.tx.RetractIfBefore(f.source, rounded, s.time-ordinarySkew.Milliseconds())
			continue
		}
		f.warn("ahead", spool.SenderIsAhead, "machine", f.machine, "metric", f.source.Metric, "by", time.Duration(s.time-now)*time.Millisecond)
		f.noteRan(instant(now))
		if !f.source.HasRetracted(wrong) {
			f.tx.Retract(f.source, rounded)
		}
	}
}
