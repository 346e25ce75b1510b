package keeper

import (
	"context"
	"slices"
	"time"
)

// A voter that restarts must hear from every other voter. Beside a dead one, each restart therefore
// costs the group a vote, until too few are left to drop the dead one. So that is done before the stop.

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
		return !k.isNeededToHeal() || time.Since(led) > raftPatience
	}
}

// Resign lets the other of two voters take a dropped node back while this one is away. It is for a node whose replicas
// have resigned in favour of that node: a crash of the other voter then waits for it, as their shards do in any case.
func (k *Keeper) Resign(outcast string) {
	ctx, cancel := context.WithTimeout(k.ctx, k.group.Stretch(raftPatience))
	defer cancel()
	if err := k.group.Resign(ctx, outcast); err != nil {
		k.log.Warn("the inventory cannot change until this node is back", "error", err)
	}
}

// isNeededToHeal tells whether this node is a voter of a group that can drop a silent voter, or that must
// add one to keep its majority without this node.
func (k *Keeper) isNeededToHeal() bool {
	c := k.Current().Cluster
	silent := func(name string) bool { return !k.peers.Healthy(name) }
	healthy, majority := len(slices.DeleteFunc(slices.Clone(c.Voters), silent)), len(c.Voters)/2+1
	add, remove := c.HealVoters(c.Voters, k.peers.Healthy, silent)
	return slices.Contains(c.Voters, k.cfg.Name) && k.group.Waiting() == "" &&
		(remove != "" && silent(remove) && healthy >= majority || add != "" && healthy == majority)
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
