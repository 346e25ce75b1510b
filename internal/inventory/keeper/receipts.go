package keeper

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

// Nodes that have all rebooted on old disks look, to each other, like a cluster after a power cut. Only a producer knows
// better. So each acknowledgement carries a signed receipt for a revision that is spread, and the producer sends it back.
// A cluster that lacks that revision has lost acknowledged changes, and stops answering.

// receipts is a node's part in that.
type receipts struct {
	// spread is the latest revision that is known to be. A later one may be lost within the promises.
	spread     atomic.Uint64
	confirming atomic.Bool
	// unmet is a receipt that the cluster could not honour. It stops the node for as long as that is so.
	unmet atomic.Pointer[wire.Receipt]
}

// receiptNews goes both ways with each probe, once the cluster gives receipts.
type receiptNews struct {
	Spread   uint64       `json:",omitempty"`
	Unbroken uint64       `json:",omitempty"`
	Unmet    wire.Receipt `json:",omitempty"`
}

func (k *Keeper) tellReceiptNews() (news receiptNews) {
	if k.Current().ReceiptKey == "" {
		return news
	}
	news.Unmet, _ = k.unmetReceipt()
	news.Spread, news.Unbroken = k.receipts.spread.Load(), k.unbroken()
	return news
}

func (k *Keeper) hearReceiptNews(news receiptNews) {
	k.noteSpread(news.Spread)
	if news.Unmet != "" {
		k.stopFor(news.Unmet)
	}
}

func (k *Keeper) noteSpread(revision uint64) {
	for known := k.receipts.spread.Load(); known < revision; known = k.receipts.spread.Load() {
		k.receipts.spread.CompareAndSwap(known, revision)
	}
}

// Receipt returns what goes with an acknowledgement, or "".
func (k *Keeper) Receipt() wire.Receipt {
	s, unbroken := k.Current(), k.unbroken()
	if unbroken == 0 {
		return ""
	}
	return s.Sign(min(k.receipts.spread.Load(), s.Revision), unbroken)
}

// RenewReceipt begins to bring the next receipt up to the current revision. That is usually done before a write is.
func (k *Keeper) RenewReceipt() {
	s := k.Current()
	isBehind := func() bool { return k.receipts.spread.Load() < s.Revision }
	if s.ReceiptKey == "" || !isBehind() || !k.receipts.confirming.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer k.receipts.confirming.Store(false)
		ctx, cancel := context.WithTimeout(k.ctx, spreadTimeout)
		defer cancel()
		// Only the leader asks all members, or each change would cost a message between every two.
		if leader := k.knownLeader(); leader == k.cfg.Name {
			_ = k.spread(ctx, s) // or else a later call does
		} else if leader != "" {
			_, _ = k.sync(ctx, leader) // likewise
		}
		if isBehind() {
			_ = sleep.For(k.ctx, gossipEvery)
		}
	}()
}

// Honour returns nil if the node may serve a request that came with a receipt, or with none.
func (k *Keeper) Honour(ctx context.Context, text wire.Receipt) error {
	r, signed := k.Current().Verify(text)
	if signed && !k.Current().Honours(r) && k.Stopped() == nil {
		if _, err := k.Refresh(ctx); err != nil {
			return err
		}
		k.judge(ctx, text, r)
	}
	if signed && k.Current().Honours(r) {
		k.noteSpread(r.Revision)
	}
	if err := k.Stopped(); err != nil {
		return wire.Unavailablef("%v", err)
	}
	return nil
}

// judge follows a barrier. If that has not brought the receipt's revision, either these nodes or its givers run on
// copies of the others' disks. A rehearsal must not stop the cluster that it was copied from.
func (k *Keeper) judge(ctx context.Context, text wire.Receipt, r inventory.Receipt) {
	switch {
	case k.Current().Honours(r):
	case k.unbrokenPair() < r.Unbroken:
		k.log.Info("ignoring a receipt from a copy of this cluster", "revision", r.Revision)
	default:
		k.stopFor(text)
		k.reachHealthy(ctx) // which tells them
	}
}

func (k *Keeper) unmetPath() string { return filepath.Join(k.cfg.Dir, "receipt") }

