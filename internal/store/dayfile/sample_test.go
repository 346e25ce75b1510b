package dayfile

import (
	"flag"
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

var writeSample = flag.Bool("write-sample", false, "write the sample part; never replace that of a released format")

// The sample's facts lie beside it, so that it needs nothing of today's writer, nor of the way in which they were made.
const samplePart, sampleFacts = "testdata/format3.part", "testdata/format3.facts"

func TestTheSampleOpensWhole(t *testing.T) {
	if *writeSample {
		var all []model.Fact
		for _, c := range everySort() {
			all = append(all, slices.Concat(c.facts...)...)
		}
		must(t, os.WriteFile(sampleFacts, codec.AppendFacts(nil, all), 0o644))
		must(t, os.WriteFile(samplePart, written(t, someDay, everySort()...), 0o644))
	}
	part, err := os.ReadFile(samplePart)
	must(t, err)
	encoded, err := os.ReadFile(sampleFacts)
	must(t, err)
	facts, err := new(codec.FactBuffer).Decode(encoded)
	must(t, err)
	var c cohort
	for i, f := range facts {
		if i == 0 || f.Source != facts[i-1].Source {
			c.add(f.Source, nil)
		}
		c.facts[len(c.ids)-1] = append(c.facts[len(c.ids)-1], f)
	}
	checkPart(t, rand.New(rand.NewPCG(1, 2)), part, someDay, []cohort{c}, map[string]int{})

	want := []string{"jitter 1", "jitter 3", "jitter shared", "kind 0", "kind 1", "kind 2", "lead", "patches large", "patches small",
		"sums 0", "sums 1", "sums 2", "tile 0", "tile 65534", "tile 65535", "tile empty", "tile nibbles"}
	if got := formsOf(t, part); !slices.Equal(got, want) {
		t.Fatalf("the sample has the forms %q", got)
	}
}

// formsOf names the forms of record that a part has.
func formsOf(t *testing.T, part []byte) []string {
	forms := map[string]bool{}
	note := func(has bool, name ...any) {
		if has {
			forms[fmt.Sprint(name...)] = true
		}
	}
	must(t, eachGroup(part, someDay, func(g *Group) error {
		h, err := g.Head()
		must(t, err)
		record := func(r Record) []byte {
			b, err := g.Bytes(r)
			must(t, err)
			return b
		}
		note(true, "kind ", g.entry.Kind)
		if g.entry.Kind == Loose {
			return nil
		}
		note(h.Start%h.Width != 0, "lead")
		if g.entry.Kind == Columns {
			note(true, "sums ", h.Pages[0].daily[Sums][0])
		}
		for i := 0; i < h.Tiles*len(h.Pages) && g.entry.Kind == Rows; i++ {
			b := record(h.TileRecord(i/h.Tiles, i%h.Tiles))
			note(len(b) == 0, "tile empty")
			if len(b) > 0 {
				form := le.Uint16(b)
				note(int16(form) <= 0, "tile ", form)
				note(int16(form) > 0, "tile nibbles")
				note(le.Uint16(b[2:]) > 0, "patches small")
				note(le.Uint16(b[4:]) > 0, "patches large")
			}
		}
		for lane := range h.Lanes {
			if reach := laneOf(h.Pages[lane/PageLanes].Reach, lane); reach > 0 {
				j, err := parseJitter(record(h.jitterRecord(lane)))
				must(t, err)
				note(true, "jitter ", ceilDiv(bits.Len(uint(reach)), 8))
				note(j.shared.size > 0, "jitter shared")
			}
		}
		return nil
	}))
	return slices.Sorted(maps.Keys(forms))
}
