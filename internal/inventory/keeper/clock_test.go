package keeper

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/inventory/steady"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestTheLogTellsALongStopFromAJumpWhileRunning(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		file, err := os.Create(filepath.Join(t.TempDir(), "log"))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = file.Close() })
		logged := func(message string) bool {
			text, err := os.ReadFile(file.Name())
			return err == nil && strings.Contains(string(text), `msg="`+message)
		}
		var ahead atomic.Int64
		c := formed(t, 3, func(cfg *Config) {
			cfg.Logger = slog.New(slog.NewTextHandler(file, nil))
			cfg.Now = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
		})
		names := c.running()
		for _, name := range names {
			c.await("the time is recorded", func() bool { _, err := os.Stat(c.node(name).clockPath()); return err == nil })
		}
		for _, name := range names {
			c.kill(name)
		}
		ahead.Add(int64(time.Hour))
		for _, name := range names {
			c.start(name)
		}
		for _, name := range names {
			c.await("the time is settled", func() bool { return c.node(name).ClockTrouble() == nil })
		}
		if logged("the clocks have jumped") {
			t.Fatal("a stop of an hour was called a jump")
		}
		c.await("the stop is logged", func() bool { return logged("all nodes were stopped") })
		ahead.Add(int64(time.Hour))
		c.await("the jump is logged", func() bool { return logged("the clocks have jumped") })
	})
}

func TestOutagesThatAddUpToADayAreWarnedOf(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, func(cfg *Config) { cfg.Retention = 7 * 24 * time.Hour })
		names, first := c.running(), map[string]*Keeper{}
		for _, name := range names {
			first[name] = c.node(name).Keeper
			c.kill(name)
		}
		saved := steady.State{Basis: steady.Checked, Time: steady.Micros(time.Now().UnixMicro()),
			Lag: steady.Of(5*time.Hour + 30*time.Second), MadeUp: steady.Of(20 * time.Hour)}
		for _, name := range names {
			if err := writeSealed(first[name].cfg.FS, first[name].clockPath(), clockFile{Format: clockFormat, State: saved}); err != nil {
				t.Fatal(err)
			}
			c.start(name)
		}
		c.await("the lag is warned of", func() bool {
			return strings.Contains(strings.Join(c.node(names[0]).Warnings(), "\n"), "expiry is held back by 5h")
		})
	})
}

func TestNothingBeginsInTheTimeThatSmallStepsBringAgain(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		var behind atomic.Int64
		c := formed(t, 3, func(cfg *Config) {
			cfg.Now = func() time.Time { return time.Now().Add(-time.Duration(behind.Load())) }
		})
		for i, name := range c.running() {
			n := c.node(name)
			c.await("nothing holds declarations up", func() bool { return n.repeating() == nil && n.doubt() == nil })
			shown := n.now()
			behind.Add(int64(900 * time.Millisecond))
			for _, other := range c.running() {
				c.node(other).reachHealthy(t.Context())
			}
			d := declaration(fmt.Sprint("m", i))
			d.Machines[0].Streams = map[string]wire.Stream{"load": {Period: wire.Duration(1)}}
			if _, err := n.Declare(t.Context(), d); err != nil {
				t.Fatal(err)
			}
			if source, _ := n.Current().Source(d.Machines[0].Name, "load"); source.Start < shown {
				t.Errorf("it begins %d ms before a time that was shown", shown-source.Start)
			}
		}
	})
}

// stuckClockFile fails the writes of the clock's file while it is stuck.
type stuckClockFile struct {
	vfs.FS
	stuck *atomic.Bool
}

func (d stuckClockFile) Create(name string) (vfs.File, error) {
	if d.stuck.Load() && strings.HasPrefix(filepath.Base(name), "clock") {
		return nil, syscall.ENOSPC
	}
	return d.FS.Create(name)
}

