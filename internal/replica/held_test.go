package replica

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/marker"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/model"
)

func TestHeldSourcesIncludeThoseOfFactsThatWereNeverConfirmed(t *testing.T) {
	c := newTrio(t, 1)
	saved, pending := run(1, 1, 5), run(2, 1, 6)
	c.save(0, saved)
	c.nodes[1].Close()
	c.nodes[2].Close()
	want := []model.SourceID{saved.Source}
	if c.write(0, pending); c.nodes[0].Status()[0].Open > 0 { // unless it already knew that it is alone
		want = append(want, pending.Source)
	}
	c.nodes[0].Close()
	held, err := HeldSources(vfs.OS, c.configs[0].Dir, marker.Blank(), 1, slog.New(slog.DiscardHandler))
	if err != nil || slices.ContainsFunc(want, func(id model.SourceID) bool { return !slices.Contains(held, id) }) {
		t.Errorf("it holds %v, and should hold %v: %v", held, want, err)
	}
	for i := range c.nodes {
		c.start(i)
	}
	c.awaitReady(0, 1, 2)
	c.expect(0, 1, 1)
}
