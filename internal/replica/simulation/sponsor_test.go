package simulation

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
)

// witnessed runs a story in which the inventory can pardon.
func witnessed(t *testing.T, script func(w *world, a, b, c *node)) {
	story(t, 40, func(w *world, a, b, c *node) {
		w.setWitnessed(true)
		w.heal()
		script(w, a, b, c)
	})
}

func (n *node) fillDisk() {
	n.fs.SetRoom(0)
	n.mustRefuse(n.write(0, n.readings(1)), protocol.ErrDisk)
}

// The two then take turns at being dead, and the sponsor's disk is lost at the end.
func TestOutcastReturnsThroughOneSurvivor(t *testing.T) {
	witnessed(t, func(w *world, a, b, c *node) {
		w.goOnWithout(c, a, b, 3)
		for _, turn := range [][2]*node{{b, c}, {c, b}} {
			turn[0].kill()
			turn[1].start()
			w.mustServe()
			w.awaitAlone(a, turn[1])
		}
		w.mayHurt(a)
		a.wipe()
		a.start()
		w.mustServe()
	})
}

func TestSurvivorReturnsThoughItsSponsoredPeerNeverStarted(t *testing.T) {
	witnessed(t, func(w *world, a, b, c *node) {
		w.hasMarkers = false
		w.goOnWithout(c, a, b, 3)
		b.kill()
		w.cut(a, c, never, false)
		c.start()
		w.await("A is no sponsor", func() error {
			if a.status(0).FencedOut != b.name {
				return failure(a.name)
			}
			return nil
		})
		c.kill()
		b.start()
		w.mustServe()
	})
}

// B was only cut off, and still believes that it holds everything.
func TestSponsorOnAnOldDiskDoesNotStartFromTheOtherSurvivor(t *testing.T) {
	witnessed(t, func(w *world, a, b, c *node) {
		w.goOnWithout(c, a, b, 3)
		a.backUp()
		w.isolate(b, never, false)
		b.uninformedUntil = never
		c.start()
		a.save(5)
		w.reconnect(b)
		w.isolate(c, never, false)
		w.mayHurt(a)
		a.rollBack()
		a.uninformedUntil = never
		if a.start(); w.chance(0.5) {
			b.restart(false)
		}
		a.mustWait()
		w.mustRefuse(b.query(0, false), protocol.ErrUnavailable)
	})
}

func TestStartFromOnePeerWaitsForTheInventory(t *testing.T) {
	witnessed(t, func(w *world, a, b, c *node) {
		w.hasMarkers = false
		w.goOnWithout(c, a, b, 3)
		w.witness.downUntil = never * tick
		a.restart(false)
		a.mustWait("waiting for the inventory", "without C")
		w.witness.downUntil = 0
		w.mustServe()
	})
}

func TestPardonThatCameToNothingCostsNoLaterStart(t *testing.T) {
	witnessed(t, func(w *world, a, b, c *node) {
		w.goOnWithout(c, a, b, 3)
		pardon := protocol.Pardon{Incarnation: 2, Round: 3 << 61, Sponsor: a.name}
		a.Pardon(w.placements()[0], 2, pardon, func(error) {})
		w.pass(200)
		b.restart(false)
		w.mustServe()
	})
}

func TestCleanRestartBesideAPeerThatHasJustFailed(t *testing.T) {
	story(t, never, func(w *world, a, _, c *node) {
		pick(w, c.kill, c.fillDisk, func() { w.isolate(c, never, false) })()
		a.mustStop()
		a.start()
		a.save(1)
		a.mustAnswer()
	})
}

// The stop has C fenced out, and that must not leave the shard worse off than a death of A would.
func TestPausedPeerReturnsThoughTheStoppedNodeStaysAway(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		w.isolate(c, never, false)
		b.save(3)
		a.mustStop()
		w.reconnect(c)
		w.mustServe()
	})
}

func TestStopWaitsForAPeerThatIsStarting(t *testing.T) {
	story(t, never, func(w *world, a, _, c *node) {
		c.restart(false)
		w.pass(1)
		a.mustStop()
		if w.mustServe(); w.seen["an absent peer is fenced out, so the other two can restart without it"] > 0 {
			w.failf("a peer was fenced out")
		}
	})
}

func TestBothSurvivorsStopAndStartBesideAPeerThatHasJustDied(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		c.kill()
		a.stop(func() {})
		w.pass(w.IntN(60))
		b.mustStop()
		a.mustStop()
		a.start()
		b.start()
		w.mustServe()
	})
}

