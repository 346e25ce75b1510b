package movein

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// stint is three scrapes of a target under one set of labels.
type stint struct {
	pool, rack, row string
	value           int
}

// A series is its labels, whichever targets and terms the copies have put its samples into.
func TestRandomChangesOfLabelsLeaveEachSeriesOne(t *testing.T) {
	t.Parallel()
	all := map[string]func(*story){}
	for seed := range *histories / 2 {
		all[fmt.Sprint("labels", seed)] = func(s *story) {
			random := rand.New(rand.NewPCG(uint64(seed), 3))
			stints := s.relabelAtRandom(random)
			s.Relay.PassLabels, s.Relay.DistinctLabels = []string{"row"}, []string{"pool"}
			for _, s.To = range []int64{at(3 + random.IntN(18)), model.MaxTime}[random.IntN(2):] {
				s.copyOf("jobs", "up")
			}
			for _, rack := range []string{".*", "a", "b", "", "a|b"} {
				s.hasSeriesOf(stints, rack)
			}
			pools := float64(len(stints) / 7)
			counts := must(s.archive.Evaluate(s.Context(), client.Expression{Expr: fmt.Sprintf("count(jobs{site=%q})", s.Site), From: at(1), To: at(20), Step: 1000}))
			for i, lower := range counts.Series[0].Lower {
				if upper := counts.Series[0].Upper[i]; lower != pools || upper != pools {
					s.Fatalf("second %d has %v to %v series of %v", 30+i, lower, upper, stints)
				}
			}
		}
	}
	tellAll(t, all)
}

func (s *story) relabelAtRandom(random *rand.Rand) (stints []stint) {
	pools, row := [][]string{{""}, {""}, {"p", "q"}}[random.IntN(3)], "1"
	s.offset = random.Int64N(interval)
	for i := range 7 {
		rack := []string{"", "a", "a", "b", "b"}[random.IntN(5)]
		if random.IntN(6) == 0 {
			row = fmt.Sprint(random.IntN(2))
		}
		for _, pool := range pools {
			one := stint{pool, rack, row, 1 + random.IntN(9)}
			labels := strings.NewReplacer(`,pool=""`, "", `,rack=""`, "").Replace(fmt.Sprintf(",pool=%q,rack=%q,row=%q", pool, rack, row))
			s.scraped(node+labels, strings.Repeat("   ", i)+strings.Repeat(fmt.Sprint(one.value), 3))
			stints = append(stints, one)
		}
	}
	return stints
}

// hasSeriesOf checks the number of series in some racks, and the sum of their peaks.
func (s *story) hasSeriesOf(stints []stint, racks string) {
	s.Helper()
	peaks, sum := map[stint]int{}, 0
	for _, one := range stints {
		if series := (stint{one.pool, one.rack, one.row, 0}); racks == ".*" || slices.Contains(strings.Split(racks, "|"), one.rack) {
			sum += max(one.value-peaks[series], 0)
			peaks[series] = max(peaks[series], one.value)
		}
	}
	if sum == 0 {
		return
	}
	match, end := fmt.Sprintf("site=%q,rack=~%q", s.Site, racks), at(20)+s.offset
	for expr, want := range map[string]int{
		"sum(max_over_time(jobs{%s}[1h]))": sum, `count(last_over_time({__name__=~"jobs|up",%s}[1h]))`: 2 * len(peaks),
	} {
		got, err := s.archive.Evaluate(s.Context(), client.Expression{Expr: fmt.Sprintf(expr, match), Time: end})
		if err != nil || got.Series[0].Lower[0] != float64(want) || got.Series[0].Upper[0] != float64(want) {
			s.Errorf(expr+" is %+v, %v, and not %d, for %v", match, got, err, want, stints)
		}
	}
	byPool := map[string]int{} // over takes a target's series for one, whatever its fixed labels were
	for series, peak := range peaks {
		byPool[series.pool] = max(byPool[series.pool], peak)
	}
	sum = byPool[""] + byPool["p"] + byPool["q"]
	got := must(s.archive.Query(s.Context(), client.Query{Metric: "jobs", Match: "{" + match + "}", From: begin, To: model.Floor(end, period), Over: "max", Across: "sum"}))
	if got.Series[0].Lower[0] != float64(sum) || got.Series[0].Upper[0] != float64(sum) {
		s.Errorf("the peaks of {%s} come to %+v, and not %d, for %v", match, got.Series, sum, stints)
	}
}
