package simulation

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
)

// failReads makes a node fail to read the files whose names end in a text, and has it notice.
func (n *node) failReads(ending string) {
	n.fs.SetFault(func(op memfs.Op, name string) error {
		if op == memfs.OpRead && strings.HasSuffix(name, ending) {
			return syscall.EIO
		}
		return nil
	})
	if n.engine.Stores()[0].Scrub(func(int) error { return nil }) == nil {
		n.failf("%s can read its files", n.name)
	}
}

func (w *world) saveInFiles(nodes ...*node) {
	nodes[0].save(100)
	for _, n := range nodes {
		n.restart(false) // a start flushes the store
		w.heal()
	}
}

func TestReadsThatFailOnEveryReplicaLoseNothing(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		w.saveInFiles(a, b, c)
		for _, ticks := range []int{20, 50 * w.tuning.Patience} {
			w.anyMayBeHurt = true
			for _, n := range []*node{a, b, c} {
				n.failReads(".part")
			}
			w.pass(ticks)
			for _, n := range []*node{a, b, c} {
				n.fs.SetFault(n.fault)
			}
			w.heal()
		}
	})
}

func TestFileThatStaysUnreadableIsCopiedFromPeers(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		w.saveInFiles(a, b, c)
		w.pass(10 * w.tuning.HousekeepEvery) // for merges
		w.mayHurt(a)
		files := a.fs.Files("data/shards")
		a.failReads(files[slices.IndexFunc(files, func(name string) bool { return strings.HasSuffix(name, ".part") })])
		w.pass(20 * w.tuning.Patience)
		if salvages := a.engine.Counters.Salvages.Load(); salvages != 1 || a.engine.Unreadable() != nil {
			w.failf("after %d salvages: %v", salvages, a.engine.Unreadable())
		}
	})
}
