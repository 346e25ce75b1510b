package keeper

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

// raftPatience is how long readiness waits for a node to get its vote back. The wait lets the next
// node of a rolling restart stop without costing the group its quorum.
const raftPatience = 3 * time.Second

// run takes the node through its start, and then keeps it going.
func (k *Keeper) run() {
	defer func() {
		<-k.ctx.Done()
		if err := k.group.Close(); err != nil {
			k.log.Warn("closing the Raft stores", "error", err)
		}
	}()
	if err := k.findCluster(); err != nil {
		k.failUnlessStopped(err)
		return
	}
	k.tasks.Go(k.gossip)
	go k.keepClockRecord()
	go k.keepProgress()
	k.tasks.Go(func() { k.failUnlessStopped(k.watchForStrangers()) })
	k.tasks.Go(func() { k.failUnlessStopped(k.watchForClaims()) })
	k.waitFor("it is catching up with the inventory")
	if k.awaitCallers() != nil || k.awaitWhatItHad() != nil || k.awaitOtherSuspects() != nil {
		return
	}
	k.tasks.Go(func() { k.failUnlessStopped(k.enter()) })
	if err := k.group.Start(k.ctx); err != nil {
		k.failUnlessStopped(err)
		return
	}
	k.tasks.Go(k.leadWhenElected)
}

func (k *Keeper) failUnlessStopped(err error) {
	if err != nil && k.ctx.Err() == nil {
		k.fail(err)
	}
}

// enter makes the node a member that has caught up.
func (k *Keeper) enter() error {
	k.meetPeers()
	if err := k.register(); err != nil {
		return err
	}
	if err := k.awaitMigration(); err != nil {
		return err
	}
	s := k.Current()
	k.setPeers(s.Cluster)
	if warning := shorterFlag(s.Cluster, k.cfg.self()); warning != "" {
		k.log.Warn(warning)
	}
	close(k.admitted)
	k.tasks.Go(k.catchUp)
	k.waitFor("it is rejoining the inventory's Raft group")
	// A cluster that has just formed elects its first leader in the background.
	for deadline := time.Now().Add(raftPatience); s.Revision > 1 && !k.voteRestored() && time.Now().Before(deadline); {
		if sleep.For(k.ctx, retryEvery) != nil {
			return nil
		}
	}
	k.ready.Store(true)
	return k.stayRegistered()
}

// meetPeers syncs with the members that answer promptly.
func (k *Keeper) meetPeers() {
	ctx, cancel := context.WithTimeout(k.ctx, helloTimeout)
	defer cancel()
	s := k.Current()
	k.canvass(ctx, s.Cluster, anyReply, func(replies map[string]probeReply) bool {
		return k.noteCaughtUp(replies) || !slices.ContainsFunc(s.Names(), func(name string) bool {
			_, replied := replies[name]
			return !replied && k.peers.Trouble(name) == nil
		})
	})
}

// watchForStrangers fails if most of the members, or of the nodes in --peers, turn out to be another cluster's before this
// node has caught up.
func (k *Keeper) watchForStrangers() error {
	for !k.caughtUp.Load() && sleep.For(k.ctx, retryEvery) == nil {
		for _, names := range [][]string{k.Current().Names(), k.founders()} {
			var strangers []error
			for _, name := range names {
				if trouble := k.peers.Trouble(name); errors.Is(trouble, peer.ErrOtherCluster) {
					strangers = append(strangers, trouble)
				}
			}
			if len(strangers) > max(1, len(names)/2) {
				return fmt.Errorf("%s is from another cluster; correct --data, or move the folder aside and start on an empty one "+
					"(keep it, since it may hold the only copy of that cluster's readings): %w", k.cfg.Dir, strangers[0])
			}
		}
	}
	return nil
}

// register joins the cluster, or corrects the node's address, zone and kind of key.
func (k *Keeper) register() error {
	for {
		s, self := k.Current(), k.cfg.self()
		self.Key = s.KeyToRecord(k.key())
		n, member := s.Node(self.Name)
		switch {
		// A change of the key alone needs a leader too, and must not hold a start up.
		case member && n.Addr == self.Addr && n.Zone == self.Zone && (n.Key == self.Key || !k.ready.Load()):
			return k.rememberMembership(s)
		case !member && k.identity.Load().removedBy(s):
			return ErrRemoved
		}
		_, err := k.request(k.ctx, request{Join: &joinRequest{Node: self, Life: k.life}})
		var refusal *wire.Error
		if errors.As(err, &refusal) && !refusal.Temporary() || k.ctx.Err() != nil {
			return err
		} else if err != nil {
			k.waitFor("it waits to register its address, and until then reaches only the members in --peers: " + err.Error())
			_ = sleep.For(k.ctx, retryEvery)
		}
	}
}

func (k *Keeper) rememberMembership(s *inventory.Snapshot) error {
	return k.remember(func(id *identity) {
		if id.MemberAt == 0 {
			id.MemberAt = s.Revision
		}
	})
}

// catchUp lasts until the node's replies may count in a Refresh.
func (k *Keeper) catchUp() {
	for !k.caughtUp.Load() && k.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(k.ctx, helloTimeout)
		k.canvass(ctx, k.Current().Cluster, anyReply, k.noteCaughtUp)
		cancel()
	}
	k.tasks.Go(k.renounceReceipts)
	k.noLongerBehind()
	k.leaveProof()
}

// noteCaughtUp decides whether syncing with some nodes has restored every revision that was spread.
// This node's disk may be old, but each such revision is on a second holder of every shard.
func (k *Keeper) noteCaughtUp(replies map[string]probeReply) bool {
	s, self := k.Current(), k.cfg.Name
	led := false
	for _, r := range replies {
		led = led || r.Leads
	}
	replied := func(node string) bool { _, ok := replies[node]; return ok || node == self }
	if k.TrustsDisk() || k.proof.holds && k.proofStands() || led ||
		s.Quorums(func(node string) bool { return node != self && replies[node].CaughtUp }) > 0 ||
		slices.ContainsFunc(s.Shards, func(shard placement.Shard) bool {
			return !slices.ContainsFunc(shard.Holders(), func(node string) bool { return !replied(node) })
		}) {
		k.caughtUp.Store(true)
	}
	return k.caughtUp.Load()
}

// voteRestored reports whether the Raft group is as strong as this node can make it.
func (k *Keeper) voteRestored() bool {
	s := k.Current()
	if !slices.Contains(s.Voters, k.cfg.Name) {
		return len(s.Voters) >= s.WantedVoters()
	}
	return k.group.Current() && slices.Contains(k.group.Voters(), k.cfg.Name)
}
