package cli

import (
	"math"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func TestACellWithoutAValueDoesNotDenyItsReadings(t *testing.T) {
	s := &client.Series{Observed: []float64{math.NaN(), math.NaN()}, Stored: []int64{0, 120}, Missing: []int64{0, 0}}
	for i, want := range []string{"complete: no reading was taken", "complete: no value"} {
		if value, state := describeCell(s, i); value != "-" || state != want {
			t.Errorf("%d stored: got %q and %q", s.Stored[i], value, state)
		}
	}
}
