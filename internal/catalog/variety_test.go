package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestASplitHasEachCombinationOfTheSelectedAndNoOther(t *testing.T) {
	d := machines(0, 1500)
	for i := range d.Machines {
		m := &d.Machines[i]
		m.Site = fmt.Sprint("site", i/400)
		m.Labels = map[string]string{
			"hall": m.Site, "os": fmt.Sprint(i % 3), "rack": fmt.Sprint(i / 4), "seat": fmt.Sprint(i % 7),
		}
		if i%100 == 70 {
			m.Labels["gpu"] = "yes"
		}
	}
	s := withMachines(t, d)
	for _, match := range []string{"", `{os="1"}`, `{gpu="yes"}`} {
		matchers, err := ParseMatchers(match)
		if err != nil {
			t.Fatal(err)
		}
		for _, by := range [][]string{nil, {"site", "hall"}, {"gpu"}, {"os", "gpu", "none"}, {"rack", "seat"},
			{"seat", "os", "gpu", "rack"}, {"machine"}, {"os", "machine"}} {
			for _, selected := range slices.Concat(s.Select("jobs", matchers), s.Select("queue", matchers)) {
				checkSplit(t, selected, by)
				selected.Sources = slices.DeleteFunc(slices.Clone(selected.Sources), func(s Source) bool { return s.Machine.ID%5 < 2 })
				checkSplit(t, selected, by)
			}
		}
	}
}

func checkSplit(t *testing.T, selected Selected, by []string) {
	seen, sources := map[string]bool{}, 0
	for alike := range new(Splitter).Split(&selected, by) {
		metric, key := selected.Sources[0].Metric, strings.Join(alike.Values, "/")
		var got, placed, want []Source
		for _, source := range selected.Sources {
			if slices.EqualFunc(by, alike.Values, func(name, value string) bool { return source.Machine.Label(name) == value }) {
				want = append(want, source)
			}
		}
		for i := range new(members(alike.Sources())).all {
			got = append(got, selected.Sources[i])
		}
		for i := range new(members(alike.Places(metric))).all {
			placed = append(placed, selected.Slice.Sources(metric)[i])
		}
		if seen[key] || !slices.Equal(got, want) || !slices.Equal(placed, want) || alike.Machine() != want[0].Machine {
			t.Fatalf("by %v, %q has %d and %d sources, and not once %d", by, key, len(got), len(placed), len(want))
		}
		seen[key], sources = true, sources+len(got)
	}
	if !slices.Contains(by, MachineLabel) && selected.Agree(by) != (len(seen) <= 1) {
		t.Fatalf("by %v, %d sets are said to agree, or one is not", by, len(seen))
	}
	if sources != len(selected.Sources) {
		t.Fatalf("by %v, %d of %d sources are in a set", by, sources, len(selected.Sources))
	}
}

func withMachines(t *testing.T, d *wire.Declaration) *Catalog {
	s, err := declare(t, founded("a", "b", "c"), d)
	if err != nil {
		t.Fatal(err)
	}
	return s
}
