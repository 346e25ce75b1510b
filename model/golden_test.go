package model_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/model"
)

// Replicas exchange packed holes and digests. If two versions differed on a digest, repair would still
// work, but every pull would send all holes.
func TestHolesKeepTheirBytesAndDigests(t *testing.T) {
	const period = 10
	timeline, err := model.NewTimeline(period, model.Ending{}, []model.Known{
		{Epoch: 100, From: 100, To: 130, Count: 3},
		{Epoch: 100, From: 150, To: 160, Before: 5, Count: 1},         // after a plain gap
		{Epoch: 100, From: 900, To: 910, Before: 8, Count: 1},         // after a gap with a pause in it
		{Epoch: 5000, From: 5020, To: 5030, Before: 2, Count: 1},      // after a tail, and a gap in a new epoch
		{Epoch: 5000, From: 95030, To: 95040, Before: 9003, Count: 1}, // after a gap that is too long for one word
	})
	if err != nil {
		t.Fatal(err)
	}
	holes := timeline.Stretch(nil, -1, model.Forever)
	holes = holes[:len(holes)-1]
	packed := goldentest.Compare(t, "holes", "1", model.AppendHoles(nil, holes, period))
	if got := model.UnpackHoles(nil, packed, period, -1, model.Forever); len(got) < 6 || !slices.Equal(got, holes) {
		t.Errorf("got %+v, not %+v", got, holes)
	}
	goldentest.Compare(t, "digests", "1", fmt.Appendln(nil, timeline.Digest(0, model.Forever), timeline.Digest(160, 5020)))
}
