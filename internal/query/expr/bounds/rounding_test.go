package bounds

import (
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

func TestACellThatWasNotRecountedKeepsItsValueAndItsBounds(t *testing.T) {
	p := Near(model.Figures{Observed: 1000, Lower: 999.999, Upper: 1000.001})
	if outer := p.Outer(); !p.Settled() || outer.Lower > 999.999 || outer.Lower < 999.998 || outer.Upper < 1000.001 {
		t.Errorf("got %+v within %+v", p, outer)
	}
}

// A bound of 0 owes nothing to the rounding of the other.
func TestEachBoundCarriesItsOwnLoss(t *testing.T) {
	total := Exactly(0).within(0, 1e17, false).Rounded()
	if got := Operators["*"](total, Exactly(2)).Outer(); got.Lower != 0 || got.Upper != 2e17 {
		t.Errorf("twice the total is %+v", got)
	}
	if got := Operators["-"](Exactly(1e17), total).Outer(); !(got.Lower < -16) || got.Upper != 1e17 {
		t.Errorf("the rest is %+v", got)
	}
	points := []Point{Exactly(1.5), Exactly(2.5), total, total}
	for name, p := range map[string]Point{"stddev": Aggregations["stddev"](points), "quantile": Quantile(Exactly(0.5), points)} {
		if got := p.Outer(); got.Lower != p.Lower {
			t.Errorf("the lower bound of %s moved from %v to %v", name, p.Lower, got.Lower)
		}
	}
}
