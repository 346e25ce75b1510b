package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// stuck is a cluster in which a wrong clock has taken machines eight minutes ahead.
type stuck struct {
	*nodetest.Cluster
	t          *testing.T
	archive    *client.Client
	start, now int64
}

const ahead = 8 * 60_000

func startStuck(t *testing.T) *stuck {
	t.Parallel()
	c := &stuck{Cluster: nodetest.Start(t, 3), t: t}
	c.archive, c.now = c.Client(), model.Floor(time.Now().UnixMilli(), 1000)
	c.start = model.Floor(c.now, model.Hour) - 3*model.Hour
	return c
}

func (c *stuck) declare(name string, period client.Duration, metrics ...string) {
	c.t.Helper()
	m := client.Machine{Name: name, Site: "ayr", Start: &c.start, Streams: map[string]client.Stream{}}
	for _, metric := range metrics {
		m.Streams[metric] = client.Stream{Period: period, Hold: period, Min: new(client.Float(0)), Max: new(client.Float(64))}
	}
	_, err := c.archive.Declare(c.t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{m}})
	must(c.t, err)
}

// take saves readings of 8, a second apart.
func (c *stuck) take(name, metric string, epoch, seq, from, to int64) {
	c.t.Helper()
	result, err := c.archive.Write(c.t.Context(), &client.Write{Runs: []client.Run{{
		Machine: name, Metric: metric, Epoch: epoch, Seq: seq, Time: from, Values: slices.Repeat([]float64{8}, int((to-from)/1000)),
	}}})
	must(c.t, err)
	must(c.t, result.Err())
}

func (c *stuck) times(name, metric string) (times []int64) {
	c.t.Helper()
	all, err := c.archive.Readings(c.t.Context(), client.Selection{Metric: metric, Match: client.MatchMachines(name), From: c.start, To: c.now + model.Hour})
	must(c.t, err)
	for _, source := range all.Sources {
		for _, run := range source.Runs {
			times = append(times, run.Times...)
		}
	}
	return times
}

func (c *stuck) terms(name string) []client.Machine {
	c.t.Helper()
	listing, err := c.archive.Machines(c.t.Context(), client.MatchMachines(name))
	must(c.t, err)
	return listing.Machines
}

// answers asks questions of each kind about a machine.
func (c *stuck) answers(name, metric string) (all []string) {
	c.t.Helper()
	for _, q := range []client.Query{{}, {Then: "max"}, {Then: "min"}, {Over: "count"}, {Over: "avg"}, {Over: "last"}} {
		for _, step := range []client.Duration{0, client.Hour, 7 * client.Minute} {
			q.Metric, q.Match, q.From, q.To, q.Step = metric, client.MatchMachines(name), c.start, c.start+5*model.Hour, step
			a, err := c.archive.Query(c.t.Context(), q)
			must(c.t, err)
			s := a.Series[0]
			all = append(all, fmt.Sprintf("%s%s %v: %+v %.6g %.6g %.6g %v", q.Then, q.Over, step, a.Counts, s.Observed, s.Lower, s.Upper, s.Stored))
		}
	}
	return all
}

func TestAResetLeavesTheAnswersOfAMachineThatWasNeverAhead(t *testing.T) {
	c := startStuck(t)
	c.declare("m1", client.Second, "jobs")
	c.take("m1", "jobs", 0, 1, c.start, c.now+ahead)
	c.answers("m1", "jobs") // which the nodes may cache
	must(t, c.archive.Call(t.Context(), http.MethodPost, "/v1/machines/reset", nil, wire.MachineReset{Name: "m1"}, nil))
	terms := c.terms("m1")
	seam := model.Ceil(*terms[1].Since, 1000)
	if seam <= c.now || seam > time.Now().UnixMilli()+1000 {
		t.Fatalf("the term ends at %d, and the reset began at %d", seam, c.now)
	}
	c.declare("twin", client.Second, "jobs")
	c.take("twin", "jobs", 0, 1, c.start, seam)
	_, err := c.archive.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{Name: "twin", Term: 2, Since: terms[1].Since}}})
	must(t, err)
	for _, name := range []string{"m1", "twin"} {
		c.take(name, "jobs", seam+1000, 1, seam+1000, seam+3000)
	}
	for round := range 2 { // the second reads files
		want := c.answers("twin", "jobs")
		for i, got := range c.answers("m1", "jobs") {
			if got != want[i] {
				t.Errorf("round %d:\n got %s\nwant %s", round, got, want[i])
			}
		}
		if got, want := c.times("m1", "jobs"), c.times("twin", "jobs"); !slices.Equal(got, want) {
			t.Errorf("round %d: %d readings are returned, want %d", round, len(got), len(want))
		}
		for i := range 3 {
			c.Stop(i)
			c.Start(i)
			c.WaitReady()
		}
	}
}

