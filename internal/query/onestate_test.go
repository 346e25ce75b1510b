package query_test

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/wire"
)

// interrupted is an archive in which something happens after each question, and before the readings of each source.
type interrupted struct {
	*query.Service
	happen func()
}

func (a interrupted) Answer(ctx context.Context, r query.Request) (*wire.Answer, error) {
	defer a.happen()
	return a.Service.Answer(ctx, r)
}

func (a interrupted) Readings(
	ctx context.Context, asker string, s wire.Selection, each func(*wire.SourceReadings) error,
) (*wire.Readings, error) {
	return a.Service.Readings(ctx, asker, s, func(source *wire.SourceReadings) error {
		a.happen()
		return each(source)
	})
}

// engineOf has stretches of few steps. It tells happen how often that has been called, from 1 on.
func engineOf(p *query.Pair, happen func(n int)) *expr.Engine {
	n := 0
	archive := interrupted{p.Service, func() { n++; happen(n) }}
	return &expr.Engine{Archive: archive, Inventory: p, StretchPoints: 4, Now: time.Now}
}

func asking(t *testing.T, text string, steps int64) expr.Request {
	parsed, err := expr.Parse(t.Context(), text)
	if err != nil {
		t.Fatal(err)
	}
	return expr.Request{Expr: parsed, At: expr.Range(query.PairMinute(30), query.PairMinute(29+steps), 60_000)}
}

const sumOfBoth = `sum(load{machine="a"}) + sum(load{machine="b"})`

func TestAnExpressionShowsAChangeWhollyOrNotAtAll(t *testing.T) {
	nothing := func(*query.Pair) {}
	for name, steps := range map[string][2]func(*query.Pair){
		"replacement":          {nothing, (*query.Pair).Replace},
		"reversed replacement": {(*query.Pair).Replace, (*query.Pair).Reverse},
		"void":                 {nothing, (*query.Pair).Void},
		"reversed void":        {(*query.Pair).Void, (*query.Pair).Reverse},
		"retraction":           {nothing, (*query.Pair).Retract},
		"take-back":            {(*query.Pair).Retract, (*query.Pair).TakeBack},
		"import":               {nothing, func(p *query.Pair) { p.Import("c") }},
	} {
		for text, count := range map[string]int64{sumOfBoth: 1, "sum(load) / count(load)": 1, "abs(max(load))": 20} {
			t.Run(name+" "+text, func(t *testing.T) {
				p := query.NewPair(t)
				steps[0](p)
				evaluate := func(changeAfter int) string {
					result, err := engineOf(p, func(n int) {
						if n == changeAfter {
							steps[1](p)
						}
					}).Evaluate(t.Context(), asking(t, text, count))
					if err != nil {
						t.Fatal(err)
					}
					return fmt.Sprint(result.Series, result.Corrections)
				}
				if before, during, after := evaluate(0), evaluate(1), evaluate(0); during != before && during != after {
					t.Errorf("got\n%s\nbetween\n%s\nand\n%s", during, before, after)
				}
			})
		}
	}
}

func TestChangesElsewhereCostAnExpressionNoQuestion(t *testing.T) {
	p, asked := query.NewPair(t), 0
	result, err := engineOf(p, func(n int) {
		other := fmt.Sprint("other", n)
		p.Import(other)
		p.RetractMinute(other, 30)
		p.RetractMinute("a", int64(2*n))
		asked = n
	}).Evaluate(t.Context(), asking(t, sumOfBoth, 1))
	if err != nil || !result.Exact() || asked != 2 {
		t.Errorf("got %+v and %v in %d questions", result, err, asked)
	}
}

func TestRetractionsThatNeverStopOnlyWidenAnExpression(t *testing.T) {
	p := query.NewPair(t)
	result, err := engineOf(p, func(n int) { p.RetractMinute("a", int64(n)) }).
		Evaluate(t.Context(), asking(t, "max(max_over_time(load[30m])) - min(min_over_time(load[30m]))", 1))
	if err != nil || result.Exact() || result.Series[0].Points[0].Lower > 0 || result.Series[0].Points[0].Upper < 0 {
		t.Errorf("got %+v and %v", result, err)
	}
}

func TestAnExpressionIsRefusedIfEveryTryOverlapsAVoid(t *testing.T) {
	p := query.NewPair(t)
	result, err := engineOf(p, func(n int) { [...]func(){p.Reverse, p.Void}[n%2]() }).Evaluate(t.Context(), asking(t, sumOfBoth, 1))
	if !wire.HasCode(err, wire.CodeUnavailable) {
		t.Errorf("got %+v and %v", result, err)
	}
}

func TestAnExpressionIsRefusedIfEveryTryOverlapsAnImport(t *testing.T) {
	p := query.NewPair(t)
	result, err := engineOf(p, func(n int) { p.Import(fmt.Sprint("new", n)) }).Evaluate(t.Context(), asking(t, "sum(load) / count(load)", 1))
	if !wire.HasCode(err, wire.CodeUnavailable) {
		t.Errorf("got %+v and %v", result, err)
	}
}

func TestReadingsKeepTheirLabelsWhileAVoidChangesTheirTerms(t *testing.T) {
	p := query.NewPair(t)
	all, _, _, err := engineOf(p, func(int) { p.Void() }).Readings(t.Context(), asking(t, "load[5m]", 1))
	if err != nil || len(all) != 2 || all[0].Labels.Get("site") != "ayr" {
		t.Errorf("got %v and %v", all, err)
	}
}

// behind is a node that learns of a declaration only from its first question.
type behind struct {
	*query.Pair
	stale *inventory.Snapshot
}

func (b *behind) Current() *inventory.Snapshot { return cmp.Or(b.stale, b.Pair.Current()) }

func TestANodeThatIsBehindAnswersTheSameInstantAsAnyOther(t *testing.T) {
	for _, text := range []string{`sum(load{machine="c"})`, `sum(load{machine="c"}) > 0`} {
		p := query.NewPair(t)
		node := &behind{p, p.Current()}
		p.Declare("c")
		p.Send("c", 1, 30)
		engine := engineOf(p, func(int) { node.stale = nil })
		engine.Inventory, engine.Now = node, func() time.Time { return time.UnixMilli(query.PairMinute(30) + 1) }
		evaluate := func() string {
			request := asking(t, text, 1)
			request.Settling = expr.MoveBack
			result, err := engine.Evaluate(t.Context(), request)
			if err != nil {
				t.Fatal(err)
			}
			return fmt.Sprint(result.At, result.Series)
		}
		first := evaluate()
		if node.stale != nil || first != evaluate() {
			t.Errorf("%s gives %s, and then %s", text, first, evaluate())
		}
	}
}
