package backup

import (
	"bytes"
	"errors"
	"io"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// hourly declares a machine with one stream. Without a start, it begins now, as an agent's does.
func hourly(name, site string, start *int64, most float64) client.Machine {
	stream := client.Stream{Period: client.Hour, Hold: 2 * client.Hour, Min: new(client.Float(0)), Max: new(client.Float(most))}
	return client.Machine{Name: name, Site: site, Start: start, Streams: map[string]client.Stream{"jobs": stream}}
}

func eights(name string, from int64, hours int) client.Run {
	return client.Run{Machine: name, Metric: "jobs", Seq: 1, Time: from, Values: slices.Repeat([]float64{8}, hours)}
}

func declare(t *testing.T, c *client.Client, machines ...client.Machine) {
	t.Helper()
	_, err := c.Declare(t.Context(), client.Declaration{Backdate: true, Machines: machines})
	check(t, err)
}

func write(t *testing.T, c *client.Client, w client.Write) {
	t.Helper()
	result, err := c.Write(t.Context(), &w)
	check(t, errors.Join(err, result.Err()))
}

func backUp(t *testing.T, c *client.Client) []byte {
	t.Helper()
	var file bytes.Buffer
	_, err := Write(t.Context(), c, &file, quietly)
	check(t, err)
	return file.Bytes()
}

func restore(t *testing.T, c *client.Client, file []byte) Restored {
	t.Helper()
	restored, err := Restore(t.Context(), c, bytes.NewReader(file), quietly)
	check(t, err)
	vouch(t, c)
	return restored
}

// vouch confirms restored time, and leaves forgotten days as they are.
func vouch(t *testing.T, c *client.Client) {
	t.Helper()
	cluster, err := c.CurrentCluster(t.Context())
	check(t, err)
	_, err = c.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{}, Confirmed: cluster.Unconfirmed})
	check(t, err)
}

func TestRestoreBesideLaterDeclarations(t *testing.T) {
	t.Parallel()
	old, fresh := nodetest.Start(t, 3).Client(), nodetest.Start(t, 3).Client()
	start := new(int64(t0))
	const odd = "n\uFFFD.(1)"
	for _, name := range []string{"agent", "widened", "narrowed", "moved", "reused", "rival", odd} {
		declare(t, old, hourly(name, "ayr", start, 64))
		write(t, old, client.Write{Runs: []client.Run{eights(name, t0, 24)}})
	}
	declare(t, old, client.Machine{Name: "reused", End: new(int64(t0 + model.Day))})
	file := backUp(t, old)

	declare(t, fresh, hourly("agent", "ayr", nil, 64), hourly("widened", "ayr", start, 128), hourly("narrowed", "ayr", nil, 32),
		hourly("moved", "troon", nil, 64), hourly("reused", "ayr", nil, 64), hourly("rival", "troon", start, 64))
	for range 2 {
		restored := story{t, fresh}.told(asTwo, file)
		const at = "@20260101T000000Z"
		renamed := []Renamed{{"moved", "moved" + at}, {"reused", "reused" + at}, {"rival", "rival" + at}}
		if restored.Saved != 7*24 || !reflect.DeepEqual(restored.Renamed, renamed) {
			t.Fatalf("got %+v", restored)
		}
	}
	q := client.Query{Metric: "jobs", From: t0, To: t0 + model.Day, Over: "avg", Match: `site="ayr"`}
	if a, err := fresh.Query(t.Context(), q); err != nil || !a.Complete || a.Series[0].Observed[0] != 7*8 {
		t.Errorf("the day of the backup: %+v, %v", a, err)
	}
	// What ran between the backup and the new declarations is unknown, within the wider limits.
	q.From, q.To = t0+model.Day, t0+2*model.Day
	if a, err := fresh.Query(t.Context(), q); err != nil || a.InTail != 6*24 || a.Series[0].Upper[0] != 5*64+128 {
		t.Errorf("the day after: %+v, %v", a, err)
	}
}

func TestPausesWithoutAHoldGainNoTrustInARestore(t *testing.T) {
	t.Parallel()
	old, fresh := nodetest.Start(t, 3).Client(), nodetest.Start(t, 3).Client()
	m := hourly("n1", "ayr", new(int64(t0)), 64)
	m.Streams["jobs"] = client.Stream{Period: client.Hour, Min: new(client.Float(0)), Max: new(client.Float(64))}
	backdated := m
	backdated.Name = "backdated"
	declare(t, old, m, backdated)
	// Its agent was stopped for 12 hours, and called that a pause.
	evening := eights("n1", t0+18*model.Hour, 6)
	evening.Seq = 7
	write(t, old, client.Write{Runs: []client.Run{eights("n1", t0, 6), evening}})
	evening.Machine = "backdated"
	write(t, old, client.Write{Runs: []client.Run{eights("backdated", t0, 6), evening}})
	file := backUp(t, old)
	declare(t, fresh, hourly("n1", "ayr", nil, 64), hourly("backdated", "ayr", new(int64(t0)), 64))
	expect := func(match string, stored, missing int64) {
		t.Helper()
		a, err := fresh.Query(t.Context(), client.Query{Metric: "jobs", Match: match, From: t0, To: t0 + model.Day})
		if err != nil || a.Stored != stored || a.Missing != missing || missing > 0 && a.Series[0].Upper[0] < 8 {
			t.Errorf("%s: got %+v, %v", match, a, err)
		}
	}
	options := Options{Merge: true, OneMachine: []string{"n1"}}
	if _, err := options.Restore(t.Context(), fresh, bytes.NewReader(file), quietly); !errors.Is(err, errUntrustedPauses) {
		t.Errorf("got %v", err)
	}
	vouch(t, fresh)
	expect(`machine!="backdated"`, 12, 12)
	expect(`machine="backdated"`, 0, 24)
	_, err := Options{TrustPauses: true}.Restore(t.Context(), fresh, bytes.NewReader(file), quietly)
	check(t, err)
	expect(`machine="backdated"`, 12, 0)
}

