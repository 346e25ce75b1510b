package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestTheIndexOfTargetsSelectsWhatATestOfEachDoes(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	pick := func(among ...string) string { return among[rng.IntN(len(among))] }
	someLabels := func() map[string]string {
		all := map[string]string{}
		for range rng.IntN(3) {
			all[pick("job", "rack")] = pick("a", "b", "c")
		}
		return all
	}
	cluster := placement.Found("id", []placement.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, "")
	cluster.Features = placement.DatedFeatures
	v := &voiding{Catalog: Empty().In(cluster), t: t}
	var machines []wire.Machine
	for i := range 60 {
		streams := map[string]wire.Stream{}
		for k := range 1 + rng.IntN(3) {
			target := &wire.Target{Labels: someLabels(), Profile: []wire.Rule{{Pattern: pick("x.*", "[xy].*", "z")}}, Aside: rng.IntN(8) == 0}
			if rng.IntN(8) == 0 {
				target.LeftOut = []string{"x1"}
			}
			streams[fmt.Sprint("target/t", k)] = wire.Stream{Period: 1000, Hold: 3000, Target: target}
		}
		machines = append(machines, wire.Machine{
			Name: fmt.Sprint("m", i), Site: pick("a", "b", "c"), Labels: someLabels(), Start: new(int64(voidingStart)), Streams: streams,
		})
	}
	v.take(wire.Declaration{Machines: machines})
	for range 2000 {
		text, metric := "", pick("x1", "x2", "y", "z", "w", AnyMetric)
		for range rng.IntN(4) {
			name := pick("job", "rack", "exported_job", "site", "machine", fmt.Sprint("other", rng.IntN(50)))
			text += fmt.Sprintf("%s%s%q,", name, pick("=", "!=", "=~", "!~"), pick("a", "b", "", "a|c", "m1|m22|m3", "m7", ".+"))
		}
		matchers, err := ParseMatchers(text)
		if err != nil {
			t.Fatal(err)
		}
		var got, want []Source
		for _, selected := range v.SelectTargets(metric, matchers) {
			got = append(got, selected.Sources...)
		}
		plain := newTargetFilter(metric, matchers)
		for _, slice := range v.Slices() {
			want = append(want, slices.DeleteFunc(slices.Clone(slice.Targets()), func(s Source) bool { return !plain.passes(s) })...)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%s{%s} selects %d targets, want %d", metric, text, len(got), len(want))
		}
	}
}
