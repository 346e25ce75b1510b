package promapi_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/wire"
)

// writer draws expressions. It keeps clear of what Prometheus leaves to chance or to rounding: a top-k among equal
// values, and a step, such as floor, on a value that two orders of summing could put on either side.
type writer struct{ *rand.Rand }

func (w writer) pick(choices ...string) string { return choices[w.IntN(len(choices))] }

func (w writer) matchers() string {
	return "load" + w.pick("", "", "", `{site="ayr"}`, `{gpu!=""}`, `{machine=~"n1.*"}`, `{site="cork"}`)
}

func (w writer) modifier() string {
	return w.pick("", "", "", "", "", " offset 3m", " offset -1m", " @ start()", fmt.Sprint(" @ ", begin.Unix()+3100))
}

func (w writer) grouping() string {
	return w.pick("", "by (site)", "by (site)", "by (gpu)", "without (machine, rack)", "without (gpu)")
}

func (w writer) number() string { return w.pick("2", "0.5", "-3", "20.3", "45.1", "0") }

// distinct draws a vector whose values all differ, and lie on no step.
func (w writer) distinct() string {
	return w.pick(
		w.matchers()+w.modifier(),
		fmt.Sprintf("%s_over_time(%s[4m]%s)", w.pick("avg", "max", "last", "sum"), w.matchers(), w.modifier()),
		fmt.Sprintf("%s %s (%s)", w.pick("sum", "avg", "min"), w.grouping(), w.matchers()),
	)
}

func (w writer) window(ranged string, smooth bool) string {
	names := []string{
		"delta", "idelta", "deriv", "stddev_over_time", "stdvar_over_time", "first_over_time", "last_over_time",
		"present_over_time", "absent_over_time", "count_over_time", "sum_over_time", "avg_over_time", "min_over_time",
		"max_over_time", "quantile_over_time", "predict_linear", "rate", "increase", "irate", "changes", "resets",
	}
	if smooth {
		names = names[:len(names)-5]
	}
	switch name := w.pick(names...); name {
	case "quantile_over_time":
		return fmt.Sprintf("%s(%s, %s)", name, w.pick("0", "0.3", "0.95"), ranged)
	case "predict_linear":
		return fmt.Sprintf("%s(%s, 600)", name, ranged)
	default:
		return name + "(" + ranged + ")"
	}
}

func (w writer) scalar(depth int) string {
	if w.IntN(5) > 0 {
		return w.number()
	}
	return w.pick("(time() % 7)", "scalar("+w.vector(depth-1)+")", "scalar(count(load))", "pi()")
}