func (k *Keeper) loadUnmet() error {
	text, err := vfs.ReadFile(k.cfg.FS, k.unmetPath())
	k.receipts.unmet.Store(new(wire.Receipt(text)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (k *Keeper) stopFor(text wire.Receipt) {
	s := k.Current()
	if r, signed := s.Verify(text); !signed || s.Honours(r) || k.Stopped() != nil {
		return
	}
	k.receipts.unmet.Store(&text)
	k.log.Error("this node has stopped answering", "reason", k.Stopped())
	// In the background, since probes must not wait for a disk. If this fails, peers and producers tell the next process.
	go vfs.WriteFile(k.cfg.FS, k.unmetPath(), []byte(text)) //nolint:errcheck
}

// unmetReceipt returns the receipt that stops the node, or "". Catching up ends that, and so does a new key.
func (k *Keeper) unmetReceipt() (wire.Receipt, inventory.Receipt) {
	s, text := k.Current(), *k.receipts.unmet.Load()
	if r, signed := s.Verify(text); signed && !s.Honours(r) {
		return text, r
	}
	return "", inventory.Receipt{}
}

// Stopped returns why the node must answer nothing, if so.
func (k *Keeper) Stopped() error {
	text, r := k.unmetReceipt()
	if text == "" {
		return nil
	}
	return fmt.Errorf("stopped: the nodes run on old data folders. A producer holds a receipt for revision %d of the inventory, "+
		"which they lack. Put their latest folders back, or start the nodes that have it. If those are lost for good, "+
		"restart one node once with --trust-disk (or run lacuna node trust there), to go on without what came later", r.Revision)
}

// unbrokenPair returns the earliest time since which two holders of some shard have lost nothing, as far as they have said.
// Between them they have every revision that was spread since.
func (k *Keeper) unbrokenPair() uint64 {
	earliest := uint64(math.MaxUint64)
	for _, shard := range k.Current().Shards {
		var times []uint64
		for _, node := range shard.Holders() {
			since := k.linkTo(node).unbroken.Load()
			if node == k.cfg.Name {
				since = k.unbroken()
			}
			times = append(times, cmp.Or(since, math.MaxUint64))
		}
		slices.Sort(times)
		earliest = min(earliest, times[1])
	}
	return earliest
}

// LastBreak returns the last time at which the cluster may have gone back to old disks, or 0 if this node cannot tell yet.
func (k *Keeper) LastBreak() int64 {
	if since := k.unbrokenPair(); since != math.MaxUint64 {
		return int64(since)
	}
	return 0
}

// hearUnbroken follows a sync. A node that has synced with such a pair may say the same as they do, so a cluster whose
// nodes reboot one at a time stays unbroken.
func (k *Keeper) hearUnbroken(node string, since uint64) {
	if k.linkTo(node).unbroken.Swap(since) != since {
		cell := k.Marker().Unbroken()
		cell.Note(min(cell.Reach(), k.unbrokenPair()))
	}
}

// unbroken returns the Unbroken of this node's receipts, or 0 until it has caught up.
func (k *Keeper) unbroken() uint64 {
	if !k.caughtUp.Load() {
		return 0
	}
	return k.Marker().Unbroken().Reach()
}

// renounceReceipts acts on the operator's word that the cluster is to go on from these disks. A new key voids the
// receipts for whatever they lack, and tells producers to look for it.
func (k *Keeper) renounceReceipts() {
	s := k.Current()
	for series := s.ReceiptSeries(); k.cfg.TrustDisk && s.ReceiptKey != "" && k.Current().ReceiptSeries() == series; {
		_, _ = k.request(k.ctx, request{EndSeries: &series}) // the inventory shows whether it has worked
		if sleep.For(k.ctx, gossipEvery) != nil {
			return
		}
	}
}

func (l *leader) endSeries(series string) (*inventory.Snapshot, error) {
	return l.edit(func(s *inventory.Snapshot) (*inventory.Change, error) {
		if s.ReceiptSeries() != series {
			return nil, nil
		}
		change := s.Next()
		change.Cluster = s.Clone()
		change.Cluster.ReceiptKey = rand.Text()
		return change, nil
	})
}

// giveReceiptKey is part of the change that founds a cluster, or raises its features.
func giveReceiptKey(c *placement.Cluster) {
	if c.Features >= placement.ToldFeatures && c.ReceiptKey == "" {
		c.ReceiptKey = rand.Text()
	}
}
