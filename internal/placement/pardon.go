package placement

import "slices"

// Pardon lets a replica that its peers have fenced out return through one of them, the Sponsor. No
// replica may then start on the strength of that exclusion. The numbers are its ticket; see docs/internals/replication.md.
type Pardon struct {
	Generation, Incarnation, Round uint64
	Sponsor                        string
}

// CanWitness tells whether the inventory can go on without two of a shard's nodes. One that has been
// drained does not count, since it may be stopped.
func (c *Cluster) CanWitness() bool {
	return c.activeCount() > Replicas || len(c.Holders()) > Replicas
}

// Pardon returns the cluster with a pardon recorded, or nil if it is already. The sponsor says how it sees
// the seats, because a new holder may have been told that the outcast's copy is not needed.
func (c *Cluster) Pardon(shard int, seats [Replicas]Seat, seat int, p Pardon) (*Cluster, error) {
	ticket := func(p Pardon) []uint64 { return []uint64{p.Generation, p.Incarnation, p.Round} }
	switch s := &c.Shards[shard]; {
	case s.Seats != seats || s.Former != "":
		return nil, conflictf("a seat of shard %d has changed hands", shard)
	case s.Pardons[seat] == p:
		return nil, nil
	case slices.Compare(ticket(p), ticket(s.Pardons[seat])) <= 0:
		return nil, conflictf("shard %d has a sponsor already, %s", shard, s.Pardons[seat].Sponsor)
	}
	next := c.Clone()
	next.Shards[shard].Pardons[seat] = p
	return next, nil
}
