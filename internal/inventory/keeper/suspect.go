package keeper

import (
	"context"
	"errors"
	"fmt"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/peer"
)

// A node is a suspect if there is a sign that its folder is old, until it has caught up. One old replica of a shard does no
// harm, since every start copies from both peers. Two could both lack what they had saved together. So two suspects that share
// a shard refuse each other, and that shard waits for the operator.

var errUnsettled = errors.New("its data folder may be old, and it has yet to record that it has caught up")

// judgeFolder decides at a start whether the folder is a copy that may be old. A copy is taken for a move or a rehearsal if the
// marker proves it, or if it was made after a stop in good order and runs at another path or address.
func (k *Keeper) judgeFolder(file *progressFile) {
	born := vfs.Born(k.progressPath())
	isCopy := file.Born != 0 && born != 0 && born != file.Born
	switch {
	case k.cfg.TrustDisk:
		file.Suspect, file.Own = "", milestone{}
	case k.proof.holds:
		file.Own.Log = max(file.Own.Log, k.Marker().Log().Reach())
	case isCopy && (file.Stopped == nil || *file.Stopped == k.whereabouts()):
		file.Suspect = "was restored from a copy of its files"
	}
	if file.Own.Line != "" {
		file.Own.Revision = max(file.Own.Revision, k.Durable(), k.proof.lacks)
	}
	if file.Suspect != "" {
		k.progress.unsettled.Store(true)
		k.log.Warn("the data folder may be old, so it must catch up from peers whose folders are not", "since_it", file.Suspect)
	}
}

// admitFolders takes what a peer has heard of this node's folder, and returns why the two must not start from each other.
func (k *Keeper) admitFolders(node string, theirs introduction) error {
	if err := k.compareProgress(node, theirs.Heard[k.cfg.Name]); err != nil {
		k.failAsPutBack(err)
		return err
	}
	own := k.progress.current().Suspect
	if own == "" || theirs.Suspect == "" || !k.sharesAShard(node) {
		k.progress.refused.Delete(node)
		return nil
	}
	err := fmt.Errorf("stopped: the data folder of %s %s, and that of %s %s, so saved readings may be gone. Put their latest "+
		"folders back. If these are the latest, or to go on without what came later, restart each of the two once with --trust-disk (or run lacuna node trust there)",
		k.cfg.Name, own, node, theirs.Suspect)
	k.progress.refused.Store(node, err)
	return err
}

// compareProgress makes this node a suspect if a peer has heard of more than the folder has. It returns an error if this very
// process has told the peer so, and has forgotten it.
func (k *Keeper) compareProgress(node string, heard milestone) error {
	p := &k.progress
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case !heard.isBeyond(p.file.Own):
	case p.caughtUp:
		return fmt.Errorf("%w: node %s has heard of more than its data folder has", peer.ErrPutBack, node)
	case p.file.Suspect == "":
		p.file.Suspect = "is older than " + node + " has known it"
		k.log.Warn("the data folder is old, so it must catch up from peers whose folders are not", "known_by", node)
		p.unsettled.Store(true)
		k.Marker().DoubtShards() // a marker that proves them has been put back too
		k.peers.ScreenAgain()
	}
	return nil
}

// failAsPutBack ends a process that has been put back in time. The next start is a suspect, and has no proof.
func (k *Keeper) failAsPutBack(why error) {
	k.peers.Halt()
	k.Marker().Disown()
	p := &k.progress
	p.mu.Lock()
	first := !p.putBack
	p.putBack, p.caughtUp, p.file.Suspect = true, false, "was put back together with its machine's memory"
	p.mu.Unlock()
	if first {
		k.log.Error("starting again, to catch up with the peers", "reason", why)
		k.fail(why)
	}
}

// awaitOtherSuspects keeps a suspect out of the inventory's changes while it refuses another, unless sound nodes have all that
// was acknowledged. Old folders alone could acknowledge a change, which would be lost when the latest ones are put back.
func (k *Keeper) awaitOtherSuspects() error {
	enough := func(replies map[string]probeReply) bool {
		refusal := k.progress.anyRefusal()
		if refusal != nil {
			k.waitFor(refusal.Error())
		}
		return refusal == nil || k.hasAllFromOthers(replies)
	}
	for done := enough(nil); !done && k.ctx.Err() == nil; {
		ctx, cancel := context.WithTimeout(k.ctx, helloTimeout)
		_, done = k.canvass(ctx, k.Current().Cluster, func(probeReply) bool { return false }, enough)
		cancel()
	}
	return k.ctx.Err()
}

func (p *progress) anyRefusal() error {
	for _, refusal := range p.refused.Range {
		return refusal.(error)
	}
	return nil
}
