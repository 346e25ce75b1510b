package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/fulltest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
	"github.com/lacuna-archive/lacuna/model"
)

const never = 1 << 30

// story runs a script, with several seeds, on a healthy shard at A, B and C, and a spare node D.
// Every answer is checked against all that was acknowledged, and the cluster must heal afterwards.
// The last seeds have markers and the others none, unless the script says.
func story(t *testing.T, fenceOut int, script func(w *world, a, b, c *node)) {
	t.Parallel()
	for seed := range uint64(26) {
		var told strings.Builder
		w := newWorld(seed, 4, 1, &told)
		w.tuning.FenceOut, w.hasMarkers = fenceOut, seed >= 20
		if err := try(func() {
			w.heal()
			script(w, w.nodes[0], w.nodes[1], w.nodes[2])
			w.heal()
			w.mustServe()
		}); err != nil {
			t.Fatalf("seed %d, %v\n%s", seed, err, told.String())
		}
	}
}

// readings returns the next n readings of the first source.
func (w *world) readings(n int) []model.Fact { return w.readingsOf(w.sources[0][0], n) }

func (w *world) readingsOf(s *source, n int) (facts []model.Fact) {
	for range n {
		w.take(s)
		facts = append(facts, s.fact(s.taken[len(s.taken)-1]))
	}
	return facts
}

func (n *node) save(readings int) {
	facts := n.readings(readings)
	n.insist(n.name+" takes no write", func() *error { return n.write(0, facts) })
}

func (n *node) mustAnswer() {
	n.insist(n.name+" answers no query", func() *error { return n.query(0, false) })
}

// mustRefuse checks that a request fails, and how.
func (w *world) mustRefuse(result *error, want error) {
	if w.pass(100); !errors.Is(*result, want) {
		w.failf("got %v, not %v", *result, want)
	}
}

// mustWait checks that a node does not come into service, and what it tells the operator.
func (n *node) mustWait(words ...string) {
	n.pass(200)
	for _, word := range words {
		if err := n.ready(); err == nil || !strings.Contains(err.Error(), word) {
			n.failf("%s should be waiting, and say %q: %v", n.name, word, err)
		}
	}
}

func (n *node) restart(trust bool) {
	n.kill()
	n.trust = trust
	n.start()
}

// mustStop stops a node in good order, which must not take all its patience.
func (n *node) mustStop() {
	n.stop(func() {})
	if n.within(stopPatience-1, n.isDown) != nil {
		n.failf("%s does not get ready to stop", n.name)
	}
}

func (w *world) awaitAlone(nodes ...*node) {
	for _, n := range nodes {
		w.await("no peer is fenced out", func() error {
			if !n.status(0).Alone {
				return failure(n.name)
			}
			return nil
		})
	}
}

func (w *world) awaitSwap() {
	w.await("no seat changes hands", func() error {
		if p := w.placements()[0]; p.Former == "" {
			return fmt.Errorf("%v", p)
		}
		return nil
	})
}

func TestAnyTwoReplicasWithDifferentHolesAnswerWithTheUnion(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		// Each in turn misses some readings, and is then kept from catching up with one of its peers.
		w.isolate(a, never, false)
		b.save(5)
		w.pass(30)
		clear(w.links)
		for _, n := range []*node{b, c} {
			w.isolate(n, never, false)
			a.save(5)
			w.pass(30)
			clear(w.links)
		}
		pick(w, a, b, c).kill()
		w.mustServe()
	})
}

func TestRepairCostsWhatDiffers(t *testing.T) {
	fulltest.Need(t)
	story(t, never, func(w *world, a, _, c *node) {
		for range 20 {
			a.save(200)
		}
		pulled := func(fault func()) int64 {
			fault()
			a.save(3)
			w.pass(30)
			if short := a.status(0).Short; !slices.Contains(short, c.name) {
				w.failf("A reports %v as short of a copy", short)
			}
			w.heal()
			return c.engine.Counters.PulledBytes.Load()
		}
		// Days are tiny here, so the peers' lists of files alone can come to an eighth of everything.
		if some, all := pulled(c.kill), pulled(func() { w.mayHurt(c); c.wipe() }); some*6 > all {
			w.failf("3 readings took %d bytes, and all 4,000 took %d", some, all)
		}
	})
}

