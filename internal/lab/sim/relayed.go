package sim

import "slices"

// A relay declares a stream that is scraped every 30 s with a fine period and a long hold. Samples have no numbers,
// so every silence is a tail, whether readings were lost or the machine was off, and a new epoch follows it.
const (
	relayPeriod = Period / 6
	relayHold   = Period * 3 / 2
)

// terms returns the period and the hold with which the metric is declared.
func (m Metric) terms() (period, hold int64) {
	if m == RelayedJobs {
		return relayPeriod, relayHold
	}
	return Period, Period // a machine that is on skips no slot
}

// renumbered returns a delivered span as a relay numbers it: from the last silence.
func (s Source) renumbered(span Span) Span {
	first := span.Slot
	for first > s.Start/Period {
		before := s.AppendSpans(nil, first-Day/Period, first)
		if len(before) == 0 || before[len(before)-1].Lost || before[len(before)-1].End() < first {
			break
		}
		first = before[len(before)-1].Slot
	}
	span.Epoch, span.Seq = s.Time(first)/relayPeriod*relayPeriod, 1+span.Slot-first
	if first == s.Start/Period {
		span.Epoch = s.Start
	}
	return span
}

// unbroken reports whether every reading in some slots, and near them, is taken and settled.
// Only there does the oracle say exactly what the archive must report of a relayed source.
func (o *Oracle) unbroken(src Source, slots interval) bool {
	from, to := slots.from-3, slots.to+1
	o.spans = src.AppendSpans(o.spans[:0], from, to)
	return to <= o.Settled/Period && len(o.spans) == 1 && !o.spans[0].Lost && o.spans[0].N == to-from
}

// addHeld adds a relayed source's levels to the instants of some of its own, fine slots.
func (o *Oracle) addHeld(instants []instant, fine interval, src Source) {
	o.spans = src.AppendSpans(o.spans[:0], (fine.from*relayPeriod-relayHold)/Period-1, fine.to*relayPeriod/Period+1)
	next := fine.to
	for _, s := range slices.Backward(o.spans) {
		o.values = src.AppendValues(o.values[:0], s.Slot, s.N)
		for i, v := range slices.Backward(o.values) {
			own := src.Time(s.Slot+int64(i)) / relayPeriod
			for slot := max(own, fine.from); slot < min(next, own+relayHold/relayPeriod); slot++ {
				instants[slot-fine.from].add(v, s.Lost)
			}
			next = min(next, own)
		}
	}
}
