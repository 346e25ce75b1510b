// A model of one shard of three replicas. Facts are bits of a mask.
//
// The network is a set of sent messages. Delivery never consumes an offer, HAVE or fence, so each
// can arrive never, late, out of order or many times. A request uses only one reply, so one reply
// slot a link, which a duplicate request may overwrite, covers every choice.
// A replica that is down is one that takes no steps. Each step is one atomic durable write.
package main

type u8 = uint8

// A ticket is incarnation*rounds + round. A start takes a new incarnation, a withdrawal a new round.
const rounds, tickets = 4, 16

const (
	up      = iota
	started // has not yet asked its peers which ticket they know
	fencing // waits for both peers to record its new incarnation
	joining // copies from both
	probing // first design only: comparing its disk with what a peer has seen
)

// Link is what a replica holds about one peer.
type Link struct {
	know, snapKnow u8 // the peer's lowest valid ticket (durable); the same in the disk snapshot
	got            u8 // its fence reply was taken
	rv, rs, rp     u8 // fence reply in flight: sender's ticket+1, settled, pending
	bv, bs, bp     u8 // barrier reply in flight, likewise
	refused        u8 // first design: its offers refused for good
	no             u8 // first design: its refusals of our offers, in flight or remembered
	seen           u8 // first design: facts that it was seen to hold
	fenced         u8 // it has recorded our new incarnation
	_              [3]u8
}

type Core struct {
	pend, set, tick, empty   u8          // durable
	lazy, conf, doom, mode   u8          // volatile: settled but not synced; confirmed; being withdrawn
	next, damaged            u8          // ghost: last ticket ever used; lost its disk and has not rejoined
	fence                    uint16      // network: tickets for which a fence was sent
	tried, frozen            u8          // first design only
	offer, have              [tickets]u8 // network, by ticket
	q, qAck, qShown          u8          // query phase, and what its answer owes
	qPush, qWait             u8
	snap, sPend, sSet, sTick u8 // an old copy of the disk
	sEmpty                   u8
}

type Rep struct {
	Core
	l [2]Link // peers i+1 and i+2
}

type State struct {
	r [3]Rep
	G
}

type G struct {
	acked, shown, ever                    u8 // ghost
	wipes, restarts, rollbacks, withdraws u8 // budgets used
	bad                                   u8
}

const (
	okay = iota
	badConflict
	badAck
	badShown
	badLost
	badStuck
	badDiscard
	badPair
)

var badName = []string{"holds", "RIVALS BOTH SETTLED", "ANSWER LACKS ACKED FACT", "ANSWER LACKS SHOWN FACT", "ACKED OR SHOWN FACT ON NO DISK", "STUCK", "GOOD DISK DISCARDED", "TWO SERVING REPLICAS BOTH LACK AN ACKED FACT"}

// Config is the bounds and the rules. With no flag set, it is the protocol of docs/replication.md.
type Config struct {
	Name                                  string
	Rival                                 []u8
	Reads                                 bool
	Wipes, Restarts, Rollbacks, Withdraws u8
	Want                                  bool // a counterexample is expected

	Pairs       bool // also require every acknowledged fact on one of any two serving replicas
	CopyAnyTime bool // the old copy of a disk may be taken in the middle of a start
	Overlap     bool // a second disk may fail before the first has rejoined
	Ever        bool // count settlements on disks since destroyed
	NoGC        bool // keep messages that both peers have fenced
	NoStuck     bool // check safety alone

	// Each of these removes a rule.
	OfferFirst, IgnorePending, Lazy, AckSettled, ShowSettled, NoPush, NoPull, OldBarrier    bool
	NoFenceOffer, NoFenceHave, NoFenceReply, CopyOne, VoteEarly, EmptyAnswers, JoinerSilent bool
	NoLearnTicket, KeepOldDisk, NoWithdraw, WithdrawOne, OfferDoomed, FenceLazy, KeepRival  bool

	OneNumber, OwnPlusOne, SpeakEarly, FenceOne, DropAtRejoin, JoinerEndsWithdrawal bool

	// The first design: refusals, and a barrier that decides pending facts.
	Design, ForGood, KeepVerdicts bool
	Addressed                     bool // an offer names the receiver's incarnation
	Adopt                         int  // rebuild: 0 copies settled only; 1 also pending, picks a rival; 2 freezes rivals
	Probe                         int  // peers that a start checks with, without a fence
}