func TestFullDiskRefusesWritesAndRecovers(t *testing.T) {
	story(t, never, func(w *world, a, b, _ *node) {
		a.fs.SetRoom(10)
		w.mustRefuse(a.write(0, w.readings(1)), protocol.ErrDisk)
		a.mustWait("no space left")
		b.save(1)
		a.fs.SetRoom(-1)
		a.save(1)
	})
}

// Another node quotes the refusal to its client, and once seemed to blame its own disk.
func TestRefusalForAFullDiskBlamesTheReplica(t *testing.T) {
	story(t, never, func(w *world, a, _, _ *node) {
		a.fs.SetRoom(0)
		result := a.write(0, w.readings(1))
		w.mustRefuse(result, protocol.ErrDisk)
		if text := (*result).Error(); strings.Contains(text, "this node") ||
			!strings.Contains(text, "replica's disk is full") {
			w.failf("the refusal reads %q", text)
		}
	})
}

func TestFailedSyncIsNeverAcknowledged(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		for _, n := range []*node{b, c} {
			n.fs.SetFault(func(op memfs.Op, _ string) error { return map[memfs.Op]error{memfs.OpSync: syscall.EIO}[op] })
		}
		w.mustRefuse(a.write(0, w.readings(1)), errNoReply)
		b.fs.SetFault(nil)
		a.save(1)
		c.fs.SetFault(nil)
	})
}

func TestDamagedFileIsRepairedFromPeers(t *testing.T) {
	story(t, never, func(w *world, a, _, _ *node) {
		a.save(100)
		a.restart(false) // a start flushes the store
		w.heal()
		w.mayHurt(a)
		name := a.fs.Files("data/shards")[0]
		_ = a.fs.Damage(name, func(data []byte) []byte { data[w.IntN(len(data))] ^= 4; return data })
		w.heal()
		if a.engine.Counters.Salvages.Load() != 1 {
			w.failf("the damage to %s was not found", name)
		}
	})
}

// A rebuild reads its peers' files, and so is just what finds their damage.
func TestReplicasDamagedOnDifferentDaysRepairEachOther(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		w.spoilDays([]*node{a, b, c}, 101, 102, 103)
	})
}

func TestReplicasDamagedOnTheSameDayWaitForTheOperator(t *testing.T) {
	story(t, never, func(w *world, a, b, _ *node) {
		w.spoilDays([]*node{a, b}, 101, 101)
		a.mustWait("both lost data")
		a.restart(true)
	})
}

// spoilDays saves some days, and then damages one of them at each node, at once.
func (w *world) spoilDays(nodes []*node, days ...int) {
	nodes[0].save(100)
	for _, n := range nodes {
		n.restart(false) // a start flushes the store
		w.heal()
	}
	w.anyMayBeHurt = true
	for i, n := range nodes {
		files := n.fs.Files("data/shards")
		ofTheDay := func(name string) bool { return strings.Contains(name, fmt.Sprintf("/%d-", days[i])) }
		name := files[slices.IndexFunc(files, ofTheDay)]
		_ = n.fs.Damage(name, func(data []byte) []byte { return data[:len(data)/2] })
		if n.engine.Stores()[0].Scrub(func(int) error { return nil }) == nil {
			w.failf("the damage to %s was not found", name)
		}
	}
	w.pass(10)
}

func TestRivalsAreDecidedWithAReplicaDead(t *testing.T) {
	story(t, never, func(w *world, _, _, c *node) {
		c.kill()
		w.mustDecideRivals()
		w.mustDecideRivals()
	})
}

