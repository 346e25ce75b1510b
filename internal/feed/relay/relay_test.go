package relay

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

const interval = 30_000

// site is a relay, and a sender whose samples lie in the recent past.
type site struct {
	*feedtest.Forwarder
	t       *testing.T
	cluster *nodetest.Cluster
	link    feedtest.Link
	dir     string
	spool   spool.Config
	handler *Relay
	origin  int64
	// rule is the text of --metric, and ahead how far the relay's clock is.
	rule  string
	ahead time.Duration
	// wholeAfter is for a sender that gives no counts.
	wholeAfter client.Duration
	// backlog says that the samples are older than the site's first spool. Otherwise that was there before them.
	backlog bool
	// writer, if set, takes the place of the cluster and the link.
	writer *client.Client
	// flags, if set, changes the others.
	flags func(*Config)
}

func (s *site) start() {
	s.spool.Dir = s.dir
	archive := s.writer
	if archive == nil {
		archive = s.link.Client(s.t, s.cluster.URLs())
	}
	s.Forwarder = feedtest.Forward(s.t, s.spool, archive)
	cfg := config(s.t, s.Spool)
	cfg.Now = func() time.Time { return time.Now().Add(s.ahead) }
	cfg.WholeAfter = s.wholeAfter
	if s.rule != "" {
		rule, err := ParseRule(s.rule + ",as=load")
		if err != nil {
			s.t.Fatal(err)
		}
		cfg.Rules = []Rule{rule}
	}
	if s.flags != nil {
		s.flags(&cfg)
	}
	s.handler = New(cfg)
	if s.handler.enrols() && !s.handler.enrolment.answered && !s.link.Down.Load() {
		waittest.Eventually(s.t, "the spool's record", func() bool { return s.handler.enrol(s.t.Context()) == nil })
	}
	if s.handler.enrolment.first && !s.backlog {
		s.handler.enrolment.made = 1
	}
}

// restart starts the relay again, with another --metric.
func (s *site) restart(rule string) {
	s.Stop()
	s.rule = rule
	s.start()
}

// wait lets time pass for the relay.
func (s *site) wait(d time.Duration) {
	s.ahead += d
	s.handler.tick()
}

func label(name, value string) prompb.Label { return prompb.Label{Name: name, Value: value} }

// later moves the samples of a series.
func later(ms int64, ts prompb.TimeSeries) prompb.TimeSeries {
	for i := range ts.Samples {
		ts.Samples[i].Timestamp += ms
	}
	return ts
}

func config(t testing.TB, s *spool.Spool) Config {
	return Config{
		Rules: []Rule{{Name: "node_load1", As: "load"}}, MachineLabel: "instance",
		Interval: interval, Spool: s, Log: feedtest.Log(t),
	}
}

// series has a sample for each character, from a slot on: a digit is its value, s is a stale
// marker, n is NaN, and a space is nothing.
func (s *site) series(slot int64, values string, labels ...prompb.Label) prompb.TimeSeries {
	ts := prompb.TimeSeries{
		Labels: append(
			[]prompb.Label{{Name: "__name__", Value: "node_load1"}, {Name: "instance", Value: s.t.Name() + ":9100"}},
			labels...),
	}
	for i, c := range values {
		sample := prompb.Sample{Timestamp: s.origin + (slot+int64(i))*interval + 4000, Value: float64(c - '0')}
		switch c {
		case ' ':
			continue
		case 's':
			sample.Value = math.Float64frombits(value.StaleNaN)
		case 'n':
			sample.Value = math.NaN()
		}
		ts.Samples = append(ts.Samples, sample)
	}
	return ts
}

func post(series ...prompb.TimeSeries) *http.Request {
	body, _ := (&prompb.WriteRequest{Timeseries: series}).Marshal()
	return rawRequest(snappy.Encode(nil, body))
}

func rawRequest(body []byte) *http.Request {
	r := httptest.NewRequest(http.MethodPost, WritePath, bytes.NewReader(body))
	r.Header.Set("Content-Type", "application/x-protobuf")
	r.Header.Set("Content-Encoding", "snappy")
	return r
}

