package promapi

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

func TestALimitKeepsTheFirstSeriesAndLittleElse(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, limit := range []int{0, 1, 10, 700, 5000} {
		found := firstSeries{limit: limit}
		var all []labels.Labels
		for range 3000 {
			set := labels.FromStrings("machine", strconv.Itoa(random.IntN(2000)))
			all = append(all, set)
			if found.add(set); limit > 0 && len(found.sets) > 2*limit+200 {
				t.Fatalf("%d series are held for a limit of %d", len(found.sets), limit)
			}
		}
		found.settle()
		slices.SortFunc(all, labels.Compare)
		var got, want reply
		kept := truncate(found.sets, limit, &got)
		if !slices.EqualFunc(kept, truncate(slices.CompactFunc(all, labels.Equal), limit, &want), labels.Equal) ||
			!slices.Equal(got.Warnings, want.Warnings) {
			t.Errorf("limit %d: got %d series and the warnings %q", limit, len(kept), got.Warnings)
		}
	}
}
