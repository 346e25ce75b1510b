package keeper

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/inventory/steady"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func withClocks(t *testing.T) (*cluster, *[3]atomic.Int64) {
	ahead := new([3]atomic.Int64)
	return formed(t, 3, func(cfg *Config) {
		cfg.Now = func() time.Time { return time.Now().Add(time.Duration(ahead[cfg.Name[1]-'1'].Load())) }
	}), ahead
}

func TestClocksThatAreSetBackReopenNoPast(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, ahead := withClocks(t)
		c.declare("n1", "old")
		before := time.Now().UnixMilli()
		ahead[0].Store(int64(-4 * time.Minute))
		ahead[1].Store(int64(-4 * time.Minute))
		for _, name := range c.running() {
			c.await("the time follows", func() bool { return c.node(name).now() < before-60_000 })
		}
		n := c.node("n3")
		if _, err := n.Declare(t.Context(), declaration("new")); !wire.HasCode(err, wire.CodeUnavailable) {
			t.Fatalf("got %v, and the machine %+v at %d", err, n.Current().Machine("new"), before)
		}
		if _, err := n.Declare(t.Context(), wire.Declaration{Machines: []wire.Machine{{Name: "old", End: new(before + model.Hour)}}}); err != nil {
			t.Errorf("a declaration that begins nothing: %v", err)
		}
		if err := n.ConfirmClock(t.Context(), n.now()); err != nil {
			t.Fatal(err)
		}
		c.declare("n3", "new")
	})
}

func TestOneClockOfThreeConfirmsNoTime(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, ahead := withClocks(t)
		c.kill("n3")
		n := c.node("n1")
		c.await("n3 is missed", func() bool { return !n.peers.Healthy("n3") })
		ahead[0].Store(int64(24 * time.Hour))
		if err := n.ConfirmClock(t.Context(), time.Now().UnixMilli()+model.Day); !wire.HasCode(err, wire.CodeConflict) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAStopRecordsHowFarTheTimeHadCome(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, ahead := withClocks(t)
		names := c.running()
		setClocks := func(to time.Duration) {
			for i := range ahead {
				ahead[i].Store(int64(to))
			}
		}
		for _, name := range names {
			c.await("the time is recorded", func() bool { _, err := os.Stat(c.node(name).clockPath()); return err == nil })
		}
		setClocks(50 * time.Second)
		for _, name := range names {
			c.await("the time follows", func() bool { return c.node(name).now() > time.Now().UnixMilli()+45_000 })
		}
		shown := c.node("n1").now()
		restart := func() {
			for _, name := range names {
				c.kill(name)
			}
			setClocks(0)
			for _, name := range names {
				c.start(name)
			}
			for _, name := range names {
				c.await("the time is settled", func() bool { return c.node(name).doubt() == nil })
			}
		}
		restart()
		for _, name := range names {
			if n := c.node(name); n.repeating() == nil && n.now() < shown-1000 {
				t.Errorf("%s lets a machine begin %d ms before a time that was shown", name, shown-n.now())
			}
		}
		c.awaitReady(names...)
		c.await("the clocks are confirmed", func() bool { return c.node("n1").ConfirmClock(t.Context(), time.Now().UnixMilli()) == nil })
		restart()
		for _, name := range names {
			if err := c.node(name).repeating(); err != nil {
				t.Errorf("after a confirmation and a restart, %s says: %v", name, err)
			}
		}
	})
}

// crashAll restarts all nodes on the records of the time that they had while they ran.
func (c *cluster) crashAll(meanwhile func()) {
	names, records := c.running(), map[string][]byte{}
	for _, name := range names {
		path := c.node(name).clockPath()
		c.await("the time is recorded", func() bool {
			var err error
			records[path], err = os.ReadFile(path)
			return err == nil
		})
	}
	for _, name := range names {
		c.kill(name)
	}
	for path, record := range records {
		if err := os.WriteFile(path, record, 0o600); err != nil {
			c.t.Fatal(err)
		}
	}
	meanwhile()
	for _, name := range names {
		c.start(name)
	}
	for _, name := range names {
		c.await("the time is settled", func() bool { return c.node(name).doubt() == nil })
	}
}

// awaitRecords returns once each node's record covers a time.
func (c *cluster) awaitRecords(shown int64) {
	for _, name := range c.running() {
		c.await("the record is renewed", func() bool {
			var file clockFile
			return readSealed(vfs.OS, c.node(name).clockPath(), &file) == nil && file.Leased.Millis() >= shown
		})
	}
}

func TestACrashOfAllNodesReopensNoPast(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, ahead := withClocks(t)
		setClocks := func(to time.Duration) {
			for i := range ahead {
				ahead[i].Store(int64(to))
			}
		}
		c.declare("n1", "old")
		c.awaitRecords(0)
		setClocks(25 * time.Second) // stands for running that long
		c.await("the time follows", func() bool { return c.node("n1").now() > time.Now().UnixMilli()+20_000 })
		shown := c.node("n1").now() + 2000 // time goes on after a record
		c.awaitRecords(shown)
		c.crashAll(func() { setClocks(0) })
		c.awaitReady(c.running()...)
		n := c.node(c.leader())
		_, err := n.Declare(t.Context(), declaration("new"))
		if m := n.Current().Machine("new"); m != nil && n.now() < shown || m == nil && !wire.HasCode(err, wire.CodeUnavailable) {
			t.Errorf("got %v, and the machine %+v, after %d was shown", err, m, shown)
		}
	})
}

