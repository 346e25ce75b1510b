package main

// facts is a set of facts, one bit each.
type facts = uint8

// A ticket is incarnation*rounds + round. A start takes a new incarnation, and a withdrawal a new
// round. The last two rounds are never taken: they mark a ticket that fences a replica out.
type ticket = uint8

const rounds, outRound, tickets = 5, 3, 56

func isOut(t ticket) bool     { return t%rounds >= outRound }
func isLastOut(t ticket) bool { return t%rounds == rounds-1 }

// The modes of a replica.
const (
	serving = iota
	started // has not yet asked its peers which ticket they know
	fencing // waits for its peers to record its new incarnation
	joining // copies from them
)

// What a peer's word is worth without the third replica's.
const (
	notAlone      = iota
	onlyCopied    // it has fenced the third out and copied from the asker, and waits for the asker to do so
	aloneServing  // it has excluded the third, and serves
	aloneStarting // its disk says that it has, but may be old
)

// Every struct of the state consists of bytes, and fills whole words, so that it can be hashed as such.

// linkDisk is what a replica keeps durably about one peer.
type linkDisk struct {
	known    ticket // the peer's lowest valid ticket
	void     ticket // the peer's votes from before this ticket no longer count
	excluded bool   // the peer is fenced out, and the other two have since copied from each other
}

// reply is a copy or a barrier's answer. A request uses only one, so one slot for each link, which
// a repeated request may overwrite, covers every choice.
type reply struct {
	present   bool
	ticket    ticket
	settled   facts
	third     ticket
	alone     uint8
	starting  bool
	since     ticket // of the giver's votes
	voidThird ticket
	moved     bool // the giver knows of the move
}

// link is what concerns one peer.
type link struct {
	linkDisk
	backup linkDisk

	recorded      bool  // it has recorded our new incarnation
	copied        bool  // it is fenced out, and we have since copied from the other
	copy, barrier reply // on their way to us
	taken         reply // the copy that we have synced
	// Facts that we named only in messages which also told the peer that it is fenced out.
	lateOffers, lateHaves facts
	answered              bool   // its copy has come, though not yet the facts in it
	lateTicket            ticket // the highest that they named

	pardon     ticket // the peer's exclusion for which the inventory names this seat as the sponsor
	pardonRead ticket // the peer's last exclusion that was pardoned when this start began
	// A resignation on its way to the other survivor: of which exclusion, and under which own ticket.
	resignedFrom, resignedUnder ticket
	_                           [5]uint8
}

type disk struct {
	pending, settled facts
	ticket           ticket
	since            ticket // the votes here are from this ticket on, or were kept by a start under it
	rebuilding       bool
	moved            bool // the node's inventory has the move
	awaiting         bool // the seat is new here, and its former holder's disk has not been taken over
}

type core struct {
	disk
	backup    disk
	hasBackup bool

	mode                      uint8
	confirmed, doomed         facts
	unsynced                  facts // settled in memory only, in one broken variant
	query                     uint8
	owesAcked, owesShown, own facts // what the answer must hold, and what the barrier pushes

	// wasServing says that the former holder served until it stopped, so that its disk is current.
	// The new holder then keeps its tickets, with which it judges a guarantor.
	wasServing   bool
	formerTicket ticket
	formerKnown  [2]ticket
	released     bool // the new holder's inventory names no former one

	// The network is the set of all that was sent. Delivery consumes nothing, so a message can
	// arrive never, late, out of order or many times.
	offers, haves [tickets]facts
	fences        [tickets / 8]uint8
	// What was sent under a ticket below this may have been for the new holder, and so never reaches the former.
	forgotMoveAt ticket

	resigned, consulted bool
	pardoned            ticket // in the inventory: this seat's last exclusion that was

	// Only the checker knows these.
	highest       ticket
	damaged, dead bool
	newHolder     bool
	frail         bool // its disk has been copied, in a case with oneFrail
	_             [4]uint8
}

// The phases of a query.
const (
	noQuery = iota
	inBarrier
	pastBarrier
)

type replica struct {
	core
	links [2]link // to replicas i+1 and i+2
}

type ghost struct {
	acked, shown, everSettled     facts
	used                          budget
	violation                     violation
	stage                         uint8 // of the move
	pardonsUsed, resignationsUsed uint8
	_                             [4]uint8
}

// state is one shard. Each step is one atomic durable write, and a replica that is down is one
// that takes no steps.
type state struct {
	replicas [3]replica
	former   replica // of the first seat, once that has moved
	ghost
}

func peerOf(i, k int) int { return (i + 1 + k) % 3 }

// linkBack returns the link to replica i, at its kth peer.
func (s *state) linkBack(i, k int) *link { return &s.replicas[peerOf(i, k)].links[1-k] }

// recordsOf returns the highest tickets that are recorded of replica i, by its peers or a former one.
func (s *state) recordsOf(i int) (known, void ticket) {
	a, b, c := s.linkBack(i, 0), s.linkBack(i, 1), &link{}
	if i != 0 {
		c = &s.former.links[i-1]
	}
	return max(a.known, b.known, c.known), max(a.void, b.void, c.void)
}

func (s *state) suspected(i int) bool {
	return isOut(s.linkBack(i, 0).known) || isOut(s.linkBack(i, 1).known)
}

// outcast tells whether a peer has fenced out the present life of replica i.
func (s *state) outcast(i int) bool {
	known, _ := s.recordsOf(i)
	return isOut(known) && known > s.replicas[i].ticket
}

// voided tells whether a peer knows that the votes on replica i's disk are void.
func (s *state) voided(i int) bool {
	_, void := s.recordsOf(i)
	return void > s.replicas[i].since
}

func (r *replica) sentFence(t ticket) bool { return r.fences[t/8]>>(t%8)&1 != 0 }
func (r *replica) sendFence()              { r.fences[r.ticket/8] |= 1 << (r.ticket % 8) }

func (r *replica) endFence() {
	for k := range r.links {
		l := &r.links[k]
		l.recorded, l.answered, l.copy, l.taken = false, false, reply{}, reply{}
	}
}

func (r *replica) endQuery() {
	r.query, r.owesAcked, r.owesShown, r.own = noQuery, 0, 0, 0
	r.links[0].barrier, r.links[1].barrier = reply{}, reply{}
}

func (r *replica) crash() {
	r.unsynced, r.confirmed, r.doomed = 0, 0, 0
	r.resigned, r.consulted = false, false
	r.links[0].copied, r.links[1].copied = false, false
	r.wasServing, r.formerTicket, r.formerKnown = false, 0, [2]ticket{}
	r.endFence()
	r.endQuery()
}

// discard is what rule 13 leaves of a disk.
func (r *replica) discard() {
	r.disk = disk{rebuilding: true, moved: r.moved, awaiting: r.awaiting}
	r.links[0].linkDisk, r.links[1].linkDisk = linkDisk{}, linkDisk{}
}
