package node

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/replica"
)

func (n *Node) hasUnopened() bool {
	r := n.replica.Load()
	return n.unopened.Load() != nil || r != nil && r.Unopened()
}

// isIdle tells whether the replicas are of no use to their shards. A full disk does not count, since those of the
// nodes that would take them over are likely to be full soon.
func (n *Node) isIdle() bool {
	r := n.replica.Load()
	if r == nil {
		return true
	}
	err := r.DiskError()
	return err != nil && !vfs.IsFull(err) || r.SyncHangs() || r.ReadsHang()
}

// openReplicas waits for a disk that fails to read the log or a folder. Meanwhile the node passes requests on.
func (n *Node) openReplicas(cfg replica.Config) (*replica.Set, error) {
	for {
		r, err := replica.Open(cfg)
		if failed, ok := errors.AsType[*fs.PathError](err); !errors.Is(err, syscall.EIO) && (!ok || failed.Op != "read") {
			n.unopened.Store(nil)
			return r, err
		}
		n.unopened.Store(new(withRemedy(err)))
		if err := sleep.For(n.ctx, time.Second); err != nil {
			return nil, err
		}
	}
}

// withRemedy says what to do about a file that cannot be read, if there is one.
func withRemedy(unreadable error) error {
	if unreadable == nil {
		return nil
	}
	return fmt.Errorf("%w; it is tried again, so check the disk. If the file is lost for good, "+
		"move it out of the data folder, and the peers supply its readings", unreadable)
}
