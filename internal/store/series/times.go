package series

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// A band keeps the times of a member as ticks, which are even but for a few leaps, and apart from them each scrape's
// jitter about its tick. So finding the place of a time seldom needs the jitter, and never the other times.

// mostJitter is in milliseconds either way. The ticks leap to a scrape that strays further.
const mostJitter = 127

// timeWriter gathers the jitter of a band's members.
type timeWriter struct {
	jitter []byte
	strays []int64
	leaps  []byte
}

// append appends the ticks of some rising times, and keeps their jitter.
func (w *timeWriter) append(dst []byte, times []int64, period int64) []byte {
	step := int64(usualStep(times, period)) * period
	if exact := int64(usualStep(times, 1)); max(exact-step, step-exact) > mostJitter {
		step = exact
	}
	w.strays, w.leaps = buffers.Sized(w.strays, len(times)), w.leaps[:0]
	tick, from, least, most := times[0], 0, int64(0), int64(0)
	for i, time := range times {
		if stray := time - tick; max(stray, -stray) > mostJitter {
			leap := (stray + step/2) / step * step
			if max(stray-leap, leap-stray) > mostJitter {
				leap = stray
			}
			w.leaps, tick, from = binary.AppendVarint(appendUvarints(w.leaps, i-from), leap), tick+leap, i
		}
		w.strays[i], least, most, tick = time-tick, min(least, time-tick), max(most, time-tick), tick+step
	}
	if least < most {
		w.jitter = codec.AppendList(w.jitter, w.strays)
	}
	return append(appendUvarints(dst, times[0], step, -least, most), w.leaps...)
}

// clock is the times of a member.
type clock struct {
	cursor          *cursor
	member, scrapes int
	step            int64
	early, late     int64 // the most that any scrape is
	evens           []even
	jitter          codec.List
	hasJitter       bool // in memory
	// err is any in reading the jitter. Times are then wrong.
	err error
}

// even is the scrapes from one leap to the next.
type even struct {
	Stretch
	origin int64 // the tick that scrape 0 would have
}

func (k *clock) open(c *cursor, member int) error {
	ends := &c.lists[tickEnds]
	bytes, err := c.ofTimes.read(c.band, extentOf(ends, member), c.jitterAt)
	if err != nil {
		return err
	}
	r := codec.Reader{B: bytes}
	e := even{origin: int64(r.Int(model.MaxTime))}
	k.cursor, k.member, k.scrapes, k.evens, k.hasJitter, k.err = c, member, int(c.lists[scrapeCounts].At(member)), k.evens[:0], false, nil
	k.step, k.early, k.late = int64(r.Int(2*model.Day)), int64(r.Int(mostJitter)), int64(r.Int(mostJitter))
	for len(r.B) > 0 {
		e.To += r.Int(k.scrapes - e.From)
		k.evens = append(k.evens, e)
		e.From, e.origin = e.To, e.origin+r.Varint()
	}
	e.To = k.scrapes
	k.evens = append(k.evens, e)
	if !k.isSound() {
		r.Fail()
	}
	return c.fail(r.Err())
}

// isSound tells whether the ticks rise and lie in one day, but for the jitter.
func (k *clock) isSound() bool {
	last, end := k.midnight()-1, k.midnight()+model.Day+k.early
	for _, e := range k.evens {
		first := e.origin + int64(e.From)*k.step
		if e.Len() < 1 || first <= last-k.early-k.late || first >= end {
			return false
		}
		last = first + int64(e.Len()-1)*k.step
	}
	return k.step > 0 && k.scrapes <= model.Day && last < end
}

func (k *clock) readJitter() {
	c := k.cursor
	x := extentOf(&c.lists[jitterEnds], k.member)
	var r codec.Reader
	r.B, k.err = c.ofJitter.read(c.band, extent{c.jitterAt + x.at, x.size}, c.chainsAt)
	k.jitter, k.hasJitter = r.List(k.scrapes), true
	if k.err == nil {
		k.err = c.fail(r.Err())
	}
}

// within returns the scrapes in a span.
func (k *clock) within(span model.Span) (in Stretch) {
	day := model.Span{From: k.midnight(), To: k.midnight() + model.Day}
	span = span.Intersect(day)
	if span.Empty() {
		return Stretch{}
	}
	in.To = k.scrapes
	if span.From > day.From {
		_, in.From = k.search(k.evens, span.From)
	}
	if span.To < day.To {
		_, in.To = k.search(k.evens, span.To)
	}
	return in
}

// hours cuts the scrapes at each full hour, in the memory of dst. It sets how many lie before each hour of the day.
func (k *clock) hours(dst []Stretch, before *[25]int) []Stretch {
	last := &k.evens[len(k.evens)-1]
	hourOf := func(time int64) int { return int(min(max((time-k.midnight())/model.Hour, 0), 23)) }
	from := hourOf(k.evens[0].origin-k.early) + 1
	to := max(hourOf(last.origin+int64(k.scrapes-1)*k.step+k.late)+1, from)
	clear(before[:from])
	k.places(before[from:to], k.midnight()+int64(from)*model.Hour, model.Hour)
	for i := to; i < len(before); i++ {
		before[i] = k.scrapes
	}
	dst = dst[:0]
	for i := range 24 {
		before[i+1] = max(before[i+1], before[i]) // whatever the bytes say
		if before[i+1] > before[i] {
			dst = append(dst, Stretch{before[i], before[i+1]})
		}
	}
	return dst
}

