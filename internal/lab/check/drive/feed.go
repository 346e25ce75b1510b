package drive

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// RelayMetric is the metric that a relay under check must pass on, at an interval of one second.
const RelayMetric = "check_relayed"

// feed is a source that reaches the archive through an agent or a relay.
type feed struct {
	*run
	machine, metric string
	begun           int64
	// give hands the feeder a sample, or finds out which it has taken.
	give func(context.Context)
	// last is the newest finite value that the feeder has.
	last float64
	// logged is the time in the newest line of an agent's log that has been recorded.
	logged int64
	// givenUp is the time of the newest sample that has been recorded as given up.
	givenUp int64
	// awaited is set once the feed takes no more samples. An agent's log may still tell the fate of the last.
	awaited bool
	// period is the one that an agent has declared, once it is known.
	period client.Duration
	// late is samples that a relay will be given out of order.
	late []record.Sample
	// scrapes counts those that it was given in order.
	scrapes int
}

func (r *run) feeds() []*feed {
	var feeds []*feed
	begun := time.Now().UnixMilli()
	if r.Relay != "" {
		f := &feed{run: r, machine: "relayed." + r.id, metric: RelayMetric, begun: begun}
		f.give = f.scrape
		feeds = append(feeds, f)
	}
	for machine, file := range r.Agents {
		f := &feed{run: r, machine: machine, metric: record.AgentMetric, begun: begun}
		f.give = func(ctx context.Context) { f.learnPeriod(ctx); f.readLog(file) }
		feeds = append(feeds, f)
	}
	return feeds
}

func (f *feed) question() client.Query {
	return client.Query{Metric: f.metric, Match: client.MatchMachines(f.machine), From: f.begun - int64(client.Minute), To: f.begun + int64(client.Day)}
}

// work feeds once a second, and now and then reads back, until running ends.
func (f *feed) work(running, requests context.Context) {
	asked := make(chan struct{})
	go func() {
		defer close(asked)
		for sleep.For(running, 3*time.Second) == nil {
			f.send(requests, record.Event{Kind: record.Readings, Query: new(f.question())})
		}
	}()
	for sleep.For(running, time.Second) == nil {
		f.give(requests)
	}
	<-asked
}

// await waits until the archive shows the feed's last value, and no gap that may be backlog.
// If an agent gave up on that value, a later one stands in for it.
func (f *feed) await(ctx context.Context) {
	f.awaited = true
	for stored := int64(-1); f.last != 0 && sleep.For(ctx, time.Second) == nil; {
		if file, ok := f.Agents[f.machine]; ok {
			f.readLog(file)
		}
		e := f.send(ctx, record.Event{Kind: record.Readings, Query: new(f.question())})
		if e.Readings == nil || len(e.Readings.Sources) == 0 {
			continue
		}
		var older int64
		var arrived bool
		for _, run := range e.Readings.Sources[0].Runs {
			for _, v := range run.Values {
				if arrived = arrived || v == f.last || v > f.last && float64(f.givenUp) == f.last; v <= f.last {
					older++
				}
			}
		}
		if arrived && older == stored {
			return
		}
		stored = older
	}
}

// scrape takes one sample for the relay. Some scrapes are missed, some give NaN, and some are
// overtaken by later ones, as happens when a sender has several queues.
func (f *feed) scrape(ctx context.Context) {
	sample := record.Sample{Machine: f.machine, Metric: f.metric, Time: time.Now().UnixMilli(), Value: client.Float(f.last + 1 + rand.Float64())}
	n, before := rand.N(20), f.last
	if n == 0 {
		return
	} else if n == 1 && f.last != 0 {
		sample.Value = client.Float(math.NaN())
	} else {
		f.last = float64(sample.Value)
	}
	if n >= 17 && f.scrapes > 2 {
		sample.Late, sample.Value, f.last = true, -sample.Value, before
		f.late = append(f.late, sample)
		return
	}
	f.scrapes++
	f.push(ctx, sample)
	for len(f.late) > 0 && rand.N(2) == 0 {
		f.push(ctx, f.late[0])
		f.late = f.late[1:]
	}
}

