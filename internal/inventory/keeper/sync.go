package keeper

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/inventory/ledger"
	"github.com/lacuna-archive/lacuna/internal/inventory/steady"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	syncTimeout    = 30 * time.Second // leaves time for a whole inventory on a slow link
	refreshTimeout = 3 * time.Second
	gossipEvery    = 500 * time.Millisecond
	retryEvery     = 25 * time.Millisecond
)

type probe struct {
	// Starting asks a leader to confirm that it still leads.
	Starting bool
	// Revision is the sender's, in its Cluster. Records are those that the receiver lacked at the last exchange.
	Cluster  string `json:",omitempty"`
	Revision uint64 `json:",omitempty"`
	Records  []byte `json:",omitempty"`
	receiptNews
}

type probeReply struct {
	Cluster           string
	Revision, Durable uint64
	// CaughtUp says that the node has recovered every spread revision that its disk may have lost.
	CaughtUp bool
	// Leads says, to a starting node, that this one has everything committed.
	Leads  bool
	Leader string
	Clock  steady.Report
	// Records are those that the probe's sender lacks, if they are few.
	Records []byte `json:",omitempty"`
	// Doubts has the standing of each replica that is not plainly serving. It was read once the revision stood was durable.
	Doubts map[int]Standing `json:",omitempty"`
	stood  uint64
	receiptNews
}

func (k *Keeper) tellProbe(ctx context.Context, from string, p probe) (probeReply, error) {
	if k.learnCarried(p.Cluster, p.Records) {
		_ = k.save(ctx) // the reply says what is durable, and the caller goes by that
	}
	k.hearReceiptNews(p.receiptNews)
	l := k.leader.Load()
	reply := probeReply{
		receiptNews: k.tellReceiptNews(),
		Leads:       p.Starting && l != nil && l.reign.Verify(), CaughtUp: k.caughtUp.Load(), Leader: k.group.Leader(),
		Cluster: k.Current().ID, Revision: k.Current().Revision, Durable: k.Durable(), Clock: k.clockReportFor(from),
	}
	reply.Doubts, reply.stood = k.doubts(), reply.Durable
	if p.Cluster != "" && p.Cluster == reply.Cluster {
		reply.Records = k.carried(p.Revision)
	}
	return reply, nil
}

func (k *Keeper) givePull(_ context.Context, _ string, payload []byte) ([]byte, error) {
	revision, err := strconv.ParseUint(string(payload), 10, 64)
	if err != nil {
		return nil, err
	}
	return ledger.AppendRecords(nil, k.ledger.Since(revision)), nil
}

func (k *Keeper) takePush(ctx context.Context, _ string, payload []byte) ([]byte, error) {
	if err := k.learn(payload); err != nil {
		return nil, err
	}
	_ = k.save(ctx) // the reply says what is durable, and the caller goes by that
	return strconv.AppendUint(nil, k.Durable(), 10), nil
}

func (k *Keeper) learn(payload []byte) error {
	records, err := ledger.SplitRecords(payload)
	if err != nil {
		return err
	}
	return k.ledger.Learn(records...)
}

// save returns nil once the current revision is on the disk.
func (k *Keeper) save(ctx context.Context) error {
	if k.Durable() == k.Current().Revision {
		return nil
	}
	_, err := k.saves.do(ctx, func() (struct{}, error) { return struct{}{}, k.ledger.Save() })
	if errors.Is(err, ledger.ErrUnsaved) {
		return wire.Unavailablef("on node %s, %v; make room or replace the disk", k.cfg.Name, err)
	}
	return err
}

// SyncWith returns nil once this node's revisions are on another node's disk, and those of both on
// this one's. A barrier shows only durable revisions, so it would miss one that a disk failed to take.
func (k *Keeper) SyncWith(ctx context.Context, node string) error {
	own := k.Current().Revision
	reply, err := k.sync(ctx, node)
	if err != nil {
		return err
	}
	if node != k.cfg.Name && reply.Durable < own {
		return wire.Unavailablef("node %s cannot save the inventory; check its disk", node)
	}
	return k.save(ctx)
}

// sync is SyncWith, but does not wait for this node's disk, nor mind if the other's fails.
func (k *Keeper) sync(ctx context.Context, node string) (probeReply, error) {
	if node == k.cfg.Name {
		return k.tellProbe(ctx, node, probe{Starting: !k.caughtUp.Load()})
	}
	return k.linkTo(node).exchanges.do(ctx, func() (probeReply, error) { return k.exchange(node) })
}

func (k *Keeper) exchange(node string) (probeReply, error) {
	ctx, cancel := context.WithTimeout(k.ctx, syncTimeout)
	defer cancel()
	sent := k.uptime()
	known, current := &k.linkTo(node).revision, k.Current()
	p := probe{Starting: !k.caughtUp.Load(), Cluster: current.ID, Revision: current.Revision, receiptNews: k.tellReceiptNews()}
	if revision := known.Load(); revision > 0 {
		p.Records = k.carried(revision)
	}
	reply, err := call[probeReply](ctx, k, node, peer.Live, methodProbe, p)
	if err != nil {
		return reply, err
	}
	if own := k.Current().ID; own != reply.Cluster && own != "" && reply.Cluster != "" {
		return reply, peer.ErrOtherCluster
	}
	reply.stood = reply.Durable
	k.hearClock(node, reply.Clock, sent)
	if reply.Leader == node {
		k.lastLeader.Store(&node)
	}
	if k.learnCarried(reply.Cluster, reply.Records) {
		go k.save(k.ctx) //nolint:errcheck // whoever needs it durable saves too, and gets the error
	}
	// Other records may be large, so they stay off the lane of barriers, and out of the way of backlog.
	var payload []byte
	own := k.Current().Revision
	if own < reply.Revision {
		if payload, err = k.peers.Call(ctx, node, peer.Query, methodPull, strconv.AppendUint(nil, own, 10)); err == nil {
			err = k.learn(payload)
			go k.save(k.ctx) //nolint:errcheck // whoever needs it durable saves too, and gets the error
		}
	}
	// What came with the reply is not pushed back. The other node saves it unasked.
	if err == nil && (current.Revision > reply.Durable || own > reply.Revision) {
		if payload, err = k.peers.Call(ctx, node, peer.Query, methodPush, ledger.AppendRecords(nil, k.ledger.Since(reply.Revision))); err == nil {
			reply.Durable, err = strconv.ParseUint(string(payload), 10, 64)
		}
	}
	if err == nil {
		k.hearUnbroken(node, reply.Unbroken)
	}
	k.hearReceiptNews(reply.receiptNews)
	known.Store(max(reply.Revision, reply.Durable))
	return reply, err
}

