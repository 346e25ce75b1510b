package simulation

import "testing"

// seatMovesBesideALoss saves readings on A and B alone, has B lose them or restart, and gives A's seat
// to D. It returns D, with every link whole again and B still down.
func (w *world) seatMovesBesideALoss(a, b, c *node, lose func()) *node {
	d := w.nodes[3]
	a.save(3)
	w.heal()
	b.backUp()
	w.seatsStay = true
	w.isolate(c, never, false)
	w.beginMove(0, d)
	w.awaitCopy(d)
	w.isolate(d, never, false)
	a.save(5)
	w.swap(w.placements()[0], 0)
	w.mayHurt(b)
	lose()
	clear(w.links)
	return d
}

func (w *world) awaitCopy(learner *node) {
	w.await("the learner does not copy", func() error {
		if !learner.status(0).Copied {
			return failure(learner.name)
		}
		return nil
	})
}

// The readings are on A alone. Nobody may answer without them, whatever the operator has vouched for.
func TestMoveBesideALostDiskWaitsForTheFormerHolder(t *testing.T) {
	losses := map[string]func(*node){"old disk": (*node).rollBack, "empty disk": (*node).wipe}
	absences := map[string]func(*node){
		"is cut off": func(a *node) { a.isolate(a, never, false) },
		"is down":    (*node).cutPower,
	}
	for loss, lose := range losses {
		for absence, leave := range absences {
			t.Run(loss+", and the former holder "+absence, func(t *testing.T) {
				story(t, never, func(w *world, a, b, c *node) {
					w.nodes[3].restart(true)
					d := w.seatMovesBesideALoss(a, b, c, func() { lose(b) })
					leave(a)
					b.start()
					w.pass(100)
					d.restart(w.chance(0.5))
					w.pass(100)
					b.mustWait("waiting for A to hand over")
					d.mustWait("waiting for A to hand over")
					if result := c.query(0, false); w.within(20, func() error { return *result }) == nil {
						w.failf("C answers")
					}
				})
			})
		}
	}
}

// The operator's word was once given to every shard that the process opened later.
func TestTrustDiskDoesNotCoverALaterSeat(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		w.nodes[3].restart(true)
		d := w.seatMovesBesideALoss(a, b, c, b.wipe)
		w.anyMayBeHurt = true
		w.sources[0][0].promised = nil // both their disks are gone
		a.wipe()
		a.revision = pick(w, a.revision, len(w.history)-1) // it may never know that it had the seat
		a.start()
		b.start()
		w.pass(100)
		d.mustWait("both lost data")
		d.restart(true)
	})
}

func TestMoveEndsOnceADeadFormerHolderHasAnEmptyDisk(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		w.hasMarkers = false
		d := w.seatMovesBesideALoss(a, b, c, b.kill)
		w.hurt = a
		a.wipe()
		b.start()
		w.pass(100)
		d.mustWait("on an empty disk")
		a.start()
		d.mustWait("nothing proves that the disk of B", "--trust-disk")
		d.restart(true)
		w.mustServe()
	})
}

func TestDeadHolderIsReplacedThoughAPeerRestartsInTheMove(t *testing.T) {
	story(t, 40, func(w *world, a, b, c *node) {
		w.goOnWithout(a, b, c, 3)
		w.seatsStay = true
		w.beginMove(0, w.nodes[3])
		w.awaitCopy(w.nodes[3])
		w.swap(w.placements()[0], 0)
		w.pass(w.IntN(30))
		b.restart(false)
		w.mustServe()
	})
}

// The next move cannot begin while the former holder is needed, so the peers must go on without D.
func TestNewHolderWithAFullDiskDoesNotBlockItsReplacement(t *testing.T) {
	story(t, never, func(w *world, a, _, _ *node) {
		d := w.nodes[3]
		w.seatsStay = true
		w.beginMove(0, d)
		w.awaitCopy(d)
		d.fs.SetRoom(0)
		w.swap(w.placements()[0], 0)
		w.pass(20)
		w.beginMove(0, a)
		w.await("the former holder is not released", func() error {
			if former := w.placements()[0].Former; former != "" {
				return failure(former)
			}
			return nil
		})
		w.awaitCopy(a)
		w.swap(w.placements()[0], 0)
		w.await("A does not take the seat back", a.ready)
	})
}

// A and B exclude C, and A's seat moves on a survey from before that. If D went on with B alone, A
// would still believe that it holds everything, and would tell B so once that is on an old disk.
func TestFormerHolderThatExcludesAPeerLetsNoOldDiskStart(t *testing.T) {
	ways := map[string]func(a *node){
		"never hears of the move": func(a *node) {
			a.uninformedUntil = never
			a.isolate(a, never, false)
		},
		"restarts before it has saved the move": func(a *node) {
			a.unsavedUntil = never
			a.after(100*tick, func() {
				a.uninformedUntil = never
				a.restart(false)
			})
		},
	}
	for name, forget := range ways {
		t.Run(name, func(t *testing.T) {
			story(t, 40, func(w *world, a, b, c *node) {
				d := w.nodes[3]
				w.seatsStay = true
				w.beginMove(0, d)
				w.awaitCopy(d)
				w.goOnWithout(c, a, b, 3)
				b.backUp()
				forget(a)
				w.swap(w.placements()[0], 0)
				w.pass(150)
				d.write(0, w.readings(1))
				w.pass(20)

				clear(w.links)
				w.isolate(d, never, false)
				w.mayHurt(b)
				b.rollBack()
				b.uninformedUntil = never
				b.start()
				w.pass(100)
				b.query(0, false) // any answer is checked
				w.pass(20)
			})
		})
	}
}

// B was only cut off, and still excludes C. The readings are on A and C alone when a seat changes hands. One of
// those two loses them, and the other is away.
func TestMoveAfterAReturnThroughOneSurvivor(t *testing.T) {
	witnessed(t, func(w *world, a, b, c *node) {
		d := w.nodes[3]
		w.seatsStay = true
		w.beginMove(0, d)
		w.awaitCopy(d)
		w.goOnWithout(c, a, b, 1)
		a.backUp()
		c.backUp()
		w.isolate(b, never, false)
		w.isolate(d, never, false)
		c.start()
		a.save(2)

		w.swap(w.placements()[0], pick(w, 0, 1, 2, 2))
		victim, away := a, c
		if w.chance(0.3) {
			victim, away = c, a
		}
		w.mayHurt(victim)
		pick(w, victim.wipe, victim.rollBack)()
		clear(w.links)
		w.isolate(away, never, false)
		victim.start()
		for range 3 {
			w.pass(50)
			for _, n := range w.nodes {
				n.query(0, false) // any answer is checked
			}
		}
		w.pass(20)
	})
}

func TestASilentHolderIsExcludedForItsMove(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		w.setWitnessed(true)
		a.save(10)
		w.seatsStay = true
		w.isolate(a, never, false)
		p := w.placements()[0]
		p.Learner, p.Outgoing[0] = "D", true
		w.change(p)
		w.awaitAlone(b, c)
		w.awaitCopy(w.nodes[3])
		w.swap(w.placements()[0], 0)
		w.pass(w.IntN(30))
		b.restart(false)
		w.mustServe()
	})
}