// Each of two survivors once withdrew its rival and was sent it again before the other's offer came.
func TestWithdrawnVoteGoesToTheRival(t *testing.T) {
	story(t, 40, func(w *world, a, b, c *node) {
		c.kill()
		w.awaitAlone(a, b)
		const pairs = 20
		for range pairs {
			w.mustDecideRivals()
		}
		// Both may withdraw at once, which frees the vote for nobody. Their clocks make that rare.
		if dropped := w.seen["dropped: the peers hold rivals"]; dropped > 2*pairs {
			w.failf("%d pairs of rivals took %d withdrawals", pairs, dropped)
		}
	})
}

// A withdrawal then outlasts the difference between the seats' waits, so both survivors make their first at once.
func TestSlowSurvivorsTakeTurnsAtWithdrawing(t *testing.T) {
	story(t, 40, func(w *world, a, b, c *node) {
		c.kill()
		w.awaitAlone(a, b)
		a.period, b.period, a.jobsTake, b.jobsTake = tick, tick, 6*tick, 6*tick
		w.mustDecideRivals()
		if dropped := w.seen["dropped: the peers hold rivals"]; dropped > 3 {
			w.failf("one pair of rivals took %d withdrawals", dropped)
		}
		a.jobsTake, b.jobsTake = 0, 0
	})
}

// A client that gives up and sends again leaves two requests with one fact. Their votes were once withdrawn in turn.
func TestARivalThatIsSentTwiceIsWithdrawnAsOne(t *testing.T) {
	story(t, 40, func(w *world, a, b, c *node) {
		c.kill()
		w.awaitAlone(a, b)
		a.period, b.period, a.jobsTake, b.jobsTake = tick, tick, 6*tick, 6*tick
		f, undecided := w.readings(1)[0], 0
		for variant, n := range []*node{a, b} {
			f.Values = []float64{float64(variant)}
			facts := []model.Fact{f}
			for _, delay := range []int{0, 25 * tick} {
				undecided++
				w.after(delay, func() { n.keepWriting(facts, func() { undecided-- }) })
			}
		}
		w.await("rivals are not decided", func() error {
			if undecided > 0 {
				return errNoReply
			}
			return nil
		})
		// Each drops its first vote alone, then both drop two at once, and then A goes first.
		if dropped := w.seen["dropped: the peers hold rivals"]; dropped > 8 {
			w.failf("one pair of rivals cost %d votes", dropped)
		}
		a.jobsTake, b.jobsTake = 0, 0
	})
}

// keepWriting sends facts until they have their verdicts, while the script goes on.
func (n *node) keepWriting(facts []model.Fact, done func()) {
	result := n.write(0, facts)
	var look func()
	look = func() {
		switch {
		case *result == nil:
			done()
		case errors.Is(*result, errNoReply):
			n.after(tick, look)
		default:
			n.after(tick/2, func() { n.keepWriting(facts, done) })
		}
	}
	look()
}

func TestRivalsAreDecidedWithADiskFull(t *testing.T) {
	story(t, never, func(w *world, _, _, c *node) {
		c.fs.SetRoom(0)
		w.mustDecideRivals(c)
		w.mustDecideRivals(c)
	})
}

func TestRivalsAreDecidedWhileTheThirdRebuilds(t *testing.T) {
	story(t, never, func(w *world, a, _, c *node) {
		a.save(50)
		w.heal()
		usual := w.tuning
		w.tuning.CopyBytesPerTick = 0 // so C never gets through its copies
		w.mayHurt(c)
		c.wipe()
		c.start()
		w.pass(30)
		w.mustDecideRivals(c)
		if c.mustWait("rebuilding"); a.status(0).FencedOut != "" {
			w.failf("C's rebuild was interrupted")
		}
		w.tuning = usual
		c.restart(false)
	})
}

