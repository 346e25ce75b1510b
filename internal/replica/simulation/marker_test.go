package simulation

import (
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
)

// marked is a story in which only a reboot takes a node's marker.
func marked(t *testing.T, script func(w *world, a, b, c *node)) {
	story(t, never, func(w *world, a, b, c *node) {
		w.hasMarkers = true
		script(w, a, b, c)
	})
}

// mustStayStopped checks that no node answers.
func (w *world) mustStayStopped(nodes ...*node) {
	w.pass(200)
	for _, n := range nodes {
		w.mustRefuse(n.query(0, false), protocol.ErrUnavailable)
	}
}

func TestACrashedProcessServesBesideASilentPeer(t *testing.T) {
	marked(t, func(w *world, a, b, c *node) {
		w.isolate(c, never, false)
		for range 2 {
			a.save(3)
			pick(w, a, b).restart(false)
			a.mustAnswer()
			b.mustAnswer()
		}
	})
}

// Both disks exclude the third. A proof that was used too soon would drop that, and the other disk has none.
func TestAProvedAndARebootedSurvivorStartFromEachOther(t *testing.T) {
	marked(t, func(w *world, a, b, c *node) {
		c.kill()
		a.mustStop()
		b.mustStop()
		a.cutPower()
		b.start()
		w.pass(100)
		a.start()
		w.mustServe()
	})
}

func TestAWipedReplicaRebuildsFromRestartedProcesses(t *testing.T) {
	marked(t, func(w *world, a, b, c *node) {
		w.isolate(c, 30, false)
		a.save(3)
		w.mayHurt(b)
		b.wipe()
		a.restart(false)
		c.restart(false)
		b.start()
		w.mustServe()
	})
}

func TestAnOldDiskBesideAWipedOneStopsTheShardUntilTheLatestIsBack(t *testing.T) {
	marked(t, func(w *world, a, b, c *node) {
		a.backUp()
		c.kill()
		a.save(3)
		a.kill()
		latest := a.disk
		b.wipe()
		a.rollBack() // with or without a reboot
		for _, n := range []*node{a, b, c} {
			n.start()
		}
		w.mustStayStopped(a, b, c)
		b.mustWait("stopped", "--trust-disk")
		a.kill()
		a.disk = latest
		a.start()
		b.restart(true)
	})
}

// The second process reaches the marker that the first has left, and is on an old disk all the same.
func TestAProcessThatNeverCaughtUpLeavesNoProof(t *testing.T) {
	marked(t, func(w *world, a, b, c *node) {
		a.backUp()
		c.kill()
		a.save(3)
		b.kill()
		w.mayHurt(a)
		a.rollBack()
		c.start()
		for range 3 {
			a.restart(false)
			w.mustStayStopped(a, c)
		}
	})
}

func TestThreeOldDisksDoNotServeInTheSameBoot(t *testing.T) {
	marked(t, func(w *world, a, b, c *node) {
		all := []*node{a, b, c}
		for _, n := range all {
			n.backUp()
		}
		a.save(3)
		w.heal()
		latest := map[*node]disk{}
		for _, n := range all {
			n.kill()
			latest[n], n.disk = n.disk, n.backups[0]
		}
		for _, n := range all {
			n.start()
		}
		w.mustStayStopped(all...)
		a.mustWait("older than what this node has saved", "--trust-disk")
		for _, n := range all {
			n.kill()
			n.disk = latest[n]
		}
	})
}

func TestAnOldStoreBesideTheLatestLogIsUnproved(t *testing.T) {
	marked(t, func(w *world, a, b, c *node) {
		a.backUp()
		c.kill()
		a.save(3)
		e := a.engine
		a.kill()
		e.Stop()
		if err := e.Close(); err != nil { // which empties the log into the store
			w.failf("%v", err)
		}
		w.mayHurt(a)
		_ = a.fs.RemoveAll("data/shards/0")
		_ = a.fs.MkdirAll("data/shards/0")
		for _, name := range a.backups[0].fs.Files("data/shards/0") {
			if data, err := vfs.ReadFile(a.backups[0].fs, name); err == nil && !strings.HasSuffix(name, ".tmp") {
				_ = vfs.WriteFile(a.fs, name, data)
			}
		}
		b.kill()
		a.start()
		c.start()
		w.mustStayStopped(a, c)
	})
}

// moveAwayAndBack runs a node on a copy of its disk on another machine. The first machine keeps its marker.
func (n *node) moveAwayAndBack(meanwhile func()) {
	n.kill()
	host, left := n.host, disk{n.fs.Clone(), n.founding, n.revision}
	n.host = nil
	n.start()
	meanwhile()
	n.kill()
	n.mayHurt(n)
	n.host, n.disk = host, left
}

// Only the other survivor has met the copy, so the outcast cannot say that the first machine's disk is old.
func TestAProofDoesNotStandInForTheOtherSurvivor(t *testing.T) {
	for name, tell := range map[string]func(*testing.T, func(w *world, a, b, c *node)){
		"witnessed":   witnessed,
		"unwitnessed": func(t *testing.T, script func(w *world, a, b, c *node)) { story(t, 40, script) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(w *world, a, b, c *node) {
				w.hasMarkers = true
				w.goOnWithout(c, a, b, 3)
				a.moveAwayAndBack(func() { b.save(3) })
				b.kill()
				a.start()
				c.start()
				w.pass(400)
				w.mustStayStopped(a, c)
				a.mustWait("waiting for B")
			})
		})
	}
}

func TestAPeerOverrulesTheProofOfADiskThatWasLeftBehind(t *testing.T) {
	marked(t, func(w *world, a, b, c *node) {
		a.moveAwayAndBack(func() {
			a.mustAnswer()
			c.kill()
			b.save(3)
		})
		b.kill()
		a.start()
		c.start()
		w.mustStayStopped(a, c)
	})
}