func expectReply(t *testing.T, handler http.Handler, r *http.Request, status int, text string) {
	t.Helper()
	reply := httptest.NewRecorder()
	if handler.ServeHTTP(reply, r); reply.Code != status || !strings.Contains(reply.Body.String(), text) {
		t.Errorf("got %d %q, want %d with %q", reply.Code, reply.Body, status, text)
	}
}

func (s *site) send(series ...prompb.TimeSeries) {
	s.t.Helper()
	expectReply(s.t, s.handler, post(series...), http.StatusNoContent, "")
}

func (s *site) expect(picture string) {
	s.t.Helper()
	s.Drained()
	feedtest.Expect(s.t, s.cluster.Client(), s.t.Name(), "load", s.origin, interval, picture)
}

func (s *site) held(slots int64) *client.SourceReadings {
	s.Drained()
	return feedtest.Held(s.t, s.cluster.Client(), s.t.Name(), "load", s.origin, s.origin+slots*interval)
}

// expectComplete checks that there is no hole from the sample in one slot to that in another.
func (s *site) expectComplete(from, to int64) {
	s.t.Helper()
	s.Drained()
	held := feedtest.Held(s.t, s.cluster.Client(), s.t.Name(), "load", s.origin+from*interval+4000,
		s.origin+to*interval+4000)
	if held.Missing != 0 {
		s.t.Errorf("from %d to %d: %+v", from, to, held.Report)
	}
}

func (s *site) declare(stream client.Stream) {
	_, err := s.cluster.Client().Declare(s.t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
		{Name: s.t.Name(), Site: "ayr", Start: &s.origin, Streams: map[string]client.Stream{"load": stream}},
	}})
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) isDeclared(machine string) bool {
	return feedtest.Held(s.t, s.cluster.Client(), machine, "load", s.origin, s.origin+1) != nil
}

func (s *site) awaitDeclaration(machine string) {
	waittest.Eventually(s.t, "the declaration of "+machine, func() bool { return s.isDeclared(machine) })
}

