// Package steady tells a node the time in a way that a wrong clock cannot disturb.
//
// The steady time runs on the node's uptime, which nobody can set, and follows small steps of the
// clocks that most members agree on. A larger step is a jump. The steady time ignores it until it has
// lasted, an administrator confirms it, or a peer has come to believe it. Deleting cannot be undone,
// so expiry goes by a time that lags behind by every step, however small, for much longer. It never
// makes up a day or more by itself, at once or in parts.
//
// Answers may call complete any time that a node has shown. So whenever the steady time goes back, for whatever
// reason, all nodes keep where it stood, until an administrator confirms the clocks. Nothing begins before that.
//
// The package is pure: the caller passes in uptimes and clock readings.
package steady

import (
	"math"
	"slices"
	"time"
)

// Micros is a Unix time or a duration in microseconds. A time.Duration spans too few years.
type Micros int64

// Of converts a duration.
func Of(d time.Duration) Micros { return Micros(d.Microseconds()) }

// Millis rounds a time up to milliseconds.
func (m Micros) Millis() int64 { return int64((m + 999) / 1000) }

const (
	second Micros = 1_000_000
	minute        = 60 * second
	day           = 24 * 60 * minute

	// Tolerance is the largest step that is no jump.
	Tolerance = 5 * minute
	// sameClock is the difference below which two clocks count as equal.
	sameClock = second / 10
	// Believing a false jump blocks its sources for as long as the jump is large. So a jump must last
	// for a share of its size: 2 seconds for each day.
	sizePerWait = 50_000
	// Clocks that are ahead at a boot get time to be set right: 1/1,000 of the jump, within these bounds.
	leastBootWait, bootWait = 15 * second, 30 * second
	// runningWait is the least wait if the node was running, and so saw that the time did not pass.
	runningWait = 10 * minute
	// longestWait is the most that writes wait for a jump against which a clock speaks.
	longestWait = 7 * day
	// LastingLag is the least lag that only an administrator ends. The archive keeps that much beyond its
	// retention, so a smaller error deletes nothing that it should have. Running time still brings expiry on.
	LastingLag = day
)

// Basis says what a steady time rests on.
type Basis int

// The bases, from worst to best.
const (
	// Unknown is a node with no record of the time.
	Unknown Basis = iota
	// Recorded is a time from before a stop, so the true time is later by the length of the stop.
	Recorded
	// Checked is a time that the clocks have agreed with, and that has run on an uptime since.
	Checked
)

// State is what a node saves, and tells its peers.
type State struct {
	Basis Basis  `json:"basis"`
	Time  Micros `json:"time"`
	// Lag is how far the time for expiry lies behind Time.
	Lag Micros `json:"lag"`
	// MadeUp is how much lag has ended by itself since the clocks were last confirmed.
	MadeUp Micros `json:"made_up,omitempty"`
	// Reached is the latest time that any node had shown when it stopped, or its time went back. It does not run.
	Reached Micros `json:"reached,omitempty"`
	// Leased is the latest time that a node may have shown before it crashed. Unlike Reached, it does not bind
	// those who ran meanwhile, and so know how far the time had come.
	Leased Micros `json:"leased,omitempty"`
	// Confirmations counts the confirmations of the clocks. Each voids what was Reached or Leased before it.
	Confirmations int `json:"confirmations,omitempty"`
}

// LagLasts tells whether only an administrator can end the lag.
func (s State) LagLasts() bool { return s.MadeUp+s.Lag >= LastingLag }

// Report is a node's wall clock and its State, read together.
type Report struct {
	Wall Micros
	State
	// Shown is the latest that its steady time has been, and Recorded the lease on its disk. Neither runs, and a
	// confirmation voids both.
	Shown, Recorded Micros `json:",omitempty"`
	// Bound is the sender's [Clock.BoundBy] the receiver.
	Bound *Micros `json:",omitempty"`
}

