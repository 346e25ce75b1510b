package simulation

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/model"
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

// startUnreadable restarts a node that fails to read the files whose names end in some texts.
func (n *node) startUnreadable(endings ...string) {
	n.kill()
	n.unreadable = endings
	n.start()
}

func (n *node) dayFiles() []string {
	return slices.DeleteFunc(n.fs.Files("data/shards"), func(name string) bool { return !strings.HasSuffix(name, ".part") })
}

func TestFilesThatAreUnreadableAtAStartAreCopiedFromPeers(t *testing.T) {
	story(t, 80, func(w *world, a, b, c *node) {
		w.allRecent = true
		w.saveInFiles(a, b, c)
		w.saveInFiles(a, b, c)
		a.save(10) // which is only in the log
		w.mayHurt(a)
		a.startUnreadable(a.dayFiles()...)
		b.save(10)
		w.pass((5 + 3*len(a.unreadable)) * w.tuning.Patience) // they are given up one at a time
		if w.mustServe(); a.engine.Counters.Salvages.Load() != 1 {
			w.failf("%d salvages", a.engine.Counters.Salvages.Load())
		}
		a.mustAnswer()
	})
}

// A start does not read them. A late fact needs the volumes, and without those the parts.
func TestSealedFilesThatAreUnreadableAreMadeAgainOrCopiedFromPeers(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		w.switchedOn = -1 << 30
		var timely, late []model.Fact
		for i, f := range w.readings(60) {
			if i%5 == 2 {
				late = append(late, f)
			} else {
				timely = append(timely, f)
			}
		}
		w.insist("no write is taken", func() *error { return a.write(0, timely) })
		w.saveInFiles(a, b, c)
		w.pass(10 * w.tuning.HousekeepEvery) // for merges, and volumes
		w.mayHurt(a)
		files := slices.DeleteFunc(a.fs.Files("data/shards"), func(name string) bool {
			return !strings.Contains(name, "/index-") && !strings.Contains(name, "/102-")
		})
		if len(files) < 10 {
			w.failf("there are hardly any volumes: %v", files)
		}
		if a.unreadable = files; w.chance(0.5) {
			a.startUnreadable(files...)
		}
		w.insist("no late write is taken", func() *error { return b.write(0, late) })
		w.pass(20 * w.tuning.Patience)
		a.mustAnswer()
		if salvages := a.engine.Counters.Salvages.Load(); salvages != 1 || a.engine.Unreadable() != nil {
			w.failf("after %d salvages: %v", salvages, a.engine.Unreadable())
		}
	})
}

var unreadableFiles = map[string]func(*node) []string{
	"days":     (*node).dayFiles,
	"manifest": func(*node) []string { return []string{"manifest"} },
}

func TestAFileThatIsUnreadableAtAStartOfAllIsCopiedFromTrustedPeers(t *testing.T) {
	for name, files := range unreadableFiles {
		t.Run(name, func(t *testing.T) {
			story(t, never, func(w *world, a, b, c *node) {
				w.hasMarkers, w.allRecent = false, true
				w.saveInFiles(a, b, c)
				a.save(10)
				w.mayHurt(a)
				a.startUnreadable(files(a)[0])
				b.restart(false)
				c.restart(false)
				a.mustWait("--trust-disk")
				b.restart(true)
				c.restart(true)
				w.pass(8 * w.tuning.Patience)
				w.mustServe()
				a.unreadable = nil
				b.mustAnswer()
			})
		})
	}
}

func TestAnOldDiskThatNobodyCanTellHidesNoFactOfAnUnreadableFile(t *testing.T) {
	for name, files := range unreadableFiles {
		t.Run(name, func(t *testing.T) {
			story(t, never, func(w *world, a, b, c *node) {
				b.backUp()
				c.kill()
				a.save(100)
				b.kill()
				if err := a.engine.Stores()[0].Flush(); err != nil {
					w.failf("%v", err)
				}
				w.mayHurt(b)
				b.rollBack()
				a.startUnreadable(files(a)...)
				b.start()
				c.start()
				if w.pass(20 * w.tuning.Patience); !a.engine.Unopened() {
					w.failf("A has given up the last copy")
				}
				a.unreadable = nil
				w.heal()
				c.mustAnswer()
			})
		})
	}
}

