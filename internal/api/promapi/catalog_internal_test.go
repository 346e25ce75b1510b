package promapi

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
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
			!slices.Equal(got.warnings, want.warnings) {
			t.Errorf("limit %d: got %d series and the warnings %q", limit, len(kept), got.warnings)
		}
	}
}

func TestRegularExpressionsComeThroughTheParserWhole(t *testing.T) {
	list := "(?i)(m2|" + strings.Join(strings.Split("abcdefghijklpqrstuvw", ""), "-spare|") + ")"
	expr, err := parse(t.Context(), "sum(load{a=~'',b!~`0`,c=\"1\", # x=~\n machine=~ # list\n\""+list+"\"} offset 1m)")
	if err != nil {
		t.Fatal(err)
	}
	s := newSelector(parser.ExtractSelectors(expr)[0])
	if want := `{a=~"",b!~"0",c="1",machine=~"` + list + `"}`; s.machines.String() != want {
		t.Fatalf("got %s", s.machines)
	}
	if m := s.machines[3]; !m.Matches("M2") || m.Matches("m²") {
		t.Error("a long list folds case by another rule than a short one")
	}
}
