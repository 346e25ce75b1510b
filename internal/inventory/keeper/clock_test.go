package keeper

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory/steady"
)

func TestTheLogTellsALongStopFromAJumpWhileRunning(t *testing.T) {
	t.Parallel()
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
}

func TestOutagesThatAddUpToADayAreWarnedOf(t *testing.T) {
	t.Parallel()
	c := formed(t, 3, func(cfg *Config) { cfg.Retention = 7 * 24 * time.Hour })
	names, first := c.running(), map[string]*Keeper{}
	for _, name := range names {
		first[name] = c.node(name).Keeper
		c.kill(name)
	}
	saved := steady.State{Basis: steady.Checked, Time: steady.Micros(time.Now().UnixMicro()),
		Lag: steady.Of(5*time.Hour + 30*time.Second), MadeUp: steady.Of(20 * time.Hour)}
	for _, name := range names {
		if err := writeSealed(first[name].cfg.FS, first[name].clockPath(), clockFile{clockFormat, saved}); err != nil {
			t.Fatal(err)
		}
		c.start(name)
	}
	c.await("the lag is warned of", func() bool {
		return strings.Contains(strings.Join(c.node(names[0]).Warnings(), "\n"), "expiry is held back by 5h")
	})
}
