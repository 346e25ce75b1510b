package node

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/replica"
)

// openReplicas waits for a disk that fails reads. Meanwhile the node passes requests on.
func (n *Node) openReplicas(cfg replica.Config) (*replica.Set, error) {
	for {
		r, err := replica.Open(cfg)
		if !errors.Is(err, syscall.EIO) {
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