// push sends the relay a sample until it takes it, as Prometheus would, and sometimes once more.
func (f *feed) push(ctx context.Context, sample record.Sample) {
	body, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels:  []prompb.Label{{Name: "__name__", Value: f.metric}, {Name: "instance", Value: f.machine}},
		Samples: []prompb.Sample{{Timestamp: sample.Time, Value: float64(sample.Value)}},
	}}}).Marshal()
	if err != nil {
		panic(err)
	}
	for copies := oneOf(1, 1, 1, 2); copies > 0; {
		e := record.Event{Kind: record.Fed, Way: record.Relay, Begin: f.log.Now(), Samples: []record.Sample{sample}}
		sending, cancel := context.WithTimeout(ctx, requestTimeout)
		reply := f.exchange(sending, &e, request{method: http.MethodPost, url: f.Relay, body: snappy.Encode(nil, body), anonymous: true,
			header: http.Header{"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}, "X-Prometheus-Remote-Write-Version": {"0.1.0"}}})
		cancel()
		e.End, e.Error = f.log.Now(), e.Error+string(reply)
		f.log.Add(&e)
		if e.Decided() {
			copies--
		} else if sleep.For(ctx, 500*time.Millisecond) != nil {
			return
		}
	}
}

// learnPeriod looks up an agent's declaration, until it has found one.
func (f *feed) learnPeriod(ctx context.Context) {
	if f.period != 0 {
		return
	}
	listing, err := f.failover.Machines(ctx, client.MatchMachines(f.machine))
	if err == nil && len(listing.Machines) > 0 {
		f.period = listing.Machines[len(listing.Machines)-1].Streams[f.metric].Period
	}
}

// readLog records the values that an agent's collector has printed since the last look.
// Whoever kills the agent adds a line with "killed" and the time, or "off" if its machine went down too.
// The agent's own log may be in the file as well, and tells which values it gave up on.
func (f *feed) readLog(file string) {
	e := record.Event{Kind: record.Fed, Way: record.Agent, Begin: f.log.Now(), Status: http.StatusOK, Period: f.period}
	text, err := os.ReadFile(file)
	sample := record.Sample{Machine: f.machine, Metric: f.metric}
	giveUp := func() {
		recorded := sample.Time >= f.begun && sample.Time <= f.logged
		if sample.GivenUp = true; recorded && sample.Time > f.givenUp && sample.Killed == 0 {
			f.givenUp, e.Samples = sample.Time, append(e.Samples, sample)
		}
	}
	failing := false
	for line := range strings.Lines(string(text)) {
		if !strings.HasSuffix(line, "\n") {
			break
		}
		if strings.HasPrefix(line, "time=") {
			if strings.Contains(line, `msg="a tick took longer than the period`) {
				giveUp()
			}
			if !slices.Contains(strings.Fields(line), "metric="+f.metric) {
				continue
			}
			if failing = strings.Contains(line, `msg="a collector fails`); failing {
				giveUp()
			}
			continue
		}
		// An agent logs only the first of several failures. Had this tick succeeded, it would have said so by now.
		if failing {
			giveUp()
		}
		number, killed := strings.CutPrefix(strings.TrimSpace(line), "killed ")
		number, off := strings.CutPrefix(number, "off ")
		var at int64
		if at, err = strconv.ParseInt(number, 10, 64); err != nil {
			break
		}
		if killed || off {
			sample.Killed, sample.Off, failing = at, off, false
		} else {
			sample = record.Sample{Machine: f.machine, Metric: f.metric, Time: at, Value: client.Float(at)}
		}
		if sample.Time >= f.begun && at > f.logged && !f.awaited {
			f.last, f.logged = float64(sample.Value), at
			e.Samples = append(e.Samples, sample)
		}
	}
	if err != nil {
		e.Status, e.Error = http.StatusBadRequest, fmt.Sprintf("the log of %s's collector: %v", f.machine, err)
	}
	e.End = f.log.Now()
	f.log.Add(&e)
}
