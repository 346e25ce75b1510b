package expr

import (
	"context"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// grownTarget has a target that lately had one series. It now has a hundred, which it gives only for a few steps at a time.
type grownTarget struct {
	emptyArchive
	refusals *int
}

func (grownTarget) SeriesEach(*points.Question) (int, bool) { return 1, true }

func (grownTarget) Targets(context.Context, string, *inventory.Snapshot, catalog.Matchers, catalog.Matchers) ([]catalog.Selected, error) {
	stream := &catalog.Stream{Target: new(catalog.Target)}
	stream.Period, stream.End = 1000, model.Forever
	return []catalog.Selected{{Slice: new(catalog.Slice), Sources: []catalog.Source{{Stream: stream, Machine: new(catalog.Machine)}}}}, nil
}

func (a grownTarget) Points(_ context.Context, _ string, q *points.Question, use func([]points.Row) error) error {
	switch {
	case q.Lists():
		return use(make([]points.Row, 100))
	case q.Buckets > 10:
		*a.refusals++
		return wire.TooLargef("too many points")
	}
	return use(nil)
}

func TestSeriesAreCountedOnceTheirLastNumberHasProvedTooLow(t *testing.T) {
	archive := grownTarget{emptyArchive{t}, new(int)}
	e, _ := Parse(t.Context(), "abs(load)")
	engine := Engine{Archive: archive, Inventory: archive, StretchPoints: 1000, Now: time.Now}
	_, err := engine.Evaluate(t.Context(), Request{Expr: e, At: Range(someDay, someDay+99_000, 1000)})
	if err != nil || *archive.refusals != 1 {
		t.Errorf("after %d refusals: %v", *archive.refusals, err)
	}
}
