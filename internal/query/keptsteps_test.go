package query_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/internal/query/points"
)

// vouching is an archive in which something happens once, just after the next voucher.
type vouching struct {
	*query.Service
	happen func()
}

func (a *vouching) Vouch(ctx context.Context, asker string, questions []*points.Question, block int64) (*query.Voucher, error) {
	voucher, err := a.Service.Vouch(ctx, asker, questions, block)
	a.vouched()
	return voucher, err
}

func (a *vouching) Parts(ctx context.Context, asker string, parts []query.Part) ([]query.PartAnswer, func(), error) {
	answers, release, err := a.Service.Parts(ctx, asker, parts)
	if parts[len(parts)-1].Selectors[0].Block > 0 {
		a.vouched()
	}
	return answers, release, err
}

func (a *vouching) vouched() {
	if a.happen != nil {
		a.happen()
		a.happen = nil
	}
}

func TestKeptStepsAndNewOnesShowOneStateOfASource(t *testing.T) {
	nothing := func(*query.Pair) {}
	// The first change comes between two requests, and the second just after the voucher of the second request.
	for name, changes := range map[string][2]func(*query.Pair){
		"a retirement": {nothing, func(p *query.Pair) { p.Retire("c", 10) }},
		"a backlog":    {nothing, func(p *query.Pair) { p.Send("c", 1, 100) }},
		"readings on both sides of the kept steps": {
			func(p *query.Pair) { p.Send("c", 32, 32); p.Send("c", 40, 62); p.Send("c", 33, 33) },
			func(p *query.Pair) { p.Send("c", 34, 36); p.Send("c", 63, 100) },
		},
	} {
		for _, text := range []string{`count(max_over_time(load[1m]))`, `load`, `changes(load[2m])`} {
			t.Run(name+" "+text, func(t *testing.T) {
				p := query.NewPair(t)
				p.Declare("c")
				archive := &vouching{Service: p.Service}
				engine := &expr.Engine{Archive: archive, Inventory: p, Now: time.Now, Kept: expr.NewKept(1<<20, nil)}
				engine.Kept.Always = true
				evaluate := func(steps int64, slides bool) string {
					request := asking(t, text, steps)
					request.Slides = slides
					result, err := engine.Evaluate(t.Context(), request)
					if err != nil {
						t.Fatal(err)
					}
					return fmt.Sprint(result.Series)
				}
				evaluate(40, true)
				changes[0](p)
				before := evaluate(44, false)
				archive.happen = func() { changes[1](p) }
				during, after := evaluate(44, true), evaluate(44, false)
				if before == after || during != before && during != after {
					t.Errorf("got\n%s\nbetween\n%s\nand\n%s", during, before, after)
				}
				if evaluate(44, true) != after {
					t.Error("the steps that were kept then are stale")
				}
			})
		}
	}
}
