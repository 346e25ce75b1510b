package promapi_test

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/wire"
)

// expressions covers every function under every aggregation, and each rule about labels.
func expressions() []string {
	all := []string{
		`load`, `load{site="ayr",gpu!=""}`, `{__name__="load",machine=~"n1.*"}`, `load{gpu="h\"100\\é"}`,
		`load offset 7m`, `load offset -90s`, `-load`, `+load`, `(load) * 1`,
		`sum(load)`, `count by (gpu) (load)`, `avg by (site, gpu, site, absent) (load)`, `min by (machine) (load)`,
		`sum by (__name__) (load)`, `sum by (__name__) (avg_over_time(load[1h]))`, `max by (__name__, site) (last_over_time(load[2m]))`,
		`sum without () (load)`, `count without (gpu, site) (load)`, `sum without (machine) (load)`, `max without (machine, site, rack) (load)`,
		`100 - sum by (site) (avg_over_time((load[10m] offset 1h))) / -(2 ^ 3) + 1`, `sum(count_over_time(load[1ms]))`,
		`avg_over_time(load[45s])`, `sum_over_time(load[2h30m])`, `max_over_time(load[100y])`, `1 + 1`, `vector(7 % 4)`,
	}
	for _, over := range []string{"avg", "sum", "count", "min", "max", "last"} {
		all = append(all, over+"_over_time(load[5m])")
		for _, across := range []string{"sum", "avg", "count", "min", "max"} {
			all = append(all, fmt.Sprintf("%s by (site) (%s_over_time(load[1h]))", across, over))
		}
	}
	return all
}

// ranges makes the windows above abut, overlap and leave space between them, on and off the edges.
func ranges() []v1.Range {
	end := begin.Add(3*time.Hour + 10*time.Minute)
	return []v1.Range{
		{Start: begin, End: end, Step: time.Hour},
		{Start: begin.Add(-10 * time.Minute), End: end, Step: 5 * time.Minute},
		{Start: begin.Add(time.Millisecond), End: end, Step: 83 * time.Second},
		{Start: begin.Add(-time.Millisecond), End: end, Step: 90 * time.Minute},
		{Start: begin.Add(45 * time.Minute), End: begin.Add(time.Hour), Step: 7500 * time.Millisecond},
		{Start: begin.Add(2 * time.Hour)},
	}
}

func TestCompleteDataEqualsPrometheus(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.fill(t)
	check := func(expr string, r v1.Range) {
		got, warnings := ask(t, a, expr, r)
		want, kind := oracle(t, a.sources, expr, r)
		if got.Type().String() != string(kind) || len(warnings) > 0 {
			t.Fatalf("%s: a %s with warnings %q, want a %s with none", expr, got.Type(), warnings, kind)
		}
		pointsOf(got).mustEqual(t, fmt.Sprint(expr, r), want)
	}
	for _, expr := range expressions() {
		for _, r := range ranges() {
			check(expr, r)
		}
	}
	check(`load`, v1.Range{Start: begin, End: begin.Add(3 * time.Hour), Step: time.Second}) // a reply in several pieces
	check(`sum(load)`, v1.Range{Start: time.Unix(0, 0), End: begin.Add(time.Hour), Step: begin.Add(time.Hour).Sub(time.Unix(0, 0)) / 4})
	check(`load offset 99y`, ranges()[0])
	check(`load[100y]`, v1.Range{Start: begin.Add(time.Minute)})
	check(`load[10m]`, v1.Range{Start: begin.Add(time.Hour)})
	check(`load{site="ayr"}[1m] offset 1h`, v1.Range{Start: begin.Add(2*time.Hour + time.Millisecond)})
}

func TestStepsBeyondRetentionAreLeftOut(t *testing.T) {
	t.Parallel()
	a := startArchive(t, func(cfg *node.Config) { cfg.Retention = 7 * 24 * time.Hour })
	a.fill(t)
	const expr = "sum(avg_over_time(load[1h]))"
	r := v1.Range{Start: begin.AddDate(0, 0, -30), End: begin.Add(3 * time.Hour), Step: time.Hour}
	value, warnings := ask(t, a, expr, r)
	truth, _ := oracle(t, a.sources, expr, r)
	pointsOf(value).mustEqual(t, expr, truth)
	if len(warnings) != 1 || !strings.Contains(warnings[0], "oldest kept day") {
		t.Errorf("warnings %q, want one about retention", warnings)
	}
	if _, _, _, err := a.Query(t.Context(), expr, r.Start); err == nil || !strings.HasPrefix(err.Error(), "execution") {
		t.Errorf("a query that lies wholly beyond retention gives %v, want a refusal", err)
	}
}