func (w writer) vector(depth int) string {
	if depth <= 0 {
		return w.pick(w.distinct(), w.window(w.matchers()+w.pick("[45s]", "[5m]", "[20m]")+w.modifier(), false))
	}
	inner := func() string { return "(" + w.vector(depth-1-w.IntN(2)) + ")" }
	arithmetic, comparison := w.pick("+", "-", "*", "/"), w.pick("<", "<=", ">", ">=", "!=", "==", "> bool", "<= bool")
	switch w.IntN(14) {
	case 0:
		return fmt.Sprintf("%s %s %s", w.pick("sum", "avg", "count", "min", "max", "group", "stdvar"),
			w.grouping(), inner())
	case 1:
		return fmt.Sprintf("quantile %s (%s, %s)", w.grouping(), w.pick("0.5", "0.9", "1"), inner())
	case 2:
		return fmt.Sprintf("%s %s (%s, %s)", w.pick("topk", "bottomk"), w.grouping(),
			w.pick("1", "2", "3.5"), w.distinct())
	case 3:
		return w.pick(
			inner()+arithmetic+w.scalar(depth),
			"("+w.scalar(depth)+")"+arithmetic+inner(),
			inner()+"^2",
			"-"+inner(),
		)
	case 4:
		return w.pick(inner()+comparison+" 20.3", "45.1 "+comparison+inner())
	case 5:
		return inner() + w.pick("+", "-", "*") + w.pick("", " ignoring (rack) ", " on (machine) ") + inner()
	case 6:
		op := w.pick("*", "-", "<", ">= bool")
		return w.pick(
			fmt.Sprintf("%s %s on (site) group_left () avg by (site) (load offset 9m)", inner(), op),
			fmt.Sprintf(`max by (site, gpu) (load{gpu="a100"} offset 9m) %s on (site) group_right (gpu) %s`,
				op, inner()))
	case 7, 8:
		return inner() + w.pick(" and ", " or ", " unless ") +
			w.pick("", "on (site) ", "on () ", "ignoring (gpu) ") + inner()
	case 9:
		return w.pick("abs", "atan", "sort", "sort_desc", "absent", "deg", "tanh", "asinh") + inner()
	case 10:
		return fmt.Sprintf(w.pick("ceil(%s)", "round(%s, 5)", "ln(%s)", "sqrt(%s)",
			"sgn(%s)", "%s %% 7", "1 / %s", "sin(%s)",
			"%[1]s / (%[1]s + sum by (site) (load offset 1m))"), w.pick(w.matchers(), "sum by (site) (load)"))
	case 11:
		return fmt.Sprintf(w.pick("clamp(%s, 5, %s)", "clamp_min(%s, %s)", "clamp_max(%s, %s)"),
			inner(), w.scalar(depth))
	case 12:
		subquery := w.pick("[5m:1m]", "[10m:45s]", "[30s:1m]") + w.modifier()
		return w.pick(w.window(inner()+subquery, true), w.window("abs(load)"+subquery, false))
	}
	return w.pick("vector("+w.scalar(depth)+")", "hour()", `label_join(`+inner()+`, "place", "/", "site", "rack")`,
		`label_replace(`+inner()+`, "rack", "$1", "machine", "(.*)\\.ayr")`)
}

// lose withholds some readings of each source, and returns what is sent, and a function that draws a history
// that the archive then cannot tell from the true one.
func lose(random *rand.Rand, sources []*source) (sent wire.Write, possible func() []*source) {
	type loss struct{ from, to int }
	// A loss that runs to the last reading is a tail. The last source lacks nothing.
	losses := [][]loss{{{100, 104}}, {{108, slots}}, {{95, 96}, {110, 111}}, {{0, slots}}, {{90, 98}}, nil}
	for i, s := range sources {
		from := 0
		for _, l := range losses[i] {
			if l.from > from {
				sent.Runs = append(sent.Runs, s.run(from, l.from))
			}
			from = l.to
		}
		if from < len(s.times) {
			sent.Runs, sent.Marks = append(sent.Runs, s.run(from, len(s.times))), append(sent.Marks, s.end())
		}
	}
	return sent, func() (world []*source) {
		for i, s := range sources {
			other := &source{machine: s.machine, times: slices.Clone(s.times), values: slices.Clone(s.values)}
			for _, l := range losses[i] {
				other.redraw(random, l.from, l.to)
			}
			world = append(world, other)
		}
		return world
	}
}

// redraw replaces the readings [from, to) by others that fit between their neighbours: as many for a gap, and any
// number for a tail. They lie near one limit, near the other, or anywhere.
func (s *source) redraw(random *rand.Rand, from, to int) {
	first, end, n := begin.UnixMilli()/period, begin.UnixMilli()/period+slots, to-from
	if from > 0 {
		first = s.times[from-1]/period + 1
	}
	if to < len(s.times) {
		end = s.times[to] / period
	} else {
		n = int(end-first) * random.IntN(3) / 2
	}
	taken, style := random.Perm(int(end - first))[:n], random.IntN(3)
	slices.Sort(taken)
	var times []int64
	var values []float64
	for _, slot := range taken {
		times = append(times, (first+int64(slot))*period+random.Int64N(period))
		values = append(
			values,
			[...]float64{-20 + random.Float64()/100, 80 - random.Float64()/100, 100*random.Float64() - 20}[style],
		)
	}
	s.times, s.values = slices.Replace(s.times, from, to, times...), slices.Replace(s.values, from, to, values...)
}

// evaluated is one point of a native answer.
type evaluated struct {
	lower, upper, value float64
	presence            string
	missing             int64
}

