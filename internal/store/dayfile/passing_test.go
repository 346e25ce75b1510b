package dayfile

import (
	"cmp"
	"errors"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/vfstest"
)

func TestDamageUnderAMappingIsFoundAtTheNextUse(t *testing.T) {
	t.Parallel()
	part := written(t, someDay, everySort()...)
	from, writable := vfstest.Mapped(t, part)
	f, err := Open(from, int64(len(part)), someDay)
	must(t, err)
	var g Group
	var tile vector.Tile
	expectFound := func(e *Entry, x extent, use func() error) {
		for _, flip := range []byte{4, 0} {
			at := x.at + x.size/2
			_, err := writable.WriteAt([]byte{part[at] ^ flip}, at)
			must(t, err)
			g.Open(f, e)
			if err := use(); errors.Is(err, codec.ErrChecksum) != (flip != 0) && x.size > 0 {
				t.Fatalf("with byte %d changed by %d, a use gives %v", at, flip, err)
			}
		}
	}
	var last *Entry
	for _, metric := range f.Metrics() {
		entries, err := f.Contents(metric)
		must(t, err)
		last = &entries[0]
		g.Open(f, last)
		h, err := g.Head()
		must(t, err)
		for r := range h.records {
			x, _ := g.place(r)
			expectFound(last, x, func() error { return cmp.Or(g.Fetch([]Record{r}), g.Audit()) })
		}
		for n := 0; n < h.Tiles && last.Kind == Rows; n++ {
			checkpoint := n
			if !h.HasCheckpoint(n) {
				checkpoint++
			}
			for _, r := range []Record{h.TileRecord(0, n), h.CheckpointRecord(0, checkpoint)} {
				x, _ := g.place(r)
				expectFound(last, x, func() error {
					_, _ = g.Head()
					_, err := g.TileAndCheckpoint(&tile, 0, n, checkpoint)
					return err
				})
			}
		}
	}
	must(t, writable.Truncate(0))
	if g.Open(f, last); g.Audit() == nil {
		t.Error("a file that has lost its bytes passes its audit")
	}
}