var stories = map[string]func(*site){
	"a silence is unknown": func(s *site) {
		s.send(s.series(0, "12 3   45"))
		s.expect("12?3???45?")
	},
	"a stale marker is no reading, and NaN is a gap": func(s *site) {
		s.send(s.series(0, "12s3n4s"))
		s.expect("12?3#4??")
		if before := feedtest.Held(s.t, s.cluster.Client(), s.t.Name(), "load", s.origin+3*interval, s.origin+4*interval); before.Missing != 0 {
			s.t.Errorf("the gap spreads to the reading before it: %+v", before.Report)
		}
	},
	"retries and restarts change nothing": func(s *site) {
		s.link.Down.Store(true)
		s.send(s.series(0, "123"))
		s.send(s.series(0, "123"))
		s.Stop()
		s.start()
		s.send(s.series(1, "2345"))
		s.link.Down.Store(false)
		s.expect("12345?")
		if held := s.held(4); held.Missing != 0 {
			s.t.Errorf("got %+v, want no hole", held.Report)
		}
	},
	"samples may come in any order, and twice": func(s *site) {
		const whole = "123456789  123n56789 12345678"
		random := rand.New(rand.NewPCG(9, 10))
		for n, i := range slices.Concat(random.Perm(len(whole)), random.Perm(len(whole))) {
			if s.send(s.series(int64(i), whole[i:i+1])); n == 10 {
				s.restart("")
			}
		}
		s.expect("123456789??123#56789?12345678?")
		for _, known := range [][2]int64{{0, 8}, {11, 13}, {15, 19}, {21, 28}} {
			s.expectComplete(known[0], known[1])
		}
	},
	"the earliest sample may come after the declaration": func(s *site) {
		s.send(s.series(2, "34"))
		s.Drained()
		s.send(s.series(0, "12"))
		s.expect("1234?")
		s.expectComplete(0, 3)
	},
	"the earliest sample may come after a restart, even one that missed the declaration's reply": func(s *site) {
		s.link.DropsDeclaration.Store(true)
		s.send(s.series(2, "34"))
		waittest.Eventually(s.t, "the source is declared", s.link.Down.Load)
		s.restart("")
		s.link.Down.Store(false)
		s.send(s.series(0, "12"))
		s.expect("1234?")
		s.expectComplete(0, 3)
	},
	"a silence is unknown from when a sample was due": func(s *site) {
		s.send(s.series(0, "12345 6"))
		if held := s.held(6); len(held.Tails) != 1 || held.Tails[0].From != s.origin+5*interval {
			s.t.Errorf("got %+v", held.Report)
		}
	},
	"a missed scrape counts as the intervals that it touches, also once the sender is faster": func(s *site) {
		s.send(later(-4000, s.series(0, "12345   6")))
		if missing := s.held(8).Missing; missing != 3+2 {
			s.t.Errorf("%d may be missing", missing)
		}
		s.send(later(-4000, s.series(9, "777")), later(interval/2-4000, s.series(9, "777")))
		waittest.Eventually(s.t, "a shorter interval", func() bool { return s.held(8).Missing == 6+2 })
	},
	"a sender that speeds up is followed": func(s *site) {
		fast := s.series(4, "")
		for _, i := range []int64{0, 1, 2, 3, 4, 6, 7} {
			fast.Samples = append(fast.Samples, prompb.Sample{Timestamp: s.origin + 4*interval + i*interval/5, Value: 5})
		}
		s.send(s.series(0, "1234"), fast)
		s.Drained()
		feedtest.Expect(s.t, s.cluster.Client(), s.t.Name(), "load", s.origin+4*interval, interval/5, "55555?55?")
	},
	"a slot with two samples stays unknown": func(s *site) {
		s.send(s.series(0, "1234"), later(500, s.series(1, "9")))
		s.send(later(500, s.series(3, "9")))
		s.send(s.series(4, "5"))
		s.expect("1?345?")
		s.expectRetracted("   x ")
	},
	"a source that is too coarse for the sender is never complete": func(s *site) {
		s.declare(client.Stream{Period: 3 * interval})
		for i, c := range "119119119" {
			s.send(s.series(int64(i), string(c)))
			s.Drained()
		}
		s.expectRetracted("xxx") // the first was stored before the period was known
		feedtest.Expect(s.t, s.cluster.Client(), s.t.Name(), "load", s.origin+3*interval, interval, "??????")
	},
	"no pause outlasts the declared hold": func(s *site) {
		s.declare(client.Stream{Period: interval / 3, Hold: interval / 3})
		s.send(s.series(0, "1"))
		s.Drained()
		s.send(s.series(1, "23"))
		s.Drained()
		feedtest.Expect(s.t, s.cluster.Client(), s.t.Name(), "load", s.origin, interval/3, "1??2??3?")
	},
	"a new source has a hold that spans any step short of a silence": func(s *site) {
		s.send(s.series(0, "1"))
		s.Drained()
		listing, err := s.cluster.Client().Machines(s.t.Context(), client.MatchMachines(s.t.Name()))
		if err != nil || listing.Machines[0].Streams["load"].Hold != interval*3/2 {
			s.t.Errorf("got %+v, %v", listing, err)
		}
	},
	"a clock that was a year ahead costs only that time": func(s *site) {
		s.send(s.series(0, "12"))
		s.Drained()
		s.ahead = 365 * 24 * time.Hour
		s.send(later(s.ahead.Milliseconds(), s.series(2, "99")))
		s.ahead = 0
		s.send(s.series(4, "34"))
		s.expect("12??34?")
	},
	"a sender whose clock is always ahead shows as a hole": func(s *site) {
		expectReply(s.t, s.handler, post(s.series(1000, "9")), http.StatusBadRequest, "ahead")
		s.awaitDeclaration(s.t.Name())
	},
	"version 2.0 is taken": func(s *site) {
		body, _ := (&writev2.Request{
			Symbols:    []string{"", "__name__", "node_load1", "instance", s.t.Name()},
			Timeseries: []writev2.TimeSeries{{LabelsRefs: []uint32{1, 2, 3, 4}, Samples: []writev2.Sample{{Timestamp: s.origin, Value: 7}}}},
		}).Marshal()
		expectReply(s.t, s.handler, rawRequest(snappy.Encode(nil, body)), http.StatusBadRequest, "Content-Type")
		r, reply := rawRequest(snappy.Encode(nil, body)), httptest.NewRecorder()
		r.Header.Set("Content-Type", "application/x-protobuf;proto=io.prometheus.write.v2.Request")
		if s.handler.ServeHTTP(reply, r); reply.Header().Get("X-Prometheus-Remote-Write-Samples-Written") != "1" {
			s.t.Errorf("got %+v", reply)
		}
		s.expect("7?")
	},
	"and its sender is told of each sample that is refused": func(s *site) {
		body, _ := (&writev2.Request{
			Symbols: []string{"", "__name__", "node_load1", "instance", s.t.Name()},
			Timeseries: []writev2.TimeSeries{
				{LabelsRefs: []uint32{1, 2, 3, 4}, Samples: []writev2.Sample{{Timestamp: s.origin, Value: 7}, {Timestamp: s.origin + model.Day, Value: 9}}},
				{LabelsRefs: []uint32{1, 2}, Samples: []writev2.Sample{{Timestamp: s.origin, Value: 9}}},
			},
		}).Marshal()
		r, reply := rawRequest(snappy.Encode(nil, body)), httptest.NewRecorder()
		r.Header.Set("Content-Type", "application/x-protobuf;proto="+protoV2)
		s.handler.ServeHTTP(reply, r)
		if reply.Code != http.StatusBadRequest || reply.Header().Get("X-Prometheus-Remote-Write-Samples-Written") != "1" {
			s.t.Errorf("got %+v", reply)
		}
		s.expect("7?")
	},
	"jitter costs no reading and invents no hole": func(s *site) {
		ts := s.series(0, strings.Repeat("1", 200))
		random := rand.New(rand.NewPCG(5, 6))
		for i := 1; i < len(ts.Samples); i++ {
			ts.Samples[i].Timestamp += -4000 + random.Int64N(14_000) - 7000
		}
		s.send(ts)
		held := s.held(199)
		if len(held.Runs) == 0 || held.Missing != 0 || s.held(201).Stored != 200 ||
			held.Runs[0].Times[1] != ts.Samples[1].Timestamp {
			s.t.Errorf("got %+v, want every sample and no hole", held.Report)
		}
	},
	"a series faster than the interval is held to its own pace": func(s *site) {
		r := post(s.series(0, "12345 6"))
		r.URL.RawQuery = "interval=1m"
		expectReply(s.t, s.handler, r, http.StatusNoContent, "")
		s.expect("12345?6?")
	},
	"a lost spool, and a sender that repeats itself": func(s *site) {
		s.send(s.series(0, "123"))
		s.Drained()
		s.Stop()
		if err := os.RemoveAll(s.dir); err != nil {
			s.t.Fatal(err)
		}
		s.start()
		s.send(s.series(1, "2345"))
		s.Drained()
		s.send(s.series(5, "67"))
		s.expect("1234567?")
	},
	"bad samples do not cost the good ones": func(s *site) {
		seconds, future, nameless, other := s.series(0, "9"), s.series(1000, "9"), s.series(0, "9"), s.series(0, "9")
		seconds.Samples[0].Timestamp /= 1000
		nameless.Labels = nameless.Labels[:1]
		other.Labels[0].Value = "node_load5"
		s.send(seconds, future, nameless, other, s.series(0, "12"))
		expectReply(s.t, s.handler, httptest.NewRequest(http.MethodGet, "/metrics", nil), http.StatusOK,
			`{outcome="refused"} 3`)
		expectReply(s.t, s.handler, post(seconds, future, nameless), http.StatusBadRequest, "3 samples were refused")
		fromTelegraf := post(nameless)
		fromTelegraf.Header.Set("User-Agent", "Telegraf/1.39.3")
		expectReply(s.t, s.handler, fromTelegraf, http.StatusNoContent, "")
		s.expect("12?")
		expectReply(s.t, s.handler, httptest.NewRequest(http.MethodGet, "/metrics", nil), http.StatusOK,
			`{outcome="ignored"} 1`)
	},
	"a machine of another site holds up nobody": func(s *site) {
		foreign := s.series(0, "99")
		foreign.Labels[1].Value = "foreign"
		_, err := s.cluster.Client().Declare(s.t.Context(), client.Declaration{Machines: []client.Machine{
			{Name: "foreign", Site: "oban", Streams: map[string]client.Stream{"jobs": {Period: interval}}},
		}})
		if err != nil {
			s.t.Fatal(err)
		}
		s.send(foreign, s.series(0, "12"))
		waittest.Eventually(s.t, "the other machine's samples", func() bool {
			held := feedtest.Held(s.t, s.cluster.Client(), s.t.Name(), "load", s.origin, s.origin+model.Hour)
			return held != nil && held.Stored == 2
		})
		s.Drained()
		held := feedtest.Held(s.t, s.cluster.Client(), "foreign@ayr", "load", s.origin, s.origin+model.Hour)
		if _, dropped := s.Status(); held == nil || held.Stored == 0 || dropped != 0 {
			s.t.Errorf("%d readings were dropped, and under its new name the machine has %+v", dropped, held)
		}
	},
}

