package simulation

import (
	"errors"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
)

// witness is the inventory's part in pardons. Nodes may learn of one before it is confirmed, and a
// reader finds only those that were confirmed before it asked.
type witness struct {
	confirmed map[int][protocol.Seats]protocol.Pardon
	downUntil int
}

var errNoWitness = errors.New("the inventory does not answer")

// setWitnessed stands for a cluster that grows beyond three nodes, or shrinks to them.
func (w *world) setWitnessed(witnessed bool) {
	for _, p := range w.placements() {
		p.Witnessed = witnessed
		w.change(p)
	}
}

func (w *world) witnessError() error {
	if w.now < w.witness.downUntil || w.chance(w.loss) {
		return errNoWitness
	}
	return nil
}

func (w *world) witnessDelay() int {
	if w.chance(w.delays) {
		return w.IntN(100 * tick)
	}
	return w.IntN(2 * tick)
}

func (n *node) Pardons(shard int, done func([protocol.Seats]protocol.Pardon, error)) {
	pardons := n.witness.confirmed[shard]
	n.later(n.witnessDelay(), func() { done(pardons, n.witnessError()) })
}

func (n *node) Pardon(seen protocol.Placement, seat int, pardon protocol.Pardon, done func(error)) {
	life := n.life
	n.after(n.witnessDelay(), func() { // the request outlives its sender
		p, err := n.placements()[seen.Shard], n.witnessError()
		switch {
		case err != nil:
		case p.Seats != seen.Seats || p.Former != "":
			err = failure("a seat has changed hands")
		case precedes(p.Pardons[seat], pardon):
			n.note("gets a pardon", n)
			p.Pardons[seat] = pardon
			n.change(p)
		case p.Pardons[seat] != pardon:
			err = failure("there is another sponsor")
		}
		if n.life != life {
			return
		}
		n.later(n.witnessDelay(), func() {
			confirmed := n.witness.confirmed[p.Shard]
			if err = errors.Join(err, n.witnessError()); err == nil && precedes(confirmed[seat], pardon) {
				confirmed[seat] = pardon
				n.witness.confirmed[p.Shard] = confirmed
			}
			done(err)
		})
	})
}

func precedes(a, b protocol.Pardon) bool {
	ticket := func(p protocol.Pardon) []uint64 { return []uint64{p.Generation, p.Incarnation, p.Round} }
	return slices.Compare(ticket(a), ticket(b)) < 0
}