// Clock is one node's steady time. It is not safe for concurrent use.
//
// Every time in it is kept less the uptime, so it runs by itself.
type Clock struct {
	state State
	peers map[string]heard
	// leases is the least that each peer has told as Leased. Any more is from a crash that this node has outlived.
	leases map[string]Micros
	// own is as much of the lease on this node's disk at its start as no peer has ruled out. It is not in state.
	own Micros
	// walls is the clocks in sight, in order. Most have passed low, and most have not passed high.
	walls     []Micros
	low, high Micros
	// jump is how far the clocks are from the steady time, if that is over the Tolerance.
	jump                Micros
	jumpSince, lagSince Micros
	// leapt is how much of the Lag is from jumps that this node saw while it ran, and so knows to be no outage.
	leapt Micros
	// backed says that some clock agrees with a Checked time, and backedAt is when one last did.
	backed   bool
	backedAt Micros
	wall     Micros // this node's own clock
	// shown and recorded are those of this node's [Report], the first as of the last Step.
	shown, recorded Micros
}

type heard struct {
	Report
	at Micros
}

// New returns a clock at an uptime of 0, from what was saved, if anything.
func New(saved State) *Clock {
	saved.Basis, saved.Reached = min(saved.Basis, Recorded), max(saved.Reached, saved.Time)
	c := &Clock{
		state: saved, peers: map[string]heard{}, leases: map[string]Micros{}, recorded: max(saved.Reached, saved.Leased),
		low: saved.Time, high: saved.Time,
	}
	c.own, c.state.Leased = saved.Leased, 0
	return c
}

// State returns the state at an uptime.
func (c *Clock) State(uptime Micros) State {
	s := c.state
	s.Time, s.Leased = s.Time+uptime, max(s.Leased, c.own)
	return s
}

// Report returns what the node tells its peers.
func (c *Clock) Report(uptime, wall Micros) Report {
	s := c.State(uptime)
	return Report{Wall: wall, State: s, Shown: max(c.shown, s.Time), Recorded: c.recorded}
}

// NoteRecord takes a state that has reached the disk.
func (c *Clock) NoteRecord(saved State) {
	if saved.Confirmations == c.state.Confirmations {
		c.recorded = saved.Leased
	}
}

// Known returns the latest time that this node knows to have been shown, and the latest lease that it knows to be on a disk.
func (c *Clock) Known(uptime Micros) (shown, recorded Micros) {
	shown, recorded = max(c.shown, c.state.Time+uptime), c.recorded
	for _, h := range c.peers {
		if h.Confirmations == c.state.Confirmations && h.Basis == Checked {
			shown, recorded = max(shown, h.Shown), max(recorded, h.Recorded)
		}
	}
	return shown, recorded
}

// Jump returns how far most clocks are ahead of the steady time, or 0 if they agree with it.
func (c *Clock) Jump() Micros { return c.jump }

// Sure reports whether the steady time can be acted on. During a jump it can, as long as one clock
// has not jumped: had the nodes been suspended, or been slow together, all would have.
func (c *Clock) Sure() bool { return c.backed }

// BackedAt returns the uptime at which the time was last Sure, or 0.
func (c *Clock) BackedAt() Micros { return c.backedAt }

// Repeating returns for how much longer the steady time goes through a stretch that it may have passed before.
func (c *Clock) Repeating(uptime Micros) Micros {
	return max(0, max(c.state.Reached, c.state.Leased, c.own)-c.state.Time-uptime)
}

// Latest returns the latest that the true time may be, should the steady time be wrong.
func (c *Clock) Latest(uptime Micros) Micros {
	if c.state.Basis != Checked {
		return math.MaxInt64 / 2
	}
	if c.backed {
		return c.state.Time + uptime
	}
	return max(c.state.Time, c.high) + uptime
}

// Hear notes a peer's report, which it made between two uptimes. Wall is this node's clock at the second.
func (c *Clock) Hear(node string, r Report, sent, received, wall Micros) {
	earliest, latest := r.Wall-received, r.Wall-sent
	own := wall - received
	c.noteWall(own)
	// Of the times that the peer's clock may show, take the one nearest to ours.
	offset := own
	if own < earliest-sameClock || own > latest+sameClock {
		offset = min(max(own, earliest), latest)
	}
	// Its steady time is taken at its least, or two nodes could talk each other's forward.
	r.Wall, r.Time, r.Shown = offset, r.Time-received, max(r.Shown, r.Time)
	r.Leased = c.bindingLease(node, r.State, received)
	c.peers[node] = heard{r, received}
	if r.Bound != nil && r.Basis == Checked && r.Confirmations == c.state.Confirmations && c.state.Reached-r.Shown <= second {
		c.own = min(c.own, max(*r.Bound, r.Shown))
	}
}

