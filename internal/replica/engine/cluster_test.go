package engine

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
)

const tick, trip = 20 * time.Millisecond, 200 * time.Microsecond

// cluster is engines with a new cluster's placement, in simulated time. Only frames take any.
type cluster struct {
	*rand.Rand
	engines    map[string]*Engine
	placements []protocol.Placement
	deaf       string // this node gets no frames
	busy       bool   // of every node
	instant    bool   // frames take no time
	frames     int
	now        time.Duration
	agenda     []event // the next is last
}

type event struct {
	at time.Duration
	do func()
}

func (c *cluster) after(delay time.Duration, do func()) {
	at := c.now + delay
	i, _ := slices.BinarySearchFunc(c.agenda, at, func(e event, at time.Duration) int { return cmp.Compare(at, e.at) })
	c.agenda = slices.Insert(c.agenda, i, event{at, do})
}

func (c *cluster) pass(span time.Duration) {
	end := c.now + span
	for last := len(c.agenda) - 1; c.agenda[last].at <= end; last = len(c.agenda) - 1 {
		next := c.agenda[last]
		c.agenda, c.now = c.agenda[:last], next.at
		next.do()
	}
	c.now = end
}

// newCluster returns just after a tick of n00, the only node whose ticks are at whole multiples of tick.
func newCluster(t testing.TB, size int) *cluster {
	c := &cluster{Rand: rand.New(rand.NewPCG(1, 1)), engines: map[string]*Engine{}}
	nodes := make([]placement.Node, size)
	for i := range nodes {
		nodes[i] = placement.Node{Name: fmt.Sprintf("n%02d", i), Zone: fmt.Sprint(i % 3)}
	}
	for _, shard := range inventory.Found("test", nodes, placement.NoHorizon).Cluster.Shards {
		p := protocol.Placement{Shard: shard.ID}
		for i, seat := range shard.Seats {
			p.Seats[i].Node = seat.Node
		}
		c.placements = append(c.placements, p)
	}
	for i, node := range nodes {
		e := c.start(t, node.Name, memfs.New())
		var keepTime func()
		keepTime = func() {
			e.Tick(0)
			c.after(tick, keepTime)
		}
		c.after(tick*time.Duration(i)/time.Duration(size), keepTime)
	}
	c.pass(50 * tick)
	for _, e := range c.engines {
		if err := e.Ready(); err != nil {
			t.Fatal(err)
		}
	}
	return c
}

func (c *cluster) start(t testing.TB, name string, disk vfs.FS) *Engine {
	const never, plenty = 1 << 30, 1 << 20
	e, err := Open(Config{
		Name: name, FS: disk, Founding: true, Random: c.Uint64, Logger: slog.New(slog.DiscardHandler),
		Go: func(job func()) { c.after(0, job) }, Revision: func() uint64 { return 0 },
		Busy: func() bool { return c.busy }, Healthy: func(string) bool { return true },
		Send: func(to string, _ bool, frame []byte) {
			if c.frames++; to != c.deaf {
				delay := trip / 2
				if c.instant {
					delay = 0
				}
				c.after(delay, func() { _, _ = c.engines[to].Receive(name, frame) })
			}
		},
		Tuning: Tuning{
			Timing: protocol.Timing{Resend: 5, Status: 12, Silence: 75, Patience: 250, FenceOut: never},
			Limits: protocol.Limits{
				OpenBytes: plenty, QueueBytes: plenty, QueueBatches: 10, Recent: 10, Barriers: 4096, BarriersAtOnce: 4,
			},
			LogBytes: plenty, HeadBytes: plenty, CheckpointEvery: never, HousekeepEvery: never,
			CopyBytesPerTick: plenty, Workers: 1, AtOnce: 1,
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	e.SetPlacement(c.placements)
	c.engines[name] = e
	return e
}

// BenchmarkBarrierFrames counts the frames that barriers add to an idle cluster's, and how long they take in
// simulated time. Every six nodes get 1,000 questions a second, of which a fifth are about 72 shards.
func BenchmarkBarrierFrames(b *testing.B) {
	const span = 48 * tick // a whole number of statuses
	for _, size := range []int{6, 24, 96} {
		for _, busy := range []bool{false, true} {
			b.Run(fmt.Sprintf("nodes=%d/busy=%v", size, busy), func(b *testing.B) {
				c := newCluster(b, size)
				c.frames, c.busy = 0, busy
				c.pass(span)
				idle, questions := c.frames, size*int(span/time.Millisecond)/6
				var waits []time.Duration // of the wide questions
				for b.Loop() {
					c.frames, waits = -idle, nil
					for i := range questions {
						c.after(time.Duration(c.Int64N(int64(span))), func() {
							if i%5 > 0 {
								c.ask(b, []int{c.IntN(len(c.placements))}, func(time.Duration) {})
							} else {
								c.ask(b, c.Perm(len(c.placements))[:72], func(d time.Duration) { waits = append(waits, d) })
							}
						})
					}
					c.pass(2 * span)
					c.frames -= idle
				}
				slices.Sort(waits)
				b.ReportMetric(float64(c.frames)/float64(questions), "frames/question")
				b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "wide-p50-ms")
				b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "wide-p99-ms")
			})
		}
	}
}

// ask runs the barriers of one question, each shard's on its first seat.
func (c *cluster) ask(t testing.TB, shards []int, done func(took time.Duration)) {
	began, left, parts := c.now, len(shards), map[string][]int{}
	var nodes []string
	for _, shard := range shards {
		node := c.placements[shard].Seats[0].Node
		if parts[node] = append(parts[node], shard); len(parts[node]) == 1 {
			nodes = append(nodes, node)
		}
	}
	for _, node := range nodes {
		c.engines[node].Barrier(parts[node], func(_ int, view View) {
			if view.Err != nil {
				t.Error(view.Err)
			}
			if left--; left == 0 {
				done(c.now - began)
			}
		})
	}
}
