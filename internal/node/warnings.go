package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

// warnings returns what will stop this node unless an operator acts.
func (n *Node) warnings() (found []string) {
	troubles := []error{n.room.trouble(), n.room.conversionTrouble(n.diskUse())}
	if r := n.replica.Load(); r != nil {
		troubles = append(troubles, withRemedy(r.Unreadable()))
		if r.ReadsHang() {
			troubles = append(troubles, errors.New("the disk has not finished a read for over five seconds; check it, or replace it"))
		}
	}
	if n.cfg.Credentials != nil {
		troubles = append(troubles, n.cfg.Credentials.Trouble(time.Now()))
		if n.keeper.Current().SharedKeyLeft && n.cfg.Credentials.Key() == placement.SharedKey {
			troubles = append(troubles, fmt.Errorf("a removed node may have the shared node.pem, so this node could not return on an empty, old or damaged disk; %s",
				placement.OwnKeyStep(n.cfg.Name)))
		}
	}
	for _, err := range troubles {
		if err != nil {
			found = append(found, fmt.Sprintf("on node %s, %v", n.cfg.Name, err))
		}
	}
	return found
}

// logWarnings logs each warning when it is new, and then daily. Looking for them rereads the credentials,
// so a node drops a CA within a second even if nobody connects to it.
func (n *Node) logWarnings() error {
	var said []string
	for day := time.Now(); sleep.For(n.ctx, time.Second) == nil; {
		if time.Since(day) > 24*time.Hour {
			said, day = nil, time.Now()
		}
		found := n.warnings()
		for _, warning := range found {
			if !slices.Contains(said, warning) {
				n.log.Warn("this node needs attention", "detail", warning)
			}
		}
		said = found
	}
	return nil
}