// BoundBy returns the least lease that a peer has told, or nil if it has not been heard. If that is less than the one
// on which the peer started, this node has heard an earlier life of it, and so has run through its crash.
func (c *Clock) BoundBy(node string) *Micros {
	least, met := c.leases[node]
	if !met {
		return nil
	}
	return &least
}

// bindingLease returns as much of a peer's lease as this node cannot rule out by its own time.
func (c *Clock) bindingLease(node string, p State, uptime Micros) Micros {
	if least, met := c.leases[node]; !met || p.Leased < least {
		c.leases[node] = p.Leased
	}
	if p.Reached-c.state.Time-uptime > second { // the peer was ahead of this node
		return p.Leased
	}
	return c.leases[node]
}

// noteWall forgets the peers' clocks if this node's has jumped, since theirs have probably jumped too.
func (c *Clock) noteWall(wall Micros) {
	if !near(wall, c.wall) {
		clear(c.peers)
	}
	c.wall = wall
}

// recently is how long a report counts without other word of its node.
const recently = 2 * second

// Evidence is what a Step goes by, apart from the peers' reports.
type Evidence struct {
	Uptime, Wall Micros
	// Alive tells whether a peer still runs, so that its last report still counts.
	Alive func(node string) bool
	// Expired is the time up to which expiry is known to have come, or 0. It stands in for a lost record.
	Expired Micros
	// Began is the time at an uptime of 0, counted from the node's record on its machine's uptime, or 0. After a reboot
	// it is far too early.
	Began Micros
}

// Step brings the steady time up to date.
func (c *Clock) Step(e Evidence) {
	c.noteWall(e.Wall - e.Uptime)
	walls, peers := []Micros{c.wall}, []State(nil)
	for node, h := range c.peers {
		if e.Uptime-h.at < recently || e.Alive(node) {
			walls, peers = append(walls, h.Wall), append(peers, h.State)
		}
	}
	slices.Sort(walls)
	majority := len(walls)/2 + 1
	c.walls, c.low, c.high = walls, walls[len(walls)-majority], walls[majority-1]
	before := c.state
	if len(peers) == 0 {
		c.jumpSince = e.Uptime // one clock proves nothing, however long it lasts
	} else if c.inherit(peers, e); c.state.Basis != Unknown {
		c.follow(peers, e.Uptime, e.Began)
		c.shedLag(peers, e.Uptime)
	}
	c.keepReached(before, peers, e.Uptime)
	agrees := func(wall Micros) bool { return near(wall, c.state.Time) }
	if c.backed = c.state.Basis == Checked && slices.ContainsFunc(walls, agrees); c.backed {
		c.backedAt = e.Uptime
	}
}

// keepReached notes where the time stood before a Step, if that took it back, and what the peers have noted.
func (c *Clock) keepReached(before State, peers []State, uptime Micros) {
	s := &c.state
	s.Reached, s.Leased, s.Confirmations = before.Reached, before.Leased, before.Confirmations
	c.shown = max(c.shown, before.Time+uptime)
	if c.shown-s.Time-uptime > second { // for less, starts are put off by that much, and nothing is refused
		s.Reached = max(s.Reached, c.shown)
	}
	for _, p := range peers {
		switch {
		case p.Confirmations == s.Confirmations:
			s.Reached, s.Leased = max(s.Reached, p.Reached), max(s.Leased, p.Leased)
		case p.Confirmations > s.Confirmations && near(p.Time, s.Time): // else the jump that was confirmed is yet to come
			s.Reached, s.Leased, s.Confirmations = p.Reached, p.Leased, p.Confirmations
			c.shown, c.recorded, c.own = 0, 0, 0
		}
	}
}

func near(a, b Micros) bool { return abs(a-b) <= Tolerance }

func abs(m Micros) Micros { return max(m, -m) }

// inherit takes a peer's time if it has a better basis. Of records, the latest is the best.
func (c *Clock) inherit(peers []State, e Evidence) {
	for _, p := range peers {
		if s := c.state; p.Basis > s.Basis || p.Basis == Recorded && s.Basis == Recorded && p.Time > s.Time+Tolerance {
			c.state, c.lagSince = p, e.Uptime
		}
	}
	if c.state.Basis == Unknown && near(c.low, c.high) {
		c.state, c.lagSince = State{Basis: Checked, Time: c.low}, e.Uptime
		if behind := c.low + e.Uptime - e.Expired; e.Expired != 0 && behind > day {
			c.state.Lag = behind
		}
	}
}

