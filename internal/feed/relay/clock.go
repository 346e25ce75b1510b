package relay

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/model"
)

// A sender's silence says something only while the relay takes its requests. So every wait for a sender goes by a clock
// that stops while the relay is down, frozen or refusing, and until the sender has had its turn to try again.
// See journal/one-record-one-clock.md.

const (
	// frozenAfter is more than passes between two transactions of a relay that runs.
	frozenAfter = 2 * time.Second
	// A sender that doubles its pauses tries again within as long as it has failed, and within longestPause.
	longestPause = time.Minute
	// It is stored so often while samples wait.
	saveClockEvery = 3 * time.Second
	maxStops       = 32
	maxPositions   = 1024
)

// stop is a time in which requests were not taken, by the relay's clock.
// If back is set, all senders had tried again by then.
type stop struct{ since, until, back int64 }

// retried returns by when any sender has tried again.
func (s stop) retried() int64 {
	return cmp.Or(s.back, s.until+min(s.until-s.since, longestPause.Milliseconds()))
}

// clock knows when the relay has listened.
type clock struct {
	// settling is the longest wait that begins anew after a stop. Longer ones go on where they were.
	settling int64
	// stops are those for all senders, in order.
	stops   []stop
	callers map[string]*caller
	// looked is when the relay was last seen to run, or zero before [Relay.Run].
	looked int64
	// saved is when it was last stored.
	saved int64
}

// caller is the senders at one address.
type caller struct {
	// refusal is their own latest stop. It holds up their samples from the time heldFrom on.
	refusal  stop
	heldFrom int64
	// owed has the refused requests that have not come again, by their hashes. One that was not read has zero.
	owed map[uint64]debt
	// back is when they first came after the latest stop, and last when they last did.
	back, last int64
	// returned is by when all their queues are back from their own latest silence.
	returned int64
	// patient says that one queue may still pause long after another is back.
	patient bool
	// slowest has the requests that no later one has been behind, at most one of each second. So both their fields rise.
	slowest []position
}

// position is the time of a request's latest sample, and when it came.
type position struct{ time, came int64 }

// debt is when a request was last refused, and the time of the earliest samples that may queue behind it.
type debt struct{ refused, from int64 }

// stop notes that no request was taken for some time.
func (c *clock) stop(since, until int64) {
	if n := len(c.stops); n > 0 && since < c.stops[n-1].until+max(c.settling, frozenAfter.Milliseconds()) {
		since, c.stops = min(since, c.stops[n-1].since), c.stops[:n-1]
	}
	c.stops = append(c.stops[max(len(c.stops)+1-maxStops, 0):], stop{since: since, until: until})
}

// look notices if the relay has been frozen, or its clock has been set.
func (c *clock) look(now int64) {
	c.stops = slices.DeleteFunc(c.stops, func(s stop) bool { return s.until > now })
	if c.looked == 0 {
		return
	}
	switch frozen := now - c.looked; {
	case frozen < 0 || frozen > stallLimit.Milliseconds():
		c.stop(min(c.looked, now), now)
	case frozen > frozenAfter.Milliseconds(): // requests have only waited, and none has failed
		c.stops = append(c.stops[max(len(c.stops)+1-maxStops, 0):], stop{c.looked, now, now})
	}
	c.looked = now
}

func (c *clock) caller(address string, now int64) *caller {
	if known := c.callers[address]; known == nil || known.last > now {
		c.callers[address] = &caller{owed: map[uint64]debt{}}
	}
	c.callers[address].last = now
	return c.callers[address]
}

// hear notes a request, the name of the program that has sent it, and the interval of that.
func (c *clock) hear(address, program string, now, interval int64) {
	if from := c.callers[address]; from != nil && now-from.last > cadence.Hold(interval)+c.settling {
		from.returned = now + min((now-from.last)/2, longestPause.Milliseconds())
	}
	from := c.caller(address, now)
	if n := len(c.stops); n > 0 && from.back < c.stops[n-1].until {
		from.back, from.patient = now, false
	}
	from.patient = from.patient || strings.HasPrefix(program, "vmagent")
}

