package check_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/lab/check/drive"
	"github.com/lacuna-archive/lacuna/internal/lab/check/judge"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/lab/ports"
	"github.com/lacuna-archive/lacuna/internal/node"
)

// command runs lacuna with some arguments until stop is called, or the test ends.
func command(t *testing.T, log io.Writer, args ...string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { cli.Main(ctx, args, &cli.Console{Out: t.Output(), Err: log}) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

func freeAddress(t *testing.T) string {
	reserved, err := ports.Reserve(1)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reserved.Close() })
	return reserved.Address(0)
}

// The agent and the relay are stopped for a while, though their machines go on.
func TestAgentsRelaysAndRestoresTellWhatTheMachinesDid(t *testing.T) {
	cluster := nodetest.Start(t, 3, func(c *node.Config) { c.Retention = 6 * day })
	spare := nodetest.Start(t, 3)
	folder, urls, relayAddress := t.TempDir(), strings.Join(cluster.URLs(), ","), freeAddress(t)
	log := filepath.Join(folder, "taken.log")
	logFile, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { logFile.Close() })
	agentLog := io.MultiWriter(logFile, t.Output())
	const period = 400 * time.Millisecond
	startFeeds := func() (stop func()) {
		stopAgent := command(t, agentLog, "agent", "--url", urls, "--site", "ayr", "--machine", "a1",
			"--period", period.String(), "--spool", filepath.Join(folder, "agent"),
			"--running-jobs", fmt.Sprintf("date +%%s%%3N | tee -a %q", log))
		stopRelay := command(t, t.Output(), "relay", "--url", urls, "--site", "ayr", "--listen", relayAddress,
			"--interval", "1s", "--spool", filepath.Join(folder, "relay"), "--metric", drive.RelayMetric)
		return func() { stopAgent(); stopRelay() }
	}
	awaitTicks := func(n int) {
		lines := func() int {
			text, _ := os.ReadFile(log)
			return bytes.Count(text, []byte("\n")) - bytes.Count(text, []byte(" level="))
		}
		want := lines() + n
		waittest.Eventually(t, "the agent's ticks", func() bool { return lines() >= want })
	}
	stopFeeds := startFeeds()
	awaitTicks(3)

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var out bytes.Buffer
	done := make(chan error, 1)
	go func() {
		done <- drive.Run(ctx, drive.Config{
			Client: client.Config{URLs: cluster.URLs()}, Names: []string{"n1", "n2", "n3"},
			Sites: 12, Rate: 60, Settle: time.Minute,
			Agents: map[string]string{"a1": log}, Relay: "http://" + relayAddress + "/api/v1/write",
			RestoreTo: &client.Config{URLs: spare.URLs()},
		}, &out)
	}()
	awaitTicks(10)
	stopFeeds()
	stopped := time.Now()
	appendLine(t, log, fmt.Sprint("killed ", stopped.UnixMilli()))
	waittest.Eventually(t, "slots to pass", func() bool { return time.Since(stopped) > 3*period })
	startFeeds()
	awaitTicks(10)
	stop()
	if err := <-done; err != nil {
		t.Fatal(err)
	}

	events, err := record.Read(&out)
	if err != nil {
		t.Fatal(err)
	}
	verdict := judge.Judge(events, nil, 6*day)
	if len(verdict.Violations) > 0 || verdict.Exercised[judge.Restores]["absent readings found in holes"] == 0 ||
		verdict.Exercised[judge.Feeds]["slots of a running machine found in holes"] == 0 ||
		verdict.Exercised[judge.Feeds]["samples by relay"] == 0 {
		t.Fatalf("a promise is broken, or was not tested:\n%s", verdict.Text(5))
	}
}

func appendLine(t *testing.T, path, line string) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := fmt.Fprintln(file, line); err != nil {
		t.Fatal(err)
	}
}
