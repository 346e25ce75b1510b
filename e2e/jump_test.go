package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

const year = 365 * model.Day

// skewed is a cluster that keeps 30 days, whose clocks can be set, with one machine that took
// reading 1 a week ago.
type skewed struct {
	*nodetest.Cluster
	t       *testing.T
	wrongBy [3]atomic.Int64 // milliseconds
	start   int64
}

func startSkewed(t *testing.T) *skewed {
	t.Parallel()
	c := &skewed{t: t, start: model.Floor(time.Now().UnixMilli(), model.Day) - 7*model.Day}
	c.Cluster = nodetest.Start(t, 3, func(cfg *node.Config) {
		wrongBy := &c.wrongBy[cfg.Name[1]-'1']
		cfg.Retention = 30 * 24 * time.Hour
		cfg.Now = func() time.Time { return time.UnixMilli(time.Now().UnixMilli() + wrongBy.Load()) }
	})
	_, err := c.Client().Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{
		Name: "m1", Site: "ayr", Start: &c.start, Streams: map[string]client.Stream{"jobs": {Period: client.Second}},
	}}})
	must(t, err)
	c.expectWrite(0, 1, c.start, "")
	return c
}

func (c *skewed) setClocks(wrongBy ...int64) {
	for i, by := range wrongBy {
		c.wrongBy[i].Store(by)
	}
}

// write returns the code of the error or refusal, or "".
func (c *skewed) write(node int, seq, at int64) string {
	archive, err := client.New(client.Config{URLs: []string{c.URL(node)}, Patience: time.Nanosecond})
	must(c.t, err)
	defer archive.Close()
	result, err := archive.Write(c.t.Context(), &client.Write{Runs: []client.Run{{
		Machine: "m1", Metric: "jobs", Seq: seq, Time: model.Floor(at, 1000), Values: []float64{1},
	}}})
	if client.HasCode(err, client.CodeUnavailable) {
		return client.CodeUnavailable
	}
	if must(c.t, err); len(result.Refused) > 0 {
		return result.Refused[0].Code
	}
	return ""
}

func (c *skewed) expectWrite(node int, seq, at int64, want string) {
	c.t.Helper()
	if got := c.write(node, seq, at); got != want {
		c.t.Fatalf("writing reading %d through n%d: got %q, want %q", seq, node+1, got, want)
	}
}

// awaitNoSave waits until a reading gets some code, and fails if it is saved meanwhile.
func (c *skewed) awaitNoSave(node int, at int64, want string) {
	c.t.Helper()
	waittest.Eventually(c.t, "a reading ahead gets "+want, func() bool {
		got := c.write(node, 9, at)
		if got == "" {
			c.t.Fatal("a reading in the future was saved")
		}
		return got == want
	})
}

func (c *skewed) stored(from int64) (int64, error) {
	a, err := c.Client().Query(c.t.Context(), client.Query{Metric: "jobs", Over: "avg", From: from, To: c.start + 9*model.Day})
	if err != nil {
		return 0, err
	}
	return a.Stored, nil
}

func (c *skewed) expectStored(from, want int64) {
	c.t.Helper()
	if got, err := c.stored(from); err != nil || got != want {
		c.t.Fatalf("%d readings are stored, want %d: %v", got, want, err)
	}
}

func (c *skewed) awaitWarning(node int, text string) {
	c.t.Helper()
	archive := c.Client(node)
	waittest.Eventually(c.t, "the status warns: "+text, func() bool {
		state, err := archive.Cluster(c.t.Context())
		return err == nil && strings.Contains(strings.Join(state.Warnings, " "), text)
	})
}

func TestAJumpOfMostClocksDeletesAndBlocksNothing(t *testing.T) {
	c, now := startSkewed(t), time.Now().UnixMilli()
	for wrong, ahead := range map[int]string{2: client.CodeFuture, 3: client.CodeUnavailable} {
		c.setClocks(year, year, int64(wrong-2)*year)
		for i := range 3 {
			c.awaitWarning(i, "lacuna clock confirm")
			c.awaitNoSave(i, now+year, ahead)
			c.expectWrite(i, 2, now, "")
		}
		c.Stop(0)
		c.Start(0)
		c.WaitReady()
		c.awaitNoSave(0, now+year, ahead)
	}
	c.expectStored(c.start, 2)
	c.setClocks(0, 0, 0)
	c.awaitNoSave(0, now+year, client.CodeFuture)
	c.expectWrite(1, 3, now+1000, "")
	c.expectStored(c.start, 3)
}

