package points

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/catalog"
)

func TestAKeyFromRunsIsThatOfAllItsLabels(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var own []catalog.Label
		q, target := &Question{By: Names{AllBut: rng.IntN(2) == 0}}, &catalog.Target{}
		for _, name := range []string{"a", "b", "c", "n", "o", "t", "u"} {
			l := catalog.Label{Name: name, Value: strings.Repeat(name, 1+rng.IntN(200))}
			switch rng.IntN(3) {
			case 0:
				own = append(own, l)
			case 1:
				target.Labels = append(target.Labels, l)
			}
			if rng.IntN(2) == 0 {
				q.By.Listed = append(q.By.Listed, name)
			}
		}
		source := catalog.Source{Machine: &catalog.Machine{Name: "wn1", Site: "north"}, Stream: &catalog.Stream{Target: target}}
		w := Worker{turn: turn{Job: &Job{Question: q}, Input: Input{Sources: []catalog.Source{source}}}}
		w.fix(0)
		var j judged
		j.turnTo(w.targets.fixed, nil)
		j.keep([]catalog.Label{{Name: "z", Value: "of another series"}})
		first, all := len(j.runs), slices.Clone(w.targets.fixed)
		for _, l := range own {
			all = withLabel(all, l.Name, l.Value)
		}
		j.keep(slices.DeleteFunc(own, q.isDropped))
		w.joinKey(j.kept, j.runs[first:])
		want := appendKey(nil, all, q.By, Names{})
		if !bytes.Equal(w.key, want) {
			t.Fatalf("%v by %v has the key %q, want %q", all, q.By, w.key, want)
		}
	}
}
