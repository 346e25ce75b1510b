package agent_test

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/kernelclock"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/agent"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
)

// clocks is an agent with a period of a second, in virtual time. Its clock is the test's, and the nodes' clocks lead that.
// Each reading's value is the true time at which it was taken, in seconds.
type clocks struct {
	lead time.Duration
	// nodesSynchronised and agentSynchronised are what the kernels say. The nodes are right only if they alone say so.
	nodesSynchronised, agentSynchronised bool

	t       *testing.T
	archive *client.Client
	link    feedtest.Link
	cluster *nodetest.Cluster
	dir     string
	began   int64
	paused  atomic.Int64 // for how long the agent's clocks have stood still
	agent.Linux
}

func (c *clocks) Now() agent.Moment {
	now, up := time.Now().UnixMilli(), c.truth()-c.began-c.paused.Load()/1e6
	return agent.Moment{Wall: now, Boot: "1", Up: up, Awake: up}
}

// ahead returns how far the nodes' clocks lead the agent's.
func (c *clocks) ahead() time.Duration { return c.lead + time.Duration(c.paused.Load()) }

func (c *clocks) truth() int64 {
	if c.nodesSynchronised && !c.agentSynchronised {
		return time.Now().Add(c.ahead()).UnixMilli()
	}
	return time.Now().UnixMilli()
}

func (c *clocks) play(t *testing.T, story func()) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c.cluster = nodetest.StartInMemory(t, 3, func(cfg *node.Config) {
			cfg.Now = func() time.Time { return time.Now().Add(c.ahead()) }
			cfg.KernelClock = func() kernelclock.State { return kernelclock.State{Synchronised: c.nodesSynchronised} }
		})
		c.t, c.dir, c.archive, c.link.Via, c.began = t, t.TempDir(), c.cluster.Client(), c.cluster.Transport, c.truth()
		story()
	})
}

// run starts the agent with a label, lets some steps happen, and stops it.
func (c *clocks) run(rack string, steps ...func()) {
	forwarder := feedtest.Forward(c.t, spool.Config{
		Dir: c.dir, OwnMachine: true, Kernel: "1", Labels: map[string]string{"rack": rack},
		KernelClock: func() kernelclock.State { return kernelclock.State{Boot: "1", Synchronised: c.agentSynchronised} },
	}, c.link.Client(c.t, c.cluster.URLs()))
	read := func(context.Context) (float64, error) { return float64(c.truth()) / 1000, nil }
	a := &agent.Agent{
		Machine: "n1", Period: client.Second, Host: c, Spool: forwarder.Spool, Log: feedtest.Log(c.t),
		Collectors: []agent.Collector{{Metric: "taken", Read: read}},
	}
	ctx, stop := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	running.Go(func() { a.Run(ctx) })
	for _, step := range steps {
		step()
	}
	stop()
	if running.Wait(); !c.link.Down.Load() {
		forwarder.Drained()
	}
	forwarder.Stop()
}

func lasts(seconds time.Duration) func() { return func() { time.Sleep(seconds * time.Second) } }

// errors returns by how many seconds each reading that counts is off, in order.
func (c *clocks) errors(match string) (seconds []float64) {
	held, err := c.archive.Readings(c.t.Context(), client.Selection{
		Metric: "taken", Match: match, From: c.began - 2*int64(client.Hour), To: c.truth() + int64(client.Hour),
	})
	if err != nil {
		c.t.Fatal(err)
	}
	for _, source := range held.Sources {
		for _, run := range source.Runs {
			for i, at := range run.Times {
				if !slices.ContainsFunc(source.Tails, func(tail client.Tail) bool { return tail.Retracted() && tail.From <= at && at < tail.To }) {
					seconds = append(seconds, math.Abs(run.Values[i]-float64(at)/1000))
				}
			}
		}
	}
	return seconds
}

func (c *clocks) expectRight(match string, least, most int) {
	c.t.Helper()
	errors := c.errors(match)
	for i, off := range errors {
		if off >= 1 {
			c.t.Fatalf("reading %d of %d is %.1f s off", i, len(errors), off)
		}
	}
	if len(errors) < least || len(errors) > most {
		c.t.Errorf("%d readings of %q count, not %d to %d", len(errors), match, least, most)
	}
}

func TestNodesWithWrongClocksCostAnAgentNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]*clocks{
		"they are behind":                   {lead: -4 * time.Second},
		"they are ahead":                    {lead: 2 * time.Minute},
		"both kernels claim a time service": {lead: 2 * time.Minute, nodesSynchronised: true, agentSynchronised: true},
	} {
		t.Run(name, func(t *testing.T) {
			c.play(t, func() {
				c.run("r1", lasts(70))
				c.expectRight("", 69, 70)
			})
		})
	}
}

func TestAClockThatHasDriftedIsCorrectedWithoutLosingAReading(t *testing.T) {
	t.Parallel()
	for _, lead := range []time.Duration{-1500 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(lead.String(), func(t *testing.T) {
			c := &clocks{lead: lead, nodesSynchronised: true}
			c.play(t, func() {
				c.run("r1", lasts(80))
				a, err := c.archive.Query(c.t.Context(), client.Query{Metric: "taken", Over: "count", From: c.began + 4000, To: c.truth() - 2000})
				errors := c.errors("")
				if err != nil || !a.Complete || len(errors) < 78 || errors[len(errors)-1] > 0.5 {
					c.t.Errorf("got %+v, %v, and readings that are off by %v", a, err, errors)
				}
			})
		})
	}
}

func TestAnAgentWhoseClockIsWrongGoesByTheWitnessedTime(t *testing.T) {
	t.Parallel()
	for _, lead := range []time.Duration{-time.Hour, 12 * time.Second, time.Hour} {
		t.Run(lead.String(), func(t *testing.T) {
			c := &clocks{lead: lead, nodesSynchronised: true}
			c.play(t, func() {
				c.run("r1", lasts(20))
				c.link.Down.Store(true)
				c.run("r2", lasts(20), func() { c.link.Down.Store(false) }, lasts(20))
				c.expectRight(`rack="r1"`, 19, 20)
				c.expectRight(`rack="r2"`, 39, 40)
			})
		})
	}
}

func TestWhatAWrongClockStampedBeforeTheFirstLinkDoesNotCount(t *testing.T) {
	t.Parallel()
	for _, lead := range []time.Duration{-40 * time.Second, time.Hour} {
		t.Run(lead.String(), func(t *testing.T) {
			c := &clocks{lead: lead, nodesSynchronised: true}
			c.play(t, func() {
				c.link.Down.Store(true)
				c.run("r1", lasts(10), func() { c.link.Down.Store(false) }, lasts(70))
				c.expectRight("", 20, 71)
				a, err := c.archive.Query(c.t.Context(), client.Query{Metric: "taken", Over: "count", From: c.began + 2000, To: c.began + 8000})
				if err != nil || a.Complete {
					c.t.Errorf("the time in which it ran has %+v, %v", a, err)
				}
			})
		})
	}
}

func TestAPauseOfAVirtualMachineCostsNoEarlierReading(t *testing.T) {
	c := &clocks{nodesSynchronised: true}
	c.play(t, func() {
		c.run("r1", lasts(30), func() { c.paused.Store(int64(40 * time.Second)) }, lasts(30))
		c.expectRight("", 55, 60)
	})
}
