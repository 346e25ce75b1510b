package promapi_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/wire"
)

var acrossHoles = v1.Range{Start: begin.Add(41*time.Minute + 7*time.Second), End: begin.Add(63 * time.Minute), Step: 29 * time.Second}

func over(r v1.Range, expr string) wire.Expression {
	return wire.Expression{Expr: expr, From: r.Start.UnixMilli(), To: r.End.UnixMilli(), Step: wire.Duration(r.Step.Milliseconds())}
}

func drawnExpressions() int {
	n, _ := strconv.Atoi(cmp.Or(os.Getenv("LACUNA_EXPRESSIONS"), "120"))
	return n
}

// onSeries draws expressions, and adds those that only series can answer.
func onSeries(random *rand.Rand) []string {
	n, w := drawnExpressions(), writer{random}
	drawn := []string{
		`{site="bern"}`, `{__name__=~"lo.*|wait_.*",le!="2"}`, `count by (__name__) ({__name__=~"load|wait_bucket"})`,
		`sum by (site) (rate({__name__=~"lo.+"}[3m]))`, `-{__name__=~"w.*"}`, `max by (le) ({job="one"})`,
		`count(count by (gpu) (load))`, `count(max without (machine) (load > 20))`, `sum without (gpu) (load{gpu="new"})`,
		`load{gpu="a100"} * on (machine, job) group_left (gpu) load{gpu="new"}`, `sum by (gpu, rack) (load) < 60`,
		`sum by (gpu) (load) - on (gpu) group_right () max by (gpu, site) (load)`, `load{site="cork"} unless on () load{gpu="new"}`,
		`load{site="ayr"} and on (gpu) load{site="bern"}`, `absent(load{gpu="new"})`, `absent_over_time(load{rack="r2"}[2m])`,
		`count_values("v", round(load / 20))`, `count_values without (gpu) ("gpu2", load > bool 40)`, `sum by (v) (count_values by (site) ("v", floor(load / 30)))`,
		`count by (kind) (label_replace(load, "kind", "$1", "gpu", "(.).*"))`, `quantile_over_time(time() % 2 / 2, load[5m] @ end())`,
		`count_over_time(load{gpu="new"}[4m:30s])`, `count(count_over_time((load > 0)[4m:30s]))`, `scalar(load{gpu="t4"})`,
	}
	for i := range n {
		switch i % 8 {
		case 0:
			buckets := fmt.Sprintf(w.pick("%s", "max_over_time(%s[3m])", "rate(%s[4m])", "sum_over_time(%s[9m])", "%s > 30"),
				"wait_bucket"+w.pick("", `{site="ayr"}`, `{job="two"}`, `{le!="2"}`))
			drawn = append(drawn, fmt.Sprintf("histogram_quantile(%s, %s(%s))", w.pick("0.5", "0.9", "0.2", "1", "0", "2", "scalar(avg(load)) / 80"),
				w.pick("", "sum by (le)", "sum by (le, site)", "max without (machine)"), buckets))
		case 1:
			drawn = append(drawn, fmt.Sprintf("%s %s (%s)", w.pick("sum", "sum", "avg", "count", "max", "stddev"), w.grouping(), w.vector(0)))
		default:
			drawn = append(drawn, w.vector(random.IntN(4)))
		}
	}
	for range n / 4 {
		expr := w.onOpenLabels(1 + random.IntN(3))
		if strings.Contains(expr, "ignoring") { // which also ignores site where one operand has lost that, unless it left out machine too
			expr = strings.ReplaceAll(expr, "without (site, job)", "without (site, machine, job)")
		}
		drawn = append(drawn, expr)
	}
	return drawn
}

