package protocol

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

// Seats is the number of replicas of a shard.
const Seats = 3

// Seat is one replica's place. Generation is 0 when the cluster forms, and grows with each holder.
type Seat struct {
	Node       string
	Generation uint64
}

// Placement says which nodes hold a shard.
type Placement struct {
	Shard int
	Seats [Seats]Seat
	// Learner, if set, copies the shard ahead of taking a seat.
	Learner string
	// Outgoing marks the seats that are to change hands.
	Outgoing [Seats]bool
	// Former, if set, has given up a seat whose new holder does not serve yet.
	Former string
	// Witnessed says that the inventory can do without two of the seats' nodes, so exclusions may rest on it.
	Witnessed bool
	// Pardons holds the last of each seat.
	Pardons [Seats]Pardon
}

// SeatOf returns the index of a node's seat, or -1.
func (p *Placement) SeatOf(node string) int {
	return slices.IndexFunc(p.Seats[:], func(s Seat) bool { return s.Node == node })
}

// ticket orders the lives of a seat. A new holder raises the generation, a start the incarnation,
// and a withdrawal the round. A disk that has never started has incarnation 0.
type ticket struct{ generation, incarnation, round uint64 }

const (
	// Rounds from outRound on mark a ticket that no replica holds: its peers made it up to fence it out.
	outRound = 1 << 62
	// Those from witnessedRound on also say that the inventory may pardon the replica. Both survivors
	// exclude under one ticket, so they cannot differ on whether a start must read the pardons.
	witnessedRound = outRound + 1<<61
)

func (t ticket) less(o ticket) bool {
	return cmp.Or(cmp.Compare(t.generation, o.generation), cmp.Compare(t.incarnation, o.incarnation),
		cmp.Compare(t.round, o.round)) < 0
}

func (t ticket) max(o ticket) ticket {
	if t.less(o) {
		return o
	}
	return t
}

func (t ticket) isOut() bool       { return t.round >= outRound }
func (t ticket) isWitnessed() bool { return t.round >= witnessedRound }

// next tells a later exclusion from an earlier one, though the replica has not served in between.
func (t ticket) next() ticket { return ticket{t.generation, t.incarnation, t.round + 1} }

// out returns a ticket above any that the seat can take while its peers know no more than t.
func (t ticket) out() ticket {
	if t.isOut() {
		return t
	}
	return ticket{t.generation, t.incarnation + 1, outRound}
}

// outdates tells whether a recorded ticket shows that the seat has had a later life than a disk's.
func (t ticket) outdates(disk ticket) bool {
	if t.isOut() {
		t.round, disk = outRound, disk.out()
	}
	return disk.less(t)
}

func appendTickets(dst []byte, tickets ...ticket) []byte {
	for _, t := range tickets {
		dst = appendNumbers(dst, t.generation, t.incarnation, t.round)
	}
	return dst
}

func readTickets(r *codec.Reader) [Seats]ticket {
	return [Seats]ticket{readTicket(r), readTicket(r), readTicket(r)}
}

func readTicket(r *codec.Reader) ticket { return ticket{r.Uvarint(), r.Uvarint(), r.Uvarint()} }

// id names a batch or a request: the random life of the replica that made it, and a counter.
type id struct{ life, n uint64 }

func appendID(dst []byte, i id) []byte {
	return binary.AppendUvarint(binary.LittleEndian.AppendUint64(dst, i.life), i.n)
}

func readID(r *codec.Reader) id { return id{r.Uint64(), r.Uvarint()} }

func appendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}
