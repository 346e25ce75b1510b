// Package protocol is one replica of one shard, as a deterministic state machine: calls, messages,
// ticks and completions go in; messages, log records and background jobs come out through Env.
// It has no clock, goroutine, socket or file. The numbered rules are in docs/replication.md.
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
)

type mode uint8

const (
	idle    mode = iota // has no seat, or is setting damaged files aside
	probing             // has not yet examined its disk
	fencing             // waits for its peers to record its new ticket
	joining             // copies from them
	serving
)

// Shard is one replica. Its methods must be called one at a time.
type Shard struct {
	cfg       Config
	env       Env
	placement Placement
	now       int

	state        state
	speaks       ticket // in messages. It is durable, or a power cut would make the disk look old to its peers
	mode         mode
	life         uint64 // random, and new whenever the replica stops serving
	counter      uint64 // for ids and serials
	trusted      bool
	servingSince int
	statusSent   int
	peers        [Seats - 1]*peer

	queue    list.List // of *batch, oldest first
	byID     map[id]*batch
	claims   claims
	outgoing Message
	recent   recent
	held     int    // bytes of payloads
	weight   [2]int // of loaded batches: live, and bulk

	logged, stateLogged, synced uint64
	steps                       []step
	scratch                     []byte

	barriers            []*barrier
	passedBy            string // the peer that passed the last of them
	start               start
	withdrawal          *withdrawal
	suspicion           suspicion
	handover            *handover
	flushing, salvaging bool
	flushFailed         bool // so that a run of failures is logged once
}

// peer is what one life of a replica remembers of another seat.
type peer struct {
	Seat
	seat                         int
	met, heard, followed, served int // ticks
	serial                       uint64
	mode                         mode
	lost                         loss
	alone                        bool // its word would be enough for this replica to start
	stalled                      bool // its disk takes nothing
	suspects                     bool // it consents to fencing the third seat out
	vouched                      bool // its ticket is known, so its HAVEs count

	awaits bool // it is a new holder, and waits for the former one

	owes         uint64 // how often this replica has left facts for the peer to pull
	owed, pulled debt
	pulling      bool
	pullAfter    int
}

// New returns a replica that has no seat yet.
func New(cfg Config) *Shard {
	s := &Shard{cfg: cfg, env: cfg.Env, state: blankState(0, 0), trusted: cfg.TrustDisk, byID: map[id]*batch{}}
	s.stop()
	return s
}

func (s *Shard) newPeer(seat int) *peer {
	never := s.now - s.cfg.Timing.Silence - 1
	return &peer{Seat: s.placement.Seats[seat], seat: seat, met: s.now, heard: never, followed: never, served: never, owes: 1}
}

func (s *Shard) other(p *peer) *peer {
	if p == s.peers[0] {
		return s.peers[1]
	}
	return s.peers[0]
}

func (s *Shard) hears(p *peer) bool  { return s.now-p.heard <= s.cfg.Timing.Silence }
func (s *Shard) serves(p *peer) bool { return s.hears(p) && p.mode == serving }

func (s *Shard) canVote(p *peer) bool { return s.serves(p) && !p.stalled }

// follows tells whether a peer takes batches, so that it is worth keeping them for it.
func (s *Shard) follows(p *peer) bool { return s.hears(p) && p.mode >= joining }

func (s *Shard) newID() id {
	s.counter++
	return id{s.life, s.counter}
}

// due tells whether it is time to repeat what was sent at a tick, and if so notes the new time.
func (s *Shard) due(sent *int) bool {
	if s.now-*sent < s.cfg.Timing.Resend {
		return false
	}
	*sent = s.now
	return true
}

func (s *Shard) seated() bool {
	return s.placement.Seats[s.state.seat] == Seat{s.cfg.Node, s.state.ticket.generation}
}

// Outdated tells whether a placement is older than the one under which the disk was last used.
func (s *Shard) Outdated(p Placement) bool {
	placed, own := p.Seats[s.state.seat].Generation, s.state.ticket.generation
	return placed < own || placed == own && s.state.tenure == handedOver
}

