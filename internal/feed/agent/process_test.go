package agent_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/feed/agent"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// TestMain lets the test program stand in for lacuna, so that there is a process to kill.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "agent" {
		os.Exit(cli.Main(context.Background(), os.Args[1:], &cli.Console{Out: os.Stdout, Err: os.Stderr}))
	}
	m.Run()
}

func TestKilledAgentLosesNothingSpooled(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	archive, dir, began := cluster.Client(), t.TempDir(), time.Now().UnixMilli()
	calls := filepath.Join(dir, "calls")
	called := func() int { text, _ := os.ReadFile(calls); return len(text) }
	// live runs the agent until it has taken some readings and a condition holds, and kills it.
	live := func(url string, done func() bool) {
		cmd := exec.Command(os.Args[0], "agent", "--url", url, "--site", "ayr", "--machine", "n1", "--label", "gpu=a100",
			"--period", "400ms", "--spool", filepath.Join(dir, "spool"), "--queue-length", "echo 3",
			"--running-jobs", fmt.Sprintf("echo >>%q; wc -l <%[1]q", calls), "--max-running-jobs", "1000")
		cmd.Stderr = t.Output()
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		defer feedtest.Kill(cmd)
		before := called()
		waittest.Eventually(t, "readings", func() bool { return called() >= before+4 && done() })
	}
	// caughtUp holds once every number up to a reading taken since it was made is accounted for.
	caughtUp := func(metric string) func() bool {
		since := time.Now().UnixMilli()
		return func() bool {
			held := feedtest.Held(t, archive, "n1", metric, began, time.Now().UnixMilli()+1000)
			return held != nil && len(held.Tails) == 1 && held.Tails[0].From > since+400 && held.Stored > 0
		}
	}
	live(cluster.URL(0), caughtUp(agent.RunningJobs))
	// The second life reaches no archive, so its readings exist only in the spool.
	for i := range 3 {
		cluster.Stop(i)
	}
	firstOffline := called() + 1
	live(cluster.URL(0), func() bool { return true })
	for i := range 3 {
		cluster.Start(i)
	}
	cluster.WaitReady()
	jobs := caughtUp(agent.RunningJobs)
	live(strings.Join(cluster.URLs(), ","), func() bool {
		if !jobs() {
			return false
		}
		// A reading is in the spool by the time that its collector is called again.
		saved := 0
		held := feedtest.Held(t, archive, "n1", agent.RunningJobs, began, time.Now().UnixMilli())
		for _, run := range held.Runs {
			for _, value := range run.Values {
				if int(value) >= firstOffline && int(value) < firstOffline+3 {
					saved++
				}
			}
			if run.Epoch != held.Runs[0].Epoch {
				t.Fatalf("a kill changed the epoch: %+v", held.Runs)
			}
		}
		return saved+int(held.AtLeast) >= 3 && saved > 0
	})

	listing, err := archive.Machines(t.Context(), `{gpu="a100"}`)
	if err != nil || len(listing.Machines) != 1 || len(listing.Machines[0].Streams) != 5 {
		t.Fatalf("got %+v, %v; want a machine with five streams", listing, err)
	}
	for metric, stream := range listing.Machines[0].Streams {
		held := feedtest.Held(t, archive, "n1", metric, began, time.Now().UnixMilli())
		bounded := metric != agent.Load && metric != agent.QueueLength
		if held.Stored == 0 || held.LimitsBroken || *stream.Min != 0 || (stream.Max != nil) != bounded {
			t.Errorf("%s is declared as %+v, and has %+v", metric, stream, held.Report)
		}
	}
}
