// Package protocol is one replica of one shard, as a deterministic state machine: calls, messages,
// ticks and completions go in; messages, log records and background jobs come out through Env.
// It has no clock, goroutine, socket or file. docs/internals/replication.md lists the rules.
//
// What must be durable before what is sent:
//
//	a pending fact     before it is offered
//	a settled fact     before HAVE, or a listing, names it
//	a fact on 2 disks  before the store gets it, and so before it is acknowledged or shown
//	a ticket           before a message carries it
//	a peer's ticket    before the answer to its fence
//	all that is copied before a starting replica serves
package protocol

import (
	"container/list"
	"errors"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/invariant"
)

type mode uint8

const (
	idle    mode = iota // has no seat, or is setting damaged files aside
	probing             // has not yet examined its disk
	fencing             // waits for its peers to record its new ticket
	joining             // copies from them
	serving
)

// Replica is one copy of a shard. Its methods must be called one at a time.
type Replica struct {
	cfg       Config
	env       Env
	placement Placement
	now       int

	state        state
	speaks       ticket // in messages. It is durable, or a power cut would make the disk look old to its peers
	mode         mode
	life         uint64 // random, and new whenever the replica stops serving
	counter      uint64 // for ids and serials
	trusted      bool   // the operator has vouched for the disk, for this start
	neverServed  bool   // no life of this new holder has, by its peers' word
	proved       bool   // the disk is no old copy: it has served, here or in a process that left proof
	old          error  // why it is known to be one, until it serves
	servingSince int
	statusSent   int
	peers        [Seats - 1]*peer

	queue    list.List // of *batch, oldest first
	byID     map[id]*batch
	open     openFacts
	outgoing Message
	recent   recent
	held     int    // bytes of payloads
	weight   [2]int // of loaded batches: live, and bulk

	logged, stateLogged, synced uint64
	stepped                     int // the tick at which a sync last let a step go on
	steps                       []step
	scratch                     []byte

	barriers            []*barrier
	passedBy            string // the peer that passed the last of them
	start               start
	withdrawal          *withdrawal
	withdrawalDelay     int // ticks by which the next one is put off
	restUntil           int // the tick before which none begins
	suspicion           suspicion
	handover            *handover
	pardoning           inquiry
	leaving             *leaving
	earlyUntil          int // the tick until which a peer that crashed, or held others up, would not have been fenced out for its silence
	resignation         resignation
	flushing, salvaging bool
	unsalvaged          *unsalvaged
	flushFailed         bool // so that a run of failures is logged once
}

// peer is what one life of a replica remembers of another seat.
type peer struct {
	Seat
	seat                         int
	met, heard, followed, served int // ticks
	sound                        int // the tick at which it was last heard with a working disk
	serial                       uint64
	revision                     uint64 // of its inventory, or 0 while it does not serve
	mode                         mode
	lost                         loss
	alone                        bool // its word would be enough for this replica to start
	stalled                      bool // its disk takes nothing
	suspects                     bool // it consents to fencing the third seat out
	vouched                      bool // its ticket is known, so its HAVEs count

	excludes                  bool   // it says that it excludes the third seat
	leaving                   bool   // it is about to stop
	mayLeave                  bool   // this replica has synced its log since it heard so
	seesLeaving, seesResigned bool   // it knows that of this replica
	resigned                  ticket // of the third seat's exclusion, if it has given up its word about that

	awaits bool // it is a new holder, and waits for the former one

	left      uint64      // how often this replica has left facts for the peer to pull
	toPull    pullCounter // how often the peer has done so
	pulled    pullCounter // what that was when the last successful pull began
	pulling   bool
	pullAfter int

	outrunUntil int // the tick until which barriers ask the other peer first
	firstUntil  int // the tick until which it may withdraw first
}

// New returns a replica that has no seat yet.
func New(cfg Config) *Replica {
	r := &Replica{cfg: cfg, env: cfg.Env, state: blankState(0, 0), trusted: cfg.TrustDisk, proved: cfg.Proved, byID: map[id]*batch{}}
	r.stop()
	return r
}

func (r *Replica) newPeer(seat int) *peer {
	never := r.now - r.cfg.Timing.Silence - 1
	return &peer{
		Seat:     r.placement.Seats[seat],
		seat:     seat,
		met:      r.now,
		heard:    never,
		sound:    never,
		followed: never,
		served:   never,
		left:     1,
	}
}

// isPresent tells whether a peer still holds its seat. One that was kept for later may have lost it.
func (r *Replica) isPresent(p *peer) bool { return p == r.peers[0] || p == r.peers[1] }

func (r *Replica) other(p *peer) *peer {
	invariant.Check(r.isPresent(p), "only the present holder of a seat is dealt with")
	if p == r.peers[0] {
		return r.peers[1]
	}
	return r.peers[0]
}

func (r *Replica) hears(p *peer) bool  { return r.now-p.heard <= r.cfg.Timing.Silence }
func (r *Replica) serves(p *peer) bool { return r.hears(p) && p.mode == serving }

func (r *Replica) canVote(p *peer) bool { return r.serves(p) && !p.stalled }

// unsoundFor returns for how many ticks this replica has served while a peer was silent, or its disk took nothing.
func (r *Replica) unsoundFor(p *peer) int { return r.now - max(p.sound, p.met, r.servingSince) }

