package simulation

import "testing"

// A has saved a revision of the inventory, perhaps with C, and B has not. A could not get it back from B.
func TestNoPeerIsExcludedOnAnOlderInventory(t *testing.T) {
	story(t, 40, func(w *world, a, b, c *node) {
		b.unsavedUntil = never
		w.change(w.placements()[0])
		w.pass(50)
		c.kill()
		w.pass(300)
		if b.status(0).Alone || len(a.engine.Outcasts(0)) != 1 {
			w.failf("B stands alone: %v; A has fenced out %v", b.status(0).Alone, a.engine.Outcasts(0))
		}
		b.unsavedUntil = 0
		w.awaitAlone(a, b)
	})
}

func TestAFullDiskStartsWithRecordsOfAShardThatHasMoved(t *testing.T) {
	story(t, never, func(w *world, a, _, _ *node) {
		a.save(10)
		w.beginMove(0, w.node("D"))
		w.awaitSwap()
		former := w.node(w.placements()[0].Former)
		w.heal()
		w.await("the shard is not deleted", func() error {
			if len(former.engine.Stores()) > 0 {
				return failure(former.name)
			}
			return nil
		})
		w.pass(20) // for the log to be synced
		former.fs.SetRoom(0)
		if former.restart(false); former.engine == nil {
			w.failf("%s does not start", former.name)
		}
	})
}

func TestCrashSoonAfterAPeersCrash(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		w.seesCrashes = true
		a.save(10)
		c.kill()
		w.pass(3 * w.tuning.Silence)
		a.restart(false)
		w.mustServe()
		b.mustAnswer()
	})
}

func TestCrashedPeerReturnsBesideOneThatStoppedJustAfter(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		w.seesCrashes = true
		c.kill()
		w.awaitAlone(a, b)
		a.save(10)
		b.mustStop()
		c.start()
		w.mustServe()
	})
}

// Rivals have a silent peer fenced out early, and that must not leave a later stop worse off.
func TestPausedPeerReturnsBesideOneThatStoppedAfterRivals(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		w.isolate(c, never, false)
		w.mustDecideRivals(c)
		w.awaitAlone(a, b)
		a.save(10)
		b.mustStop()
		w.reconnect(c)
		w.mustServe()
	})
}
