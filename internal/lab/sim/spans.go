package sim

import "math"

// Span is a source's readings in consecutive slots, all of which share a fate.
type Span struct {
	// Slot is the first of N slots.
	Slot, N int64
	// Epoch, in Unix milliseconds, and Seq number the first reading.
	Epoch, Seq int64
	// Lost is set if the readings were taken and never reach the archive.
	Lost bool
}

// End returns the slot after the span.
func (s Span) End() int64 { return s.Slot + s.N }

// part returns the slots [from, to) of the span.
func (s Span) part(from, to int64, lost bool) Span {
	return Span{Slot: from, N: to - from, Epoch: s.Epoch, Seq: s.Seq + from - s.Slot, Lost: lost}
}

// interval is the slots [from, to).
type interval struct{ from, to int64 }

// Each kind of event happens at most once in a cycle of slots, at a random
// place in it, so the next event is found from the time alone.
const (
	powerCycle  = 14 * Day / Period
	outageCycle = 30 * Day / Period
	flapCycle   = 5 * Minute
)

// AppendSpans appends, in time order, what the source takes in the slots
// [from, to). It takes nothing before its start, after its retirement, or
// while its machine is off.
func (s Source) AppendSpans(dst []Span, from, to int64) []Span {
	to = min(to, s.End/Period)
	up := Span{Slot: s.Start / Period, Epoch: s.Start, Seq: 1}
	for up.Slot < to {
		off, reimaged := s.nextPowerOff(up.Slot)
		off.from = max(off.from, up.Slot)
		dst = s.splitByLoss(dst, up, max(from, up.Slot), min(to, off.from))
		up.Slot, up.Seq = off.to, up.Seq+off.from-up.Slot
		if reimaged {
			up.Epoch, up.Seq = off.to*Period, 1
		}
	}
	return dst
}

// nextPowerOff returns the first time off that ends after slot, and whether
// the machine comes back from it without its counters.
func (m *Machine) nextPowerOff(slot int64) (off interval, reimaged bool) {
	for cycle := slot / powerCycle; ; cycle++ {
		d := dice(hash(m.key, saltPower, cycle))
		length := 10 + d.below(6*Hour/Period)
		from := cycle*powerCycle + 1 + d.below(powerCycle-length-1)
		if d.oneIn(4) && from+length > slot {
			return interval{from, from + length}, d.oneIn(5)
		}
	}
}

// splitByLoss appends the slots [from, to) of up, cut where losses begin and end.
func (m *Machine) splitByLoss(dst []Span, up Span, from, to int64) []Span {
	if from >= to {
		return dst
	}
	outage := m.Site.nextOutage(from)
	for from < to {
		if outage.to <= from {
			outage = m.Site.nextOutage(from)
		}
		loss := m.nextLoss(from)
		if outage.from <= loss.from {
			loss = outage
		}
		if loss.from > from {
			dst = append(dst, up.part(from, min(to, loss.from), false))
			from = loss.from
		}
		if from < to {
			dst = append(dst, up.part(from, min(to, loss.to), true))
		}
		from = loss.to
	}
	return dst
}

// nextLoss returns the machine's first loss of its own that ends after slot.
// Half are of one reading or two; the mean is about six.
func (m *Machine) nextLoss(slot int64) interval {
	every := m.Site.lossEvery
	shift := int64(m.key>>8) % every
	for cycle := (slot + shift) / every; ; cycle++ {
		h := hash(m.key, saltLoss, cycle)
		longest := [8]uint32{1, 1, 2, 2, 4, 8, 16, 56}[h&7]
		length := min(1+int64(uint32(h)>>3%longest), every/4)
		from := cycle*every - shift + int64(h>>32*uint64(every-length)>>32)
		if from+length > slot {
			return interval{from, from + length}
		}
	}
}

// nextOutage returns the first outage that ends after slot, in which every
// machine of the site loses its readings.
func (s *Site) nextOutage(slot int64) interval {
	if s.spared {
		return interval{math.MaxInt64, math.MaxInt64}
	}
	for cycle := slot / outageCycle; ; cycle++ {
		d := dice(hash(s.key, saltOutage, cycle))
		length := 10 + d.below(2*Hour/Period)
		from := cycle*outageCycle + d.below(outageCycle-length)
		if from+length > slot {
			return interval{from, from + length}
		}
	}
}

// LinkDown tells whether the site's link is flapping down at time t: for 30
// to 120 seconds in every five minutes. What is taken meanwhile comes late.
func (s *Site) LinkDown(t int64) bool {
	if !s.Flaps {
		return false
	}
	t += int64(s.key>>8) % flapCycle
	d := dice(hash(s.key, saltFlap, t/flapCycle))
	length := Period + d.below(3*Period)
	into := t%flapCycle - d.below(flapCycle-length)
	return into >= 0 && into < length
}