func TestRivalsAreDecidedWhileTheThirdCannotBeginItsStart(t *testing.T) {
	story(t, never, func(w *world, _, b, c *node) {
		w.cut(b, c, never, false)
		c.restart(false)
		w.mustDecideRivals(c)
	})
}

func TestDisksThatFillTogetherFenceNobodyOutAndStillAnswer(t *testing.T) {
	story(t, 40, func(w *world, a, b, c *node) {
		a.save(3)
		w.heal()
		var refused []*error
		for _, n := range []*node{c, b, a} {
			n.fs.SetRoom(0)
			refused = append(refused, n.write(0, w.readings(1)))
			w.pass(5)
		}
		for _, result := range refused {
			w.mustRefuse(result, protocol.ErrDisk)
		}
		for _, n := range []*node{a, b, c} {
			if n.mustAnswer(); n.status(0).FencedOut != "" {
				w.failf("%s fences a peer out, though there are no rivals", n.name)
			}
		}
	})
}

func TestRebootSoonAfterAPeerDiedNeedsTheOperator(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		w.hasMarkers = false
		c.kill()
		b.save(1)
		a.restart(false)
		a.mustWait("waiting for C", "--trust-disk")
		w.mustRefuse(b.query(0, false), protocol.ErrUnavailable)
		a.restart(true)
		w.mustServe()
	})
}

func TestOperatorCannotVouchForADiskThatIsKnownToBeOld(t *testing.T) {
	story(t, never, func(w *world, a, _, c *node) {
		a.backUp()
		a.restart(false)
		w.heal()
		c.kill()
		w.mayHurt(a)
		a.rollBack()
		a.restart(true)
		a.mustWait("waiting for C")
	})
}

func TestTwoWipesStopTheShardUntilTheOperatorAccepts(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		c.save(3)
		w.heal()
		a.wipe()
		b.wipe()
		a.start()
		b.start()
		a.mustWait("both lost data", "--trust-disk")
		w.mustRefuse(c.query(0, false), protocol.ErrUnavailable)
		a.restart(true)
	})
}

func TestWipedNodeRebuildsBesideALongDeadPeer(t *testing.T) {
	story(t, 40, func(w *world, a, b, c *node) {
		w.goOnWithout(c, a, b, 3)
		w.mayHurt(a)
		a.wipe()
		a.start()
		w.mustServe()
	})
}

// The survivors once deadlocked here: one let the returning peer in, and the other kept it out.
func TestSurvivorRestartsJustAsTheDeadPeerReturns(t *testing.T) {
	story(t, 40, func(w *world, a, b, c *node) {
		c.kill()
		w.awaitAlone(a, b)
		w.mayHurt(a)
		pick(w, a.kill, a.wipe)()
		w.pass(30)
		c.start()
		w.pass(w.IntN(10))
		a.start()
		w.await("A does not start", a.ready)
	})
}

// With only one disk lost, all three once waited for the operator here.
func TestOutcastReturnsToAWipedAndARestartedSurvivor(t *testing.T) {
	story(t, 40, func(w *world, a, b, c *node) {
		w.goOnWithout(c, a, b, 3)
		w.mayHurt(a)
		a.wipe()
		rebooted := w.chance(0.5)
		if w.hasMarkers = true; rebooted {
			b.cutPower()
		} else {
			b.kill()
		}
		for _, i := range w.Perm(3) {
			w.nodes[i].start()
			w.pass(w.IntN(30))
		}
		if rebooted {
			w.heal() // which may take the operator's word
		}
		w.mustServe()
	})
}

// The shard once stopped for the operator here, as the outcast counted as a second loss of data.
func TestSurvivorLosesItsDiskWhileTheOutcastCatchesUp(t *testing.T) {
	story(t, 40, func(w *world, a, b, c *node) {
		w.hasMarkers = true
		w.goOnWithout(c, a, b, 50)
		c.start()
		w.await("C is not let in", func() error {
			if a.status(0).Alone || b.status(0).Alone {
				return failure("still excluded")
			}
			return nil
		})
		w.mayHurt(a)
		a.wipe()
		a.start()
		w.mustServe()
	})
}

