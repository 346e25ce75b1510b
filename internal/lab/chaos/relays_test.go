package chaos

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origintest"
	"github.com/lacuna-archive/lacuna/internal/lab/memnet"
	"github.com/lacuna-archive/lacuna/model"
)

const relayAddress = "127.0.0.1:7690"

// exporter is a target that Prometheus scrapes. Each machine has two, and its jobs are the sum of their parts. The one
// of the job "node" has its queue and its slots too.
type exporter struct {
	machine, job string
	down         atomic.Bool
}

func (f *federation) exporter(machine, job string) *exporter {
	if f.exporters[machine+job] == nil {
		f.exporters[machine+job] = &exporter{machine: machine, job: job}
	}
	return f.exporters[machine+job]
}

// setExporter takes one down, while its machine runs on, or brings it back.
func (f *federation) setExporter(e *exporter, down bool) {
	if m := f.byName[e.machine]; e.down.Swap(down) != down && m != nil {
		e.excuse(m)
	}
}

func (e *exporter) excuse(m *machine) {
	reason := "the exporter " + e.job + " is down"
	if !e.down.Load() {
		m.endExcuse(reason, now()+step)
		return
	}
	if e.job == "node" {
		m.excuse(lost, reason, from(now()))
	} else {
		m.source(jobs).excuse(lost, reason, from(now()))
	}
}

// beginScraping gives a relay its machines, and a Prometheus or two that scrape them to the end of the run.
func (f *federation) beginScraping(p *feeder) {
	for _, name := range []string{"e1", "e2"} {
		m := f.newMachine(name, p.site, 4, jobs, queue, slots)
		p.machines = append(p.machines, m)
		f.exporter(name, "node").excuse(m)
		f.exporter(name, "gpu").excuse(m)
	}
	if p.senders == nil {
		p.senders = []*prometheus{{}}
	}
	for i, sender := range p.senders {
		sender.f, sender.requests, sender.lag = f, make(chan scrape, 10_000), int64(i)*twinLag
		for _, m := range p.machines {
			for _, job := range []string{"node", "gpu", deadJob} {
				sender.targets = append(sender.targets, &target{exporter: f.exporter(m.name, job), of: m, replica: sender.replica})
			}
		}
		transport := f.transport(f.network.Start(p.name))
		f.background.Go(func() { sender.scrapeAll(f.running) })
		f.background.Go(func() { sender.sendAll(f.running, transport) })
	}
	p.handedOver = func() int64 { return max(p.senders[0].newest.Load(), p.senders[len(p.senders)-1].newest.Load()) }
	p.prepare = func(console *cli.Console, process *memnet.Process) []string {
		console.Listen = process.Listen
		return append([]string{
			"relay", "--listen", relayAddress, "--interval=10s", "--metric", "sum(jobs" + p.selector + "),as=" + jobs + ",min=0,max=64",
		}, p.seriesFlags("--metric", queue+",min=0,max=64")...)
	}
}

// awaited returns the time of the oldest reading that may have yet to reach it. That may get the labels of later flags.
func (p *feeder) awaited() int64 {
	oldest := now()
	for _, sender := range p.senders {
		oldest = min(oldest, sender.newest.Load())
	}
	return oldest
}

// deadJob has no part in any sum. Prometheus has a target of it only while that is down.
const deadJob = "dead"

// mendRelay leaves a dead job out of the sum, which must then be stored for all the time that it waited.
func (f *federation) mendRelay(p *feeder) {
	hasDead := func(m *machine) bool { return f.exporter(m.name, deadJob).down.Load() }
	if p.selector == "" && slices.ContainsFunc(p.machines, hasDead) {
		f.whileStopped(p, func() { p.selector = `{job!="` + deadJob + `"}` })
	}
}

// isRefusedForNoRack tells whether a question was rightly refused, since only the parts of a sum could have a rack.
func isRefusedForNoRack(ctx context.Context, node *client.Client, metric string, refusal error) bool {
	if refusal == nil || !strings.Contains(refusal.Error(), `lacks the label "rack"`) {
		return false
	}
	listing, err := node.Machines(ctx, "")
	return err == nil && !slices.ContainsFunc(listing.Machines, func(m client.Machine) bool {
		_, has := m.Streams[metric]
		return has && m.Labels["rack"] != ""
	})
}

// twinLag is how much later the second of two senders scrapes.
const twinLag = 2000

// restTwin stops one of two senders from scraping, and has the other do so.
func (p *feeder) restTwin(replica string) {
	// Between the twins' scrapes, the change would cost one.
	if phase := now() % step; phase <= 1000+twinLag {
		time.Sleep(time.Duration(1001+twinLag-phase) * time.Millisecond)
	}
	for _, sender := range p.senders {
		sender.rests.Store(sender.replica == replica)
	}
}

// prometheus sends each scrape of a target in order, until the relay takes it. One with slots takes two requests.
type prometheus struct {
	f        *federation
	replica  string
	lag      int64
	rests    atomic.Bool
	targets  []*target
	requests chan scrape
	// newest is the time of the last scrape that it has tried to send.
	newest atomic.Int64
	kept   origintest.Archive
}