func (a *archive) evaluate(t *testing.T, x wire.Expression) (map[point]evaluated, error) {
	answer, err := a.native.Evaluate(t.Context(), x)
	if err != nil {
		return nil, err
	}
	return pointsOfAnswer(answer), nil
}

func pointsOfAnswer(answer *wire.Evaluation) map[point]evaluated {
	all := map[point]evaluated{}
	for _, s := range answer.Series {
		for i, at := range answer.Times {
			if s.Presence[i] != wire.PresenceAbsent {
				all[point{labels.FromMap(s.Labels).String(), "", at}] =
					evaluated{s.Lower[i], s.Upper[i], s.Value[i], s.Presence[i], s.Missing[i]}
			}
		}
	}
	return all
}

// allow checks an answer against what Prometheus gives on one history.
func allow(got map[point]evaluated, truth points) error {
	for at, v := range truth {
		p, found := got[at]
		slack := 1e-6 * max(1, min(math.Abs(v), 1e300))
		switch {
		case !found:
			return fmt.Errorf("%v is truly %v, but has vanished", at, v)
		case math.IsNaN(v) && !math.IsNaN(p.value), !math.IsNaN(v) && !(p.lower-slack <= v && v <= p.upper+slack):
			return fmt.Errorf("%v is truly %v, but is given as %+v", at, v, p)
		}
	}
	for at, p := range got {
		if _, found := truth[at]; !found && p.presence == wire.PresenceCertain {
			return fmt.Errorf("%v is truly absent, but is given as %+v", at, p)
		}
		if p.missing == 0 && (p.presence != wire.PresenceCertain || math.IsNaN(p.value) && !math.IsNaN(p.lower)) {
			return fmt.Errorf("%v is said to be complete, but is %+v", at, p)
		}
	}
	return nil
}

// LACUNA_EXPRESSIONS sets how many are drawn.
func TestRandomExpressions(t *testing.T) {
	t.Parallel()
	a, random := startArchive(t), rand.New(rand.NewPCG(5, 6))
	n, _ := strconv.Atoi(cmp.Or(os.Getenv("LACUNA_EXPRESSIONS"), "150"))
	drawn := make([]string, n)
	for i := range drawn {
		drawn[i] = writer{random}.vector(random.IntN(4))
	}
	r := v1.Range{
		Start: begin.Add(42*time.Minute + 7*time.Second),
		End:   begin.Add(62 * time.Minute),
		Step:  97 * time.Second,
	}
	each := func(t *testing.T, worlds func() [][]*source, check func(map[point]evaluated) error) {
		for _, expr := range drawn {
			got, err := a.evaluate(t, wire.Expression{
				Expr: expr, From: r.Start.UnixMilli(), To: r.End.UnixMilli(),
				Step: wire.Duration(r.Step.Milliseconds()),
			})
			for _, world := range worlds() {
				truth, _, refusal := prometheusOn(t, world, expr, r)
				switch {
				case refusal != nil && !strings.Contains(refusal.Error(), "match") &&
					!strings.Contains(refusal.Error(), "same label"):
					t.Fatalf("%s: %v", expr, refusal)
				case refusal == nil && err == nil:
					err = cmp.Or(allow(got, truth), check(got))
					fallthrough
				case refusal == nil:
					if err != nil {
						t.Fatalf("%s: %v", expr, err)
					}
				}
			}
		}
	}

	sent, possible := lose(random, a.sources)
	a.write(t, sent)
	t.Run("the bounds hold for every possible history", func(t *testing.T) {
		each(t, func() [][]*source { return [][]*source{a.sources, possible(), possible(), possible()} },
			func(map[point]evaluated) error { return nil })
	})
	a.fill(t)
	t.Run("complete data gives what Prometheus does", func(t *testing.T) {
		each(t, func() [][]*source { return [][]*source{a.sources} }, func(got map[point]evaluated) error {
			for at, p := range got {
				if p.missing > 0 {
					return fmt.Errorf("%v is %+v", at, p)
				}
			}
			return nil
		})
	})
}
