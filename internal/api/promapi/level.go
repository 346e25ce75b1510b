package promapi

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file has what is asked as a level question: a bare selector, which is the level in one
// millisecond, and a subquery of that, which reduces the level over a window.

// thens maps PromQL's functions to the native reductions of a group's level.
var thens = map[string]string{"avg_over_time": "avg", "min_over_time": "min", "max_over_time": "max"}

const levelShape = "write it as max_over_time(sum by (site) (load)[1d:]), " +
	"with avg_, min_, max_ or quantile_over_time"

// compileSubquery plans a call whose last argument is a subquery.
func compileSubquery(call *parser.Call, sub *parser.SubqueryExpr) (*plan, error) {
	switch {
	case sub.Step != 0 || sub.StepExpr != nil:
		return nil, unsupported("a subquery with a resolution", "leave it out, as in [1h:], and every instant counts")
	case sub.Timestamp != nil || sub.StartOrEnd != 0:
		return nil, unsupported("the @ modifier", "use offset, or an instant query at that time")
	case sub.RangeExpr != nil || sub.OriginalOffsetExpr != nil:
		return nil, unsupported("arithmetic in a range or offset", "write a plain duration, such as [90m:]")
	case sub.Range.Milliseconds() < 1:
		return nil, wire.Invalidf("the range is shorter than 1ms: widen it")
	}
	then, err := thenOf(call)
	if err != nil {
		return nil, err
	}
	p, err := compile(sub.Expr, noLookback)
	switch {
	case err != nil:
		return nil, err
	case !p.isBare():
		return nil, unsupported("a function inside a subquery", levelShape)
	case len(p.steps) > 0:
		return nil, unsupported(
			"arithmetic inside a subquery",
			"move it outside, as in avg_over_time(sum(load)[1h:]) * 100",
		)
	}
	p.then, p.window, p.offset = then, sub.Range.Milliseconds(), p.offset+sub.OriginalOffset.Milliseconds()
	return p, nil
}

func thenOf(call *parser.Call) (string, error) {
	if then, ok := thens[call.Func.Name]; ok {
		return then, nil
	}
	if call.Func.Name != "quantile_over_time" {
		return "", unsupported("the function "+call.Func.Name+" of a subquery", levelShape)
	}
	share, err := constant(call.Args[0])
	percent := math.Round(100 * share)
	if err == nil && !(percent >= 1 && percent <= 99 && math.Abs(100*share-percent) < 1e-9) {
		err = unsupported(fmt.Sprintf("the quantile %v", share), "choose a whole percent, from 0.01 to 0.99")
	}
	return fmt.Sprintf("p%.0f", percent), err
}

// isBare reports whether the plan asks for the level at each instant.
func (p *plan) isBare() bool { return p.then == "last" }

// dropEmpty takes the value from the cells of a bare selector's sum or count in which no source is on.
// Their level is 0, but PromQL gives no point for an aggregation of nothing.
func (s *server) dropEmpty(ctx context.Context, r query.Request, answer *wire.Answer) error {
	isZero := func(cells *wire.Series, i int) bool { return cells.Missing[i] == 0 && cells.Observed[i] == 0 }
	hasZero := func(cells wire.Series) bool { return slices.Contains(cells.Observed, 0) }
	if r.Across != "sum" && r.Across != "count" || !slices.ContainsFunc(answer.Series, hasZero) {
		return nil
	}
	counts := answer
	if r.Across == "sum" { // which is 0 too if the sources are on and idle
		var err error
		r.Across = "count"
		if counts, err = s.archive.Answer(ctx, r); err != nil {
			return err
		}
	}
	// A complete cell never changes, but the second answer may have groups that the first has not.
	key := func(cells *wire.Series) string { return fmt.Sprintf("%q", cells.Labels) }
	countsOf := make(map[string]*wire.Series, len(counts.Series))
	for i := range counts.Series {
		countsOf[key(&counts.Series[i])] = &counts.Series[i]
	}
	for i := range answer.Series {
		cells := &answer.Series[i]
		count := countsOf[key(cells)]
		for j := range cells.Observed {
			if count != nil && isZero(cells, j) && isZero(count, j) {
				cells.Observed[j], cells.Lower[j], cells.Upper[j] = math.NaN(), math.NaN(), math.NaN()
			}
		}
	}
	return nil
}

// warnOfHolds names the remedy if a level is uncertain, and some of its sources declare no hold.
func (s *server) warnOfHolds(ctx context.Context, asker string, p *plan, answer *reply) error {
	var lacking int
	err := s.eachSource(ctx, asker, p, func(source *inventory.Source) {
		if source.Hold == 0 {
			lacking++
		}
	})
	if lacking > 0 {
		answer.warn("%d of the sources declare no hold, so their level is unknown between readings; "+
			"an administrator can give them one with `lacuna machines hold`", lacking)
	}
	return err
}

// reach returns how long before a window a reading may have been taken, and still count in it.
func (s *server) reach(ctx context.Context, asker string, p *plan) (reach int64, err error) {
	if p.then != "" {
		err = s.eachSource(ctx, asker, p, func(source *inventory.Source) { reach = max(reach, source.Reach()) })
	}
	return reach, err
}