func TestNoFileIsGivenUpAtAStartBesideAPeerThatHasLostItsDisk(t *testing.T) {
	for name, lose := range map[string]func(*node){"wiped": (*node).wipe, "old": (*node).rollBack} {
		t.Run(name, func(t *testing.T) {
			story(t, never, func(w *world, a, b, c *node) {
				b.backUp()
				w.saveInFiles(a, b, c)
				a.startUnreadable(".part")
				w.mayHurt(b)
				lose(b)
				b.start()
				c.restart(false)
				if w.pass(20 * w.tuning.Patience); !a.engine.Unopened() {
					w.failf("A has given up a file that may be the last copy")
				}
				a.unreadable = nil
			})
		})
	}
}

func TestTheLogIsDroppedBesideAnUnopenedStoreAndKeepsItsHead(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		w.saveInFiles(a, b, c)
		w.tuning.LogBytes, w.tuning.HeadBytes, w.tuning.CheckpointEvery = 1<<30, 1<<30, 1<<30
		a.restart(false)
		w.heal()
		a.save(10) // which is only in the log
		w.pass(w.tuning.Silence)
		w.tuning.LogBytes = 100 // which the head exceeds
		a.startUnreadable("manifest", ".part")
		head := a.engine.Stores()[0].HeadBytes()
		for range 3 {
			w.pass(10 * w.tuning.Patience)
			if files, n := a.fs.Files("data/log"), a.engine.Counters.Checkpoints.Load(); len(files) > 3 || n == 0 || n > 3 {
				w.failf("after %d checkpoints, the log has %v", n, files)
			}
			a.startUnreadable("manifest", ".part")
			if now := a.engine.Stores()[0].HeadBytes(); now != head || head == 0 {
				w.failf("the head had %d bytes, and has %d", head, now)
			}
		}
		a.unreadable = nil
	})
}

func TestNoFileIsGivenUpAtAStartWhileAPeerIsAway(t *testing.T) {
	story(t, 80, func(w *world, a, b, c *node) {
		w.saveInFiles(a, b, c)
		c.kill()
		a.save(10)
		a.startUnreadable(".part")
		if w.pass(20 * w.tuning.Patience); !a.engine.Unopened() || a.engine.Counters.Salvages.Load() > 0 {
			w.failf("A has given up a file that may be one of the last two copies")
		}
		a.unreadable = nil
		if w.heal(); a.engine.Counters.Salvages.Load() > 0 {
			w.failf("A has given up a file that it can read")
		}
	})
}

func TestReplicasThatStartWithoutFilesOfDifferentDaysRepairEachOther(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		w.saveInFiles(a, b, c)
		w.anyMayBeHurt = true
		for n, day := range []string{"/101-", "/102-"} {
			node := w.nodes[n]
			node.kill()
			files := node.dayFiles()
			if err := node.fs.RemoveAll(files[slices.IndexFunc(files, func(name string) bool { return strings.Contains(name, day) })]); err != nil {
				w.failf("%v", err)
			}
		}
		a.start()
		b.start()
	})
}

func TestTwoProvedReplicasGiveUpUnreadableFilesOnlyOfDifferentDays(t *testing.T) {
	for name, days := range map[string][2]int{"different": {1, 2}, "same": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			story(t, never, func(w *world, a, b, c *node) {
				w.allRecent = true
				w.saveInFiles(a, b, c)
				w.pass(10 * w.tuning.HousekeepEvery) // for merges
				w.anyMayBeHurt = true
				for i, n := range []*node{a, b} {
					n.startUnreadable(slices.Sorted(slices.Values(n.dayFiles()))[days[i]])
				}
				w.pass(20 * w.tuning.Patience)
				trade := w.hasMarkers && days[0] != days[1]
				if a.engine.Unopened() == trade || b.engine.Unopened() == trade {
					w.failf("A is unopened: %v, and B: %v", a.engine.Unopened(), b.engine.Unopened())
				}
				if trade {
					w.mustServe()
				}
				a.unreadable, b.unreadable = nil, nil
			})
		})
	}
}