func (c *Config) rivals(m u8) (r u8) {
	for f, x := range c.Rival {
		if m>>f&1 != 0 {
			r |= x
		}
	}
	return
}

type Act struct {
	name    string
	i, j    int
	facts   u8
	deliver bool // a step that a fair network and running replicas must take
}

func (c *Config) settle(s *State, r *Rep, m u8) {
	r.set |= m
	r.lazy &^= m
	r.pend &^= m
	if !c.KeepRival {
		r.pend &^= c.rivals(m)
	}
	if r.mode == up {
		r.have[r.tick] |= r.set
		if c.AckSettled {
			s.acked |= r.set
		}
	}
	if r.doom != 0 {
		if r.doom &= r.pend; r.doom == 0 {
			r.endFence()
		}
	}
}

// learn handles "a peer holds m settled".
func (c *Config) learn(s *State, r *Rep, m u8) {
	own := m & r.pend
	if c.Lazy {
		r.lazy |= own
		c.settle(s, r, m&^own)
	} else {
		c.settle(s, r, m)
	}
	if c.Design {
		s.acked |= own
	} else {
		r.conf |= m
		s.acked |= m // a producer may send it again here at any time
	}
}

func (r *Rep) endFence() {
	for k := range r.l {
		l := &r.l[k]
		l.got, l.rv, l.rs, l.rp, l.fenced = 0, 0, 0, 0, 0
	}
}

func (r *Rep) endQuery() {
	r.q, r.qAck, r.qShown, r.qPush, r.qWait = 0, 0, 0, 0, 0
	for k := range r.l {
		l := &r.l[k]
		l.bv, l.bs, l.bp = 0, 0, 0
	}
}

func (r *Rep) crash() {
	r.lazy, r.conf, r.doom = 0, 0, 0
	r.endFence()
	r.endQuery()
}

func (r *Rep) erase() {
	r.pend, r.set, r.tick, r.empty, r.tried, r.frozen = 0, 0, 0, 1, 0, 0
	r.l = [2]Link{{snapKnow: r.l[0].snapKnow}, {snapKnow: r.l[1].snapKnow}}
}

// newTicket is for a withdrawal, or for a start at which the peers know tickets up to known.
func (c *Config) newTicket(r *Rep, start bool, known u8) {
	switch {
	case !start:
		r.tick++
	case c.OneNumber:
		r.tick = max(r.tick, known) + 1
	case c.OwnPlusOne:
		r.tick = (max(r.tick, known)/rounds + 1) * rounds
	default:
		r.tick = max(r.tick/rounds, known/rounds+1) * rounds
	}
	r.next = max(r.next, r.tick)
	r.fence |= 1 << r.tick
}

func (c *Config) withdraw(r *Rep, m u8) {
	c.newTicket(r, false, 0)
	r.doom = m
	r.offer[r.tick] |= r.pend &^ m
	if c.OfferDoomed {
		r.offer[r.tick] |= r.pend
	}
	r.have[r.tick] |= r.set
}

// tidy checks the invariants, and forgets messages that can never be taken again.
func (c *Config) tidy(s *State) {
	var set, held u8
	for i := range s.r {
		r := &s.r[i]
		held |= r.set | r.pend
		if p := &s.r[(i+1)%3]; c.Pairs && r.mode == up && p.mode == up && s.acked&^(r.set|p.set) != 0 {
			s.bad = badPair
		}
		if r.mode != started { // an old disk that has not been examined speaks to nobody
			set |= r.set | r.lazy
		}
		if !(c.NoGC || c.NoFenceOffer || c.NoFenceHave || c.NoLearnTicket || c.FenceLazy) {
			for t := u8(0); t < min(s.r[(i+1)%3].l[1].know, s.r[(i+2)%3].l[0].know); t++ {
				r.offer[t], r.have[t] = 0, 0
				r.fence &^= 1 << t
			}
		}
	}
	set |= s.acked | s.shown
	if c.Ever {
		s.ever |= set
		set = s.ever
	}
	switch {
	case s.bad != okay:
	case c.rivals(set)&set != 0:
		s.bad = badConflict
	case (s.acked|s.shown)&^held != 0 && !(c.Overlap && c.NoStuck):
		s.bad = badLost
	}
}

