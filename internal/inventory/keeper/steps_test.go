package keeper

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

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
}

func TestOneClockOfThreeConfirmsNoTime(t *testing.T) {
	t.Parallel()
	c, ahead := withClocks(t)
	c.kill("n3")
	n := c.node("n1")
	c.await("n3 is missed", func() bool { return !n.peers.Healthy("n3") })
	ahead[0].Store(int64(24 * time.Hour))
	if err := n.ConfirmClock(t.Context(), time.Now().UnixMilli()+model.Day); !wire.HasCode(err, wire.CodeConflict) {
		t.Errorf("got %v", err)
	}
}

func TestAStopRecordsHowFarTheTimeHadCome(t *testing.T) {
	t.Parallel()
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
	setClocks(50 * time.Second) // too little for the next regular record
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
}