func TestNodeThatResignedLetsNoOldDiskStart(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		c.kill()
		a.mustStop()
		b.backUp()
		c.start()
		b.save(5)
		c.kill()
		w.mayHurt(b)
		b.rollBack()
		b.start()
		a.restart(w.chance(0.5))
		b.mustWait("waiting for C")
	})
}

func TestCrashBesideADiskThatHasLongBeenFull(t *testing.T) {
	story(t, 40, func(w *world, a, b, c *node) {
		c.fillDisk()
		w.awaitAlone(a, b)
		a.restart(false)
		a.save(1)
		a.fillDisk()
		b.fillDisk()
		a.mustAnswer()
		b.mustAnswer()
	})
}

func TestCrashBesideADiskThatHasJustFilledSaysSo(t *testing.T) {
	story(t, never, func(w *world, a, _, c *node) {
		w.hasMarkers = false
		c.fillDisk()
		a.restart(false)
		a.mustWait("waiting for C, whose disk is full")
	})
}

func TestRemedyForAnOutcastBesideARestartedSurvivorLosesNothing(t *testing.T) {
	story(t, 40, func(w *world, a, b, c *node) {
		w.hasMarkers = false
		w.goOnWithout(c, a, b, 3)
		b.kill()
		a.restart(false)
		c.start()
		a.mustWait("waiting for B", "on an empty disk")
		w.mayHurt(b)
		b.wipe()
		b.start()
		b.mustWait("nothing proves", "--trust-disk")
		b.restart(true)
		w.mustServe()
	})
}

// A could take back its consent about C only with B's answer, and so never consented about B.
func TestSurvivorDiesJustAsTheOutcastIsBack(t *testing.T) {
	story(t, 40, func(w *world, a, b, c *node) {
		w.goOnWithout(c, a, b, 3)
		c.start()
		for c.ready() != nil {
			w.passTo(w.now + tick/10)
		}
		b.kill()
		w.awaitAlone(a, c)
	})
}

// B's starts climb above any ticket with which A can fence it out, since only C records them. If B then
// served with C, A would still believe that it holds everything, and tell C so once that is wiped.
func TestOperatorCannotVouchForATicketThatASponsorWouldMiss(t *testing.T) {
	witnessed(t, func(w *world, a, b, c *node) {
		w.goOnWithout(c, a, b, 3)
		a.fillDisk() // it answers probes, and records no fence
		b.kill()
		c.start()
		for range 3 {
			b.restart(false)
			w.pass(10)
		}
		b.kill()
		w.pass(5)
		a.fs.SetRoom(-1)
		for end := w.now + deadline*tick; !c.status(0).Serving; w.passTo(w.now + tick/50) {
			if w.now > end {
				w.failf("C does not return")
			}
		}
		w.isolate(a, never, false)
		b.restart(true)
		w.pass(60)
		c.write(0, w.readings(1))
		w.pass(20)

		b.kill()
		w.reconnect(a)
		w.mayHurt(c)
		c.wipe()
		c.start()
		w.pass(100)
		c.query(0, false) // any answer is checked
		w.pass(20)
	})
}

// The first to stop was fenced out by the second's stop, and the last cannot let it in alone: a backup of
// its disk and the second's disk would start from each other. An empty disk for the second ends the wait.
func TestFirstAndLastToStopGoOnWithAnEmptyDiskForTheSecond(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		w.hasMarkers = true
		a.mustStop()
		b.save(3)
		b.mustStop()
		c.mustStop()
		a.restart(w.chance(0.5))
		c.restart(w.chance(0.5))
		a.mustWait("waiting for B", "on an empty disk")
		w.mayHurt(b)
		b.wipe()
		b.start()
		w.mustServe()
	})
}

// Only B recorded the starts of C's lost disk, so its return makes the new disk look old.
func TestTicketsThatOnlyTheAbsentSurvivorRecordedCostNoReading(t *testing.T) {
	witnessed(t, func(w *world, a, b, c *node) {
		w.goOnWithout(c, a, b, 3)
		a.fillDisk()
		b.restart(false)
		for range 3 {
			c.restart(false)
			w.pass(10)
		}
		b.kill()
		w.mayHurt(c)
		c.wipe()
		w.pass(5)
		a.fs.SetRoom(-1)
		c.start()
		w.mustServe()
	})
}