// canvass syncs with every member of a cluster at once, until the replies are enough. It asks
// again those that fail or whose reply does not count, so that no slow node holds it up.
func (k *Keeper) canvass(ctx context.Context, c *placement.Cluster, counts func(probeReply) bool, enough func(replies map[string]probeReply) bool) (map[string]probeReply, bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		node  string
		reply probeReply
	}
	answers := make(chan answer)
	for _, n := range c.Nodes {
		go func() {
			for {
				if reply, err := k.sync(ctx, n.Name); err == nil {
					select {
					case answers <- answer{n.Name, reply}:
					case <-ctx.Done():
					}
					if counts(reply) {
						return
					}
				}
				if sleep.For(ctx, retryEvery) != nil {
					return
				}
			}
		}()
	}
	replies := map[string]probeReply{}
	recheck := time.NewTicker(retryEvery) // enough may depend on who is healthy
	defer recheck.Stop()
	for !enough(replies) {
		select {
		case a := <-answers:
			replies[a.node] = a.reply
		case <-recheck.C:
		case <-ctx.Done():
			return replies, false
		case <-k.ctx.Done():
			return replies, false
		}
	}
	return replies, true
}

// allHealthyIn reports whether every healthy member has replied.
func (k *Keeper) allHealthyIn(c *placement.Cluster, replies map[string]probeReply) bool {
	return !slices.ContainsFunc(c.Nodes, func(n placement.Node) bool {
		_, replied := replies[n.Name]
		return !replied && k.peers.Healthy(n.Name)
	})
}

func absent(c *placement.Cluster, replies map[string]probeReply, counts func(probeReply) bool) string {
	return strings.Join(slices.DeleteFunc(c.Names(), func(name string) bool { return counts(replies[name]) }), ", ")
}

// reachHealthy syncs with every healthy member, for as long as that is quick.
func (k *Keeper) reachHealthy(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, helloTimeout)
	defer cancel()
	c := k.Current().Cluster
	k.canvass(ctx, c, anyReply, func(replies map[string]probeReply) bool { return k.allHealthyIn(c, replies) })
}

// Members lists the nodes as the most current healthy member knows them. It needs no quorum, so
// that it works when an operator needs it most.
func (k *Keeper) Members(ctx context.Context) wire.Members {
	k.reachHealthy(ctx)
	return k.Current().Members()
}

func anyReply(probeReply) bool { return true }

// Refresh is the inventory's barrier. Its snapshot holds every change that was acknowledged before
// the call, and what it holds, later barriers find.
func (k *Keeper) Refresh(ctx context.Context) (*inventory.Snapshot, error) {
	select {
	case <-k.admitted:
		return k.refreshes.do(ctx, k.refresh)
	default:
		return nil, wire.Unavailablef("node %s is not ready: %v", k.cfg.Name, k.Ready())
	}
}

func (k *Keeper) refresh() (*inventory.Snapshot, error) {
	ctx, cancel := context.WithTimeout(k.ctx, refreshTimeout)
	defer cancel()
	began := k.instant()
	counts := func(r probeReply) bool { return r.CaughtUp }
	// The first round learns what is new. If there is any, a second passes it on to the others.
	for round := 1; ; round++ {
		s := k.Current()
		holds := func(r probeReply) bool { return counts(r) && r.Durable >= s.Revision }
		replies, ok := k.canvass(ctx, s.Cluster, holds, func(replies map[string]probeReply) bool {
			// One shard's quorum has all that was acknowledged. The rest have what a query has seen.
			return s.Quorums(func(node string) bool { return holds(replies[node]) }) == len(s.Shards) ||
				k.allHealthyIn(s.Cluster, replies) && s.Quorums(func(node string) bool { return counts(replies[node]) }) > 0
		})
		if !ok {
			return nil, wire.Unavailablef("node %s cannot tell whether its inventory is current, since %s cannot be reached or have just started; ask another node, or try again", k.cfg.Name, absent(s.Cluster, replies, counts))
		}
		if round == 2 || k.Current() == s {
			k.lease.began.Store(began)
			return s, nil
		}
	}
}

func (k *Keeper) healthyPeers() []string {
	return slices.DeleteFunc(k.Current().Names(), func(name string) bool { return name == k.cfg.Name || !k.peers.Healthy(name) })
}

// gossip brings changes to nodes that missed them, compares clocks, and keeps the ledger's file short.
func (k *Keeper) gossip() {
	for sleep.Poll(k.ctx, gossipEvery) == nil {
		k.ledger.Tidy()
		k.stepClock()
		if healthy := k.healthyPeers(); len(healthy) > 0 {
			ctx, cancel := context.WithTimeout(k.ctx, gossipEvery)
			_ = k.SyncWith(ctx, healthy[rand.IntN(len(healthy))]) // the next turn makes up for a failure
			cancel()
		}
	}
}
