package peers

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/bench"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// History is how much is loaded: a week, and a day over which to shift it, so that each question is new.
const History = sim.Week + sim.Day

// row is a kind of question.
type row string

const (
	weekOffset    row = "every site, hourly, a week, at an offset"
	weekLevel     row = "the same as a level"
	weekly        row = "the same on the hour"
	weeklyReports row = "on the hour, with reports"
	siteDay       row = "largest site, a day, 83 s steps"
	held          row = "readings per machine"
	gaps          row = "every gap"
	rawDay        row = "one machine's raw day"
	// mixed is the row of the questions that are asked at saturation.
	mixed row = "the mix, questions/s"
)

var rows = []row{weekOffset, weekLevel, weekly, weeklyReports, siteDay, held, gaps, rawDay}

// question is about whole buckets in [from, to). Without an over, it is about the mean level.
type question struct {
	row                     row
	from, to, step          int64
	match, by, over, across string
	// metric, if set, takes the place of the comparison's, and promQL that of the metric and its reduction.
	metric, promQL string
	// machine is the one that rawDay selects, or one of the site that a match does.
	machine *sim.Machine
}

// question returns asking number i of a row. No two share their range, and those off the hour share no edge.
func (c Comparison) question(r row, i int) question {
	f := c.Federation
	hours := int64(i) * sim.Hour
	offset := int64(1+int(r[0])+397*i) % 3600 * 1000
	q := question{row: r, from: f.Start + hours, step: sim.Hour, by: "site", over: "avg", across: "sum"}
	length := sim.Week
	switch r {
	case weekOffset:
		q.from += offset
	case weekLevel:
		q.from, q.over = q.from+offset, ""
	case weeklyReports:
		q.from += askings * sim.Hour
	case siteDay:
		q.from, q.step, q.machine = f.Start+17*hours+offset, 83_000, f.AllMachines[0]
		q.match, length = fmt.Sprintf("{site=%q}", q.machine.Site.Name), sim.Day/q.step*q.step
	case held:
		q.step, q.by, q.over = sim.Week, "machine", "count"
	case gaps: // from the start, so that a store of rows sees the reading before each gap
		q.from, q.by, q.over, length = f.Start, "", "count", sim.Week+hours
		q.step = length
	case rawDay:
		q.from, q.machine, length = f.Start+17*hours+offset, f.AllSites[i%f.Sites].Machines[0], sim.Day
		q.match = fmt.Sprintf("{machine=%q}", q.machine.Name)
	}
	q.to = q.from + length
	return q
}

// mostMixed is how many questions of the mix can be drawn from the history before they repeat.
const mostMixed = 10_000

// mix returns the headline's questions, less a last bucket that is cut short, which PromQL cannot ask for.
func (c Comparison) mix() (questions []question) {
	f := c.Federation
	for _, q := range bench.Draw(f, bench.OverMix, f.Seed, f.Start+History, mostMixed) {
		step := min(cmp.Or(int64(q.Step), q.To-q.From), q.To-q.From)
		questions = append(questions, question{
			row: mixed, from: q.From, to: q.To - (q.To-q.From)%step, step: step,
			match: q.Match, by: strings.Join(q.By, ","), over: q.Over, across: q.Across,
		})
	}
	return questions
}

// measureMix returns how many questions a second a store answers when it is never idle. It is 0 if
// the store cannot answer them.
func (c Comparison) measureMix(ctx context.Context, st store) (float64, error) {
	questions := c.mix()
	var next, answered atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	began := time.Now()
	for range 2 * c.CPUs.Count() {
		group.Go(func() error {
			for i := next.Add(1) - 1; i < mostMixed && time.Since(began) < c.MixFor; i = next.Add(1) - 1 {
				if _, err := st.ask(ctx, questions[i]); err != nil {
					return fmt.Errorf("%s: %s: %w", mixed, questions[i].native().Values().Encode(), err)
				}
				answered.Add(1)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil && !errors.Is(err, errNoSuchThing) {
		return 0, err
	}
	return float64(answered.Load()) / time.Since(began).Seconds(), nil
}

// native returns the question as Lacuna's own API takes it.
func (q question) native() client.Query {
	native := client.Query{
		From: q.from, To: q.to, Step: client.Duration(q.step), Match: q.match,
		Over: q.over, Across: q.across, Detail: client.DetailSummary,
	}
	if q.by != "" {
		native.By = strings.Split(q.by, ",")
	}
	switch q.row {
	case weeklyReports:
		native.Detail = client.DetailSources
	case gaps:
		native.Detail = client.DetailHoles
	}
	return native
}
