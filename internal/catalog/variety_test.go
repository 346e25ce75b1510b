package catalog

import (
	"fmt"
	"maps"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestVarietyHasEachCombinationOfTheSelectedAndNoOther(t *testing.T) {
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
			{"machine"}} {
			for _, selected := range s.Select(s.Metrics()[0], matchers) {
				got, want, looks := map[string]bool{}, map[string]bool{}, 0
				key := func(m *Machine) (key string) {
					for _, name := range by {
						key += m.Label(name) + "/"
					}
					return key
				}
				for _, source := range selected.Sources {
					want[key(source.Machine)] = true
				}
				for m := range selected.Variety(by) {
					got[key(m)], looks = true, looks+1
				}
				for i, like := range selected.Likes(by) {
					if like > i || key(selected.Sources[i].Machine) != key(selected.Sources[like].Machine) {
						t.Fatalf("%s by %v: source %d is said to be like %d", match, by, i, like)
					}
				}
				if !maps.Equal(got, want) || match == "" && len(want) <= 6 && looks > len(want) {
					t.Fatalf("%s by %v: got %v in %d looks, want %v", match, by, got, looks, want)
				}
			}
		}
	}
}

func withMachines(t *testing.T, d *wire.Declaration) *Catalog {
	s, err := declare(t, founded("a", "b", "c"), d)
	if err != nil {
		t.Fatal(err)
	}
	return s
}
