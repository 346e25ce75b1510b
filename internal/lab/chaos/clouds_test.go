package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// cloud is a site whose machines come and go, with a sender and a relay that keeps them as a pool. It has a truth of its own.
type cloud struct {
	f *federation
	// kind is the sender whose list is the roster, or "command" for a scheduler that powers a fixed set of nodes down and up.
	kind, flag string
	spool      string
	kill       func()
	queue      sendQueue

	mu     sync.Mutex
	random *rand.Rand
	slots  []*cloudSlot
	named  int
	// readings has all that were due, by machine, whatever became of them.
	readings map[string][]dueReading
	// trouble is what is wrong with the rosters until troubleEnds. The sender counts failures, and has started at some time.
	trouble                        string
	troubleEnds, failures, started int64
	// losesUntil is when its samples cease to be lost.
	losesUntil int64
	// holes is the time that may stay incomplete. In unlisted, a machine ran that the rosters denied.
	holes, unlisted []model.Span
	markers         []scrape
	// checkedFrom is where its questions begin, and healed up to when they were last exact.
	checkedFrom, healed int64
}

type dueReading struct {
	time  int64
	value float64
}

// cloudSlot has one machine at a time, which runs in one span and is listed in another.
type cloudSlot struct {
	name         string
	phase        int64
	runs, listed model.Span
	// scraped is the time of its last scrape, until that has got its stale marker.
	scraped int64
}

const (
	cloudSite, cloudMetric = "skye", "cores"
	cloudSlots, mostCores  = 6, 8
	cloudTick              = 250
)

func (f *federation) startCloud(kind, storage string) {
	if f.cloud != nil {
		return
	}
	c := &cloud{
		f: f, kind: kind, flag: "--metric=" + cloudMetric + ",min=0,max=8", spool: filepath.Join(f.newFolder(), "spool"),
		random: rand.New(rand.NewPCG(f.random.Uint64(), 1)), readings: map[string][]dueReading{}, started: now() - model.Hour,
		checkedFrom: model.Ceil(now(), step) + step,
	}
	if storage == "series" {
		c.flag = "--series=" + cloudMetric + ",min=0,max=8,max_series=1"
	}
	for i := range cloudSlots {
		c.slots = append(c.slots, &cloudSlot{name: fmt.Sprint("node", i), runs: model.Span{To: now()}})
		c.plan(c.slots[i])
	}
	c.holes, c.queue.requests, f.cloud = []model.Span{{To: now() + 3*step}}, make(chan scrape, 100_000), c
	f.makeCloudToken()
	c.start()
	transport := agentNamed{f.transport(f.network.Start(cloudSite)), kind}
	f.background.Go(func() { (&prometheus{f: f}).sendAll(f.running, transport, &c.queue) })
	f.background.Go(func() {
		for sleep.For(f.running, time.Duration(model.Floor(now(), cloudTick)+cloudTick-now())*time.Millisecond) == nil {
			c.tick(now())
		}
	})
}

// agentNamed gives requests a User-Agent.
type agentNamed struct {
	http.RoundTripper
	name string
}

func (a agentNamed) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set("User-Agent", a.name)
	return a.RoundTripper.RoundTrip(r)
}

// plan gives a slot its next machine. A scheduler calls a node powered down a little before it is.
func (c *cloud) plan(s *cloudSlot) {
	from := max(s.runs.To, now()) + 2*step + c.random.Int64N(3*step)
	s.runs = model.Span{From: from, To: from + 2*step + c.random.Int64N(8*step)}
	s.listed = s.runs
	if c.kind == "command" {
		s.listed.To -= 6000
		s.phase = max(s.phase, cloudTick*(1+int64(slices.Index(c.slots, s))*6))
		return
	}
	c.named++
	s.name, s.phase = fmt.Sprint("slot", c.named), cloudTick*c.random.Int64N(step/cloudTick)
}

// has tells whether a machine is the cloud's, which may be nil.
func (c *cloud) has(machine string) bool {
	return c != nil && (strings.HasPrefix(machine, "slot") || strings.HasPrefix(machine, "node") || wire.IsPoolMachine(machine))
}

