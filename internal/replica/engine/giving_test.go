package engine

import (
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/model"
)

// holdOnTwo gives n01 and n02 some floats in each of four shards.
func (c *cluster) holdOnTwo(t *testing.T, source model.SourceID, inFiles bool) (bytes int64) {
	f := model.Fact{Source: source, Period: 1000, Step: 1000, Seq: 1, Values: make([]float64, 5000)}
	for i := range f.Values {
		f.Values[i] = c.Float64()
	}
	for shard := range 4 {
		for _, node := range []string{"n01", "n02"} {
			st := c.engines[node].Store(shard)
			st.Apply([]model.Fact{f})
			if !inFiles {
				continue
			}
			if err := st.Flush(); err != nil {
				t.Fatal(err)
			}
		}
	}
	return 4 * 8 * int64(f.Len())
}

// wipe starts n00 again on an empty disk.
func (c *cluster) wipe(t *testing.T) *Engine {
	c.engines["n00"].Stop()
	return c.restart(t, "n00", memfs.New())
}

func (c *cluster) restart(t *testing.T, name string, disk vfs.FS) *Engine {
	e := c.start(t, name, disk)
	var keepTime func()
	keepTime = func() {
		e.Tick(0)
		c.after(tick, keepTime)
	}
	keepTime()
	return e
}

func (c *cluster) ticksUntilReady(t *testing.T, e *Engine) (ticks int64) {
	for ; e.Ready() != nil; ticks++ {
		if ticks > 1000 {
			t.Fatal(e.Ready())
		}
		c.pass(tick)
	}
	return ticks
}

func TestAStartFetchesEachFactOnce(t *testing.T) {
	c := newCluster(t, 3)
	bytes, e := c.holdOnTwo(t, 1, false), c.wipe(t)
	c.ticksUntilReady(t, e)
	if pulled := e.Counters.PulledBytes.Load(); pulled < bytes*3/4 || pulled > bytes*5/4 {
		t.Errorf("it has pulled %d bytes for %d", pulled, bytes)
	}
}

func TestAStartDoesNotWaitOutARequestThatAPeersCrashHasLost(t *testing.T) {
	c := newCluster(t, 3)
	c.engines["n00"].Stop()
	e := c.restart(t, "n00", c.engines["n00"].cfg.FS)
	isAsked := func(p *pull) bool { return p.node == "n01" && p.state == pullAsked }
	for e.find(0) == nil || !slices.ContainsFunc(e.find(0).pulls, isAsked) {
		c.pass(trip / 4)
	}
	c.engines["n01"].Stop()
	c.pass(tick)
	c.restart(t, "n01", c.engines["n01"].cfg.FS)
	if ticks := c.ticksUntilReady(t, e); ticks > int64(e.cfg.Silence)/3 {
		t.Errorf("the start went on for %d ticks", ticks)
	}
}

func TestFilesAreGivenAtTheGiversPace(t *testing.T) {
	const perTick = 1000
	c := newCluster(t, 3)
	c.engines["n01"].PaceGiving(perTick)
	c.engines["n02"].PaceGiving(perTick)
	file := c.holdOnTwo(t, 1, true) / 4
	if ticks := c.ticksUntilReady(t, c.wipe(t)); ticks < file/perTick*3/4 || ticks > 4*file/perTick {
		t.Errorf("four files of %d bytes took %d ticks", file, ticks)
	}
}

func TestMergesWaitForAPeerThatCatchesUp(t *testing.T) {
	c := newCluster(t, 3)
	c.holdOnTwo(t, 1, true)
	c.holdOnTwo(t, 2, true)
	c.ticksUntilReady(t, c.wipe(t))
	giver := c.engines["n01"]
	giver.housekeeping.kick()
	for _, want := range []int{2, 1} {
		c.pass(60 * tick)
		for _, e := range []*Engine{giver, c.engines["n00"]} {
			if files, _ := e.Store(0).Usage(); files != want {
				t.Errorf("%s has %d files, not %d", e.cfg.Name, files, want)
			}
		}
	}
}
