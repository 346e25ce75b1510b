package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// The goals for five years: a node's heap against that for 90 days, and the wait for a report just after a start, in ms.
var longHeapBar, longWaitBar = bar{goal: 1.2}, bar{goal: 2000}

// Years measures what old time costs: it compares a long history with 90 days of the same federation.
type Years struct {
	Rig
	Metrics []sim.Metric

	card scorecard
}

// Run prints the figures, and returns how many answers were wrong.
func (y *Years) Run(ctx context.Context, out io.Writer) (wrong int, err error) {
	var contents []content
	for _, days := range []int{wholeSize.Days, y.Days} {
		name := fmt.Sprintf("%d-days-of-%d-by-%d-on-%d", days, y.Machines, len(y.Metrics), y.Nodes)
		contents = append(contents, content{name: name, metrics: y.Metrics, mostDays: days, bytes: float64(len(y.Metrics)) * diskAllowed})
	}
	err = y.with(ctx, contents, func() error {
		var heaps [2]float64
		for i, c := range contents {
			err := y.withCopy(ctx, c, func(a *archive) (err error) {
				heaps[i], err = y.measure(ctx, out, a, c.mostDays)
				return err
			})
			if err != nil {
				return err
			}
		}
		y.card.add(figure{key: "heap_ratio", about: "the one heap against the other", value: heaps[1] / heaps[0], bar: longHeapBar})
		fmt.Fprint(out, y.title(nil))
		return y.card.print(out, "years")
	})
	return y.card.wrong, err
}

// measure returns the heap of the fullest node after a start.
func (y *Years) measure(ctx context.Context, out io.Writer, a *archive, days int) (heap float64, _ error) {
	add := func(key, about string, value float64, goal bar) {
		y.card.add(figure{key: fmt.Sprintf("%s_%d", key, days), about: fmt.Sprintf("%d days: %s", days, about), value: value, bar: goal})
	}
	if err := WaitQuiet(ctx, a.PIDs()...); err != nil {
		return 0, err
	}
	ready, err := a.Restart(ctx, a.Nodes...)
	if err != nil {
		return 0, err
	}
	add("ready", "start to ready, s", ready.Seconds(), bar{goal: readyGoal.Seconds()})
	add("start_cpu", "a node's processor time until then, s", CPUSeconds(a.PIDs())/float64(len(a.Nodes)), bar{})
	if err := WaitQuiet(ctx, a.PIDs()...); err != nil {
		return 0, err
	}
	if heap, err = fullestHeap(ctx, a.URLs()); err != nil {
		return 0, err
	}
	add("heap", "a node's live heap, MB", heap/1e6, bar{})
	add("bytes", "disk, bytes a reading", float64(a.bytes)/replicas/float64(a.federation.Delivered(a.settled)), bar{})
	stream := a.federation.Streams[0]
	record, err := a.withCosting(ctx, LevelMix, 1, func(k *costing) error {
		for _, report := range []struct {
			key, about, then string
			step             client.Duration
		}{{"means", "daily means by site", "avg", client.Day}, {"peaks", "monthly peaks by site", "max", 30 * client.Day}} {
			if _, err := a.Restart(ctx, a.Nodes...); err != nil {
				return err
			}
			question := []drawn{{Everything, client.Query{
				Metric: string(stream.Metric), From: stream.Start, To: a.settled / sim.Day * sim.Day,
				Step: report.step, Then: report.then, Across: "sum", By: []string{"site"},
			}}}
			first, again := k.ask(ctx, question), k.ask(ctx, question)
			add(report.key, report.about+", just after a start, ms", first.p99, longWaitBar)
			add(report.key+"_cpu", "their processor time, ms", first.cpu, bar{})
			add(report.key+"_again_cpu", "the same when asked again", again.cpu, bar{})
		}
		after, err := fullestHeap(ctx, a.URLs())
		add("heap_after", "a node's live heap just afterwards, MB", after/1e6, bar{})
		return err
	})
	if err != nil {
		return 0, err
	}
	return heap, y.card.report(out, fmt.Sprintf("%d days", days), record)
}

var heapLine = regexp.MustCompile(`# HeapAlloc = (\d+)`)

// fullestHeap returns the most bytes that any node holds after collections. It takes two of those to empty a pool.
func fullestHeap(ctx context.Context, urls []string) (most float64, _ error) {
	for _, url := range urls {
		if _, err := collect(ctx, url); err != nil {
			return 0, err
		}
		heap, err := collect(ctx, url)
		if err != nil {
			return 0, err
		}
		most = max(most, heap)
	}
	return most, nil
}

// collect has a node collect its garbage, and returns what is left.
func collect(ctx context.Context, url string) (heap float64, _ error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/debug/pprof/heap?gc=1&debug=1", nil)
	if err != nil {
		return 0, err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	profile, err := io.ReadAll(resp.Body)
	if err != nil {
		return 0, err
	}
	found := heapLine.FindSubmatch(profile)
	if found == nil {
		return 0, fmt.Errorf("%s gave no heap profile (%s)", req.URL, resp.Status)
	}
	return strconv.ParseFloat(string(found[1]), 64)
}
