package keeper

import (
	"slices"
	"time"
)

// A voter that restarts must hear from every other voter. If one is dead, and the rest are no majority
// without the restarting one, nobody can take the dead one's vote away. So that is done before the stop.

// lostBeforeAStop replaces lostAfter while a voter waits to stop.
const lostBeforeAStop = 1500 * time.Millisecond

// PrepareToStop has the leader drop silent voters early. The function that it returns tells whether
// waiting any longer would do nothing for the group.
func (k *Keeper) PrepareToStop() (done func() bool) {
	k.leaving.Store(true)
	led := time.Now()
	return func() bool {
		if k.group.Leader() != "" {
			led = time.Now()
		}
		return !k.isKeystone() || time.Since(led) > raftPatience
	}
}

// isKeystone tells whether this voter is the one that makes a majority, of a group that has yet to drop
// a silent voter or to replace one.
func (k *Keeper) isKeystone() bool {
	c := k.Current().Cluster
	healthy := slices.DeleteFunc(slices.Clone(c.Voters), func(name string) bool { return !k.peers.Healthy(name) })
	add, remove := c.HealVoters(c.Voters, k.peers.Healthy, func(name string) bool { return !k.peers.Healthy(name) })
	return slices.Contains(c.Voters, k.cfg.Name) && k.group.Waiting() == "" &&
		len(healthy) == len(c.Voters)/2+1 && add+remove != ""
}

// hurried tells whether any node waits to stop until a silent voter is dropped.
func hurried(reports map[string]report) bool {
	for _, r := range reports {
		if r.WaitsToStop {
			return true
		}
	}
	return false
}
