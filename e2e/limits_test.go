package e2e

import (
	"bytes"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/backup"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestABrokenLimitOutlivesTheReadingThatBrokeIt(t *testing.T) {
	ctx, today := t.Context(), model.Floor(time.Now().UnixMilli(), model.Day)
	old := today - 10*model.Day
	keepTwoDays := func(cfg *node.Config) { cfg.Retention = 48 * time.Hour }
	limit := func(c *client.Client, to client.Float) uint64 {
		version, err := c.Declare(ctx, client.Declaration{Backdate: true, Machines: []client.Machine{{
			Name: "m1", Site: "ayr", Start: &old, Streams: map[string]client.Stream{"jobs": {Period: client.Minute, Min: new(client.Float(0)), Max: &to}},
		}}})
		must(t, err)
		return version
	}
	write := func(c *client.Client, seq int64, value float64) {
		result, err := c.Write(ctx, &client.Write{Runs: []client.Run{{Machine: "m1", Metric: "jobs", Seq: seq, Time: old + seq*60_000, Values: []float64{value}}}})
		must(t, errors.Join(err, result.Err()))
	}
	awaitHighest := func(c *client.Client, want client.Float) {
		waittest.Eventually(t, "the listing shows the highest value", func() bool {
			listing, err := c.Machines(ctx, "")
			must(t, err)
			highest := listing.Machines[0].Streams["jobs"].Highest
			return highest != nil && *highest == want
		})
	}
	expectUpper := func(where string, c *client.Client, want float64) uint64 {
		t.Helper()
		a, err := c.Query(ctx, client.Query{Over: "avg", Metric: "jobs", From: today - model.Day, To: today})
		must(t, err)
		r, err := c.Readings(ctx, client.Selection{Metric: "jobs", From: today - model.Day, To: today})
		must(t, err)
		if broken := math.IsInf(want, 1); a.Series[0].Upper[0] != want || a.Sources[0].LimitsBroken != broken || r.Sources[0].LimitsBroken != broken {
			t.Errorf("%s: want the upper bound %v, got %+v and %+v", where, want, a, r)
		}
		return a.Inventory
	}
	takeBackup := func(c *client.Client) *bytes.Buffer {
		var file bytes.Buffer
		_, err := backup.Write(ctx, c, &file, func(_, _ int64) {})
		must(t, err)
		return &file
	}

	cluster := nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Retention = 30 * 24 * time.Hour })
	version := limit(cluster.Client(), 10)
	write(cluster.Client(), 1, 50)
	awaitHighest(cluster.Client(), 50)
	write(cluster.Client(), 2, 70) // going further is not remembered at once
	before := takeBackup(cluster.Client())

	must(t, cluster.Client().SetRetention(ctx, wire.RetentionChange{Retention: "2d", Confirm: true}))
	waittest.Eventually(t, "the day expires", func() bool {
		state, err := cluster.Client().Cluster(ctx)
		return err == nil && state.Horizon > old
	})
	awaitHighest(cluster.Client(), 70)
	for i := range 3 {
		cluster.Wipe(i)
		cluster.Start(i)
		cluster.WaitReady()
	}
	for i := range 3 {
		if got := expectUpper("after expiry", cluster.Client(i), math.Inf(1)); got != version {
			t.Errorf("the version went from %d to %d", version, got)
		}
	}

	archives := map[string]*client.Client{"the first cluster": cluster.Client()}
	for name, file := range map[string]*bytes.Buffer{"a backup before expiry": before, "a backup after expiry": takeBackup(cluster.Client())} {
		archives[name] = nodetest.Start(t, 3, keepTwoDays).Client()
		_, err := backup.Restore(ctx, archives[name], file, func(_, _ int64) {})
		must(t, err)
		_, err = archives[name].Declare(ctx, client.Declaration{
			Backdate: true, Machines: []client.Machine{}, Confirmed: []client.Span{{To: client.MaxTime}},
		})
		must(t, err)
	}
	for name, c := range archives {
		limit(c, 69)
		expectUpper(name+", widened too little", c, math.Inf(1))
		limit(c, 70)
		expectUpper(name+", widened enough", c, 70)
	}
}
