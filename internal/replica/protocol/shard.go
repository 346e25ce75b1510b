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
	"log/slog"

	"github.com/lacuna-archive/lacuna/model"
)

// The errors of a write or barrier that promise nothing. It is always safe to try again.
var (
	ErrUnavailable = errors.New("the shard is unavailable")
	ErrBusy        = errors.New("the shard has too much work in flight; try again shortly")
	ErrDisk        = errors.New("this node's disk is full or failing; make room on it, or replace it")

	ErrContested  = unavailable("a conflicting fact is being decided; send it again")
	ErrBehind     = unavailable("this replica is catching up with its peers; try again shortly")
	errCannotSync = unavailable("this node's disk is full or failing, so it cannot catch up; ask another node")
	errNoPeer     = unavailable("neither of its other two replicas is serving; bring one of them back")
	errStarting   = unavailable("its replica on this node is not serving; see /v1/ready")
)

type unavailable string

func (u unavailable) Error() string { return ErrUnavailable.Error() + ": " + string(u) }
func (u unavailable) Unwrap() error { return ErrUnavailable }

// Store holds the confirmed facts.
type Store interface {
	Check(f *model.Fact) (news bool, err error)
	Apply(facts []model.Fact)
}

// Env is the world around a replica. No method calls the replica back at once: each done is
// called later, one at a time with all other calls.
type Env interface {
	// Send sends a message, or loses it. It does not keep m.
	Send(node string, m *Message)
	// Log appends a record, in two parts, and returns its position. Synced follows an urgent one.
	Log(head, tail []byte, urgent bool) uint64
	// DiskError tells why the log cannot be synced just now, if so.
	DiskError() error
	// Pull gives the store all that a node's store holds. It fails unless that replica is in the
	// given life throughout.
	Pull(node string, life uint64, done func(error))
	// Flush makes the store durable.
	Flush(done func(error))
	// Salvage sets the store's damaged parts aside.
	Salvage(done func(error))
	// Revision returns the revision of the node's inventory.
	Revision() uint64
	// Living says that a life has begun, in which the replica does not serve yet.
	Living(life uint64)
	// Serving says that the replica serves for the rest of its life.
	Serving()
	// Dropped reports a fact that was never confirmed, and is now forgotten.
	Dropped(f *model.Fact, why string)
}

// Timing is in ticks. Safety depends on none of it.
type Timing struct {
	Resend   int // between repeats of an unanswered message
	Status   int // between messages that say that the replica is alive
	Silence  int // after which a peer is taken for absent
	Patience int // after which a barrier fails
	FenceOut int // after which an absent peer is fenced out
}

// Limits bound a replica's memory.
type Limits struct {
	OpenBytes    int // Weight of undecided facts, live and backlog each, at which writes get ErrBusy
	QueueBytes   int // of batches kept for a slow peer, beyond which it must pull from the store
	QueueBatches int
	Recent       int // forgotten batches whose names are remembered
	Barriers     int
}

// Config is what a replica is made of.
type Config struct {
	Node string
	// Founding says that this disk was empty when the cluster formed, and has been kept since.
	Founding bool
	// TrustDisk lets the first start finish without peers that are absent or rebuilding.
	TrustDisk bool
	Timing    Timing
	Limits    Limits
	Store     Store
	Env       Env
	Random    func() uint64
	Logger    *slog.Logger
}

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
	speaks       ticket // the ticket that is durable
	mode         mode
	life         uint64 // random, and new whenever the replica stops serving
	counter      uint64 // for ids and serials
	trusted      bool
	servingSince int
	statusSent   int
	peers        [Seats - 1]*peer

	queue  list.List // of *batch, oldest first
	byID   map[id]*batch
	claims claims
	recent recent
	held   int    // bytes of payloads
	weight [2]int // of loaded batches: live, and bulk

	logged, stateLogged, synced uint64
	steps                       []step
	scratch                     []byte

	barriers            []*barrier
	start               start
	withdrawal          *exchange
	suspicion           *suspicion
	heir                *heir
	flushing, salvaging bool
}

// peer is what one life of a replica remembers of another seat.
type peer struct {
	Seat
	seat          int
	heard, served int // ticks
	serial        uint64
	mode          mode
	rebuilding    bool
	alone         bool // its word would be enough for this replica to start
	vouched       bool // its ticket is known, so its HAVEs count

	owes         uint64 // how often this replica has left facts for the peer to pull
	owed, pulled debt
	pulling      bool
	pullAfter    int
}

// New returns a replica that has no seat yet.
func New(cfg Config) *Shard {
	s := &Shard{cfg: cfg, env: cfg.Env, state: blankState(0, 0), trusted: cfg.TrustDisk, byID: map[id]*batch{}, claims: claims{}}
	s.stop()
	return s
}

func (s *Shard) newPeer(seat int) *peer {
	never := s.now - s.cfg.Timing.Silence - 1
	return &peer{Seat: s.placement.Seats[seat], seat: seat, heard: never, served: never, owes: 1}
}

