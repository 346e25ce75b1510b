package store_test

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// formatOne opens a shard that the first release wrote. Its first day has expired, and the others have a late
// part each. It has floats, -0, jitter, several periods, epochs, marks, an end and a lifted one.
func formatOne(t *testing.T) *replica {
	r := &replica{t: t, dir: t.TempDir()}
	must(t, os.CopyFS(r.dir, os.DirFS("testdata/format-1/shard")))
	r.open()
	t.Cleanup(func() { r.Close() })
	facts, err := os.ReadFile("testdata/format-1/facts")
	must(t, err)
	r.facts = (&codec.Reader{B: facts}).Facts()
	return r
}

func TestFormatOneServesAtOnceAndThroughoutItsConversion(t *testing.T) {
	const digest = 581239999681091197 // as the first release has it
	r, rng, kept := formatOne(t), rand.New(rand.NewPCG(1, 1)), model.Span{From: origin + model.Day, To: origin + 5*model.Day}
	for steps := 0; ; steps++ {
		if got := r.Digest(); got != digest {
			t.Fatalf("after %d steps the digest is %d", steps, got)
		}
		reader, err := r.Read(r.Sources(), kept)
		must(t, err)
		all := r.readings(kept)
		for i, want := range all {
			runs, err := reader.Runs(i, kept)
			if must(t, err); !slices.Equal(facttest.Readings(runs, kept), want) {
				t.Fatalf("after %d steps, source %d has other readings", steps, i)
			}
		}
		for stat := range 5 {
			r.verifyFold(rng, reader, facttest.Grid{From: kept.From + 77, To: kept.To, Step: 47 * 60_000}, tile.Stat(stat), all)
		}
		reader.Close()
		if !r.chore() {
			break
		}
		r.Close()
		r.open()
	}
	if r.OldBytes() != 0 {
		t.Errorf("%d bytes are still of format 1", r.OldBytes())
	}
}

// Buckets of every length meet whole days, whole tiles and cut ones, in batches with and without raw floats.
func TestFormatOneIsScannedOnAnyGrid(t *testing.T) {
	r, rng := formatOne(t), rand.New(rand.NewPCG(2, 1))
	kept := model.Span{From: origin + model.Day, To: origin + 5*model.Day}
	reader, err := r.Read(r.Sources(), kept)
	must(t, err)
	defer reader.Close()
	all := r.readings(kept)
	for i := range 200 {
		unit := []int64{1, 30_000, model.Hour, model.Day}[i/5%4]
		grid := facttest.Grid{From: kept.From + model.Floor(rng.Int64N(2*model.Day), unit)}
		grid.Step = unit + model.Floor(5*60_000+rng.Int64N(model.Hour<<rng.IntN(7)), unit)
		grid.To = kept.To - model.Floor(rng.Int64N(model.Day), unit)
		r.verifyFold(rng, reader, grid, tile.Stat(i%5), all)
		source, edges := rng.IntN(len(all)), grid.Edges()
		var table tile.Table
		must(t, reader.Fold(&table, source, source+1, edges, tile.Stat(i%5)))
		r.verifyBuckets(&table, 0, reader.Timeline(source).Period(), grid, all[source])
		r.verifyCuts(&table, 0, edges, all[source])
	}
}
