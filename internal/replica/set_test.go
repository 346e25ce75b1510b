package replica

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/model"
)

type fixedInventory struct{}

func (fixedInventory) Durable() uint64                        { return 1 }
func (fixedInventory) SyncWith(context.Context, string) error { return nil }

// trio is three nodes on real sockets and files.
type trio struct {
	t          testing.TB
	configs    [3]Config
	nodes      [3]*Set
	placements []Placement
}

func newTrio(t testing.TB, shards int) *trio {
	c := &trio{t: t}
	addresses := map[string]string{}
	var seats [3]Seat
	for i := range c.configs {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		name := fmt.Sprint("n", i)
		transport := peer.New(peer.Config{Name: name, Listener: listener})
		t.Cleanup(func() { transport.Close() })
		c.configs[i] = Config{Name: name, Dir: t.TempDir(), Transport: transport, Inventory: fixedInventory{}, Founding: true}
		addresses[name], seats[i].Node = listener.Addr().String(), name
	}
	for shard := range shards {
		c.placements = append(c.placements, Placement{Shard: shard, Seats: seats})
	}
	for i, cfg := range c.configs {
		cfg.Transport.SetPeers(addresses)
		c.start(i)
	}
	c.awaitReady(0, 1, 2)
	return c
}

func (c *trio) start(i int) {
	n, err := Open(c.configs[i])
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { n.Close() })
	n.SetPlacement(c.placements)
	c.nodes[i] = n
}

func (c *trio) awaitReady(nodes ...int) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), 30*time.Second)
	defer cancel()
	for _, i := range nodes {
		for c.nodes[i].Ready() != nil {
			if sleep.For(ctx, time.Millisecond) != nil {
				c.t.Fatal(c.nodes[i].Ready())
			}
		}
	}
}

func run(machine int, seq int64, values ...float64) model.Fact {
	return model.Fact{
		Source: model.NewSourceID(1, uint32(machine)),
		Period: 1000,
		Seq:    seq,
		Time:   seq * 1000,
		Step:   1000,
		Values: values,
	}
}

func (c *trio) write(node int, facts ...model.Fact) []error {
	verdicts, _ := c.nodes[node].Write(c.t.Context(), peer.Live, []ShardFacts{{0, facts}})
	return verdicts[0]
}

func (c *trio) save(node int, facts ...model.Fact) {
	c.t.Helper()
	if err := errors.Join(c.write(node, facts...)...); err != nil {
		c.t.Fatal(err)
	}
}

func (c *trio) expect(node, machine int, want int64) {
	c.t.Helper()
	reader, err := c.nodes[node].Barrier(c.t.Context(), []int{0})[0].Read(
		[]model.SourceID{run(machine, 1).Source},
		model.Always,
	)
	if err != nil {
		c.t.Fatal(err)
	}
	defer reader.Close()
	if got, err := reader.Count(0, model.Always); err != nil || got != want {
		c.t.Fatalf("node %d counts %d readings, not %d; %v", node, got, want, err)
	}
}

func TestWritesSurviveAStopAWipeAndARestartOfAll(t *testing.T) {
	c := newTrio(t, 4)
	c.save(0, run(1, 1, 5, 6))
	c.expect(2, 1, 2)

	c.nodes[0].Close()
	c.save(1, run(1, 3, 7))
	c.expect(2, 1, 3)

	c.configs[0].Dir, c.configs[0].Founding = t.TempDir(), false
	c.start(0)
	c.awaitReady(0)
	c.expect(0, 1, 3)

	for _, n := range c.nodes {
		n.Close()
	}
	for i := range c.nodes {
		segments, _ := filepath.Glob(filepath.Join(c.configs[i].Dir, "log", "*.log"))
		if data, err := os.ReadFile(segments[0]); err != nil || len(segments) > 1 || len(data) > 500 {
			t.Errorf("a clean stop left %d bytes in %v; %v", len(data), segments, err)
		}
		c.start(i)
	}
	c.awaitReady(0, 1, 2)
	for i := range c.nodes {
		c.expect(i, 1, 3)
	}
}

func TestEachFactGetsItsOwnVerdict(t *testing.T) {
	c := newTrio(t, 1)
	facts := []model.Fact{run(1, 1, 5), run(1, 1, 6), run(1, 1, 5)}
	for seq := range int64(2000) {
		facts = append(facts, run(2, seq+1, 1))
	}
	for i, err := range c.write(0, facts...) {
		if _, conflict := errors.AsType[*model.Conflict](err); conflict != (i == 1) || !conflict && err != nil {
			t.Fatalf("fact %d: %v", i, err)
		}
	}
	c.expect(1, 2, 2000)
	verdicts, _ := c.nodes[0].Write(t.Context(), peer.Live, []ShardFacts{{7, facts[:1]}})
	if err := verdicts[0][0]; !errors.Is(err, ErrUnavailable) {
		t.Fatalf("a shard that is not here: %v", err)
	}
}

func TestOneOfThreeRivalsWins(t *testing.T) {
	c := newTrio(t, 1)
	for machine := range 5 {
		var wins atomic.Int64
		var group sync.WaitGroup
		for node := range c.nodes {
			group.Go(func() {
				err := ErrUnavailable
				for errors.Is(err, ErrUnavailable) {
					err = c.write(node, run(machine, 1, float64(node)))[0]
				}
				if err == nil {
					wins.Add(1)
				}
			})
		}
		if group.Wait(); wins.Load() != 1 {
			t.Fatalf("%d rivals were saved", wins.Load())
		}
		c.expect(0, machine, 1)
	}
}

// BenchmarkWrite drives three replicas in one process with 16 producers.
func BenchmarkWrite(b *testing.B) {
	for _, load := range []struct {
		name               string
		lane               peer.Lane
		machines, readings int
	}{{"live", peer.Live, 256, 1}, {"backlog", peer.Bulk, 128, 240}} {
		b.Run(load.name, func(b *testing.B) {
			const shards, producers, shardsAtOnce = 48, 16, 12
			c := newTrio(b, shards)
			values := make([]float64, load.readings)
			for i := range values {
				values[i] = float64(i / 5 % 7)
			}
			var next atomic.Int64
			var group sync.WaitGroup
			b.ResetTimer()
			for p := range producers {
				group.Go(func() {
					for seq := int64(1); next.Add(1) <= int64(b.N); seq += int64(load.readings) {
						writes := make([]ShardFacts, shardsAtOnce)
						for i := range writes {
							writes[i] = ShardFacts{(p*shardsAtOnce + i) % shards, make([]model.Fact, load.machines)}
							for m := range writes[i].Facts {
								writes[i].Facts[m] = run(p*load.machines+m, seq, values...)
							}
						}
						all, _ := c.nodes[p%3].Write(b.Context(), load.lane, writes)
						for _, verdicts := range all {
							if verdicts[0] != nil {
								b.Error(verdicts[0])
							}
						}
					}
				})
			}
			group.Wait()
			b.ReportMetric(float64(b.N*shardsAtOnce*load.machines*load.readings)/b.Elapsed().Seconds(), "readings/s")
		})
	}
}

func BenchmarkBarrier(b *testing.B) {
	for _, count := range []int{1, 48} {
		b.Run(fmt.Sprint(count, "-shards"), func(b *testing.B) {
			c := newTrio(b, count)
			var shards []int
			for _, p := range c.placements {
				shards = append(shards, p.Shard)
			}
			for b.Loop() {
				if err := c.nodes[0].Barrier(b.Context(), shards)[0].Err; err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