func TestStories(t *testing.T) {
	cluster := nodetest.Start(t, 3)
	feedtest.ForbidBackdating(t, cluster.Client()) // or a tail that a story awaits would be admitted within moments
	all := maps.Clone(stories)
	maps.Copy(all, storiesOfSeveralSeries)
	maps.Copy(all, storiesOfUnstoredSamples)
	maps.Copy(all, randomStories)
	maps.Copy(all, storiesOfDoubt)
	maps.Copy(all, storiesOfSums)
	maps.Copy(all, storiesOfLives)
	maps.Copy(all, storiesOfTargets)
	maps.Copy(all, storiesOfTwins)
	maps.Copy(all, storiesOfSetUps)
	for name, story := range all {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &site{
				t:       t,
				cluster: cluster,
				dir:     t.TempDir(),
				origin:  model.Floor(time.Now().UnixMilli()-3*model.Hour, model.Hour),
			}
			s.wholeAfter = 6000
			// They share a site, so few are its first relay.
			s.flags = func(cfg *Config) { cfg.ReplicaLabels, cfg.WholeBefore = []string{"replica"}, model.Forever }
			s.start()
			story(s)
		})
	}
}

func TestSamplesFromBeforeTheStartWaitForAnAdministrator(t *testing.T) {
	secured, settings := nodetest.Secured(t)
	settings.URLs = nodetest.Start(t, 3, secured).URLs()
	admin, err := client.New(settings)
	if err != nil {
		t.Fatal(err)
	}
	if settings.Token, err = admin.CreateToken(t.Context(), client.Token{Name: "ayr", Role: "write", Sites: []string{"ayr"}}); err != nil {
		t.Fatal(err)
	}
	feedtest.ForbidBackdating(t, admin)
	writer, err := client.New(settings)
	if err != nil {
		t.Fatal(err)
	}
	s := &site{t: t, origin: model.Floor(time.Now().UnixMilli(), interval) - 2*interval}
	s.Forwarder = feedtest.Forward(t, spool.Config{Dir: t.TempDir()}, writer)
	s.handler = New(config(t, s.Spool))
	s.send(s.series(0, "99"))
	held := func() *client.SourceReadings {
		return feedtest.Held(t, admin, t.Name(), "load", s.origin, s.origin+7*interval)
	}
	waittest.Eventually(t, "the declaration", func() bool { return held() != nil })
	s.send(s.series(2, "99912"))
	waittest.Eventually(t, "every sample since the declaration", func() bool {
		runs := held().Runs
		return len(runs) > 0 && slices.Contains(runs[len(runs)-1].Values, 2)
	})
	if first := held().Runs[0].Times[0]; first < s.origin+2*interval {
		t.Errorf("a write token saved a sample at %d, from before the declaration", first)
	}
	_, err = admin.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{
		{Name: t.Name(), Streams: map[string]client.Stream{"load": {History: &s.origin}}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	s.Drained()
	feedtest.Expect(t, admin, t.Name(), "load", s.origin, interval, "9999912")
}

func openSpool(t testing.TB) *spool.Spool {
	s, err := spool.Open(spool.Config{Dir: t.TempDir(), Limit: 1 << 30, Log: feedtest.Log(t)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

func TestStatusCodes(t *testing.T) {
	cfg := config(t, openSpool(t))
	handler := New(cfg)
	good := (&site{t: t, origin: time.Now().UnixMilli()}).series(0, "1")
	with := func(name, text string) *http.Request { r := post(good); r.Header.Set(name, text); return r }
	expectReply(t, handler, post(), http.StatusNoContent, "")
	expectReply(t, handler, rawRequest([]byte("not snappy")), http.StatusBadRequest, "Snappy")
	expectReply(t, handler, rawRequest(snappy.Encode(nil, []byte{0x0a, 0x7f})), http.StatusBadRequest,
		"not a remote write request")
	expectReply(t, handler, rawRequest([]byte{0xff, 0xff, 0xff, 0x7f}), http.StatusRequestEntityTooLarge, "32 MiB")
	expectReply(t, handler, rawRequest(make([]byte, maxBody+1)), http.StatusRequestEntityTooLarge, "32 MiB")
	expectReply(t, handler, with("Content-Type", "application/x-protobuf;proto=io.prometheus.write.v3.Request"),
		http.StatusUnsupportedMediaType, "2.0")
	expectReply(t, handler, with("Content-Encoding", "zstd"), http.StatusUnsupportedMediaType, "snappy")
	expectReply(t, handler, with("Origin", "https://example.com"), http.StatusForbidden, "web pages")

	cfg.Secret = func() string { return "open sesame, open sesame" }
	expectReply(t, New(cfg), post(good), http.StatusUnauthorized, "bearer")
	expectReply(t, New(cfg), with("Authorization", "Bearer open"), http.StatusUnauthorized, "bearer")
	expectReply(t, New(cfg), with("Authorization", "Bearer "+cfg.Secret()), http.StatusNoContent, "")

	cfg.Spool.Close()
	expectReply(t, handler, post(good), http.StatusServiceUnavailable, "spool")
}

func FuzzSelectSeries(f *testing.F) {
	seed, _ := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels:  []prompb.Label{{Name: "__name__", Value: "node_load1"}, {Name: "instance", Value: "n1:9100"}},
		Samples: []prompb.Sample{{Timestamp: 1_700_000_000_000, Value: 1}},
	}}}).Marshal()
	f.Add(seed)
	relay := New(config(f, nil))
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, decode := range decoders {
			r := &request{Relay: relay, now: time.Now().UnixMilli(), interval: interval}
			_ = r.read(body, decode)
			for _, d := range r.deliveries {
				if d.machine == "" || len(d.samples) > 0 && d.samples[0].time < earliestTime {
					t.Errorf("selected %+v", d)
				}
			}
		}
	})
}

