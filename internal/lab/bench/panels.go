package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// standingQuestion is a rule or a panel, which is asked again and again about a range that slides.
type standingQuestion struct {
	class  Class
	metric sim.Metric
	form   sim.Form
	match  string
	// machines are those from which the group of the checked cell is drawn.
	machines []*sim.Machine
	by       []string
	// Each of so many points, a step apart, reduces a window. The window of an instant's total is 1.
	points       int
	step, window int64
	// native asks /v1/query, and not PromQL.
	native bool
}

// standingQuestion draws a rule (three of four), a panel, or the panel of every site's week (one of 400).
func (g *questioner) standingQuestion() *standingQuestion {
	site := g.site()
	q := &standingQuestion{
		class: Rule, metric: oneOf(g, g.f.Streams...).Metric, form: oneOf(g, sim.MeanTotal, sim.MeanTotal, sim.SumOfMeans, sim.Peak),
		match: fmt.Sprintf("{site=%q}", site.Name), machines: site.Machines, by: oneOf(g, nil, nil, nil, []string{"os"}, []string{"rack"}),
		points: 1, step: sim.Period, window: oneOf[int64](g, 5, 5, 15, 60) * sim.Minute, native: g.rng.IntN(3) == 0,
	}
	switch machine := oneOf(g, site.Machines...); g.rng.IntN(8) {
	case 0, 1:
		if machine.Start == g.f.Start && machine.End == sim.Never {
			q.match, q.machines, q.by = fmt.Sprintf("{machine=%q}", machine.Name), []*sim.Machine{machine}, nil
		}
	case 2:
		q.match = fmt.Sprintf("{site=%q,os=%q}", site.Name, site.Machines[0].Label("os"))
	}
	switch kind := g.rng.IntN(400); {
	case kind == 0:
		q.class, q.form, q.match, q.machines, q.by = AllSitesWeek, sim.MeanTotal, "", g.f.AllMachines, []string{"site"}
		q.points, q.step, q.window = 168, sim.Hour, sim.Hour
	case kind < 100:
		length := oneOf[int64](g, 1, 1, 3, 6, 6, 24) * sim.Hour
		q.class, q.step = Panel, max(sim.Period, length/360)
		q.points, q.window = int(length/q.step), max(q.step, 2*sim.Minute)
		if q.native {
			q.window = q.step
		}
	}
	if q.form == sim.MeanTotal && q.class != AllSitesWeek && !q.native && g.rng.IntN(2) == 0 {
		q.window = 1
	}
	return q
}

// promQL returns the question as an expression.
func (q *standingQuestion) promQL() string {
	selector, by, window := string(q.metric)+q.match, strings.Join(q.by, ","), client.Duration(q.window)
	switch {
	case q.form == sim.SumOfMeans:
		return fmt.Sprintf("sum by (%s) (avg_over_time(%s[%s]))", by, selector, window)
	case q.form == sim.Peak:
		return fmt.Sprintf("max by (%s) (max_over_time(%s[%s]))", by, selector, window)
	case q.window == 1:
		return fmt.Sprintf("sum by (%s) (%s)", by, selector)
	}
	return fmt.Sprintf("avg_over_time(sum by (%s) (%s)[%s:])", by, selector, window)
}

// ask asks as at some time, and returns one cell of the answer. Half of those are of the newest point.
func (q *standingQuestion) ask(ctx context.Context, c *client.Client, now int64, rng *rand.Rand) (*sim.Claim, error) {
	// As Grafana and vmalert do, it asks at multiples of its step. The newest point has settled, or a range would leave it out.
	last := (now - 2*sim.Period) / q.step * q.step
	first, point := last-int64(q.points-1)*q.step, min(q.points-1, rng.IntN(2*q.points))
	at := first + int64(point)*q.step
	claim := &sim.Claim{
		Metric: q.metric, Match: q.match, Form: q.form, Group: map[string]string{},
		From: at - q.window, To: at, Lower: math.NaN(), Upper: math.NaN(),
	}
	machine := q.machines[rng.IntN(len(q.machines))]
	for _, name := range q.by {
		claim.Group[name] = machine.Label(name)
	}
	if q.native {
		claim.JoinsTerms = true
		return claim, q.askNatively(ctx, c, first, last, point, claim)
	}
	claim.From, claim.To = claim.From+1, claim.To+1 // a window of PromQL has its end, and not its beginning
	x := client.Expression{Expr: q.promQL(), Time: last}
	if q.points > 1 {
		x = client.Expression{Expr: x.Expr, From: first, To: last, Step: client.Duration(q.step)}
	}
	answer, err := c.Evaluate(ctx, x)
	if err != nil {
		return nil, err
	}
	if len(answer.Times) != q.points || answer.Times[point] != at {
		return nil, wrong(fmt.Errorf("%d times, which are not those that were asked about", len(answer.Times)))
	}
	if i := slices.IndexFunc(answer.Series, func(s client.EvaluatedSeries) bool { return hasAll(s.Labels, claim.Group) }); i >= 0 {
		s := &answer.Series[i]
		claim.Lower, claim.Upper, claim.Exact = s.Lower[point], s.Upper[point], s.Missing[point] == 0
	}
	return claim, nil
}

// askNatively fills in the claim from the bucket that ends at one of the points from first to last.
func (q *standingQuestion) askNatively(ctx context.Context, c *client.Client, first, last int64, point int, claim *sim.Claim) error {
	query := client.Query{Metric: string(q.metric), Match: q.match, By: q.by, From: first - q.window, To: last, Step: client.Duration(q.window)}
	switch q.form {
	case sim.SumOfMeans:
		query.Over = "avg"
	case sim.Peak:
		query.Over, query.Across = "max", "max"
	}
	answer, err := c.Query(ctx, query)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(answer.Series, func(s client.Series) bool { return hasAll(s.Labels, claim.Group) }); i >= 0 {
		s := &answer.Series[i]
		if len(s.Lower) != q.points {
			return wrong(fmt.Errorf("%d buckets, not %d", len(s.Lower), q.points))
		}
		claim.Lower, claim.Upper, claim.Exact = s.Lower[point], s.Upper[point], s.Missing[point] == 0
	}
	return nil
}

func hasAll(labels, wanted map[string]string) bool {
	for name, value := range wanted {
		if labels[name] != value {
			return false
		}
	}
	return true
}
