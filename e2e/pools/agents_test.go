package pools

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/renameio/v2"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/e2e/e2etest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func TestAStoppedAgentEndsItsMachineAndTheRosterEndsAKilledOne(t *testing.T) {
	t.Parallel()
	cluster, dir := nodetest.Start(t, 3), t.TempDir()
	archive, roster := cluster.Client(), filepath.Join(dir, "roster")
	site := fmt.Sprint("site-", os.Getpid()) // agents of one site and name notice each other on a host
	program, err := os.Executable()
	must(t, err)
	start := func(spool string, args ...string) *exec.Cmd {
		process := exec.CommandContext(t.Context(), program, append(args, "--site="+site, "--url="+cluster.URL(0), "--spool="+filepath.Join(dir, spool))...)
		process.Stderr = t.Output()
		must(t, process.Start())
		t.Cleanup(func() { _ = process.Wait() }) // the end of the test's context kills it
		return process
	}
	startAgent := func(name string) *exec.Cmd {
		return start(name, "agent", "--pool=cloud", "--machine="+name, "--period=1s", "--running-jobs=echo 3", "--max-running-jobs=8")
	}
	ask := func(metric, match string, from, to int64) *client.Answer {
		answer, err := archive.Query(t.Context(), client.Query{Metric: metric, Match: match, From: from, To: to, Then: "max", Across: "sum"})
		if err != nil {
			return &client.Answer{Series: []client.Series{{Observed: []float64{-1}, Upper: []float64{-1}}}}
		}
		return answer
	}
	awaitLevel := func(level float64) {
		t.Helper()
		waittest.Eventually(t, fmt.Sprint("a complete ", level), func() bool {
			to := time.Now().UnixMilli()/1000*1000 - 3000
			answer := ask("running_jobs", "", to-1000, to)
			return answer.Complete && answer.Series[0].Observed[0] == level
		})
	}
	terms := func(name string) []client.Machine {
		listing, err := archive.Machines(context.WithoutCancel(t.Context()), client.MatchMachines(name))
		must(t, err)
		return listing.Machines
	}
	list := func(names ...string) { must(t, renameio.WriteFile(roster, []byte(strings.Join(names, "\n")), 0o600)) }

	list("stopped", "killed")
	stopped, killed := startAgent("stopped"), startAgent("killed")
	start("relay", "relay", "--interval=1s", "--metric=running_jobs,min=0,max=8", "--label=rack=head", fmt.Sprint("--listen=127.0.0.1:", e2etest.FreePorts(t, 1)),
		`--pool=cloud{pool="cloud"},size=10,command=cat `+roster)
	awaitLevel(6)

	must(t, stopped.Process.Signal(syscall.SIGTERM))
	must(t, stopped.Wait())
	end := terms("stopped")[0].End
	if end == nil {
		t.Fatal("the stopped agent has not ended its machine")
	}
	awaitLevel(3)

	// An agent that starts again on the same machine takes back that this was off.
	startAgent("stopped")
	awaitLevel(6)
	if answer := ask("running_jobs", "", *end, *end+1000); answer.Complete {
		t.Errorf("the time in which only the agent was stopped is %+v", answer)
	}

	must(t, killed.Process.Kill())
	killedAt := time.Now().UnixMilli()
	waittest.Eventually(t, "a tail", func() bool { return time.Now().UnixMilli() > killedAt+3000 })
	list("stopped")
	awaitLevel(3)
	if answer := ask("running_jobs", "", killedAt+1500, killedAt+2500); answer.Complete || terms("killed")[0].End == nil {
		t.Errorf("the time in which the killed machine was listed is %+v", answer)
	}

	// Without a roster, the pool may have members of any names and labels, with all the metrics of the others.
	removedAt := time.Now().UnixMilli()
	must(t, os.Remove(roster))
	waittest.Eventually(t, "bounds for unknown members", func() bool {
		to := time.Now().UnixMilli()/1000*1000 - 3000
		jobs, cpus := ask("running_jobs", `{pool="cloud"}`, to-1000, to), ask("free_cpus", `{machine=~"new.*"}`, to-1000, to)
		return jobs.Series[0].Observed[0] == 3 && jobs.Series[0].Upper[0] == 83 && cpus.Missing > 0
	})
	startAgent("later")
	waittest.Eventually(t, "a later member", func() bool {
		return ask("running_jobs", `{machine="later"}`, removedAt, time.Now().UnixMilli()).Stored > 0
	})
	for match, isHidden := range map[string]bool{`{machine=~"stopped|new"}`: true, `{rack="own"}`: true, `{machine="later"}`: true, `{machine="stopped"}`: false} {
		if answer := ask("running_jobs", match, removedAt+1000, removedAt+2000); isHidden != (answer.Series[0].Upper[0] >= 80) {
			t.Errorf("%s gives %+v", match, answer)
		}
	}
}