func TestUncertainCellsAreNeverPlainNumbers(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	s := a.sources
	// n1.ayr lacks two minutes. n2.ayr is silent after two hours.
	// n1.bern was never heard from. The others are complete.
	w := wire.Write{Runs: []wire.Run{s[0].run(0, 100), s[0].run(104, slots), s[1].run(0, 240)}, Marks: []wire.Mark{s[0].end()}}
	for _, whole := range []*source{s[2], s[4], s[5]} {
		w.Runs, w.Marks = append(w.Runs, whole.run(0, len(whole.times))), append(w.Marks, whole.end())
	}
	a.write(t, w)

	t.Run("every true value is either given or bounded", func(t *testing.T) {
		for _, expr := range expressions() {
			for _, r := range ranges() {
				value, warnings := ask(t, a, expr, r)
				truth, _ := oracle(t, s, expr, r)
				if bounded := checkBounds(t, expr, pointsOf(value), truth); bounded != (len(warnings) > 0) {
					t.Fatalf("%s: companions: %v, but warnings: %q", expr, bounded, warnings)
				}
				checkCompletePoints(t, a, expr, r, truth)
			}
		}
	})

	inHole := begin.Add(51 * time.Minute)
	const series = `{__name__="load", gpu="a100", machine="n1.ayr", rack="r1", site="ayr"}`
	at := func(variant string) point { return point{series, variant, inHole.UnixMilli()} }
	for expr, want := range map[string]points{
		`load{machine="n1.ayr"}`:                           {at("lower"): -20, at("upper"): 80},
		`load{machine="n1.ayr"} offset -2m`:                {at(""): s[0].values[106]},
		`load{machine="n1.ayr",__lacuna__="missing"}`:      {at("missing"): 1},
		`load{machine="n1.ayr",__lacuna__=""}`:             {},
		`load{machine="n1.ayr",__lacuna__="upper"}`:        {at("upper"): 80},
		`load{machine="n1.ayr",__lacuna__="missing"}[5m]`:  {at("missing"): 3},
		`load{machine="n1.ayr",__lacuna__!=""} offset 11m`: {at("lower"): s[0].values[80], at("upper"): s[0].values[80], at("missing"): 0},
	} {
		value, warnings := ask(t, a, expr, v1.Range{Start: inHole})
		pointsOf(value).mustEqual(t, expr, want)
		if complete := strings.Contains(expr, "offset"); complete != (len(warnings) == 0) {
			t.Errorf("%s: warnings %q", expr, warnings)
		}
	}

	a.fill(t)
	value, warnings := ask(t, a, "load", ranges()[1])
	truth, _ := oracle(t, s, "load", ranges()[1])
	pointsOf(value).mustEqual(t, "once the holes are filled", truth)
	if len(warnings) > 0 {
		t.Errorf("once the holes are filled: warnings %q", warnings)
	}
}

// checkCompletePoints demands that both bounds equal the truth wherever nothing is missing, also in a
// group that is uncertain elsewhere.
func checkCompletePoints(t *testing.T, server v1.API, expr string, r v1.Range, truth points) {
	t.Helper()
	parsed, err := parser.NewParser(parser.Options{}).ParseExpr(expr)
	if err != nil {
		t.Fatal(err)
	}
	parser.Inspect(parsed, func(node parser.Node, _ []parser.Node) error {
		if s, ok := node.(*parser.VectorSelector); ok {
			s.LabelMatchers = append(s.LabelMatchers, labels.MustNewMatcher(labels.MatchNotEqual, "__lacuna__", ""))
		}
		return nil
	})
	value, _ := ask(t, server, parsed.String(), r)
	got := pointsOf(value)
	for at, missing := range got {
		if at.variant != "missing" || missing > 0 {
			continue
		}
		want, taken := truth[point{at.series, "", at.time}]
		lower, upper := got[point{at.series, "lower", at.time}], got[point{at.series, "upper", at.time}]
		if !taken || lower != upper || !(math.Abs(lower-want) <= tolerance(want)) {
			t.Fatalf("%s: %v is complete and truly %v (%t), but has bounds [%v, %v]",
				expr, at, want, taken, lower, upper)
		}
	}
}

// checkBounds compares a result on partial data with the truth, and reports whether it has bounds.
// Each group must be either one exact series, or both bounds at every step.
func checkBounds(t *testing.T, expr string, got, truth points) bool {
	t.Helper()
	plain, exact, bounded := points{}, points{}, map[string]bool{}
	for at, v := range got {
		switch at.variant {
		case "":
			plain[at] = v
		case "lower", "upper":
			bounded[at.series] = true
		default:
			t.Fatalf("%s: %v was not asked for", expr, at)
		}
	}
	for at, v := range truth {
		if !bounded[at.series] {
			exact[at] = v
			continue
		}
		lower, hasLower := got[point{at.series, "lower", at.time}]
		upper, hasUpper := got[point{at.series, "upper", at.time}]
		if !hasLower || !hasUpper || !(lower-tolerance(v) <= v && v <= upper+tolerance(v)) {
			t.Fatalf("%s: %v is truly %v, but has bounds [%v, %v]", expr, at, v, lower, upper)
		}
	}
	plain.mustEqual(t, expr, exact)
	return len(bounded) > 0
}