func TestOutcastReturnsOnceTheDeadSurvivorHasAnEmptySuccessor(t *testing.T) {
	story(t, 40, func(w *world, a, b, c *node) {
		w.goOnWithout(c, a, b, 3)
		w.mayHurt(b)
		b.wipe()
		c.start()
		c.mustWait("waiting for B")
		b.start()
		w.mustServe()
	})
}

func TestOutcastWaitsForADeadSurvivor(t *testing.T) {
	story(t, 40, func(w *world, a, b, c *node) {
		w.goOnWithout(c, a, b, 3)
		b.kill()
		c.start()
		c.mustWait("waiting for B", "counts as down")
		c.restart(true) // the disk is current, but B may still believe that it holds everything
		c.mustWait("waiting for B", "counts as down")
		w.mustRefuse(a.query(0, false), protocol.ErrUnavailable)
	})
}

// A replica that heard nobody once consented to fencing out both its peers. Both then discarded
// their votes, which can lose a saved reading.
func TestPartitionsNeverFenceOutTwo(t *testing.T) {
	story(t, 40, func(w *world, a, b, c *node) {
		w.cut(a, b, 100, false)
		w.cut(b, a, 100, false)
		w.cut(a, c, 100, false)
		w.cut(b, c, 100, false)
		w.pass(100)
		if rebuilt := w.within(100, w.converged); rebuilt != nil {
			w.failf("%v", rebuilt)
		}
	})
}

func TestMoveFinishesThoughAPeerDiesInIt(t *testing.T) {
	story(t, never, func(w *world, a, _, _ *node) {
		a.save(50)
		to := w.nodes[3]
		w.beginMove(0, to)
		w.awaitSwap()
		w.holders(0)[(w.placements()[0].SeatOf(to.name)+1+w.IntN(2))%protocol.Seats].kill()
		w.mustServe()
	})
}

// A new holder once counted as silent since its peers' start, and was fenced out at once.
func TestNewHolderIsGivenTimeToSpeak(t *testing.T) {
	story(t, 40, func(w *world, _, _, _ *node) {
		w.pass(50)
		to := w.nodes[3]
		w.beginMove(0, to)
		w.awaitSwap()
		fastest := slices.MinFunc(w.nodes, func(a, b *node) int { return a.period - b.period })
		to.frozenUntil = w.now + 35*fastest.period
		for w.now < to.frozenUntil {
			w.passTo(min(w.now+tick, to.frozenUntil))
			if slices.ContainsFunc(w.nodes, func(n *node) bool { return n.status(0).FencedOut == to.name }) {
				w.failf("the new holder is being fenced out")
			}
		}
	})
}

func TestFrozenPeerCostsNoTime(t *testing.T) {
	story(t, never, func(w *world, a, b, c *node) {
		c.frozenUntil = w.now + 100*tick
		for range 30 {
			saved, answered := a.write(0, w.readings(1)), b.query(0, false)
			if w.pass(3); errors.Join(*saved, *answered) != nil {
				w.failf("write: %v; query: %v", *saved, *answered)
			}
		}
	})
}

func TestBarrierOfEqualReplicasNeedsNoSync(t *testing.T) {
	story(t, never, func(w *world, a, b, _ *node) {
		a.save(3)
		w.pass(200)
		before := a.engine.Counters.Syncs.Load() + b.engine.Counters.Syncs.Load()
		a.mustAnswer()
		if after := a.engine.Counters.Syncs.Load() + b.engine.Counters.Syncs.Load(); after != before {
			w.failf("%d syncs", after-before)
		}
	})
}

// goOnWithout kills c, waits until a and b have fenced it out, and saves some facts that it lacks.
func (w *world) goOnWithout(c, a, b *node, facts int) {
	c.kill()
	w.awaitAlone(a, b)
	a.save(facts)
}
