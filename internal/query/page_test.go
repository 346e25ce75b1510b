package query

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

// A source's history may move back, and be written, after a question is planned.
func TestAPageHasNoReadingFromBeforeThePlannedStart(t *testing.T) {
	shard, err := store.Open(vfs.OS, t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer shard.Close()
	run := func(epoch int64) model.Fact {
		return model.Fact{Source: 1, Period: 1000, Epoch: epoch, Seq: 1, Time: epoch, Step: 1000, Values: []float64{1, 2}}
	}
	shard.Apply([]model.Fact{run(10_000), run(60_000)})
	page, err := readPage(t.Context(), nil, shard, []pageSource{{ID: 1, Start: 60_000, End: model.Forever}}, model.Span{To: 100_000}, 0, nil, 0)
	entries := map[model.SourceID]*pageEntry{}
	if err == nil {
		err = decodePage(entries, page)
	}
	if err != nil {
		t.Fatal(err)
	}
	if got := entries[1]; got.stored != 2 || len(got.runs) != 1 || got.runs[0].Time != 60_000 {
		t.Errorf("got %+v, though the holes before the start are not listed", got)
	}
}