func TestARecordIsAheadOfItsTime(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, _ := withClocks(t)
		c.awaitRecords(time.Now().UnixMilli())
		var file clockFile
		if err := readSealed(vfs.OS, c.node("n1").clockPath(), &file); err != nil || file.Leased-file.Time <= steady.Of(saveClockEvery+checkRecordEvery) {
			t.Errorf("%+v does not last until the next record: %v", file, err)
		}
	})
}

func TestADeclarationWaitsOutABriefRepeat(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, ahead := withClocks(t)
		c.declare("n1", "old")
		n := c.node(c.leader())
		shown := n.now()
		for i := range ahead {
			ahead[i].Store(int64(-recordAhead))
		}
		c.await("the time follows", func() bool { return n.now() < time.Now().UnixMilli()-2000 })
		if err := n.ClockTrouble(); err != nil {
			t.Error(err)
		}
		if c.declare(n.cfg.Name, "new"); n.now() < shown {
			t.Errorf("a machine began %d ms before a time that was shown", shown-n.now())
		}
	})
}

func TestALeaderInDoubtAsksTheOtherClocks(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, ahead := withClocks(t)
		c.declare("n1", "old")
		n := c.node(c.leader())
		wrong := c.others(n.cfg.Name)[0]
		for i := range 5 {
			for _, name := range []string{wrong, n.cfg.Name} {
				ahead[name[1]-'1'].Add(int64(20 * time.Hour))
			}
			// The leader forgets its peers' clocks, and hears the wrong one first.
			if _, err := n.sync(t.Context(), wrong); err != nil {
				t.Fatal(err)
			}
			if _, err := n.request(t.Context(), request{Declare: new(declaration(fmt.Sprint("m", i)))}); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// startingIn declares a machine with a start that is in time by so much.
func startingIn(n *testNode, name string, lead time.Duration) wire.Declaration {
	d := declaration(name)
	d.Machines[0].Start = new(n.now() + lead.Milliseconds())
	d.Machines[0].Streams["load"] = wire.Stream{Period: wire.Second / 10}
	return d
}

// hearOfCrash tells every node, since any may come to lead, of a lease that it cannot rule out.
func (c *cluster) hearOfCrash(ahead time.Duration) {
	for _, name := range c.running() {
		hearOfCrash(c.node(name), ahead)
	}
}

func hearOfCrash(n *testNode, ahead time.Duration) {
	n.clock.mu.Lock()
	defer n.clock.mu.Unlock()
	s := n.clock.State(n.uptime())
	s.Leased = s.Time + steady.Of(ahead)
	n.clock.Hear(fmt.Sprint("crashed", s.Time), steady.Report{Wall: n.wall(), State: s}, n.uptime(), n.uptime(), n.wall())
	n.clock.Step(steady.Evidence{Uptime: n.uptime(), Wall: n.wall(), Alive: n.peers.Healthy})
}

func TestAWaitForALeaseMakesNoStartBackdated(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, _ := withClocks(t)
		c.declare("n1", "old")
		n := c.node(c.leader())
		d := startingIn(n, "new", 3*time.Second)
		c.hearOfCrash(longestBriefRepeat)
		_, err := n.Declare(t.Context(), d)
		if !wire.HasCode(err, wire.CodeUnavailable) {
			t.Errorf("got %v", err)
		} else if err.Error() != errBriefRepeat.Error() {
			t.Errorf("the leader that waited does not say why: %v", err)
		}
	})
}

func TestASlowLeaderMakesNoStartBackdated(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, _ := withClocks(t)
		c.declare("n1", "old")
		// The leader takes the declaration, and plans nothing until its start has passed.
		var reign *leader
		c.await("one leads", func() bool { reign = c.node(c.leader()).leader.Load(); return reign != nil })
		n := c.node(c.others(reign.cfg.Name)[0])
		planning := &reign.planning
		planning.Lock()
		d, done := startingIn(n, "new", 5*time.Second), make(chan error)
		go func() {
			_, err := n.Declare(t.Context(), d)
			done <- err
		}()
		c.await("the start has passed", func() bool { return n.now() > *d.Machines[0].Start+200 })
		planning.Unlock()
		if err := <-done; !wire.HasCode(err, wire.CodeUnavailable) || n.Current().Machine("new") != nil {
			t.Errorf("got %v", err)
		}
	})
}

func TestLeasesThatFollowEachOtherHoldNoDeclarationForEver(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, _ := withClocks(t)
		c.declare("n1", "old")
		n := c.node(c.leader())
		c.hearOfCrash(recordAhead)
		done := make(chan error)
		go func() {
			_, err := n.Declare(t.Context(), declaration("new"))
			done <- err
		}()
		for {
			select {
			case err := <-done:
				if !wire.HasCode(err, wire.CodeUnavailable) || n.Current().Machine("new") != nil {
					t.Errorf("got %v", err)
				}
				return
			case <-time.After(100 * time.Millisecond):
				c.hearOfCrash(recordAhead)
			}
		}
	})
}
