package wire

import (
	"math"
	"testing"
)

func TestAToleranceAllowsBoundsThatAreThatNarrow(t *testing.T) {
	inf, nan := math.Inf(1), math.NaN()
	for _, c := range []struct {
		tolerance    string
		lower, upper float64
		want         bool
	}{
		{"5", 10, 15, true}, {"5", 10, 15.1, false}, {"5", -2, 3, true}, {"0", 7, 7, true}, {"0", nan, nan, true},
		{"1%", 100, 101, true}, {" 1 % ", -101, -100, true}, {"1%", 99, 100, false}, {"1%", 0, 0, true},
		{"1000%", 0, 1, false}, {"1000%", -1, 1, false}, {"1e308%", 1e308, inf, false}, {"1e308", -1e308, 1e308, false},
	} {
		tolerance, err := ParseTolerance(c.tolerance)
		if err != nil || tolerance.Allows(c.lower, c.upper) != c.want {
			t.Errorf("%+v: %v", c, err)
		}
	}
	for _, text := range []string{"", "%", "-1", "Inf", "NaN%", "1e999", "1,5", "5 jobs"} {
		if _, err := ParseTolerance(text); !HasCode(err, CodeInvalid) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}