func TestExpiredDaysAreRefusedUntilAnOlderBackupIsRestored(t *testing.T) {
	t.Parallel()
	today := model.Floor(time.Now().UnixMilli(), model.Day)
	day := func(n int64) *int64 { return new(today + n*model.Day) }
	const resting = "resting\uFFFD.(1)"
	forever := nodetest.Start(t, 3).Client()
	retired := hourly("retired", "ayr", day(-9), 64)
	retired.End = day(-7)
	declare(t, forever, retired, hourly(resting, "ayr", day(-6), 64))
	write(t, forever, client.Write{
		Runs:  []client.Run{eights("retired", *day(-9), 48), eights(resting, *day(-6), 24)},
		Marks: []client.Mark{{Machine: resting, Metric: "jobs", Seq: 24, Through: *day(-1)}},
	})
	before := backUp(t, forever)
	// The machine comes back in a new epoch, and by the next backup its first has expired.
	comeback := eights(resting, *day(-1)+model.Hour, 23)
	comeback.Epoch = comeback.Time
	write(t, forever, client.Write{
		Runs: []client.Run{comeback}, Marks: []client.Mark{{Machine: resting, Metric: "jobs", Seq: 24, Through: comeback.Time}},
	})
	brief := nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Retention = 48 * time.Hour }).Client()
	restore(t, brief, backUp(t, forever))
	after := backUp(t, brief)

	all := client.Selection{Metric: "jobs", From: *day(-9), To: today}
	want, err := forever.Readings(t.Context(), all)
	check(t, err)
	expectJoined := func(c *client.Client) {
		t.Helper()
		if got, err := c.Readings(t.Context(), all); err != nil || !got.Complete || !reflect.DeepEqual(got.Sources, want.Sources) {
			t.Errorf("joined: %+v, %v; want %+v", got, err, want)
		}
	}
	inOrder := nodetest.Start(t, 3).Client()
	restore(t, inOrder, before)
	restore(t, inOrder, after)
	expectJoined(inOrder)

	// The second round restores a backup of the first round's archive.
	var fresh *client.Client
	for range 2 {
		fresh = nodetest.Start(t, 3).Client()
		restore(t, fresh, after)
		for match, refused := range map[string]bool{"": true, client.MatchMachines("retired", resting): true, client.MatchMachines(resting): false} {
			_, err := fresh.Query(t.Context(), client.Query{Over: "avg", Metric: "jobs", From: *day(-6), To: *day(-5), Match: match})
			if client.HasCode(err, client.CodeExpired) != refused || !refused && err != nil {
				t.Errorf("an expired day of %q: %v", match, err)
			}
		}
		after = backUp(t, fresh)
	}
	restore(t, fresh, before)
	expectJoined(fresh)
}

// This sample of format 1 has a horizon, across which its one source pauses until a new epoch. Its names end in spaces.
func TestFormat1WithAHorizon(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, 3).Client()
	file, err := os.ReadFile("testdata/format1-horizon.backup")
	check(t, err)
	restore(t, c, file)
	q := client.Query{Metric: "jobs", Match: `site="north "`, Over: "avg", From: t0 + 4*model.Day, To: t0 + 6*model.Day + 3*model.Hour}
	if a, err := c.Query(t.Context(), q); err != nil || !a.Complete || a.Stored != 3 {
		t.Errorf("from the horizon on: %+v, %v", a, err)
	}
	q.From--
	if _, err := c.Query(t.Context(), q); !client.HasCode(err, client.CodeExpired) {
		t.Errorf("from before the horizon: %v", err)
	}
}

// The sample of format 2 has every field of a listing set.
func TestFormat2(t *testing.T) {
	t.Parallel()
	want := client.Machine{
		Name: "n1", Term: 1, Site: "ayr", Labels: map[string]string{"gpu": "a100"},
		Start: new(int64(t0)), End: new(int64(t0 + model.Day)),
		Streams: map[string]client.Stream{"jobs": {
			Period: client.Hour, Hold: 2 * client.Hour, Start: new(int64(t0)), History: new(int64(t0 - model.Day)),
			Waiting: new(int64(t0 - 2*model.Day)),
			Min:     new(client.Float(0)), Max: new(client.Float(64)), Lowest: new(client.Float(-1)), Highest: new(client.Float(65)),
		}},
	}
	c := nodetest.Start(t, 3).Client()
	file, err := os.ReadFile("testdata/format2.backup")
	check(t, err)
	restored := restore(t, c, file)
	listing, err := c.Machines(t.Context(), "")
	check(t, err)
	cluster, err := c.Cluster(t.Context())
	check(t, err)
	if restored.Saved != 24 || !reflect.DeepEqual(listing.Machines, []client.Machine{want}) ||
		!slices.Equal(cluster.Forgotten, []wire.Span{{To: t0 - model.Day}}) {
		t.Errorf("got %+v of %+v, with %v forgotten", restored, listing.Machines, cluster.Forgotten)
	}
}

func TestAFieldOfALaterVersionIsRefused(t *testing.T) {
	w, _ := newFileWriter(io.Discard, 1)
	packed, err := w.pack([]byte(`[{"name": "n1", "colour": "red"}]`))
	check(t, err)
	if err := unpackJSON(packed, new([]client.Machine)); err == nil || !strings.Contains(err.Error(), "newer lacuna") {
		t.Errorf("got %v", err)
	}
}
