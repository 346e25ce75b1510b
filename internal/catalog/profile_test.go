package catalog

import (
	"fmt"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestRememberedLimitsAreThoseOfTheProfile(t *testing.T) {
	var all []Profile
	for i := range 5 {
		p, err := newProfile([]wire.Rule{{Pattern: fmt.Sprintf("m.*[0-%d]", 2*i), Max: new(float64(i + 1))}})
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, p)
	}
	for i := range 4 * len(recentLimits) { // two rounds of more pairs than have a place
		metric := fmt.Sprint("m", i%(2*len(recentLimits)))
		for _, p := range all {
			got, isAllowed := p.Limits(metric)
			want, shouldBe := p.Compiled().Limits(metric)
			if got != want || isAllowed != shouldBe {
				t.Fatalf("%s has %+v, %v in %s, want %+v, %v", metric, got, isAllowed, p, want, shouldBe)
			}
		}
	}
}
