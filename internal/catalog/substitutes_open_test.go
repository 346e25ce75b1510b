package catalog

import (
	"errors"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestOpenALongHoleInTheSubstituteOfANewSumCountsAsNothing(t *testing.T) {
	v, _ := substituted(t)
	name := wire.Substitute{For: "new"}.Name(0)
	v.take(wire.Declaration{Backdate: true, Machines: []wire.Machine{{Name: "m", Site: "ayr", Streams: map[string]wire.Stream{
		name: {Period: 1000, Hold: 3000, Start: new(int64(voidingStart))},
	}}}})
	v.takeIn(name, 10, 20)
	v.takeIn(name, 30, 40)
	var found error
	if !slices.ContainsFunc(giversOf(v.Counted(), "new"), func(s Source) bool { return s.counts().Contains(voidingStart + 26_000) }) {
		found = errors.New("no source stands for the hole")
	}
	knowntest.Open(t, "no source stands", found)
}
