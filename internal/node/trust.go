package node

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

// An operator's word that a disk is current travels through the data folder, since a node that is stopped cannot know
// which tokens are revoked. While a node waits, it keeps a [Wait] in waitingFile. The operator renames that to trustedFile.
const (
	waitingFile = "waiting"
	trustedFile = "trusted"
	trustEvery  = time.Second
)

// errTrusted is the cause with which a node stops in order to start again on the operator's word.
var errTrusted = errors.New("the operator has vouched for the disk")

// Wait is what a running node waits for.
type Wait struct {
	Node, Reason string
	// Start is random for each start, so that a word which was copied with the folder, or left in it, counts for nothing.
	Start string
}

// WaitIn returns what the node on a data folder waits for.
func WaitIn(dir string) (Wait, error) {
	_, err := os.Stat(filepath.Join(dir, lockFile))
	if err != nil {
		return Wait{}, fmt.Errorf("%s is no data folder that this user can read: %w", dir, err)
	}
	wait, err := readWait(filepath.Join(dir, waitingFile))
	if errors.Is(err, fs.ErrNotExist) {
		return wait, fmt.Errorf("no node waits on %s: it is ready, or is not running", dir)
	}
	return wait, err
}

func readWait(path string) (wait Wait, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return wait, err
	}
	err = json.Unmarshal(text, &wait)
	return wait, err
}

// Trust has the node that waits on a data folder start again with [Config.TrustDisk], and returns once it has begun to.
func Trust(ctx context.Context, dir string) error {
	waiting, word := filepath.Join(dir, waitingFile), filepath.Join(dir, trustedFile)
	if err := os.Rename(waiting, word); err != nil {
		return err
	}
	for sleep.For(ctx, trustEvery/10) == nil {
		_, err := os.Stat(word)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	if errors.Is(os.Rename(word, waiting), fs.ErrNotExist) {
		return nil // the node has taken the word after all
	}
	return fmt.Errorf("no node on %s has taken the word, and nothing has changed: start it, and try again", dir)
}

// awaitTrust keeps the folder's [Wait] up to date until ctx ends, and calls trusted if the operator gives this start their word.
func (n *Node) awaitTrust(ctx context.Context, trusted func()) {
	waiting, word := filepath.Join(n.cfg.Dir, waitingFile), filepath.Join(n.cfg.Dir, trustedFile)
	_, _ = os.Remove(waiting), os.Remove(word) // usually neither exists
	defer os.Remove(waiting)
	shown := Wait{Node: n.cfg.Name, Start: rand.Text()}
	for sleep.Poll(ctx, trustEvery) == nil {
		now := shown
		now.Reason = n.waitingFor()
		given, err := readWait(word)
		if err == nil && os.Remove(word) == nil && given.Start == now.Start && now.Reason != "" {
			n.log.Warn("starting again, since the operator has vouched for the disk", "waited_for", now.Reason)
			trusted()
			return
		}
		if now != shown && showWait(waiting, now) == nil {
			shown = now
		}
	}
}

// waitingFor returns why the node is not ready, or else why it does not vote, or "".
func (n *Node) waitingFor() string {
	if err := n.Ready(); err != nil {
		return err.Error()
	}
	return n.keeper.VoterWaiting()
}

func showWait(path string, wait Wait) error {
	if wait.Reason == "" {
		return os.RemoveAll(path)
	}
	text, err := json.Marshal(wait)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", text, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