func TestAResetTakesBackThePauseThatLeadsIntoTheFuture(t *testing.T) {
	c := startStuck(t)
	c.declare("m1", client.Second, "early", "late")
	for metric, hours := range map[string]int64{"early": 1, "late": 2} {
		c.take("m1", metric, 0, 1, c.start, c.start+hours*model.Hour)
		c.take("m1", metric, 0, 1+hours*3600, c.now+ahead, c.now+ahead+1000)
	}
	for range 2 {
		must(t, c.archive.ResetMachine(t.Context(), "m1"))
	}
	if terms := c.terms("m1"); len(terms) != 2 {
		t.Errorf("two resets leave the terms %+v", terms)
	}
	for metric, hours := range map[string]int64{"early": 1, "late": 2} {
		a, err := c.archive.Query(t.Context(), client.Query{Metric: metric, From: c.start, To: c.start + 3*model.Hour, Step: client.Hour})
		if must(t, err); a.Stored != hours*3600 || a.Series[0].Lower[0] != 8 || a.Series[0].Upper[1] < 8 || a.Series[0].Upper[2] < 8 {
			t.Errorf("%s: got %+v", metric, a)
		}
	}
	c.take("m1", "late", 0, 7201, c.start+2*model.Hour, c.now) // the true readings of that time
}

func TestResetsLoseNothingOfAProducerThatRunsOn(t *testing.T) {
	c := startStuck(t)
	c.declare("m1", client.Millisecond, "live", "stuck")
	var saved []int64
	var group sync.WaitGroup
	done := make(chan struct{})
	// The producer's node may learn of a reset only from the replicas.
	c.Cut(0, 2)
	producer := c.Client(2)
	group.Go(func() {
		for last := int64(0); ; {
			select {
			case <-done:
				return
			default:
			}
			last = max(last+1, time.Now().UnixMilli())
			run := client.Run{Machine: "m1", Metric: "live", Seq: int64(len(saved) + 1), Time: last, Values: []float64{8}}
			if result, err := producer.Write(t.Context(), &client.Write{Runs: []client.Run{run}}); err != nil || result.Saved != 1 {
				t.Errorf("reading %d: %+v, %v", run.Seq, result, err)
				return
			}
			saved = append(saved, last)
		}
	})
	const resets = 20
	for range resets {
		c.take("m1", "stuck", c.now+ahead, 1, c.now+ahead, c.now+ahead+1000)
		must(t, c.Client(1).ResetMachine(t.Context(), "m1"))
		terms := c.terms("m1") // the next reset would replace one that has not begun
		waittest.Eventually(t, "the term begins", func() bool { return time.Now().UnixMilli() > *terms[len(terms)-1].Since })
	}
	close(done)
	group.Wait()
	if got := c.times("m1", "live"); !slices.Equal(got, saved) || len(c.terms("m1")) != resets+1 || len(c.times("m1", "stuck")) > 0 {
		t.Errorf("%d of %d readings are left, in %d terms", len(got), len(saved), len(c.terms("m1")))
	}
}

func TestARepeatedResetChangesNothingWhileTheLastSlotOfTheCutTermRuns(t *testing.T) {
	c := startStuck(t)
	c.declare("m1", 2*client.Minute, "jobs")
	c.take("m1", "jobs", 0, 1, c.now, c.now+1000)
	c.take("m1", "jobs", 0, 2, c.now+ahead, c.now+ahead+1000)
	for range 3 {
		must(t, c.archive.ResetMachine(t.Context(), "m1"))
	}
	if terms, times := c.terms("m1"), c.times("m1", "jobs"); len(terms) != 2 || !slices.Equal(times, []int64{c.now}) {
		t.Errorf("three resets leave %d terms, and readings at %v", len(terms), times)
	}
}
