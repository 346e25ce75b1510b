package keeper

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Otherwise a node that has missed the reset would save the next reading in the term that has ended.
func TestAResetKeepsFactsFromBeyondItsEnds(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		start := model.Floor(time.Now().UnixMilli(), model.Hour) - model.Hour
		var saved atomic.Pointer[model.Fact]
		isAhead := func(s *inventory.Snapshot, id model.SourceID) bool { return s.MetricName(id.Metric()) == "ahead" }
		c := formed(t, 3, func(cfg *Config) {
			cfg.Extents = func(_ context.Context, s *inventory.Snapshot, sources []catalog.Source, _ int64) (map[model.SourceID]catalog.Extent, error) {
				extents := map[model.SourceID]catalog.Extent{}
				for _, source := range sources {
					extents[source.ID] = catalog.Extent{Kept: start + 60_000, Ahead: isAhead(s, source.ID)}
				}
				return extents, nil
			}
			cfg.SaveEnds = func(_ context.Context, s *inventory.Snapshot, ends []model.Fact) ([]error, error) {
				verdicts := make([]error, len(ends))
				for i, end := range ends {
					if end.Kind != model.End {
						t.Errorf("saved %+v, which could not be lifted", end)
					} else if isAhead(s, end.Source) {
						verdicts[i] = new(model.Conflict)
					} else if saved.Store(&end); s.Resetting() != "m" || !slices.ContainsFunc(s.Ending, func(f model.Fact) bool { return f.Source == end.Source }) {
						t.Error("an end is saved while writes go on, or that no leader would lift if the reset failed")
					}
				}
				return verdicts, nil
			}
		})
		k, streams := c.node("n2"), map[string]wire.Stream{"ahead": {Period: wire.Second}, "calm": {Period: wire.Second}}
		_, err := k.Declare(t.Context(), wire.Declaration{Backdate: true, Machines: []wire.Machine{{Name: "m", Site: "ayr", Start: &start, Streams: streams}}})
		if err == nil {
			err = k.ResetMachine(t.Context(), "m")
		}
		if err != nil {
			t.Fatal(err)
		}
		s := k.Current()
		if end := saved.Load(); end == nil || end.Time != start+60_000 || len(s.Terms("m")) != 2 || len(s.Ending) > 0 {
			t.Errorf("saved %+v, for %d terms, and %d ends are still listed", end, len(s.Terms("m")), len(s.Ending))
		}
		for i, term := range s.Terms("m") {
			for _, stream := range term.Streams {
				if want := []int64{start + 60_000, 0}[i]; stream.Vouched != want {
					t.Errorf("term %d is vouched for up to %d, want %d", i+1, stream.Vouched, want)
				}
			}
		}
		if s.CheckUndecidedSince(s.Revision-1, `the reset of "m"`) == nil {
			t.Error("a ticket from just before the reset passes for a later one")
		}
	})
}
