package catalog

import (
	"fmt"
	"math"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestOutliersAreRememberedUntilTheLimitCoversThem(t *testing.T) {
	const twin = `{"machines": [{"name": "b", "site": "ayr", "streams": {"jobs": {"period": "30s", "min": 0, "max": 64}}}]}`
	s, _ := declareJSON(t, founded("", "", ""), first)
	s, _ = declareJSON(t, s, twin)
	expect := func(machine string, want model.Limits) {
		t.Helper()
		source, _ := Empty().In(s.cluster).Apply(s.Whole()).Source(machine, "jobs")
		if got, _ := source.Limits(math.Inf(1), math.Inf(-1)); got != want {
			t.Fatalf("%s has the limits %v, want %v", machine, got, want)
		}
	}
	a, _ := s.Source("a", "jobs")
	seen, version := []Extremes{{a.ID, 0, 100}, {a.ID, 3, 70}, {model.NewSourceID(1, 99), 0, 100}}, s.Version
	if s.Covers(a.ID, 0, 100) || s.Covers(seen[2].Source, 0, 1) || !a.NewlyBrokenBy(0, 100) {
		t.Fatal("values pass for covered before they are remembered")
	}
	s = s.Apply(s.Remember(seen))
	expect("a", model.Limits{Max: math.Inf(1)})
	expect("b", model.Limits{Max: 64})
	if s.Version != version || s.Remember(seen) != nil || !s.Covers(a.ID, 0, 100) || s.Covers(a.ID, 0, 101) {
		t.Fatal("remembering must keep the version, and cover just what was seen")
	}
	if a, _ = s.Source("a", "jobs"); a.NewlyBrokenBy(0, 101) || !a.NewlyBrokenBy(-1, 5) {
		t.Fatal("only the other side may count as newly broken")
	}
	if again, err := declare(t, s, &wire.Declaration{Machines: s.Listing(nil).Machines}); err != nil || again.Version != version {
		t.Fatalf("declaring the listing gave version %d, %v", again.Version, err)
	}

	for _, step := range []struct {
		stream string
		want   model.Limits
	}{
		{`"max": 99, "highest": 5`, model.Limits{Max: math.Inf(1)}},
		{`"max": 100, "highest": 100`, model.Limits{Max: 100}},
		{`"lowest": -1`, model.Limits{Min: math.Inf(-1), Max: 100}},
	} {
		var err error
		if s, err = declareJSON(t, s, fmt.Sprintf(`{"machines": [{"name": "a", "streams": {"jobs": {%s}}}]}`, step.stream)); err != nil {
			t.Fatal(err)
		}
		expect("a", step.want)
	}
	if _, err := declareJSON(t, s, `{"machines": [{"name": "a", "streams": {"jobs": {"highest": "NaN"}}}]}`); !wire.HasCode(err, wire.CodeInvalid) {
		t.Errorf("a highest value of NaN gave %v", err)
	}
}
