package wal

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// A group that replaces padding does not grow the file, so a power cut may keep any of its sectors.
func TestAnySectorsOfAnUnsyncedGroupMaySurvive(t *testing.T) {
	const sector = 512
	t.Chdir(t.TempDir())
	l, _ := open(t, vfs.OS)
	defer l.Close()
	name, synced, torn := l.path(segmentName(1)), []string{"first", "second\x00"}, strings.Repeat("x", 4*sector)
	image := func() []byte {
		data, err := os.ReadFile(name)
		must(t, err)
		return data
	}
	write(t, l, synced...)
	before := image()
	clear(before[l.offset-frameHeader:]) // the empty frame after a sync is not synced itself
	write(t, l, torn)
	after := image()
	clear(after[l.offset-frameHeader:]) // and the sync of this group never ends
	if len(before) != len(after) {
		t.Fatalf("the segment has grown from %d to %d bytes", len(before), len(after))
	}
	sectors := int(l.offset/sector) + 1
	for kept := range 1 << sectors {
		data := slices.Clone(before)
		for i := range sectors {
			if kept>>i&1 == 1 {
				copy(data[i*sector:], after[i*sector:(i+1)*sector])
			}
		}
		must(t, os.WriteFile(name, data, 0o600))
		want := synced
		if kept == 1<<sectors-1 {
			want = append(want, torn)
		}
		if again, got := open(t, vfs.OS); again.Damage() != nil || !slices.Equal(got, want) {
			t.Errorf("with sectors %05b, %d of %d records are read: %v", kept, len(got), len(want), again.Damage())
		}
	}

	// Zeros in place of synced bytes are no padding.
	must(t, l.NoteLength())
	clear(after[sector:])
	must(t, os.WriteFile(name, after, 0o600))
	if again, _ := open(t, vfs.OS); again.Damage() == nil {
		t.Error("the loss of a synced group is not noticed")
	}
}