func TestARequestThatIsGivenUpIsNeverAcknowledged(t *testing.T) {
	handler := New(Config{Log: feedtest.Log(t)})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for range 50 { // it may or may not get its turn
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodPost, WritePath, nil))
		if w.Code < 400 {
			t.Fatalf("status %d, and nothing was saved", w.Code)
		}
	}
}

// BenchmarkSamples sends scrapes of 5,000 machines, 500 samples to a request.
func BenchmarkSamples(b *testing.B) {
	const machines, perRequest = 5000, 500
	handler := New(config(b, openSpool(b)))
	origin := time.Now().UnixMilli() - 365*model.Day
	for n := 0; b.Loop(); {
		b.StopTimer()
		series := make([]prompb.TimeSeries, perRequest)
		for i := range series {
			series[i].Labels = []prompb.Label{
				label("__name__", "node_load1"),
				label("instance", fmt.Sprint("n", n%machines, ":9100")),
			}
			series[i].Samples = []prompb.Sample{{Timestamp: origin + int64(n/machines)*interval, Value: float64(n % 64)}}
			n++
		}
		r, reply := post(series...), httptest.NewRecorder()
		b.StartTimer()
		if handler.ServeHTTP(reply, r); reply.Code != http.StatusNoContent {
			b.Fatal(reply.Body)
		}
	}
	b.ReportMetric(float64(b.N*perRequest)/b.Elapsed().Seconds(), "samples/s")
}
