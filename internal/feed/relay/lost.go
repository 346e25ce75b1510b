package relay

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/model"
)

// A sample that is left out must lie in a hole for good, whatever comes after it. If its slot is settled,
// it is retracted. If not, it lies in a tail, and is remembered so that no later sample closes that.

// losses are the slots in tails that had a sample which was not stored.
type losses struct {
	lost []model.Span
	// clash is the time of the latest sample that shared a slot, and keepsClashing tells that one of the
	// scrape before did too.
	clash         int64
	keepsClashing bool
}

// maxLost is the most spans of lost slots. Beyond that the nearest are joined.
const maxLost = 32

// firstLost returns where the first lost slot in a span begins, or Forever.
func (l *losses) firstLost(from, to int64) int64 {
	for _, span := range l.lost {
		if span.To > from && span.From < to {
			return span.From
		}
	}
	return model.Forever
}

func (l *losses) lostIn(from, to int64) bool { return l.firstLost(from, to) != model.Forever }

// isSettled tells whether the archive has been told all that was taken in the slot of time t.
func (f *feed) isSettled(t int64) bool {
	_, left, right := f.around(t)
	return left != nil && t < left.next || right != nil && f.slot(t) >= f.slot(right.first) ||
		left == nil && f.isAmongBeats(t)
}

// lose leaves a sample out, and sees to it that its time counts as unknown.
func (f *feed) lose(s sample, format string, args ...any) {
	f.refuse(format, append([]any{f.rule.Name, f.machine}, args...)...)
	f.tx.Ran(f.source, instant(s.time))
	f.miss(s.time)
	f.keepAside(s)
}

// missFailedScrapes keeps two samples of a series from being joined over a scrape that their sender says has failed.
func (f *feed) missFailedScrapes(s sample, from, to int64) {
	for _, m := range f.markers {
		if m.series == s.series && m.replica == s.replica && from < m.time && m.time < to && f.joins(from, to) {
			f.miss(m.time)
		}
	}
}

// missIfJoined is missFailedScrapes for a marker that comes after both samples.
func (f *feed) missIfJoined(marker sample) {
	if f.covers(marker.time, 0) && f.isAmongOwn(marker) && !f.mayHaveBeenTaken(marker, 0) {
		f.miss(marker.time)
	}
}

// miss sees to it that the slot of time t counts as unknown.
func (f *feed) miss(t int64) {
	slot := model.Span{From: f.slot(t), To: f.slot(t) + f.period}
	if f.isSettled(t) {
		f.tx.Retract(f.source, slot)
		return
	}
	_, left, _ := f.around(t)
	// Scrapes that are lost in a row take one span.
	if n := len(f.lost); n > 0 {
		last := f.lost[n-1]
		if last.To < slot.From && !cadence.Silent(slot.From-last.To, f.interval) &&
			(left == nil || left.last < last.To) {
			slot.From = last.To
		}
	}
	f.lost = model.Union(append(f.lost, slot), maxLost)
}

// retractAround takes back whatever has been numbered for the scrape nearest to time t.
func (f *feed) retractAround(t int64) {
	if f.covers(t, f.interval/2) || f.isSettled(t) {
		f.tx.Retract(f.source, model.Span{From: t - f.interval/2, To: t + f.interval/2 + 1})
	}
}

// shuns tells whether a sample is to be left out for sharing a slot, given whether it is known to. Where that
// happens in scrape after scrape, the first of each is left out too, or it would only have to be retracted.
func (f *feed) shuns(t int64, clashes bool) bool {
	since := t - f.clash
	if !clashes {
		return f.keepsClashing && since > 0 && !cadence.Silent(since, f.interval) || f.lostIn(t, t+1)
	}
	if since >= f.period {
		f.keepsClashing = !cadence.Silent(since, f.interval)
	}
	f.clash = max(f.clash, t)
	return true
}

// forgetLost forgets the lost slots before a time.
func (l *losses) forgetLost(before int64) {
	l.lost = slices.DeleteFunc(l.lost, func(span model.Span) bool { return span.To <= before })
}