// onOpenLabels draws operators that make, match or group by labels which an unseen series leaves open.
func (w writer) onOpenLabels(depth int) string {
	if depth == 0 {
		return w.pick(w.matchers(), `load{gpu="new"}`, `load{rack=""}`, `{__name__=~"lo.*"} offset 1m`, "max_over_time(load[2m])",
			"topk by (gpu) (2, load)", "topk by (machine) (1, load)", "sum by (gpu, rack) (load)")
	}
	inner := func() string { return "(" + w.onOpenLabels(w.IntN(depth)) + ")" }
	names := w.pick("(gpu)", "(rack)", "(gpu, machine)", "(gpu, rack, job)", "(site, job)", "()")
	switch w.IntN(9) {
	case 0:
		return fmt.Sprintf("label_replace(%s, %s)", inner(), w.pick(
			`"gpu", "$1", "rack", "(.+)"`, `"site", "x$1", "gpu", "(n.*)"`, `"gpu", "", "site", "bern"`, `"rack", "r1", "gpu", "t4"`))
	case 1, 2:
		return inner() + w.pick(" and ", " or ", " or ", " unless ") + w.pick("on ", "ignoring ") + names + inner()
	case 3:
		return w.pick("count", "max", "sum") + w.pick(" by ", " without ") + names + inner()
	case 4:
		return w.pick(inner()+" > 20.3", inner()+" < 45.1", "absent"+inner())
	case 5:
		return w.pick("count", "max", "last") + "_over_time(" + inner() + "[3m:40s])"
	case 6: // whose one side may turn out to have several
		return inner() + w.pick(" * ", " > ") + w.pick("on (machine) ", "on (machine, job) ", "ignoring (gpu, rack) ") +
			w.pick("", "group_left ()", "group_left (gpu)", "group_right (gpu, site)") + inner()
	case 7:
		return fmt.Sprintf(w.pick("sum by (machine, job) %s", "%s == 20.3"), inner())
	}
	return fmt.Sprintf("%s + on %s group_left () max by %[2]s %s", inner(), names, inner())
}

// allowUnseen is allow, where a series that an answer does not list must lie within an unseen one whose labels it has.
func allowUnseen(answer *wire.Evaluation, truth points) error {
	got, listed, rest := pointsOfAnswer(answer), map[string]bool{}, maps.Clone(truth)
	for at := range got {
		listed[at.series] = true
	}
	for at, v := range truth {
		if listed[at.series] {
			continue
		}
		set, err := parser.NewParser(parser.Options{}).ParseMetric(at.series)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(answer.Series, func(s wire.EvaluatedSeries) bool {
			for name, value := range s.Labels {
				if name != "__unseen__" && set.Get(name) != value {
					return false
				}
			}
			own := point{labels.FromMap(s.Labels).String(), "", at.time}
			p, has := got[own]
			return s.Labels["__unseen__"] == "true" && has && allow(map[point]evaluated{own: p}, points{own: v}) == nil
		}) {
			delete(rest, at)
		}
	}
	return allow(got, rest)
}

// checkWorlds checks an expression against what Prometheus gives on some histories.
func (a *scraped) checkWorlds(t *testing.T, expr string, worlds ...[]*source) *wire.Evaluation {
	t.Helper()
	answer, err := a.native.Evaluate(t.Context(), over(acrossHoles, expr))
	for _, world := range worlds {
		truth, _, refusal := prometheusOn(t, world, expr, acrossHoles)
		if refusal != nil && (strings.Contains(refusal.Error(), "match") || strings.Contains(refusal.Error(), "same label")) {
			continue
		}
		if err = cmp.Or(err, refusal); err == nil {
			err = allowUnseen(answer, truth)
		}
		if err != nil {
			t.Errorf("%s: %v", expr, err)
			break
		}
	}
	return answer
}

func TestBoundsOnSeriesHoldInEveryPossibleWorld(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(7, 8))
	a := startScraped(t, exporters(random))
	gapped, other := a.sources[0], a.sources[1]
	a.write(t, wire.Write{
		Runs:  []wire.Run{gapped.run(0, 90), gapped.run(93, len(gapped.times)), other.run(0, len(other.times))},
		Marks: []wire.Mark{gapped.end(), other.end()},
	})
	var worlds [][]*source
	for range 40 {
		redrawn := &source{machine: gapped.machine, times: slices.Clone(gapped.times), values: slices.Clone(gapped.values)}
		redrawn.redraw(random, 90, 93)
		world := []*source{redrawn, other}
		for _, x := range a.exporters {
			world = append(world, x.possible(random).sources()...)
		}
		worlds = append(worlds, world)
	}
	for i, expr := range onSeries(random) {
		a.checkWorlds(t, expr, worlds[i%10*4:][:4]...)
	}
}

func TestCompleteSeriesGiveWhatPrometheusDoes(t *testing.T) {
	t.Parallel()
	a := startScraped(t, whole())
	a.fill(t)
	truth := a.truth()
	for _, expr := range onSeries(rand.New(rand.NewPCG(9, 10))) {
		answer := a.checkWorlds(t, expr, truth)
		for i := 0; answer != nil && i < len(answer.Series); i++ {
			if s := answer.Series[i]; slices.Max(s.Missing) > 0 || s.Labels["__unseen__"] != "" {
				t.Errorf("%s: nothing is missing, but it gives %+v", expr, s)
			}
		}
	}
}
