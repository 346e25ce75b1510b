package wal

import (
	"slices"
	"strconv"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
)

func TestSegmentsKeepTheirBytes(t *testing.T) {
	fs := memfs.New()
	l, _ := open(t, fs)
	l.Append([]byte("one"))
	write(t, l, "two", "three")
	data, err := vfs.ReadFile(fs, "log/"+segmentName(1))
	must(t, err)
	found, damage := scan(goldentest.Compare(t, "segment", strconv.Itoa(Version), data), segment{number: 1})
	want := [][]byte{[]byte("one"), []byte("two"), []byte("three")}
	if damage != nil || !slices.EqualFunc(found.records, want, slices.Equal) || len(found.beyond) > 0 {
		t.Errorf("got %q, %v", found.records, damage)
	}
}

func TestManifestsKeepTheirBytes(t *testing.T) {
	want := manifest{damaged: true, segments: []segment{{7, 1 << 33}, {9, 300}}}
	got, err := decodeManifest(goldentest.Compare(t, "manifest", strconv.Itoa(Version), want.encode()))
	if err != nil || !got.damaged || !slices.Equal(got.segments, want.segments) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestBytesThatWouldBePassedOverAreDamage(t *testing.T) {
	for name, data := range map[string][]byte{
		"an unknown flag":       wrap(manifestMagic, []byte{2}),
		"a negative length":     manifest{segments: []segment{{1, -1}}}.encode(),
		"segments out of order": manifest{segments: []segment{{2, 20}, {1, 20}}}.encode(),
	} {
		if _, err := decodeManifest(data); err == nil {
			t.Errorf("a manifest with %s was read", name)
		}
	}
	frame := append(make([]byte, frameHeader), 1, 'a', 5, 'b')
	finishFrame(frame, segment{1, segmentHeader}, segmentHeader)
	if _, damage := scan(
		append(wrap(segmentMagic, le.AppendUint64(nil, 1)), frame...),
		segment{number: 1},
	); damage == nil {
		t.Error("a frame that ends in the middle of a record was read")
	}
}
