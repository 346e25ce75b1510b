package bench

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// round is how often a scheduler asks, and how long it waits.
const round = client.Minute

// schedule runs the schedulers. Each asks about the last hours of a site, which lack the backlog, so most wait while that comes.
func (r *run) schedule(ctx context.Context) error {
	if r.Schedulers == 0 {
		return nil
	}
	c, err := client.New(r.Archive)
	if err != nil {
		return err
	}
	defer c.Close()
	var all sync.WaitGroup
	defer all.Wait()
	running, stop := context.WithCancel(ctx) // a deadline would end all waits at once
	defer stop()
	g := newQuestioner(r.Federation, r.Mix, r.Seed+2)
	for i := range r.Schedulers {
		ask, phase := r.schedulersQuestion(c, g, i), g.rng.Float64()
		all.Go(func() {
			// All are waiting by the beginning, and their rounds end at different times.
			due, wait := r.Begin.Add(-time.Duration(phase*float64(r.Warmup))), 1+client.Duration(phase*float64(r.Warmup.Milliseconds()+int64(round)))
			for ; sleep.Until(running, due) == nil; due, wait = due.Add(wait.Std()), round {
				began := time.Now()
				waited, err := ask(client.WithUser(running, fmt.Sprint("scheduler", i)), wait)
				r.update(func(rec *Record) {
					rec.Waiting += min(time.Since(began), max(time.Since(r.Begin), 0)).Seconds() / r.Duration.Seconds()
					if err == nil {
						rec.Reasons[waited.Reason]++
					} else if running.Err() == nil {
						rec.add(Scheduler, began.Sub(r.Begin), 0, fmt.Sprint("scheduler ", i), err)
					}
				})
			}
		})
	}
	return sleep.Until(ctx, r.Begin.Add(r.Duration))
}

// schedulersQuestion returns that of scheduler i. Of fifty, one ranks all sites by an expression. The others ask about one site,
// in turn for a complete level, for one within a tolerance, and for a ruling on its floor.
func (r *run) schedulersQuestion(c *client.Client, g *questioner, i int) func(context.Context, client.Duration) (*client.Waited, error) {
	metric, site, rng := r.Federation.Streams[0].Metric, g.site(), g.fork()
	q := client.Query{Metric: string(metric), Match: fmt.Sprintf("{site=%q}", site.Name), Then: "avg", Detail: client.DetailSummary}
	var expr string
	switch {
	case i%50 == 0:
		expr = fmt.Sprintf("topk(10, avg_over_time(sum by (site) (%s)[2h:]))", metric)
	case i%3 == 0:
		expr = fmt.Sprintf("min_over_time(sum(%s%s)[2h:]) > %d", metric, q.Match, len(site.Machines))
	case i%3 == 1:
		q.Tolerance = "1%"
	}
	return func(ctx context.Context, wait client.Duration) (*client.Waited, error) {
		if expr != "" {
			e, err := c.Evaluate(ctx, client.Expression{Expr: expr, Wait: wait})
			if err != nil {
				return nil, err
			}
			return e.Waited, nil
		}
		q.To, q.Wait = (time.Now().UnixMilli()/sim.Period-1)*sim.Period, wait
		q.From = q.To - Partition
		answer, err := c.Query(ctx, q)
		if err != nil {
			return nil, err
		}
		sample, err := r.Federation.Sample(q, answer, sampleLimit, rng)
		if err == nil {
			r.update(func(rec *Record) {
				rec.add(Scheduler, time.Since(r.Begin), answer.Waited.For.Std(), q.Values().Encode(), nil)
				r.samples = append(r.samples, sampled{sample, len(rec.Waits) - 1})
			})
		}
		return answer.Waited, wrong(err)
	}
}

// printSchedulers also gives the mean wait of the mix, by which runs with and without them compare best.
func (r *Record) printSchedulers(out io.Writer) {
	var sum float64
	all := r.waits(0, math.MaxInt64, questionClasses...)
	for _, wait := range all {
		sum += wait
	}
	if len(all) > 0 {
		fmt.Fprintf(out, "all questions of the mix: mean %.2f ms, median %.2f ms\n", sum/float64(len(all)), all.quantile(0.5))
	}
	if r.Waiting == 0 {
		return
	}
	fmt.Fprintf(out, "schedulers: %.0f were waiting, on average. Their waits ended as", r.Waiting)
	for _, reason := range slices.Sorted(maps.Keys(r.Reasons)) {
		fmt.Fprintf(out, " %s=%d", reason, r.Reasons[reason])
	}
	fmt.Fprintln(out)
}