// Place tells the replica who holds the seats.
func (s *Shard) Place(p Placement) {
	if p == s.placement || s.Outdated(p) {
		return
	}
	was, seat := s.seated(), p.SeatOf(s.cfg.Node)
	first, released := s.placement == Placement{}, s.awaitsFormer() && p.Former == ""
	s.placement = p
	if seat < 0 || !first && !s.seated() {
		s.trusted = false // the operator spoke of the seats that the node had when it started
	}
	switch {
	case was && s.seated() && released:
		s.begin() // the peers' next answers say why the former holder is no longer needed
	case was && s.seated():
		s.replacePeers()
	case s.seated():
		s.begin()
	case seat >= 0:
		s.stop()
		s.discardVotes("the seat is new")
		s.state = blankState(seat, p.Seats[seat].Generation)
		if s.speaks = s.state.ticket; s.speaks.generation > 0 {
			s.state.tenure = awaiting
		} else {
			s.state.lost = lostAnywhere
		}
		s.logState()
		s.begin()
	case was:
		current := s.mode == serving
		if s.stop(); current {
			s.handover = &handover{}
		}
	}
	s.noteHandover()
	s.advance()
}

func (s *Shard) replacePeers() {
	for i, old := range s.peers {
		if old.Seat != s.placement.Seats[old.seat] {
			s.forgetWords(old, func(*answer) bool { return true })
			s.start.probed[old.seat], s.start.recorded[old.seat] = nil, false
			s.peers[i] = s.newPeer(old.seat)
			s.peers[i].vouched = s.mode == serving
		}
	}
}

// advance does whatever the last event has made possible.
func (s *Shard) advance() {
	s.trim()
	switch s.mode {
	case idle:
	case serving:
		s.advanceBarriers()
		s.advanceWithdrawal()
	default:
		s.advanceStart()
	}
	for _, p := range s.peers {
		s.pull(p)
	}
	s.recent.trim(s.cfg.Limits.Recent)
}

// Tick moves the replica's time on.
func (s *Shard) Tick() {
	s.now++
	if s.now-s.statusSent >= s.cfg.Timing.Status {
		s.sendStatus()
	}
	for b := range s.batches() {
		switch {
		case !b.open().any() && !b.confirmed.any():
			if s.now-b.born > s.cfg.Timing.Silence {
				s.forget(b)
			}
		case s.mode == serving && s.now-b.sent >= s.pause(b):
			s.resend(b)
			s.review(b)
		}
	}
	switch s.mode {
	case idle:
	case serving:
		s.tickServing()
	default:
		s.tickStart()
	}
	s.advance()
}

func (s *Shard) tickServing() {
	if err := s.unavailable(); err != nil {
		s.failWaits(err)
	} else if err := s.refusal(); err != nil {
		s.failWrites(err)
	}
	s.tickBarriers()
	s.tickWithdrawal()
	s.tickExclusion()
}

// unavailable tells why the replica can neither write nor read, if so.
func (s *Shard) unavailable() error {
	if s.mode != serving {
		return errStarting
	}
	if s.now-max(s.peers[0].served, s.peers[1].served, s.servingSince) > s.cfg.Timing.Silence {
		return errNoPeer
	}
	return nil
}

// refusal tells why the replica cannot write, if so.
func (s *Shard) refusal() error {
	if err := s.env.DiskError(); err != nil {
		return errors.Join(ErrDisk, err)
	}
	return s.unavailable()
}

func (s *Shard) failWrites(why error) {
	for b := range s.batches() {
		b.endWrite(why)
	}
}

func (s *Shard) failWaits(why error) {
	s.failWrites(why)
	s.failBarriers(s.now, why)
}

// Close ends the replica's life, and every wait.
func (s *Shard) Close() {
	s.placement = Placement{}
	s.stop()
}