// refuse notes that a request which began at some time must come again.
func (c *clock) refuse(address string, request uint64, began int64, d debt) {
	from := c.caller(address, d.refused)
	if len(from.owed) > 0 && began < from.refusal.retried()+c.settling {
		began = min(began, from.refusal.since)
	} else {
		clear(from.owed)
	}
	from.refusal, from.owed[request] = stop{since: began, until: d.refused}, d
	from.reckon(d.refused - c.settling)
}

// accept notes that a request has been taken.
func (c *clock) accept(address string, request uint64, at position) {
	from := c.caller(address, at.came)
	delete(from.owed, request)
	from.reckon(at.came - c.settling)
	if at.time == 0 {
		return
	}
	n := from.upTo(at.time - 1)
	if from.slowest = from.slowest[:n]; n == 0 || from.slowest[n-1].came/1000 != at.came/1000 {
		from.slowest = append(from.slowest[max(n+1-maxPositions, 0):], at)
	}
}

// upTo returns how many of the slowest requests had not got beyond time t.
func (from *caller) upTo(t int64) int {
	return sort.Search(len(from.slowest), func(i int) bool { return from.slowest[i].time > t })
}

// awaited is a scrape of which more may come. arrived is when something last did.
type awaited struct {
	instanceKey
	time, interval, arrived int64
}

// hasLeft tells whether a sender has gone on for some length of time, and no queue of it has been
// heard that had yet to get to a scrape. One that is silent may be cut off, with the rest in its queues.
func (c *clock) hasLeft(s awaited, now, length int64) bool {
	from, since := c.callers[s.address], s.arrived
	if from == nil {
		return false
	}
	if n := from.upTo(s.time + s.interval); n > 0 { // a slow scrape is queued after later ones
		since = max(since, from.slowest[n-1].came)
	}
	return now > from.returned && from.last > c.after(s.address, s.time, since, length)
}

// reckon works out heldFrom, without the requests that would have come again by some time.
func (from *caller) reckon(by int64) {
	from.heldFrom = model.Forever
	for request, d := range from.owed {
		if (stop{since: from.refusal.since, until: d.refused}).retried() < by {
			delete(from.owed, request)
		} else {
			from.heldFrom = min(from.heldFrom, d.from)
		}
	}
}

// after returns when a sender will have had some length of time, from a moment on, to deliver its samples of time t.
func (c *clock) after(address string, t, from, length int64) int64 {
	end, sender := from+length, caller{}
	if known := c.callers[address]; known != nil {
		sender = *known
	}
	pass := func(s stop, resumed int64) {
		switch {
		case s.since >= end || from >= resumed:
		case s.back == s.until:
			end += s.until - max(s.since, from)
		default:
			end = max(end, resumed+max(min(end-s.since, length), min(length, c.settling)))
		}
	}
	held := t >= sender.heldFrom
	for _, s := range c.stops {
		if held && sender.refusal.since < s.since {
			pass(sender.refusal, sender.refusal.retried())
			held = false
		}
		pass(s, sender.resumed(s))
	}
	if held {
		pass(sender.refusal, sender.refusal.retried())
	}
	return end
}

// stored returns what the next start needs. Its last stop is the one that begins if the relay ends now.
func (c *clock) stored(now int64) []stop {
	stops, last := slices.Clone(c.stops), stop{since: now, until: now}
	for _, from := range c.callers {
		if len(from.owed) > 0 && now < from.refusal.retried()+c.settling {
			last.since = min(last.since, from.refusal.since)
		}
		for i, s := range c.stops {
			stops[i].back = max(stops[i].back, from.resumed(s))
		}
	}
	return append(stops, last)
}

// resumed returns by when they had tried again after a stop for all.
func (from *caller) resumed(s stop) int64 {
	if from.patient || from.back < s.until {
		return s.retried()
	}
	return min(s.retried(), from.back)
}

func (r *request) saveClock() {
	if distance(r.now, r.clock.saved) >= saveClockEvery.Milliseconds() && (len(r.newBooks)+len(r.staying) > 0 || r.load.bytes+r.parcelBytes > 0) {
		r.clock.saved = r.now
		r.save(0, &note{kind: clockNote, stops: r.clock.stored(r.now)})
	}
}

// resume takes up the stops of a spool that has been in use.
func (c *clock) resume(stops []stop, now int64) {
	if len(stops) == 0 {
		stops = []stop{{}}
	}
	c.stops = stops[:len(stops)-1]
	c.look(now)
	c.stop(min(stops[len(stops)-1].since, now), now)
}
