package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

const slots = 40

func quietly(done, total int64) {}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fill gives an archive machines with random histories. Some are retired, and some break their limits.
func fill(t *testing.T, c *client.Client, machines int) {
	random := rand.New(rand.NewPCG(1, 2))
	d, w := client.Declaration{Backdate: true}, &client.Write{}
	for i := range machines {
		m := client.Machine{
			Name: fmt.Sprintf(`n%d.(a|"b)`, i), Site: fmt.Sprint("site", i%7), Labels: map[string]string{"gpu": fmt.Sprint(i % 2)}, Start: new(int64(t0 + 7)),
			Streams: map[string]client.Stream{
				"load":  {Period: period, Min: new(client.Float(-2.5))},
				"quiet": {Period: 7 * client.Second, Max: new(client.Float(1)), Start: new(int64(t0 + 60000)), History: new(int64(t0 - 60000))},
			},
		}
		if i%3 == 0 {
			m.End = new(int64(t0 + slots*period - 1))
		}
		history := randomHistory(random, m.Name, slots)
		d.Machines, w.Runs, w.Marks = append(d.Machines, m), append(w.Runs, history.Runs...), append(w.Marks, history.Marks...)
	}
	_, err := c.Declare(t.Context(), d)
	check(t, err)
	result, err := c.Write(t.Context(), w)
	check(t, errors.Join(err, result.Err()))
}

func expectEqual(t *testing.T, got, want *client.Client) {
	t.Helper()
	expectEqualAs(t, got, want, func(m client.Machine) client.Machine { return m })
}

func expectEqualAs(t *testing.T, got, want *client.Client, as func(client.Machine) client.Machine) {
	t.Helper()
	waittest.Eventually(t, "equal inventories, with their broken limits", func() bool {
		a, errA := got.Machines(t.Context(), "")
		b, errB := want.Machines(t.Context(), "")
		check(t, errors.Join(errA, errB))
		return slices.EqualFunc(a.Machines, b.Machines, func(a, b client.Machine) bool { return reflect.DeepEqual(as(a), as(b)) })
	})
	expectSameFacts(t, got, want)
}

func expectSameFacts(t *testing.T, got, want *client.Client) {
	t.Helper()
	expectSameReadings(t, got, want, client.MaxTime)
}

// expectSameButAnchors is for the samples whose program knew no empty tails. Only readings up to the greatest time have those.
func expectSameButAnchors(t *testing.T, got, want *client.Client) {
	t.Helper()
	expectSameReadings(t, got, want, client.MaxTime-1)
}

func expectSameReadings(t *testing.T, got, want *client.Client, to int64) {
	t.Helper()
	for _, metric := range []string{"load", "quiet"} {
		s := client.Selection{Metric: metric, To: to}
		a, errA := got.Readings(t.Context(), s)
		b, errB := want.Readings(t.Context(), s)
		check(t, errors.Join(errA, errB))
		for i := range b.Sources {
			if !reflect.DeepEqual(a.Sources[i], b.Sources[i]) {
				t.Fatalf("%s differs:\ngot  %+v\nwant %+v", metric, a.Sources[i], b.Sources[i])
			}
		}
	}
}

func TestRestoreIntoAnotherSize(t *testing.T) {
	old := nodetest.Start(t, 3)
	fill(t, old.Client(), 200)
	old.Stop(1)
	var file bytes.Buffer
	totals, err := Write(t.Context(), old.Client(), &file, quietly)
	check(t, err)

	fresh := nodetest.Start(t, 5).Client()
	if _, err := Restore(t.Context(), fresh, bytes.NewReader(file.Bytes()[:file.Len()/2]), quietly); err == nil {
		t.Fatal("half a backup passed for a whole one")
	}
	for range 2 {
		var done int64
		restored, err := Restore(t.Context(), fresh, bytes.NewReader(file.Bytes()), func(n, _ int64) { done = n })
		if want := (Restored{Held: totals, Saved: totals.Readings}); err != nil || !reflect.DeepEqual(restored, want) || done != 400 {
			t.Fatalf("got %+v after %d sources, %v; want %+v", restored, done, err, want)
		}
		expectEqual(t, fresh, old.Client())
	}
}

// sample returns a backup of format 1, taken of fill(6). Every later version must read it.
func sample(t testing.TB) []byte {
	b, err := os.ReadFile("testdata/format1.backup")
	check(t, err)
	return b
}

func TestFormat1(t *testing.T) {
	got, want := nodetest.Start(t, 3).Client(), nodetest.Start(t, 3).Client()
	fill(t, want, 6)
	_, err := Restore(t.Context(), got, bytes.NewReader(sample(t)), quietly)
	check(t, err)
	expectEqualButForLate(t, got, want)
}