// troubleAt returns what is wrong with the rosters.
func (c *cloud) troubleAt(t int64) string {
	if t >= c.troubleEnds {
		return ""
	}
	return c.trouble
}

// shows tells whether the sender has a slot as a target, or the command lists it.
func (c *cloud) shows(s *cloudSlot, t int64) bool {
	trouble := c.troubleAt(t)
	return s.listed.Contains(t) && trouble != "empty" && trouble != "restart" && (trouble != "partial" || slices.Index(c.slots, s)%2 == 0)
}

func (c *cloud) tick(t int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.troubleAt(t) == "empty" || c.troubleAt(t) == "partial" {
		c.failures++
	}
	for _, s := range c.slots {
		isTarget, isDue := c.kind == "command" || c.shows(s, t) || s.listed.Empty() && s.runs.Contains(t), t%step == s.phase
		if s.scraped != 0 && !isTarget {
			c.remove(s, t)
		}
		cores := float64(c.random.IntN(mostCores + 1))
		if isDue && s.runs.Contains(t) {
			c.readings[s.name] = append(c.readings[s.name], dueReading{t, cores})
		}
		switch {
		case !isDue || !isTarget:
		case s.runs.Contains(t):
			c.send(s.scrape(t, map[string]float64{"up": 1, sampleCount: 1, cloudMetric: cores}))
			s.scraped = t
		case s.scraped != 0:
			c.send(s.scrape(t, map[string]float64{"up": 0, sampleCount: 0, cloudMetric: math.Float64frombits(value.StaleNaN)}))
			s.scraped = 0
		default:
			c.send(s.scrape(t, map[string]float64{"up": 0, sampleCount: 0}))
		}
		if t >= s.runs.To {
			c.plan(s)
		}
	}
	c.markers = slices.DeleteFunc(c.markers, func(marker scrape) bool {
		if marker.time <= t {
			c.send(marker)
		}
		return marker.time <= t
	})
}

// remove has the sender give a target up. Prometheus marks the time of the next scrape, and sends that an interval later.
func (c *cloud) remove(s *cloudSlot, t int64) {
	stale, at, sent := math.Float64frombits(value.StaleNaN), t-1, t
	if c.kind != "vmagent" {
		at, sent = s.scraped+step+2, s.scraped+2*step+step/10
	}
	if c.troubleAt(t) != "restart" {
		marker := s.scrape(at, map[string]float64{"up": stale, sampleCount: stale, cloudMetric: stale})
		marker.time = sent
		c.markers = append(c.markers, marker)
	}
	s.scraped = 0
}

func (c *cloud) send(s scrape) {
	if s.time >= c.losesUntil {
		c.queue.requests <- s
	}
}

func (s *cloudSlot) labels() map[string]string {
	return map[string]string{"instance": s.name, "job": "node", "pool": "cloud"}
}

func (s *cloudSlot) scrape(t int64, values map[string]float64) scrape {
	all := scrape{time: t}
	for _, metric := range slices.Sorted(maps.Keys(values)) {
		labels := []prompb.Label{{Name: "__name__", Value: metric}}
		for _, name := range slices.Sorted(maps.Keys(s.labels())) {
			labels = append(labels, prompb.Label{Name: name, Value: s.labels()[name]})
		}
		all.series = append(all.series, prompb.TimeSeries{Labels: labels, Samples: []prompb.Sample{{Timestamp: t, Value: values[metric]}}})
	}
	return all
}

// RoundTrip answers as the sender, which stores nothing.
func (c *cloud) RoundTrip(r *http.Request) (*http.Response, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.troubleAt(now()) == "lost" || c.troubleAt(now()) == "restart" && now() < c.started {
		return nil, errors.New("the sender does not answer")
	}
	w := httptest.NewRecorder()
	var data any = map[string]string{"yaml": "{}"}
	switch r.URL.Path {
	case "/flags":
		return w.Result(), nil
	case "/metrics":
		fmt.Fprintf(w, "process_start_time_seconds %d\nprometheus_sd_file_read_errors_total %d\n", c.started/1000, c.failures)
		return w.Result(), nil
	case "/api/v1/targets":
		targets := []any{map[string]any{"labels": map[string]string{"instance": "head", "job": "head"}}}
		for _, s := range c.slots {
			if c.shows(s, now()) {
				targets = append(targets, map[string]any{"labels": s.labels(), "lastScrape": time.UnixMilli(s.scraped)})
			}
		}
		data = map[string]any{"activeTargets": targets}
	}
	err := json.NewEncoder(w).Encode(map[string]any{"status": "success", "data": data})
	return w.Result(), err
}

