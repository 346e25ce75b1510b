package keeper

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/peer"
)

// copyOf copies the files of a node, which may be running. With blocks, the copy's progress is the very file that was there,
// as in a snapshot of the device.
func (c *cluster) copyOf(name string, blocks bool) string {
	to := filepath.Join(c.t.TempDir(), name)
	time.Sleep(10 * time.Millisecond)
	from, progress := filepath.Join(c.path(name), "progress"), filepath.Join(to, "progress")
	err := os.CopyFS(to, os.DirFS(c.path(name)))
	for err == nil && vfs.Born(from) != 0 && vfs.Born(progress) == vfs.Born(from) { // the file system's clock is coarse, and not virtual
		text, _ := os.ReadFile(from)
		err = vfs.WriteFile(vfs.OS, progress, text)
	}
	if blocks {
		err = errors.Join(err, os.Remove(progress), os.Link(from, progress))
	}
	if err != nil {
		c.t.Fatal(err)
	}
	return to
}

// restartOn stops all nodes, puts some copies in the place of their folders, and starts them. They have no markers.
func (c *cluster) restartOn(copies map[string]string) {
	for _, name := range c.running() {
		c.kill(name)
	}
	for name, from := range copies {
		if err := errors.Join(os.RemoveAll(c.path(name)), os.Rename(from, c.path(name))); err != nil {
			c.t.Fatal(err)
		}
	}
	for _, name := range founders {
		c.start(name)
	}
}

func (c *cluster) mustBeStopped(why string, names ...string) {
	c.t.Helper()
	time.Sleep(30 * time.Second)
	for _, name := range names {
		if err := c.node(name).Ready(); err == nil || !strings.Contains(err.Error(), why) || !strings.Contains(err.Error(), "--trust-disk") {
			c.t.Errorf("%s says %v", name, err)
		}
	}
}

func (c *cluster) restartTrusted(names ...string) {
	c.adjust = func(cfg *Config) { cfg.TrustDisk = true }
	for _, name := range names {
		c.kill(name)
		c.start(name)
	}
}

func TestFoldersThatWereRestoredFromFilesDoNotStartFromEachOther(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, copies := formed(t, 3, nil), map[string]string{}
		time.Sleep(2 * time.Second)
		for _, name := range founders {
			c.kill(name)
		}
		for _, name := range founders {
			copies[name] = c.copyOf(name, false)
		}
		c.restartOn(nil)
		c.awaitReady(founders...)
		c.declare("n1", "late")
		c.restartOn(copies)
		c.mustBeStopped("restored from a copy", founders...)
		c.restartOn(nil)
		c.mustBeStopped("restored from a copy", founders...)
		c.restartTrusted("n1", "n2")
		c.awaitReady(founders...)
	})
}

func TestALaterSnapshotShowsThatTwoEarlierOnesAreOld(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, copies := formed(t, 3, nil), map[string]string{}
		time.Sleep(2 * time.Second)
		for _, name := range founders {
			copies[name] = c.copyOf(name, true)
			c.declare("n1", "after-"+name)
			time.Sleep(time.Second)
		}
		c.restartOn(copies)
		c.mustBeStopped("older than n3 has known it", "n1", "n2")
		c.restartTrusted("n1")
		c.awaitReady(founders...)
	})
}

func TestOneOldFolderAtATimeCatchesUpBesideRebootedOnes(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		for i, name := range founders {
			time.Sleep(2 * time.Second)
			old := c.copyOf(name, i == 1)
			c.declare("n1", "after-"+name)
			time.Sleep(time.Second)
			c.restartOn(map[string]string{name: old})
			c.awaitReady(founders...)
			c.restartOn(nil)
			c.awaitReady(founders...)
		}
	})
}

func TestCopiesOfStoppedNodesRunElsewhere(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		c.declare("n1", "first")
		for _, name := range founders {
			time.Sleep(time.Second)
			c.kill(name)
		}
		for _, name := range founders {
			if _, err := c.open(name, c.copyOf(name, false)); err != nil {
				t.Fatal(err)
			}
		}
		c.awaitReady(founders...)
	})
}

func TestAProcessThatHasForgottenItsProgressFailsAndLeavesASuspect(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		time.Sleep(2 * time.Second)
		n := c.node("n1")
		forgotten := n.progress.current().Own
		forgotten.Log++
		_ = n.admitFolders("n2", introduction{Heard: map[string]milestone{"n1": forgotten}})
		if err := <-n.Failed(); !errors.Is(err, peer.ErrPutBack) {
			t.Error(err)
		}
		c.kill("n1")
		if why := c.start("n1").progress.current().Suspect; !strings.Contains(why, "memory") {
			t.Errorf("the next start is suspected since it %q", why)
		}
		c.awaitReady(founders...)
	})
}

func TestTheProgressKeepsItsFields(t *testing.T) { goldentest.Message[progressFile](t, "progress", 5) }