// expectEqualButForLate is expectEqual for an archive that a sample has been restored into. Samples record no late descriptions.
func expectEqualButForLate(t *testing.T, got, want *client.Client) {
	t.Helper()
	expectEqualAs(t, got, want, withoutLate)
}

func withoutLate(m client.Machine) client.Machine {
	m.Corrections = slices.DeleteFunc(m.Corrections, func(c client.Correction) bool { return c.Kind == wire.Late })
	if len(m.Corrections) == 0 {
		m.Corrections = nil
	}
	return m
}

func TestRivalFactsAreReported(t *testing.T) {
	c := nodetest.Start(t, 3).Client()
	name := `n1.(a|"b)`
	_, err := c.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{{
		Name: name, Site: "site1", Labels: map[string]string{"gpu": "1"}, Start: new(int64(t0 + 7)),
		Streams: map[string]client.Stream{"load": {Period: period, Min: new(client.Float(-2.5))}},
	}}})
	check(t, err)
	_, err = c.Write(t.Context(), &client.Write{Runs: []client.Run{{Machine: name, Metric: "load", Seq: 1, Time: t0, Values: make([]float64, slots)}}})
	check(t, err)
	restored, err := Restore(t.Context(), c, bytes.NewReader(sample(t)), quietly)
	if !client.HasCode(err, client.CodeConflict) || !strings.Contains(err.Error(), name) || restored.Saved == 0 {
		t.Errorf("got %+v, %v", restored, err)
	}
}

func TestAnyDamageIsFound(t *testing.T) {
	whole := sample(t)
	_, _, err := Check(bytes.NewReader(whole))
	check(t, err)
	for i := range whole {
		flipped := bytes.Clone(whole)
		flipped[i] ^= 1 << (i % 8)
		for _, damaged := range [][]byte{flipped, whole[:i], append(bytes.Clone(whole), byte(i))} {
			if _, _, err := Check(bytes.NewReader(damaged)); err == nil {
				t.Fatalf("damage at byte %d went unnoticed", i)
			}
		}
	}
	whole[len(magic)] = version + 1
	if _, _, err := Check(bytes.NewReader(whole)); err == nil || !strings.Contains(err.Error(), "newer lacuna") {
		t.Errorf("a later format gave %v", err)
	}
}

func FuzzCheck(f *testing.F) {
	f.Add(sample(f))
	f.Fuzz(func(t *testing.T, b []byte) {
		if _, _, err := Check(bytes.NewReader(b)); errors.Is(err, io.EOF) {
			t.Errorf("the end of the input passed for the end of the backup: %v", err)
		}
	})
}

func TestRestoreIntoShorterRetention(t *testing.T) {
	old := nodetest.Start(t, 3).Client()
	today := model.Floor(time.Now().UnixMilli(), model.Day)
	start, streams := today-6*model.Day, map[string]client.Stream{"load": {Period: client.Hour}}
	_, err := old.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
		{Name: "busy", Site: "ayr", Start: &start, Streams: streams},
		{Name: "resting", Site: "ayr", Start: &start, Streams: streams},
		{Name: "gone", Site: "ayr", Start: &start, End: new(start + model.Day), Streams: streams},
	}})
	check(t, err)
	result, err := old.Write(t.Context(), &client.Write{Runs: []client.Run{
		{Machine: "busy", Metric: "load", Seq: 1, Time: start, Values: make([]float64, 6*24)},
		{Machine: "resting", Metric: "load", Seq: 1, Time: start, Values: make([]float64, 5)},
		{Machine: "resting", Metric: "load", Seq: 6, Time: today - model.Hour, Values: make([]float64, 1)},
		{Machine: "gone", Metric: "load", Seq: 1, Time: start, Values: make([]float64, 24)},
	}})
	check(t, errors.Join(err, result.Err()))

	// The second round backs up an archive that has a horizon itself.
	for round := range 2 {
		var file bytes.Buffer
		totals, err := Write(t.Context(), old, &file, quietly)
		check(t, err)
		fresh := nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Retention = 24 * time.Hour }).Client()
		restored, err := Restore(t.Context(), fresh, &file, quietly)
		check(t, err)
		vouch(t, fresh)
		cluster, err := fresh.Cluster(t.Context())
		check(t, err)
		answer, err := fresh.Query(t.Context(), client.Query{Over: "avg", Metric: "load", From: cluster.Horizon, To: today})
		check(t, err)
		kept := (today-cluster.Horizon)/model.Hour + 1
		if !answer.Complete || answer.Stored != kept || restored.Saved != kept || restored.Expired != totals.Readings-kept {
			t.Errorf("round %d: %+v gives %+v, want %d readings and no hole", round, restored, answer.Counts, kept)
		}
		old = fresh
	}
}