// roster is the scheduler's command. It fails in any trouble, though it prints what it has.
func (c *cloud) roster(context.Context, string) (string, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var lines []string
	for _, s := range c.slots {
		lines = append(lines, s.name+map[bool]string{true: " mixed", false: " idle~"}[c.shows(s, now())])
	}
	if c.troubleAt(now()) != "" {
		return strings.Join(lines, "\n"), errors.New("exit status 1")
	}
	return strings.Join(lines, "\n"), nil
}

func (c *cloud) start() {
	f, process, log := c.f, c.f.network.Start(cloudSite), &life{log: &c.f.log}
	console := &cli.Console{Out: log, Err: prefixed{log, cloudSite}, Transport: f.transport(process), Listen: process.Listen, Senders: c, RunCommand: c.roster}
	pool := fmt.Sprintf(`--pool=cloud{pool="cloud"},size=%d`, cloudSlots)
	args := []string{"relay", "--listen", relayAddress, "--interval=10s", "--site", cloudSite, "--spool", c.spool, c.flag, pool, "--sender=http://sender"}
	if c.kind == "command" {
		args = append(args[:len(args)-2], pool+",command=sinfo")
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	args = append(args, f.connection(cloudSite)...)
	go func() {
		defer close(ended)
		if code := cli.Main(ctx, args, console); !log.crashed.Load() {
			f.failf("agents and relays keep running: the pool's relay has exited with status %d", code)
		}
	}()
	c.kill = func() {
		log.crashed.Store(true)
		process.Kill()
		cancel()
		<-ended
	}
}

// allowHoles excuses some time from now on. A member that comes or goes in it may lack the scrapes next to it too.
func (c *cloud) allowHoles(length int64) {
	c.holes = append(c.holes, model.Span{From: now() - 3*step, To: now() + length + 3*step})
}

// disturb begins one trouble.
func (c *cloud) disturb(kind string, length int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch kind {
	case "stall":
		c.queue.stalled.Store(now() + length)
		if c.kind == "command" { // nodes take readings after the roster has called them off
			c.unlisted = append(c.unlisted, model.Span{From: now() - step, To: now() + length + 2*step})
		}
		c.allowHoles(length) // a member that has sent nothing is a tail from when it was listed
	case "lose":
		c.losesUntil = now() + length
		c.allowHoles(length)
		if c.kind == "command" {
			c.unlisted = append(c.unlisted, model.Span{From: now() - step, To: model.Forever})
		}
	case "deny":
		i := slices.IndexFunc(c.slots, func(s *cloudSlot) bool { return s.runs.From > now() })
		if i >= 0 && c.kind != "command" {
			c.slots[i].listed, c.unlisted = model.Span{}, append(c.unlisted, model.Span{From: c.slots[i].runs.From - step, To: c.slots[i].runs.To + 2*step})
		}
	default:
		if c.troubleAt(now()) != "" {
			return
		}
		c.trouble, c.troubleEnds = kind, now()+length
		if kind == "restart" { // it lists nothing for its first 5 seconds
			c.started, c.failures = c.troubleEnds-5000, 0
		}
		c.allowHoles(length + 4*step) // the list is in doubt until it changes
	}
}

// restart kills the relay, and starts it again after some time, perhaps with a new spool.
func (c *cloud) restart(spool string, after time.Duration) {
	c.kill()
	c.mu.Lock()
	c.allowHoles(after.Milliseconds())
	if spool == "lost" {
		c.spool, c.holes = filepath.Join(c.f.newFolder(), "spool"), append(c.holes, model.Span{To: now() + after.Milliseconds() + 6*step})
	}
	c.mu.Unlock()
	c.f.wait(after)
	c.start()
}

func (c *cloud) setLink(isCut bool) {
	c.f.setLink(&feeder{name: cloudSite}, isCut)
}
