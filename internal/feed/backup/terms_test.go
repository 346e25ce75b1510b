package backup

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// fillTerms gives an archive machines whose random histories run over two seams.
func fillTerms(t *testing.T, c *client.Client, machines int) {
	random := rand.New(rand.NewPCG(3, 4))
	d, w := client.Declaration{Backdate: true}, &client.Write{}
	for i := range machines {
		name, seam := fmt.Sprint("n", i), t0+(1+random.Int64N(slots/2))*period
		d.Machines = append(
			d.Machines,
			client.Machine{Name: name, Term: 1, Site: "ayr", Start: new(int64(t0)), Streams: map[string]client.Stream{
				"load":  {Period: period, Hold: 2 * period, Max: new(client.Float(9))},
				"quiet": {Period: 10 * client.Second, End: new(int64(t0 + period))},
			}},
			client.Machine{Name: name, Term: 2, Since: &seam, Site: fmt.Sprint("site", i%3)},
			client.Machine{
				Name:  name,
				Term:  3,
				Since: new(seam + (1+random.Int64N(slots/3))*period),
				Streams: map[string]client.Stream{
					"quiet": {Period: period},
				},
			},
		)
		history := randomHistory(random, name, slots)
		w.Runs, w.Marks = append(w.Runs, history.Runs...), append(w.Marks, history.Marks...)
	}
	_, err := c.Declare(t.Context(), d)
	check(t, err)
	result, err := c.Write(t.Context(), w)
	check(t, errors.Join(err, result.Err()))
}

func TestARestoreCarriesTerms(t *testing.T) {
	t.Parallel()
	old, fresh := nodetest.Start(t, 3).Client(), nodetest.Start(t, 3).Client()
	fillTerms(t, old, 150)
	// Only the first term of this one has a hold.
	unheld := map[string]client.Stream{"load": {Period: period}}
	for _, entries := range [][]client.Machine{
		{{Name: "x", Term: 1, Site: "ayr", Start: new(int64(t0)), Streams: unheld}, {Name: "x", Term: 2}},
		{{Name: "x", Term: 1, Streams: map[string]client.Stream{"load": {Hold: period}}}},
		{{
			Name: "n1", Term: 1, Streams: map[string]client.Stream{"load": {Interval: 3 * period}},
			Retracted: map[string][]client.Span{"load": {{From: t0 + period, To: t0 + slots*period}}},
			GivenUp:   map[string][]client.Span{"load": {{From: t0, To: t0 + period}}},
		}},
	} {
		_, err := old.Declare(t.Context(), client.Declaration{Backdate: true, Machines: entries})
		check(t, err)
	}
	var file bytes.Buffer
	totals, err := Write(t.Context(), old, &file, quietly)
	check(t, err)
	for _, c := range []*client.Client{fresh, fresh, old} {
		if restored := restore(t, c, file.Bytes()); restored.Saved != totals.Readings || len(restored.Renamed) > 0 {
			t.Fatalf("got %+v of %+v", restored, totals)
		}
		expectEqual(t, fresh, old)
	}
}

// The sample was taken of fillTerms(3). Every later version must read it.
func TestTermsFitBeforeTheOneThatAnAgentDeclaredAnew(t *testing.T) {
	t.Parallel()
	got, want := nodetest.Start(t, 3).Client(), nodetest.Start(t, 3).Client()
	fillTerms(t, want, 3)
	_, err := got.Declare(t.Context(), client.Declaration{Machines: []client.Machine{
		{
			Name:    "n1",
			Term:    3,
			Site:    "site1",
			Streams: map[string]client.Stream{"load": {Period: period, Hold: 2 * period}},
		},
	}})
	check(t, err)
	file, err := os.ReadFile("testdata/terms2.backup")
	check(t, err)
	if restored := restore(t, got, file); len(restored.Renamed) > 0 {
		t.Errorf("got %+v", restored)
	}
	expectSameButAnchors(t, got, want)
}

// The first version's program took the sample, of an archive with fillTerms(12).
func TestTheFirstVersionsBackupOfTermsRestores(t *testing.T) {
	t.Parallel()
	got, want := nodetest.Start(t, 3).Client(), nodetest.Start(t, 3).Client()
	fillTerms(t, want, 12)
	file, err := os.ReadFile("testdata/terms1.backup")
	check(t, err)
	if restored := restore(t, got, file); restored.Saved != restored.Held.Readings || len(restored.Renamed) > 0 {
		t.Errorf("got %+v", restored)
	}
	expectSameButAnchors(t, got, want)
}
