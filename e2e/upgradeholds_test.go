package e2e

import (
	"fmt"
	"os"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/localcluster"
)

// At each step, a producer that states no hold writes at its old pace through every node, and every node is asked.
// The earlier program's agent and relay shorten their holds before the upgrade and after it.
func TestShortenedHoldsThroughAnUpgradeFromAnEarlierProgram(t *testing.T) {
	earlier := needProgram(t, thirdProgram)
	cluster, err := localcluster.Start(localcluster.Config{Program: earlier, Nodes: 3, Dir: t.TempDir()})
	must(t, err)
	t.Cleanup(func() { must(t, cluster.Stop()) })
	must(t, cluster.WaitReady(t.Context()))
	u := &upgrade{Cluster: cluster, t: t}
	archive := u.client()
	fed, stopFeeds := newFeeds(t, t.TempDir(), u.URLs()), func() {}
	latest := func(machine, metric string) client.Stream {
		listing, err := archive.Machines(t.Context(), client.MatchMachines(machine))
		if err != nil || len(listing.Machines) == 0 {
			return client.Stream{}
		}
		return listing.Machines[len(listing.Machines)-1].Streams[metric]
	}
	feedAt := func(pace client.Duration) {
		stopFeeds()
		fed.pace = pace.String()
		stopFeeds = fed.start(earlier)
		waittest.Eventually(t, fmt.Sprint("both go by ", pace), func() bool {
			fed.take(1)
			return latest("a1", "running_jobs").Hold == pace && latest("e1", "relayed").Hold == pace*3/2
		})
	}
	wantRequired := func(when string) {
		for machine, metric := range map[string]string{"a1": "running_jobs", "e1": "relayed"} {
			if s := latest(machine, metric); s.FormerHold <= s.Hold || s.RequireHold == nil {
				t.Errorf("%s, %s has %+v", when, machine, s)
			}
		}
	}
	feedAt(2 * client.Second)
	feedAt(client.Second)

	plain, stating := newCutHold(t, archive, "plain", client.Minute), newCutHold(t, archive, "stating", client.Minute)
	must(t, stating.write(0, 1, client.Minute, 0, 4, 8))
	var seq int64
	writeAndAsk := func(when string) {
		for _, url := range u.URLs() {
			one, err := client.New(client.Config{URLs: []string{url}})
			must(t, err)
			defer one.Close()
			// Each reading begins an epoch, far from the last, so that no earlier doubt covers it.
			plain.archive, stating.archive, seq = one, one, seq+1
			must(t, plain.write(40*seq, 1, 0, 40*seq, 40*seq+4))
			for i := int64(1); i <= seq; i++ {
				if a := plain.ask(40*i, 40*i+4, 4); a.Complete || a.Series[0].Upper[0] != 8 {
					t.Errorf("%s, %s has a false pause: %+v", when, url, a)
				}
			}
			if a := stating.ask(0, 8, 8); !a.Complete || a.Series[0].Observed[0] != 2 {
				t.Errorf("%s, %s has lost a true pause: %+v", when, url, a)
			}
		}
	}
	self, err := os.Executable()
	must(t, err)
	for i, step := range []struct {
		node    int
		program string
	}{{0, self}, {1, self}, {0, earlier}, {2, self}, {0, self}} {
		u.restart(u.Nodes[step.node], step.program)
		must(t, u.WaitReady(t.Context()))
		if i == 4 {
			waittest.Eventually(t, "the upgrade has ended", func() bool {
				c, err := archive.CurrentCluster(t.Context())
				return err == nil && c.Corrections
			})
		}
		writeAndAsk(fmt.Sprint("after step ", i))
	}
	wantRequired("after the upgrade")
	feedAt(client.Second / 2)
	wantRequired("in a later term")
}