// follow moves the steady time to the clocks', unless that is a jump which has yet to last.
func (c *Clock) follow(peers []State, uptime, began Micros) {
	s := &c.state
	c.leapt = min(c.leapt, s.Lag)
	// Where the clocks are split in halves, the half nearer to the steady time counts.
	clocks := c.high
	if abs(c.low-s.Time) < abs(c.high-s.Time) {
		clocks = c.low
	}
	if jump := clocks - s.Time; !near(clocks, s.Time) {
		if c.jump == 0 || !near(jump, c.jump) {
			c.jumpSince = uptime
		}
		c.jump = jump
		believed := slices.ContainsFunc(peers, func(p State) bool { return p.Basis == Checked && near(p.Time, clocks) })
		undone := jump < 0 && near(clocks, s.Time-c.leapt)                              // back to where they were before a jump
		counted := s.Basis == Recorded && jump > 0 && began != 0 && near(clocks, began) // the machine saw that time pass
		if !believed && !undone && !counted && c.Wait(uptime) > 0 {
			return
		}
	}
	step := clocks - s.Time
	if step > second { // less is the noise of comparing clocks
		c.lagSince = uptime
	}
	if s.Basis == Checked {
		c.leapt = max(0, c.leapt+step)
	}
	if back := step + s.Lag; back < -second {
		s.MadeUp = max(0, s.MadeUp+back)
	}
	s.Time, s.Lag, c.jump = clocks, max(0, s.Lag+step), 0
	if near(c.low, c.high) {
		s.Basis = Checked
	}
}

// Wait returns how much longer the jump must last, if nothing changes.
func (c *Clock) Wait(uptime Micros) Micros {
	size := abs(c.jump)
	due := c.jumpSince + max(size/sizePerWait, min(c.jump, leastBootWait), min(c.jump/1000, bootWait))
	if c.state.Basis == Checked {
		// While a clock speaks against it, only the long wait will do.
		due = c.jumpSince + longWait(size)
		if !c.backed {
			due = min(due, max(c.jumpSince, c.backedAt)+max(size/sizePerWait, runningWait))
		}
	}
	return max(0, due-uptime)
}

func longWait(size Micros) Micros { return min(max(size, runningWait), longestWait) }

// shedLag lets expiry catch up once small jumps have lasted, or as far as a peer has.
func (c *Clock) shedLag(peers []State, uptime Micros) {
	s := &c.state
	if c.jump != 0 {
		return
	}
	if !s.LagLasts() && uptime-c.lagSince >= longWait(s.Lag) {
		if s.Lag > second { // less is the noise of comparing clocks
			s.MadeUp += s.Lag
		}
		s.Lag = 0
	}
	for _, p := range peers {
		if lag := max(0, s.Time-(p.Time-p.Lag)); p.Basis == Checked && near(p.Time, s.Time) && lag < s.Lag {
			if s.Lag-lag > second {
				s.MadeUp = p.MadeUp
			}
			s.Lag = lag
		}
	}
}

// Confirm believes an administrator's time at once, for expiry too, if the clocks of at least half of all
// members show it. It returns how many do, and what the others in sight say.
func (c *Clock) Confirm(uptime, now Micros, members int) (agreeing int, clocks Micros, ok bool) {
	walls := slices.DeleteFunc(slices.Clone(c.walls), func(wall Micros) bool { return !near(wall+uptime, now) })
	if ok = len(walls) > 0 && 2*len(walls) >= members; ok {
		last := c.state.Confirmations
		for _, h := range c.peers {
			last = max(last, h.Confirmations)
		}
		c.state = State{Basis: Checked, Time: walls[(len(walls)-1)/2], Confirmations: last + 1}
		c.jump, c.backed, c.shown, c.recorded, c.own = 0, true, 0, 0, 0
	}
	if clocks = c.high + uptime; near(clocks, now) {
		clocks = c.low + uptime
	}
	return len(walls), clocks, ok
}
