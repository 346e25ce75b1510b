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
	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origintest"
	"github.com/lacuna-archive/lacuna/model"
)

// twinLag is how much later the second of two senders scrapes.
const twinLag = 2000

// awaitBothTwins keeps a change from coming between their scrapes, where it would cost one.
func awaitBothTwins() {
	if phase := now() % step; phase <= 1000+twinLag {
		time.Sleep(time.Duration(1001+twinLag-phase) * time.Millisecond)
	}
}

// restTwin stops one of two senders from scraping, and has the other do so.
func (p *feeder) restTwin(replica string) {
	awaitBothTwins()
	for _, sender := range p.senders {
		sender.rests.Store(sender.replica == replica)
	}
}

// prometheus gives each series to one of its queues. With a single queue, a scrape with slots takes two requests.
type prometheus struct {
	f       *federation
	replica string
	lag     int64
	rests   atomic.Bool
	targets []*target
	queues  []*sendQueue
	kept    origintest.Archive
}

// sendQueue sends its requests in order, each until the relay takes it.
type sendQueue struct {
	requests chan scrape
	// newest is the time of the last scrape that it has tried to send. It is busy until that is taken.
	newest atomic.Int64
	busy   atomic.Bool
	// stalled is the time until which it begins no request.
	stalled atomic.Int64
}

func (p *feeder) queues() (all []*sendQueue) {
	for _, sender := range p.senders {
		all = append(all, sender.queues...)
	}
	return all
}

// awaited returns the time of the oldest reading that has yet to reach it. That may get the labels of later flags.
func (p *feeder) awaited() int64 {
	oldest := now()
	for _, q := range p.queues() {
		if q.busy.Load() {
			oldest = min(oldest, q.newest.Load())
		}
	}
	return oldest
}

// stall holds up one queue, while the others go on.
func (f *federation) stall(p *feeder, length time.Duration) {
	if p.machines != nil && p.mayBeUnreliable() {
		oneOf(f.world, p.queues()...).stalled.Store(now() + length.Milliseconds())
		f.correcting = true
	}
}

type target struct {
	*exporter
	of      *machine
	relay   *feeder
	replica string
	// series has those of the last scrape, which get stale markers if the next lacks them. They had that zone.
	series map[string]client.Sample
	zone   string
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
				p.enqueue(t, t.scrape(at))
			}
		}
	}
}

func (p *prometheus) enqueue(t *target, s scrape) {
	p.keep(s)
	if len(p.queues) == 1 {
		parts := []scrape{s}
		if t.job == "node" && t.of.source(slots).hasBegun() {
			parts = s.halves()
		}
		for _, part := range parts {
			p.queues[0].requests <- part
		}
		return
	}
	for i, q := range p.queues {
		own := slices.DeleteFunc(slices.Clone(s.series), func(series prompb.TimeSeries) bool {
			return xxh3.HashString(fmt.Sprint(series.Labels))%uint64(len(p.queues)) != uint64(i)
		})
		if len(own) > 0 {
			q.requests <- scrape{s.time, own, time.Duration((s.time/step+int64(i))%3) * 100 * time.Millisecond}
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
	t.of.source(heldJobs).take(at)
	parts := t.of.heldParts("held", at) // one in each half
	return append(slices.Concat(parts[:1], samples, parts[1:]), client.Sample{Metric: "jobs", Value: client.Float(all.nodePart(at))})
}

const sampleCount = "scrape_samples_post_metric_relabeling"

// scrape returns all that is sent of one.
func (t *target) scrape(at int64) scrape {
	s := scrape{time: at}
	add := func(name string, own map[string]string, v float64) {
		s.series = append(s.series, prompb.TimeSeries{Labels: t.labels(name, own), Samples: []prompb.Sample{{Timestamp: at, Value: v}}})
	}
	stale := math.Float64frombits(value.StaleNaN)
	end := func(gone map[string]client.Sample) {
		for _, key := range slices.Sorted(maps.Keys(gone)) {
			add(gone[key].Metric, gone[key].Labels, stale)
		}
	}
	zone := t.relay.zoneOf(t.machine)
	if zone != t.zone && t.series != nil {
		end(t.series)
		add("up", nil, stale)
		add(sampleCount, nil, stale)
		t.series = nil
	}
	samples, gone := t.samples(at), t.series
	t.series, t.zone = map[string]client.Sample{}, zone
	if t.isCutShort.Load() {
		add("up", nil, 1)
		add(sampleCount, nil, float64(max(len(gone), 1)))
		maps.Copy(t.series, gone)
		return s
	}
	for _, sample := range samples {
		add(sample.Metric, sample.Labels, float64(sample.Value))
		key := fmt.Sprint(sample.Metric, sample.Labels)
		t.series[key] = sample
		delete(gone, key)
	}
	end(gone)
	add("up", nil, min(1, float64(len(samples))))
	if len(samples) > 0 {
		add(sampleCount, nil, float64(len(samples)))
	}
	return s
}

func (t *target) labels(metric string, own map[string]string) (labels []prompb.Label) {
	// No other machine has the job of its second exporter.
	job := map[string]string{"node": "node", "gpu": "gpu-" + t.machine, deadJob: deadJob}[t.job]
	all := map[string]string{"__name__": metric, "instance": t.machine + ":9100", "job": job, "replica": t.replica, "zone": t.zone}
	if maps.Copy(all, own); t.relay.hasBareSeries && (metric == "up" || strings.HasPrefix(metric, "scrape_")) {
		all["tier"] = "batch"
	}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if all[name] != "" {
			labels = append(labels, prompb.Label{Name: name, Value: all[name]})
		}
	}
	return labels
}

func (p *prometheus) sendAll(ctx context.Context, transport http.RoundTripper, q *sendQueue) {
	for {
		select {
		case <-ctx.Done():
			return
		case s := <-q.requests:
			q.newest.Store(s.time)
			q.busy.Store(true)
			for (now() < q.stalled.Load() || !p.send(ctx, transport, s)) && sleep.For(ctx, time.Second) == nil {
			}
			_ = sleep.For(ctx, s.pause) // the loop sees the end
			q.busy.Store(len(q.requests) > 0)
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
