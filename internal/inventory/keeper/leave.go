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

// isKeystone tells whether this voter is the one that makes a majority, of a group that can shrink.
func (k *Keeper) isKeystone() bool {
	voters := k.Current().Voters
	healthy := slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return !k.peers.Healthy(name) })
	return slices.Contains(voters, k.cfg.Name) && k.group.Waiting() == "" &&
		len(healthy) < len(voters) && len(healthy) == len(voters)/2+1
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
