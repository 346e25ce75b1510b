package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
)

const loadSites = 48 // one for each shard

// steadyLoad writes, asks and declares through some nodes, and fails the test at any refusal or
// lost reading. Its clients never try again. The result stops it, and returns the rounds written.
func steadyLoad(o operator, nodes ...int) (stop func() int64) {
	streams := map[string]client.Stream{"jobs": {Period: client.Second}}
	federation := client.Declaration{Backdate: true}
	for i := range loadSites {
		federation.Machines = append(federation.Machines, client.Machine{Name: fmt.Sprint("m", i), Site: fmt.Sprint("s", i), Start: new(int64(newYear)), Streams: streams})
	}
	if _, err := o.cluster.Client().Declare(o.Context(), federation); err != nil {
		o.Fatal(err)
	}
	var clients []*client.Client
	for _, i := range nodes {
		c, err := client.New(client.Config{URLs: []string{o.cluster.URL(i)}, Patience: -1})
		if err != nil {
			o.Fatal(err)
		}
		o.Cleanup(c.Close)
		clients = append(clients, c)
	}
	running, cancel := context.WithCancel(context.Background())
	var loops sync.WaitGroup
	repeat := func(what string, every time.Duration, step func(c *client.Client, round int64) error) {
		loops.Go(func() {
			for round, tick := int64(0), time.Tick(every); running.Err() == nil; round++ {
				if err := step(clients[round%int64(len(clients))], round); err != nil {
					o.Errorf("%s: %v", what, err)
					return
				}
				<-tick
			}
		})
	}
	var written atomic.Int64
	repeat("writing", 5*time.Millisecond, func(c *client.Client, round int64) error {
		var w client.Write
		for _, m := range federation.Machines {
			w.Runs = append(w.Runs, client.Run{Machine: m.Name, Metric: "jobs", Seq: round + 1, Time: newYear + 1000*round, Values: []float64{1}})
		}
		result, err := c.Write(context.Background(), &w)
		if err == nil {
			err = result.Err()
		}
		if err == nil {
			written.Add(1)
		}
		return err
	})
	var shown int64
	repeat("asking", 5*time.Millisecond, func(c *client.Client, _ int64) error {
		least := max(shown, loadSites*written.Load())
		a, err := c.Query(context.Background(), client.Query{Over: "avg", Metric: "jobs", From: newYear, To: newYear + int64(client.Day), Detail: client.DetailSummary})
		if err != nil {
			return err
		}
		if shown = a.Stored; shown < least || shown > loadSites*(written.Load()+1) {
			return fmt.Errorf("%d readings are stored, after %d were saved or shown", shown, least)
		}
		return nil
	})
	repeat("declaring", 50*time.Millisecond, func(c *client.Client, round int64) error {
		m := client.Machine{Name: fmt.Sprint("new", round), Site: "s0", Streams: map[string]client.Stream{"load": {Period: client.Second}}}
		_, err := c.Declare(context.Background(), client.Declaration{Machines: []client.Machine{m}})
		return err
	})
	stop = func() int64 {
		cancel()
		loops.Wait()
		return written.Load()
	}
	o.Cleanup(func() { stop() })
	return stop
}

func (o operator) awaitMembers(what string, condition func([]client.Member) bool) {
	o.Helper()
	archive := o.cluster.Client(1)
	for deadline, tick := time.Now().Add(time.Minute), time.Tick(5*time.Millisecond); ; <-tick {
		members, err := archive.Members(o.Context())
		if err == nil && condition(members) {
			return
		}
		if time.Now().After(deadline) {
			o.Fatalf("gave up waiting until %s: %+v, %v", what, members, err)
		}
	}
}

// awaitShares waits until the nodes have just these numbers of replicas.
func (o operator) awaitShares(shares ...int) {
	o.Helper()
	o.awaitMembers(fmt.Sprint("the shares are ", shares), func(members []client.Member) bool {
		return slices.EqualFunc(members, shares, func(m client.Member, share int) bool { return m.Replicas == share && m.Moving == 0 })
	})
}

// crash stops a node without letting it say goodbye.
func (o operator) crash(i int) {
	o.cluster.Isolate(i)
	o.cluster.Stop(i)
	o.cluster.Heal()
}

func (o operator) expectStored(rounds int64) {
	o.Helper()
	a, err := o.cluster.Client(1).Query(o.Context(), client.Query{Over: "avg", Metric: "jobs", From: newYear, To: newYear + 1000*rounds})
	if err != nil || !a.Complete || a.Stored != loadSites*rounds {
		o.Fatalf("after %d rounds: %+v, %v", rounds, a, err)
	}
}

func TestGrowAndShrinkUnderLoadWithCrashes(t *testing.T) {
	o := operator{t, nodetest.Start(t, 3)}
	stop := steadyLoad(o, 1, 2)

	for range 3 {
		o.cluster.Join()
	}
	o.awaitMembers("growth is under way", func(m []client.Member) bool { return len(m) == 6 && m[3].Replicas > 4 })
	o.crash(0)
	o.cluster.Start(0)
	o.awaitShares(24, 24, 24, 24, 24, 24)

	o.expectNote(0, "node drain n4", "n4 is drained")
	o.expectNote(0, "node activate n4", "n4 is active")
	o.expectNote(0, "node remove n5 --no-wait", "n5 is leaving")
	o.expectNote(0, "node remove n6 --no-wait", "n6 is leaving")
	o.crash(4)
	o.awaitMembers("the dead node's replicas are elsewhere", func(m []client.Member) bool { return m[4].Name != "n5" || m[4].Replicas == 0 })
	o.cluster.Start(4)
	o.awaitShares(36, 36, 36, 36)
	o.cluster.Stop(4)
	o.cluster.Stop(5)
	o.expectNote(0, "node remove n4", "n4 has been removed")
	o.awaitShares(48, 48, 48)

	o.expectStored(stop())
	o.expectNote(exitFailed, "node drain n1", "add a node first")
	o.expectNote(exitFailed, "node remove n9", "no node is named")
	if out, _ := o.run(0, "", "node", "list"); strings.Count(out, "active  true   48") != 3 {
		t.Errorf("node list printed:\n%s", out)
	}
}

func TestDeadNodeIsReplacedUnderLoad(t *testing.T) {
	o := operator{t, nodetest.Start(t, 4, func(cfg *node.Config) { cfg.ReplaceAfter = 2 * time.Second })}
	stop := steadyLoad(o, 1, 2)
	o.crash(0)
	o.awaitShares(0, 48, 48, 48)
	o.awaitMembers("the voters have healed", func(m []client.Member) bool { return !m[0].Voter && m[3].Voter })
	// Every shard has three copies again, so it can lose another.
	o.crash(3)
	o.expectStored(stop())
}

// A node without a vote or a replica hears of changes last, and must not show the past meanwhile.
func TestEveryNodeListsWhatOneHasListed(t *testing.T) {
	o := operator{t, nodetest.Start(t, 4)}
	if err := o.cluster.Client(0).SetMemberState(t.Context(), "n4", "leaving"); err != nil {
		t.Fatal(err)
	}
	o.awaitShares(48, 48, 48)
	for _, i := range []int{3, 2, 0} {
		if members, err := o.cluster.Client(i).Members(t.Context()); err != nil || len(members) != 3 {
			t.Errorf("n%d lists %+v, %v", i+1, members, err)
		}
	}
}