// steps calls emit with each successor of s. n is scratch space.
func (c *Config) steps(s, n *State, emit func(Act)) {
	var r *Rep
	var i int
	begin := func() { *n = *s; r = &n.r[i] }
	end := func(name string, j int, m u8, deliver bool) {
		c.tidy(n)
		if *n != *s {
			emit(Act{name, i, j, m, deliver})
		}
	}
	all := u8(1)<<len(c.Rival) - 1
	querying := s.r[0].q|s.r[1].q|s.r[2].q != 0
	snapped := s.r[0].snap|s.r[1].snap|s.r[2].snap != 0
	for i = 0; i < 3; i++ {
		o := &s.r[i]
		voting := o.mode == up || c.VoteEarly && (o.mode == fencing || o.mode == joining)
		blocked := c.rivals(o.set|o.pend) | o.frozen

		// Writes.
		for f := u8(1); f <= all && o.mode == up; f <<= 1 {
			if f&(blocked|o.set|o.pend|o.tried) == 0 {
				begin()
				r.pend |= f
				r.offer[r.tick] |= f
				if c.Design {
					r.tried |= f // one attempt for each origin and fact
				}
				end("takes as pending and offers", -1, f, false)
				if c.OfferFirst {
					begin()
					r.offer[r.tick] |= f
					r.crash()
					end("offers, and crashes before syncing", -1, f, false)
				}
			}
			if c.Design && f&o.pend&^o.lazy&o.l[0].no&o.l[1].no != 0 {
				begin()
				r.pend &^= f
				end("has two refusals, drops", -1, f, true)
			}
		}
		if o.lazy != 0 {
			begin()
			c.settle(n, r, r.lazy)
			end("syncs its settled flag", -1, o.lazy, true)
		}
		if !c.Design && o.mode == up && o.doom == 0 && s.withdraws < c.Withdraws {
			for m := o.pend; m != 0; m = (m - 1) & o.pend {
				begin()
				n.withdraws++
				c.withdraw(r, m)
				end("begins to withdraw", -1, m, false)
			}
		}

		// Messages.
		for k := 0; k < 2; k++ {
			j := (i + 1 + k) % 3
			p, l := &s.r[j], &o.l[k]
			var offers, haves u8
			for t := u8(0); t <= p.next; t++ {
				if t >= l.know || c.NoFenceOffer {
					offers |= p.offer[t]
				}
				if t >= l.know || c.NoFenceHave {
					haves |= p.have[t]
				}
				answers := o.mode == up || (o.mode == joining || o.mode == fencing && c.SpeakEarly) &&
					!c.JoinerSilent && (o.empty == 0 || c.EmptyAnswers) && (p.mode != up || c.JoinerEndsWithdrawal)
				if p.fence>>t&1 != 0 && t >= l.know && o.mode != started && o.mode != probing {
					begin()
					if t > l.know && c.Design {
						r.l[k].refused, r.l[k].seen = 0, 0
						if c.Addressed { // only what is still pending is offered to the new incarnation
							n.r[j].l[1-k].refused = o.tried &^ o.pend
						}
						if !c.KeepVerdicts {
							r.l[k].no = 0
						}
					}
					r.l[k].know = t
					pl := &n.r[j].l[1-k]
					if t == p.tick && p.mode == fencing {
						pl.fenced = 1
					}
					if answers && t == p.tick && (p.mode == fencing || p.mode == joining || p.doom != 0) && pl.got == 0 {
						pl.rv, pl.rs = o.tick+1, o.set|o.lazy
						if c.Adopt > 0 {
							pl.rp = o.pend
						}
					}
					end("records the fence (and sends a copy, if it may) for", j, 0, true)
				}
			}
			for f := u8(1); f <= all && voting; f <<= 1 {
				if offers&f&^o.set&^l.refused != 0 {
					if f&blocked == 0 || c.IgnorePending && f&c.rivals(o.set) == 0 {
						begin()
						c.settle(n, r, f)
						if c.Probe > 0 {
							r.l[k].seen |= f
						}
						end("settles an offer from", j, f, true)
					} else if c.Design && f&o.frozen == 0 {
						begin()
						if p.mode == up && p.tried&f != 0 && l.know == p.tick {
							n.r[j].l[1-k].no |= f
						}
						if c.ForGood {
							r.l[k].refused |= f
						}
						end("refuses an offer from", j, f, true)
					}
				}
				if haves&f&^o.conf != 0 {
					begin()
					c.learn(n, r, f)
					if c.Probe > 0 {
						r.l[k].seen |= f
					}
					end("takes yes/HAVE from", j, f, true)
				}
			}
			if l.rv != 0 && (l.rv-1 >= l.know || c.NoFenceReply) {
				begin()
				rl := &r.l[k]
				if !c.NoLearnTicket {
					rl.know = max(rl.know, l.rv-1)
				}
				rl.got, rl.rv, rl.rs = 1, 0, 0
				c.settle(n, r, l.rs)
				end("takes the copy from", j, l.rs, true)
			}

			// The barrier.
			if p.q == 1 && voting && p.tick >= l.know {
				begin()
				if !c.Design && !c.NoPush {
					c.learn(n, r, p.qPush)
				}
				pl := &n.r[j].l[1-k]
				pl.bv, pl.bs = r.tick+1, r.set|r.lazy
				if c.Design {
					pl.bp = r.pend
				}
				end("replies to the barrier of", j, pl.bs, true)
			}
			if o.q == 1 && l.bv != 0 && (l.bv-1 >= l.know || c.NoFenceReply) {
				begin()
				a, b := r.qAck, r.qShown
				r.endQuery()
				r.q, r.qAck, r.qShown = 2, a, b
				switch {
				case c.Design:
					c.settle(n, r, l.bs)
					r.qWait = l.bp | r.pend
				case c.NoPull:
					c.learn(n, r, l.bs&r.set)
				default:
					c.learn(n, r, l.bs)
				}
				end("takes the barrier reply of", j, l.bs, true)
			}
			if o.mode == probing {
				seen := p.l[1-k].seen
				if c.Probe == 2 {
					seen |= s.r[3-i-j].l[k].seen
				}
				begin()
				if seen&^(o.set|o.pend) == 0 {
					r.mode, r.damaged = up, 0
					end("passes the old-disk check with", j, 0, true)
				} else {
					r.erase()
					r.mode = started
					end("fails the old-disk check with", j, 0, true)
				}
			}
		}

		// Fences complete.
		if g := o.l[0].fenced + o.l[1].fenced; g == 2 || g == 1 && c.FenceOne {
			begin()
			r.mode, r.l[0].fenced, r.l[1].fenced = joining, 0, 0
			end("knows that it is fenced", -1, 0, true)
		}
		if g := o.l[0].got + o.l[1].got; o.mode != fencing && (g == 2 || g == 1 && (c.CopyOne && o.mode == joining || c.WithdrawOne && o.mode == up)) {
			if o.mode == up {
				begin()
				r.pend &^= r.doom
				r.doom = 0
				r.endFence()
				end("finishes withdrawing", -1, o.doom, true)
			} else {
				for k := 0; k < 2 && (k == 0 || c.Adopt == 1); k++ {
					begin()
					r.mode, r.empty, r.damaged = up, 0, 0
					if c.DropAtRejoin {
						r.pend = 0
					}
					r.offer[r.tick] |= r.pend
					a := o.l[k].rp &^ c.rivals(r.set)
					b := o.l[1-k].rp &^ c.rivals(r.set)
					if c.Adopt == 2 {
						r.frozen = (a | b) & c.rivals(a|b)
					}
					m := (a | b&^c.rivals(a)) &^ r.frozen
					r.endFence()
					c.settle(n, r, m)
					end("has rejoined", -1, m, true)
				}
			}
		}
		if o.mode == started {
			begin()
			known := max(s.r[(i+1)%3].l[1].know, s.r[(i+2)%3].l[0].know)
			if known > o.tick && !c.KeepOldDisk {
				if o.damaged == 0 {
					n.bad = badDiscard
				}
				r.erase()
			}
			c.newTicket(r, true, known)
			r.mode = fencing
			end("takes a new ticket, sends fences", -1, 0, true)
		}

		// Queries: one at a time. Others beside it could only add HAVEs and showings of confirmed facts.
		if c.Reads && !querying && voting {
			begin()
			r.q, r.qAck, r.qShown = 1, s.acked, s.shown&^s.acked
			if !c.Design {
				r.qPush = r.set
			}
			end("begins a query", -1, 0, false)
		}
		if o.q == 2 {
			if c.OldBarrier {
				begin()
				r.qAck = s.acked
				end("lets a new query share the finished barrier", -1, 0, false)
			}
			ans := o.conf
			if c.Design || c.ShowSettled {
				ans = o.set | o.lazy
			}
			var live u8
			for j := range s.r {
				live |= s.r[j].pend | s.r[j].set
			}
			if o.qWait&live&^ans&^c.rivals(ans) == 0 {
				begin()
				if o.qAck&^ans != 0 {
					n.bad = badAck
				} else if o.qShown&^ans != 0 {
					n.bad = badShown
				}
				n.shown |= ans &^ s.acked
				r.endQuery()
				end("answers", -1, ans, true)
			}
		}

		// Faults.
		if o.mode == up { // any number of crashes after which the disk is current, and trusted
			begin()
			r.crash()
			r.offer[r.tick] |= r.pend
			if c.FenceLazy {
				r.l[0].know, r.l[1].know = 0, 0
			}
			end("crashes, resumes on its disk", -1, 0, false)
		}
		if s.restarts < c.Restarts && o.mode != started {
			begin()
			n.restarts++
			r.crash()
			r.mode = started
			end("crashes, must rejoin", -1, 0, false)
		}
		mayFail := c.Overlap || s.r[(i+1)%3].damaged|s.r[(i+2)%3].damaged == 0
		if s.wipes < c.Wipes && mayFail {
			begin()
			n.wipes++
			r.crash()
			r.erase()
			r.mode, r.damaged = started, 1
			end("IS WIPED", -1, 0, false)
		}
		if s.rollbacks < c.Rollbacks && !snapped && (o.mode == up || c.CopyAnyTime) {
			begin()
			r.snap, r.sPend, r.sSet, r.sTick, r.sEmpty = 1, r.pend, r.set, r.tick, r.empty
			r.l[0].snapKnow, r.l[1].snapKnow = r.l[0].know, r.l[1].know
			end("has its disk copied", -1, 0, false)
		}
		if o.snap != 0 && mayFail {
			begin()
			n.rollbacks++
			r.crash()
			r.pend, r.set, r.tick, r.empty = o.sPend, o.sSet, o.sTick, o.sEmpty
			r.l = [2]Link{{know: o.l[0].snapKnow}, {know: o.l[1].snapKnow}}
			r.snap, r.sPend, r.sSet, r.sTick, r.sEmpty = 0, 0, 0, 0, 0
			r.mode, r.damaged = started, 1
			if c.Probe > 0 {
				r.mode = probing
			}
			end("STARTS ON THE OLD COPY", -1, 0, false)
		}
	}
}

// stuck judges a state in which no delivery changes anything. Deliveries only make progress, so
// every fair run without new writes or faults ends in such a state. Withdrawals beyond the
// budget are played out here, one replica at a time.
func (c *Config) stuck(s State) bool {
	var n, first State
	for i := 0; i < 3 && !c.Design && !c.NoWithdraw; i++ {
		if r := &s.r[i]; r.mode == up && r.pend != 0 && r.doom == 0 {
			c.withdraw(r, r.pend)
			for more := true; more; {
				more = false
				c.steps(&s, &n, func(a Act) {
					if a.deliver && !more {
						first, more = n, true
					}
				})
				if more {
					s = first
				}
			}
		}
	}
	for _, r := range s.r {
		if r.mode != up || r.pend != 0 || r.q != 0 || r.set != s.r[0].set || !c.Design && r.conf != r.set {
			return true
		}
	}
	return s.bad != okay
}