// times returns a place for the time of each scrape, in the memory of dst. It sets only some, of which there is at least one.
func (k *clock) times(dst []int64, some Stretch) []int64 {
	dst = buffers.Sized(dst, k.scrapes)
	if k.early+k.late == 0 {
		for _, e := range k.evens {
			if own := e.Intersect(some); own.Len() > 0 {
				stepThrough(dst[own.From:own.To], e.origin+int64(own.From)*k.step, k.step)
			}
		}
		return dst
	}
	if !k.hasJitter {
		k.readJitter()
	}
	k.jitter.Unpack(dst[some.From:some.To], some.From)
	last, falls := k.midnight()-1, int64(0)
	mayFall := k.jitter.Spread() >= k.step // within an even
	for _, e := range k.evens {
		own := e.Intersect(some)
		if own.Len() <= 0 {
			continue
		}
		times := dst[own.From:own.To]
		addSteps(times, e.origin+int64(own.From)*k.step, k.step)
		for i := 1; mayFall && i < len(times); i++ {
			falls |= times[i] - times[i-1] - 1
		}
		last, falls = times[len(times)-1], falls|(times[0]-last-1)
	}
	if k.err == nil && (falls < 0 || last >= k.midnight()+model.Day) {
		k.err = k.cursor.fail(codec.ErrMalformed)
	}
	return dst
}

// stepThrough fills dst with even times.
func stepThrough(dst []int64, time, step int64) {
	for ; len(dst) >= 4; dst, time = dst[4:], time+4*step {
		dst[0], dst[1], dst[2], dst[3] = time, time+step, time+2*step, time+3*step
	}
	for i := range dst {
		dst[i] = time + int64(i)*step
	}
}

// addSteps adds even times to dst.
func addSteps(dst []int64, time, step int64) {
	for ; len(dst) >= 4; dst, time = dst[4:], time+4*step {
		dst[0], dst[1], dst[2], dst[3] = dst[0]+time, dst[1]+time+step, dst[2]+time+2*step, dst[3]+time+3*step
	}
	for i := range dst {
		dst[i] += time + int64(i)*step
	}
}

// midnight returns that of the member's day.
func (k *clock) midnight() int64 { return model.Floor(k.evens[0].origin, model.Day) }

// places sets how many scrapes lie before each of some even times.
func (k *clock) places(dst []int, time, step int64) {
	evens := k.evens
	stride, rest := int(step/k.step), step%k.step
	// Once a time has been placed, its scrape's tick and the most lateness lie so far beyond it.
	place, beyond := k.scrapes, int64(0)
	for i := range dst {
		place, beyond = place+stride, beyond-rest
		if beyond < 0 {
			place, beyond = place+1, beyond+k.step
		}
		if place >= evens[0].To || beyond < k.early+k.late || beyond >= k.step {
			evens, place = k.search(evens, time)
			beyond = evens[0].origin + int64(place)*k.step + k.late - time
		}
		dst[i], time = place, time+step
	}
}

// search returns the place of a time, and some evens from the one that has it on.
func (k *clock) search(evens []even, time int64) ([]even, int) {
	for ; ; evens = evens[1:] {
		e := &evens[0]
		place := int(min(max((time-k.late-e.origin+k.step-1)/k.step, int64(e.From)), int64(e.To)))
		for place < e.To && e.origin+int64(place)*k.step-k.early < time && k.at(e, place) < time {
			place++
		}
		if place < e.To || len(evens) == 1 {
			return evens, place
		}
	}
}

func (k *clock) at(e *even, place int) int64 {
	tick := e.origin + int64(place)*k.step
	if k.early+k.late == 0 {
		return tick
	}
	if !k.hasJitter {
		k.readJitter()
	}
	return tick + k.jitter.At(place)
}

// time returns that of a scrape.
func (k *clock) time(place int) int64 {
	i, _ := slices.BinarySearchFunc(k.evens, place, func(e even, place int) int { return e.To - 1 - place })
	return k.at(&k.evens[i], place)
}

// EvenSlots cuts rising times into stretches in which each is equally many slots before the next. It yields each with the
// span from the slot of its first to that of the next. The last time is a stretch of its own, whose span has no end.
func EvenSlots(times []int64, period int64) iter.Seq2[Stretch, model.Span] {
	return func(yield func(Stretch, model.Span) bool) {
		for from, to := 0, 1; from < len(times); from, to = to, to+1 {
			slots := model.Span{From: model.Floor(times[from], period), To: model.Forever}
			if to < len(times) {
				slots.To = model.Floor(times[to], period)
			}
			for next, each := slots.To, slots.Length(); to+1 < len(times) && uint64(times[to+1]-next-each) < uint64(period); {
				to, next = to+1, next+each
			}
			if !yield(Stretch{from, to}, slots) {
				return
			}
		}
	}
}

// hoursOf cuts rising times at each full hour, in the memory of dst.
func hoursOf(dst []Stretch, times []int64) []Stretch {
	dst = dst[:0]
	for from, n := 0, 1; from < len(times); from += n {
		rest, end := times[from:], model.Floor(times[from], model.Hour)+model.Hour
		if n >= len(rest) || rest[n-1] >= end || rest[n] < end { // most hours have as many as the one before
			n, _ = slices.BinarySearch(rest, end)
		}
		dst = append(dst, Stretch{from, from + n})
	}
	return dst
}
