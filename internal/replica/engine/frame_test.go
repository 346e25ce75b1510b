package engine

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
	"github.com/lacuna-archive/lacuna/model"
)

// trio is three engines on a perfect network, run one job at a time.
type trio struct {
	engines map[string]*Engine
	jobs    []func()
	heard   [][]byte // by a, from b
}

func (c *trio) pass(ticks int) {
	for range ticks {
		for _, name := range []string{"a", "b", "c"} {
			c.engines[name].Tick(0)
		}
		for job := pop(&c.jobs); job != nil; job = pop(&c.jobs) {
			job()
		}
	}
}

func newTrio(t testing.TB) *trio {
	c, random := &trio{engines: map[string]*Engine{}}, rand.New(rand.NewPCG(1, 1))
	spawn := func(job func()) { c.jobs = append(c.jobs, job) }
	for _, name := range []string{"a", "b", "c"} {
		e, err := Open(Config{
			Name: name, FS: memfs.New(), Founding: true, Go: spawn, Random: random.Uint64,
			Revision: func() uint64 { return 0 }, Logger: slog.New(slog.DiscardHandler),
			Healthy: func(string) bool { return true },
			Send: func(to string, _ bool, frame []byte) {
				if name == "b" && to == "a" {
					c.heard = append(c.heard, frame)
				}
				spawn(func() { _, _ = c.engines[to].Receive(name, frame) })
			},
			Tuning: Tuning{
				Timing: protocol.Timing{Resend: 1, Status: 1, Silence: 5, Patience: 5, FenceOut: 100},
				Limits: protocol.Limits{
					OpenBytes:      1 << 20,
					QueueBytes:     1 << 20,
					QueueBatches:   10,
					Recent:         10,
					Barriers:       10,
					BarriersAtOnce: 10,
				},
				LogBytes:         1 << 20,
				HeadBytes:        1 << 20,
				CheckpointEvery:  100,
				HousekeepEvery:   100,
				CopyBytesPerTick: 1 << 20,
				Workers:          1,
				AtOnce:           1,
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		e.SetPlacement([]protocol.Placement{{Seats: [3]protocol.Seat{{Node: "a"}, {Node: "b"}, {Node: "c"}}}})
		c.engines[name] = e
	}
	c.pass(5)
	if err := c.engines["a"].Ready(); err != nil {
		t.Fatal(err)
	}
	return c
}

// FuzzReceive shows that no frame makes a serving engine panic or spin.
func FuzzReceive(f *testing.F) {
	c := newTrio(f)
	facts := []model.Fact{{Period: 10, Seq: 1, Step: 10, Values: []float64{1, 2}}}
	c.engines["b"].Write(0, facts, codec.AppendFacts(nil, facts), false, func([]error, uint64) {})
	c.engines["a"].Barrier([]int{0}, func(int, View) {})
	c.pass(1)
	for _, frame := range c.heard {
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		c := newTrio(t)
		if _, err := c.engines["a"].Receive("b", frame); err == nil && frame[0] != frameVersion {
			t.Fatal("a frame of another version was taken")
		}
		c.pass(3)
	})
}