func TestAClusterThatWasOffComesBackByItself(t *testing.T) {
	const off = 2 * model.Day
	c := startSkewed(t)
	before, err := c.Client().Cluster(t.Context())
	must(t, err)
	waittest.Eventually(t, "the time is recorded", func() bool {
		_, err := os.Stat(filepath.Join(c.Config(0).Dir, "inventory", "clock"))
		return err == nil
	})
	for i := range 3 {
		c.Stop(i)
	}
	c.setClocks(off, off, off)
	for i := range 3 {
		c.Start(i)
	}
	c.WaitReady()
	waittest.Eventually(t, "it takes the present", func() bool {
		code := c.write(1, 2, time.Now().UnixMilli()+off)
		if code != "" && code != client.CodeUnavailable {
			t.Fatalf("a reading of the present was refused as %s", code)
		}
		return code == ""
	})
	after, err := c.Client().Cluster(t.Context())
	if must(t, err); after.Horizon > before.Horizon+model.Day { // midnight may have passed
		t.Errorf("the horizon went from %d to %d", before.Horizon, after.Horizon)
	}
}

func TestOneWrongClockChangesNoVerdict(t *testing.T) {
	c, now := startSkewed(t), time.Now().UnixMilli()
	for _, wrongBy := range []int64{-15 * 60_000, 3 * year} {
		c.setClocks(wrongBy)
		c.awaitNoSave(0, now+3*year, client.CodeFuture)
		c.expectWrite(0, 2, now, "")
	}
}

func TestAnArchiveWhoseHorizonIsInTheFutureCanBeFreed(t *testing.T) {
	c, now := startSkewed(t), time.Now().UnixMilli()
	confirm := func(at int64) {
		waittest.Eventually(t, "the time is confirmed", func() bool {
			return c.Client(0).ConfirmClock(t.Context(), wire.ClockConfirmation{Now: at}) == nil
		})
	}
	c.setClocks(year, year, year)
	confirm(now + year)
	waittest.Eventually(t, "all has expired", func() bool {
		_, err := c.stored(now)
		return client.HasCode(err, client.CodeExpired)
	})
	c.setClocks(0, 0, 0)
	for i := range 3 {
		c.Stop(i)
	}
	for i := range 3 {
		c.Start(i)
	}
	c.WaitReady()
	confirm(now)
	c.expectWrite(1, 2, now, "")
	c.expectStored(model.Floor(now, model.Day), 1)
	if _, err := c.stored(c.start); !client.HasCode(err, client.CodeExpired) {
		t.Errorf("asking about a deleted day: %v", err)
	}
}

func TestAMachineThatIsStuckInTheFutureCanBeFreed(t *testing.T) {
	c, now := startSkewed(t), model.Floor(time.Now().UnixMilli(), 1000)
	archive, late := c.Client(), now+3*year
	_, err := archive.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{
		Name: "m1", Streams: map[string]client.Stream{"load": {Period: client.Second, Start: &late}},
	}}})
	must(t, err)
	c.expectWrite(0, 2, now+9*60_000, "") // a pause up to then
	c.expectWrite(0, 2, now, client.CodeConflict)

	c.reset()
	c.expectStored(c.start, 1)
	c.expectWrite(0, 2, now, "")
	listing, err := archive.Machines(t.Context(), "")
	if must(t, err); *listing.Machines[0].Streams["load"].Start > time.Now().UnixMilli()+1000 {
		t.Error("a start is still in the future")
	}
}

func TestAResetKeepsThePastOfEveryTerm(t *testing.T) {
	c, now := startSkewed(t), time.Now().UnixMilli()
	archive, since := c.Client(), c.start+model.Day
	_, err := archive.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{
		Name: "m1", Term: 2, Since: &since, Site: "troon",
		Streams: map[string]client.Stream{"load": {Period: client.Second, Start: &since}},
	}}})
	must(t, err)
	_, err = archive.Write(t.Context(), &client.Write{Runs: []client.Run{
		{Machine: "m1", Metric: "load", Seq: 1, Time: since, Values: []float64{1}},
	}})
	must(t, err)
	c.expectWrite(0, 2, since, "")
	c.expectWrite(0, 3, now+9*60_000, "")
	c.reset()
	c.expectStored(c.start, 2)
	c.expectWrite(0, 3, now, "")
	load, err := archive.Readings(t.Context(), client.Selection{Metric: "load", From: since, To: now})
	if must(t, err); load.Stored != 1 {
		t.Errorf("%d readings are left of a stream that only the latest term has", load.Stored)
	}
}

func (c *skewed) reset() {
	c.t.Helper()
	var out strings.Builder
	args := []string{"machines", "reset", "m1", "--yes", "--url", c.URL(1)}
	if cli.Main(c.t.Context(), args, &cli.Console{Out: &out, Err: &out}) != 0 {
		c.t.Fatal(&out)
	}
}