func (s *Shard) other(p *peer) *peer {
	if p == s.peers[0] {
		return s.peers[1]
	}
	return s.peers[0]
}

func (s *Shard) hears(p *peer) bool  { return s.now-p.heard <= s.cfg.Timing.Silence }
func (s *Shard) serves(p *peer) bool { return s.hears(p) && p.mode == serving }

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
	return p.Seats[s.state.seat].Generation < s.state.ticket.generation
}

// Place tells the replica who holds the seats.
func (s *Shard) Place(p Placement) {
	if p == s.placement || s.Outdated(p) {
		return
	}
	was, seat := s.seated(), p.SeatOf(s.cfg.Node)
	s.placement = p
	switch {
	case was && s.seated():
		s.replacePeers()
	case s.seated():
		s.begin()
	case seat >= 0:
		s.stop()
		s.discardVotes("the seat is new")
		s.state = blankState(seat, p.Seats[seat].Generation)
		s.state.rebuilding = true
		s.logState()
		s.begin()
	case was:
		current := s.mode == serving
		if s.stop(); current {
			s.heir = &heir{}
		}
	}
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

func flagIf(condition bool, f flags) flags {
	if condition {
		return f
	}
	return 0
}

func (s *Shard) send(p *peer, m *Message) {
	third := s.other(p)
	m.target, m.known, m.third, m.owed = p.Generation, s.state.known[p.seat], s.state.known[third.seat], p.owes
	m.flags |= flagIf(s.suspects(third), flagSuspects) | flagIf(s.state.excluded == third.seat, flagAlone)
	if s.mode != idle {
		s.sendTo(p.Node, m)
	}
}

func (s *Shard) sendTo(node string, m *Message) {
	m.mode, m.seat, m.ticket, m.life, m.serial = s.mode, s.state.seat, s.speaks, s.life, s.newID().n
	m.flags |= flagIf(s.state.rebuilding, flagRebuilding)
	m.revision = s.env.Revision()
	s.env.Send(node, m)
}

func (s *Shard) sendStatus() {
	s.statusSent = s.now
	for _, p := range s.peers {
		s.send(p, &Message{kind: kindStatus})
	}
}

// Receive takes a message from a node.
func (s *Shard) Receive(from string, m *Message) {
	switch m.kind {
	case kindClaim:
		s.onClaim(from, m)
	case kindVotes:
		s.onVotes(from, m)
	default:
		for _, p := range s.peers {
			if p.seat == m.seat && p.Seat == (Seat{from, m.ticket.generation}) && s.addressed(m) {
				s.dispatch(p, m)
			}
		}
	}
	s.advance()
}

// addressed tells whether a message is for this holder of the seat.
func (s *Shard) addressed(m *Message) bool {
	generation := s.state.ticket.generation
	return s.mode != idle && m.target == generation && m.known.generation <= generation
}

func (s *Shard) dispatch(p *peer, m *Message) {
	fenced := m.ticket.less(s.state.known[p.seat])
	switch {
	case m.kind == kindProbe:
		s.hear(p, m)
		s.send(p, &Message{kind: kindProbed, holding: m.holding})
		return
	case m.kind == kindProbed:
		if m.id.life == s.life && s.mode != serving && (!s.start.ticketed || s.start.probed[p.seat] == nil) {
			s.start.probed[p.seat] = m
		}
		return
	case fenced: // rule 9
		return
	case (s.mode > probing || s.start.ticketed) && s.state.ticket.less(m.known):
		s.cfg.Logger.Warn("a peer has fenced this replica out; starting again", "peer", p.Node)
		s.begin()
		return
	}
	s.hear(p, m)
	switch learns := s.mode >= joining && p.vouched; {
	case m.kind == kindStatus:
		s.onStatus(p, m)
	case m.kind == kindFence:
		s.onFence(p, m)
	case m.kind == kindFenced:
		s.onFenced(p, m)
	case m.kind == kindListing:
		s.onListing(p, m)
	case m.kind == kindWant && s.mode >= joining:
		s.onWant(p, m)
	case m.kind == kindGone:
		s.onGone(p, m)
	case m.kind == kindOffer && learns:
		s.onOffer(p, m)
	case m.kind == kindHave && learns:
		s.onHave(p, m)
	case m.kind == kindBarrier && s.mode == serving:
		s.onBarrier(p, m)
	case m.kind == kindRefuse && s.byID[m.id] != nil:
		b := s.byID[m.id]
		b.refused[p.seat] = b.refused[p.seat].or(m.facts)
	}
}

// hear notes what a message's header says of its sender.
func (s *Shard) hear(p *peer, m *Message) {
	if p.heard = s.now; m.life == p.owed.life && m.serial < p.serial {
		return
	}
	p.serial, p.owed, p.mode, p.rebuilding = m.serial, debt{m.life, m.owed}, m.mode, m.flags&flagRebuilding != 0
	if p.alone = s.suffices(p, m); m.mode == serving {
		p.served = s.now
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
		case s.mode == serving && s.due(&b.sent):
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
