package peers

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	prom "github.com/prometheus/common/model"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/bench"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// ExpressionMetrics are those that [Comparison.Expressions] needs.
var ExpressionMetrics = []sim.Metric{"running_jobs", "free_cpus"}

// expression is asked of the whole federation, at each step of a range. Without a range, it is an instant query.
type expression struct {
	text         string
	length, step int64
}

var expressions = []expression{
	{"sum by (site) (running_jobs) / (sum by (site) (running_jobs) + sum by (site) (free_cpus))", sim.Week, sim.Hour},
	{"topk(10, min_over_time(sum by (site) (free_cpus)[1h:]) >= 500)", 0, 0},
	{"topk(10, sum by (site) (avg_over_time(running_jobs[1h])))", sim.Week, sim.Hour},
	{"max(sum by (site) (max_over_time(running_jobs[1h])) > 1000)", sim.Week, sim.Hour},
	{"quantile_over_time(0.95, sum by (site) (running_jobs)[1d:])", 6 * sim.Day, sim.Day},
	{"deriv(sum by (site) (running_jobs)[1h:5m])", sim.Day, sim.Hour},
	{"topk(10, avg_over_time(running_jobs[1h]))", 0, 0},
	{"count by (site) (running_jobs > 30)", 0, 0},
	{"count by (site) (running_jobs > 30)", sim.Week, sim.Hour},
	{"quantile(0.9, avg_over_time(running_jobs[1h]))", sim.Week, sim.Hour},
	{"sum by (site) (delta(running_jobs[1h]))", sim.Day, sim.Hour},
	{"sum by (site) (rate(running_jobs[1h]))", sim.Week, sim.Hour},
	{"sum by (site) (changes(running_jobs[1h]))", sim.Day, sim.Hour},
	{"sum by (site) (deriv(running_jobs[1h]))", sim.Day, sim.Hour},
}

// speaksPromQL is a store with a Prometheus API.
type speaksPromQL interface{ api() promAPI }

func (p *promQL) api() promAPI { return promAPI{base: p.base, noCache: true} }

// expressionTiming is the median wait for an expression, and the mean processor time of all a store's processes.
type expressionTiming struct{ wait, cpu time.Duration }

// Expressions times PromQL on each store in turn, and prints a table. The answers are not compared: where
// readings are lost, Lacuna's are bounds.
func (c Comparison) Expressions(ctx context.Context, out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "expression\trange\tstep")
	var columns [][]expressionTiming
	for _, peer := range c.Peers {
		column, err := c.timeExpressions(ctx, peer)
		if err != nil {
			return fmt.Errorf("%s: %w", peer.Name, err)
		}
		columns = append(columns, column)
		fmt.Fprintf(table, "\t%s: wait, ms\tprocessor, ms", peer.Name)
	}
	for i, x := range expressions {
		fmt.Fprintf(table, "\n%s\t%s\t%s", x.text, client.Duration(x.length), client.Duration(x.step))
		for _, column := range columns {
			fmt.Fprintf(table, "\t%.1f\t%.0f", 1000*column[i].wait.Seconds(), 1000*column[i].cpu.Seconds())
		}
	}
	fmt.Fprintln(table)
	return table.Flush()
}

func (c Comparison) timeExpressions(ctx context.Context, peer Peer) (column []expressionTiming, err error) {
	f := c.Federation
	s := setting{f: f, cpus: c.CPUs, port: c.Port}
	if s.address, err = freeAddress(c.Port); err != nil {
		return nil, err
	}
	if s.dir, err = os.MkdirTemp(c.Dir, "lacuna-peer-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(s.dir)
	err = peer.with(ctx, s, func(st store) error {
		server, ok := st.(speaksPromQL)
		if !ok {
			return fmt.Errorf("it has no Prometheus API: leave it out")
		}
		history := sim.History{From: f.Start, To: f.Start + History, Window: peer.window, Progress: c.Log.Bar}
		if _, err := f.Load(ctx, history, st.write); err != nil {
			return err
		}
		err := st.settle(ctx)
		for i := 0; i < len(expressions) && err == nil; i++ {
			column = append(column, expressionTiming{})
			column[i], err = c.timeExpression(ctx, server, st.processes(), expressions[i])
		}
		return err
	})
	return column, err
}

// timeExpression asks at a new time off the hour each time, until the processor's clock has had time to tick.
func (c Comparison) timeExpression(
	ctx context.Context, server speaksPromQL, processes []int, x expression,
) (expressionTiming, error) {
	var waits []time.Duration
	first, used := time.Now(), bench.CPUSeconds(processes)
	for i := int64(0); i < 3 || time.Since(first) < 3*time.Second; i++ {
		end := c.Federation.Start + History - 1 - (1+i*397*7)%(20*3600)*1000
		path, params := "/api/v1/query", url.Values{"query": {x.text}, "time": {prom.Time(end).String()}}
		if x.length > 0 {
			path = "/api/v1/query_range"
			delete(params, "time")
			maps.Copy(params, url.Values{
				"start": {prom.Time(end - x.length + x.step).String()}, "end": {prom.Time(end).String()},
				"step": {client.Duration(x.step).String()},
			})
		}
		api, began := server.api(), time.Now()
		if api.noCache {
			params.Set("nocache", "1")
		}
		if _, err := fetch(ctx, http.MethodGet, api.base+path+"?"+params.Encode(), nil, nil); err != nil {
			return expressionTiming{}, fmt.Errorf("%s: %w", x.text, err)
		}
		waits = append(waits, time.Since(began))
	}
	slices.Sort(waits)
	cpu := (bench.CPUSeconds(processes) - used) / float64(len(waits))
	return expressionTiming{waits[len(waits)/2], time.Duration(cpu * float64(time.Second))}, nil
}

func (l *lacuna) api() promAPI {
	urls := l.local.URLs()
	return promAPI{base: urls[l.turn.Add(1)%uint64(len(urls))], levels: l.f != nil && !l.f.NoHolds}
}
