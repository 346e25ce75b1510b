package agent_test

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/feed/agent"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func TestTwinsHaveOneSiteAndName(t *testing.T) {
	show := func(site, machine string) *agent.Presence {
		p, err := agent.ShowPresence(site, machine)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = p.Close() })
		return p
	}
	name := t.TempDir()
	first, second := show("ayr", name), show("ayr", name)
	if !first.HasTwin() || !second.HasTwin() || show("troon", name).HasTwin() || show("ayr", name+"2").HasTwin() {
		t.Error("twins are not told from others")
	}
	if first.Close() != nil || second.HasTwin() {
		t.Error("an agent that has ended is still a twin")
	}
}

func TestTwoAgentsOnOneMachineDoNotCountItTwice(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	archive, name, began := cluster.Client(), t.TempDir(), time.Now().UnixMilli()
	ctx, stop := context.WithCancel(t.Context())
	var agents sync.WaitGroup
	defer agents.Wait()
	defer stop()
	for range 2 {
		args := []string{
			"agent", "--url", cluster.URL(0), "--site", "ayr", "--machine", name, "--period", "400ms",
			"--spool", t.TempDir(), "--running-jobs", "echo 8", "--max-running-jobs", "64",
		}
		agents.Go(func() { cli.Main(ctx, args, &cli.Console{Out: io.Discard, Err: t.Output()}) })
	}
	waittest.Eventually(t, "a machine that may be a double", func() bool {
		listing, err := archive.Machines(ctx, `{maybe_double="true"}`)
		return err == nil && len(listing.Machines) > 0
	})
	found := time.Now().UnixMilli() + 400
	q := client.Query{Metric: agent.RunningJobs, Over: "max", From: found, To: found + 60_000}
	waittest.Eventually(t, "later readings", func() bool {
		a, err := archive.Query(ctx, q)
		return err == nil && a.Stored >= 3
	})
	q.From, q.To = began, time.Now().UnixMilli()
	if a, err := archive.Query(ctx, q); err != nil || a.Complete || a.Series[0].Observed[0] != 8 {
		t.Errorf("got %+v, %v", a, err)
	}
}
