package relay

import (
	"math"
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
	slot := model.Span{From: f.slot(s.time), To: f.slot(s.time) + f.period}
	if f.isSettled(s.time) {
		f.tx.Retract(f.source, slot)
		return
	}
	_, left, right := f.around(s.time)
	if left == nil && right != nil && (f.source.Start == 0 || s.time < f.source.Start) {
		// An epoch with no reading makes the source reach back that far.
		f.tx.Put(f.source, slot.From, 0, slot.From, math.NaN())
	}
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