// follows tells whether a peer takes batches, so that it is worth keeping them for it.
func (r *Replica) follows(p *peer) bool { return r.hears(p) && p.mode >= joining }

func (r *Replica) newID() id {
	r.counter++
	return id{r.life, r.counter}
}

// newBatchID mixes a batch's content into its name. A process that is put back in time repeats its counter, and a peer would
// otherwise say that it has a new batch because it has the forgotten one.
func (r *Replica) newBatchID(payload []byte) id {
	name := r.newID()
	name.life ^= uint64(codec.Checksum(payload))
	return name
}

// due tells whether it is time to repeat what was sent at a tick, and if so notes the new time.
func (r *Replica) due(sent *int) bool {
	if r.now-*sent < r.cfg.Timing.Resend {
		return false
	}
	*sent = r.now
	return true
}

func (r *Replica) seated() bool {
	return r.placement.Seats[r.state.seat] == Seat{r.cfg.Node, r.state.ticket.generation}
}

// Outdated tells whether a placement is older than the one under which the disk was last used.
func (r *Replica) Outdated(p Placement) bool {
	placed, own := p.Seats[r.state.seat].Generation, r.state.ticket.generation
	return placed < own || placed == own && r.state.tenure == handedOver
}

// Place tells the replica who holds the seats.
func (r *Replica) Place(p Placement) {
	if p == r.placement || r.Outdated(p) {
		return
	}
	was, seat := r.seated(), p.SeatOf(r.cfg.Node)
	first, released := r.placement == Placement{}, r.awaitsFormer() && p.Former == ""
	r.placement = p
	if seat < 0 || !first && !r.seated() {
		r.trusted = false // the operator spoke of the seats that the node had when it started
	}
	switch {
	case was && r.seated() && released:
		r.begin() // the peers' next answers say why the former holder is no longer needed
	case was && r.seated():
		r.replacePeers()
	case r.seated():
		r.begin()
	case seat >= 0:
		r.stop()
		r.prove(false) // the disk that it takes over may be old
		r.neverServed = false
		r.discardVotes("the seat is new")
		r.state = blankState(seat, p.Seats[seat].Generation)
		if r.speaks = r.state.ticket; r.speaks.generation > 0 {
			r.state.tenure = awaiting
		} else {
			r.state.lost = lostAnywhere
		}
		r.logState()
		r.begin()
	case was:
		current := r.mode == serving
		if r.stop(); current {
			r.handover = &handover{}
		}
	}
	r.noteHandover()
	r.advance()
}

func (r *Replica) replacePeers() {
	for i, old := range r.peers {
		if old.Seat != r.placement.Seats[old.seat] {
			r.forgetWords(old, func(*answer) bool { return true })
			r.start.probed[old.seat], r.start.recorded[old.seat] = nil, false
			r.peers[i] = r.newPeer(old.seat)
			r.peers[i].vouched = r.mode == serving
		}
	}
}

// advance does whatever the last event has made possible.
func (r *Replica) advance() {
	r.trim()
	switch r.mode {
	case idle:
	case serving:
		r.advanceBarriers()
		r.advanceWithdrawal()
	default:
		r.advanceStart()
	}
	for _, p := range r.peers {
		r.pull(p)
	}
	r.recent.trim(r.cfg.Limits.Recent)
}

// Tick moves the replica's time on.
func (r *Replica) Tick() {
	r.now++
	if r.now-r.statusSent >= r.cfg.Timing.Status {
		r.sendStatus()
	}
	for b := range r.batches() {
		switch {
		case !b.open().any() && !b.confirmed.any():
			if r.now-b.born > r.cfg.Timing.Silence {
				r.forget(b)
			}
		case r.mode == serving && r.now-b.sent >= r.pause(b):
			r.resend(b)
			r.review(b)
		}
	}
	switch r.mode {
	case idle:
	case serving:
		r.tickServing()
	default:
		r.tickStart()
	}
	r.advance()
}

func (r *Replica) tickServing() {
	if err := r.unavailable(); err != nil {
		r.failWaits(err)
	} else if err := r.refusal(); err != nil {
		r.failWrites(err)
	}
	r.tickBarriers()
	r.tickWithdrawal()
	r.tickExclusion()
}

// unavailable tells why the replica can neither write nor read, if so.
func (r *Replica) unavailable() error {
	if r.mode != serving {
		return errStarting
	}
	if r.now-max(r.peers[0].served, r.peers[1].served, r.servingSince) > r.cfg.Timing.Silence {
		return errNoPeer
	}
	return nil
}

// refusal tells why the replica cannot write, if so.
func (r *Replica) refusal() error {
	if err := r.env.DiskError(); err != nil {
		return errors.Join(ErrDisk, err)
	}
	return r.unavailable()
}

func (r *Replica) failWrites(why error) {
	for b := range r.batches() {
		b.endWrite(why)
	}
}

func (r *Replica) failWaits(why error) {
	r.failWrites(why)
	r.failBarriers(r.now, why)
}

// Close ends the replica's life, and every wait.
func (r *Replica) Close() {
	r.placement = Placement{}
	r.stop()
}