type target struct {
	*exporter
	of      *machine
	replica string
	// series has those of the last scrape, which get stale markers if the next lacks them.
	series map[string]client.Sample
}

type scrape struct {
	time   int64
	series []prompb.TimeSeries
	// pause is how long its sender then takes over the next request.
	pause time.Duration
}

// halves cuts it so that its up and its count come first or last, in turn.
func (s scrape) halves() []scrape {
	if s.time/step%2 == 0 {
		slices.Reverse(s.series)
	}
	half := len(s.series) / 2
	return []scrape{{s.time, s.series[:half], 700 * time.Millisecond}, {s.time, s.series[half:], 0}}
}

func (p *prometheus) scrapeAll(ctx context.Context) {
	for {
		at := model.Ceil(now(), step) + 1000 + p.lag
		if sleep.For(ctx, time.Duration(at-now())*time.Millisecond) != nil {
			return
		}
		for _, t := range p.targets {
			if !p.rests.Load() && (t.job != deadJob || t.down.Load()) {
				for _, part := range t.scrape(at) {
					p.keep(part)
					p.requests <- part
				}
			}
		}
	}
}

// nodePart is how many of a machine's jobs its first exporter has.
func (s *source) nodePart(t int64) float64 { return s.valueAt(t) - math.Ceil(s.valueAt(t)/2) }

// samples returns those of one scrape, or none if it fails.
func (t *target) samples(at int64) []client.Sample {
	all, own := t.of.source(jobs), t.of.source(slots)
	switch {
	case t.down.Load() || t.job == "node" && own.moodAt(at) == "fails":
		return nil
	case t.job != "node":
		return []client.Sample{{Metric: "jobs", Value: client.Float(all.valueAt(at) - all.nodePart(at))}}
	}
	all.take(at)
	samples := []client.Sample{{Metric: queue, Value: client.Float(t.of.source(queue).take(at))}}
	if own.hasBegun() {
		own.take(at)
		samples = own.exposed(at)
	}
	return append(samples, client.Sample{Metric: "jobs", Value: client.Float(all.nodePart(at))})
}

// scrape returns the requests of one.
func (t *target) scrape(at int64) []scrape {
	s := scrape{time: at}
	// No other machine has the job of its second exporter.
	job := map[string]string{"node": "node", "gpu": "gpu-" + t.machine, deadJob: deadJob}[t.job]
	add := func(name string, own map[string]string, v float64) {
		labels := []prompb.Label{{Name: "__name__", Value: name}, {Name: "instance", Value: t.machine + ":9100"}, {Name: "job", Value: job}}
		if t.replica != "" {
			labels = append(labels, prompb.Label{Name: "replica", Value: t.replica})
		}
		for name, value := range own {
			labels = append(labels, prompb.Label{Name: name, Value: value})
		}
		slices.SortFunc(labels, func(a, b prompb.Label) int { return strings.Compare(a.Name, b.Name) })
		s.series = append(s.series, prompb.TimeSeries{Labels: labels, Samples: []prompb.Sample{{Timestamp: at, Value: v}}})
	}
	samples, gone := t.samples(at), t.series
	t.series = map[string]client.Sample{}
	for _, sample := range samples {
		add(sample.Metric, sample.Labels, float64(sample.Value))
		key := fmt.Sprint(sample.Metric, sample.Labels)
		t.series[key] = sample
		delete(gone, key)
	}
	for _, key := range slices.Sorted(maps.Keys(gone)) {
		add(gone[key].Metric, gone[key].Labels, math.Float64frombits(value.StaleNaN))
	}
	add("up", nil, min(1, float64(len(samples))))
	if len(samples) > 0 {
		add("scrape_samples_post_metric_relabeling", nil, float64(len(samples)))
	}
	if t.job == "node" && t.of.source(slots).hasBegun() {
		return s.halves()
	}
	return []scrape{s}
}

func (p *prometheus) sendAll(ctx context.Context, transport http.RoundTripper) {
	for {
		select {
		case <-ctx.Done():
			return
		case s := <-p.requests:
			p.newest.Store(s.time)
			for !p.send(ctx, transport, s) && sleep.For(ctx, time.Second) == nil {
			}
			_ = sleep.For(ctx, s.pause) // the loop sees the end
		}
	}
}

// send reports whether the request is done with.
func (p *prometheus) send(ctx context.Context, transport http.RoundTripper, s scrape) bool {
	body, err := (&prompb.WriteRequest{Timeseries: slices.Clone(s.series)}).Marshal()
	p.f.must(err)
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+relayAddress+"/api/v1/write",
		bytes.NewReader(snappy.Encode(nil, body)))
	p.f.must(err)
	request.Header = http.Header{"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}}
	reply, err := transport.RoundTrip(request)
	return err == nil && reply.Body.Close() == nil && reply.StatusCode < http.StatusInternalServerError
}