func TestNoTimeIsAnsweredBeforeSomeNodeHasRecordedIt(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		stuck := map[string]*atomic.Bool{"n1": {}, "n2": {}, "n3": {}}
		c := formed(t, 3, func(cfg *Config) { cfg.FS = stuckClockFile{vfs.OS, stuck[cfg.Name]} })
		n := c.node("n1")
		present := func() error { return n.Recorded(t.Context(), wire.MaxTime) }
		c.await("the time is recorded", func() bool { return present() == nil })
		before := n.now()
		for _, disk := range stuck {
			disk.Store(true)
		}
		c.await("the present is refused", func() bool { return wire.HasCode(present(), wire.CodeUnavailable) })
		if err := n.Recorded(t.Context(), before); err != nil {
			t.Errorf("time that is recorded: %v", err)
		}
		stuck["n3"].Store(false)
		c.await("another node's record will do", func() bool { return present() == nil })
	})
}

// slowClockFile makes each write of the clock's file take longer.
type slowClockFile struct {
	vfs.FS
	delay *atomic.Int64
}

func (d slowClockFile) Create(name string) (vfs.File, error) {
	if strings.HasPrefix(filepath.Base(name), "clock") {
		time.Sleep(time.Duration(d.delay.Load()))
	}
	return d.FS.Create(name)
}

func TestDisksThatTurnSlowFailNoQuestion(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		var delay atomic.Int64
		c := formed(t, 3, func(cfg *Config) { cfg.FS = slowClockFile{vfs.OS, &delay} })
		n := c.node("n1")
		c.await("the time is recorded", func() bool { return n.doubt() == nil && n.recorded() > n.now() })
		delay.Store(int64(4 * time.Second))
		c.await("the leases have run out", func() bool { return n.recorded() < n.now() })
		if err := n.Recorded(t.Context(), wire.MaxTime); err != nil {
			t.Error(err)
		}
	})
}

// killAndEditClock stops a node once it knows the time, and changes its record.
func (c *cluster) killAndEditClock(name string, edit func(*clockFile)) {
	c.t.Helper()
	n := c.node(name)
	c.await("the time is known", func() bool { return n.doubt() == nil })
	c.kill(name)
	var file clockFile
	err := readSealed(vfs.OS, n.clockPath(), &file)
	edit(&file)
	if err := errors.Join(err, writeSealed(vfs.OS, n.clockPath(), file)); err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) compareClocks() {
	for _, name := range c.running() {
		for _, other := range c.others(name) {
			c.await("the clocks are compared", func() bool { return c.node(name).SyncWith(c.t.Context(), other) == nil })
		}
	}
}

func TestALongStopIsBelievedAtOnceUnlessEveryMachineRebooted(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		for rebooted, believed := range map[int]bool{0: true, 2: true, 3: false} {
			c := formed(t, 3, nil)
			c.compareClocks()
			names := c.running()
			for i, name := range names {
				c.killAndEditClock(name, func(f *clockFile) {
					// The wait after ten years outlasts any test.
					f.State = steady.State{Basis: steady.Checked, Time: f.Time - steady.Of(10*365*24*time.Hour)}
					if i < rebooted {
						f.Booted = f.Time - steady.Of(time.Hour)
					}
				})
			}
			for _, name := range names {
				c.start(name)
			}
			c.compareClocks()
			c.compareClocks()
			for _, name := range names {
				if _, err := c.node(name).Time(); (err == nil) != believed {
					t.Errorf("after %d reboots, %s says: %v", rebooted, name, err)
				}
			}
		}
	})
}

func TestALongLeaseEndsBesideAPeerThatOutlivedTheCrash(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		c.compareClocks()
		c.killAndEditClock("n1", func(f *clockFile) { f.Leased += steady.Of(time.Hour) })
		n := c.start("n1")
		c.await("a machine may begin", func() bool { return n.doubt() == nil && n.repeating() == nil })
	})
}

func TestAFreezeInAWriteIsNoSlowDisk(t *testing.T) {
	var record clockRecord
	record.noteWrite(1)
	if record.slow != 0 {
		t.Errorf("one tick counts as %v", record.slow)
	}
	record.noteWrite(2)
	if record.slow != 3*checkRecordEvery {
		t.Errorf("two ticks count as %v", record.slow)
	}
}
