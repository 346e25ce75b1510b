package relay

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/sender"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// listingSender answers as a Prometheus does.
type listingSender struct {
	selector
	reader *sender.Reader

	sync.Mutex
	external, filters, rule string
	targets                 []map[string]any
	stored                  []prompb.TimeSeries
	isDown                  bool
	date                    time.Time // if set, its clock shows this
}

func (l *listingSender) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	l.Lock()
	defer l.Unlock()
	if !l.date.IsZero() {
		w.Header().Set("Date", l.date.UTC().Format(http.TimeFormat))
	}
	config := fmt.Sprintf("global: {evaluation_interval: 1m, external_labels: {%s}}\nremote_write: [{url: 'http://relay', write_relabel_configs: [%s]}]", l.external, l.filters)
	rule := map[string]any{"name": "jobs", "query": l.rule, "type": map[bool]string{true: "recording", false: "alerting"}[l.rule != ""]}
	data := map[string]any{"yaml": config, "activeTargets": l.targets, "groups": []any{map[string]any{"rules": []any{rule}}}}
	data["result"] = l.answer(r)
	if l.isDown || json.MarshalWrite(w, map[string]any{"status": "success", "data": data}) != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

// withSender restarts the relay with the address of one more sender, which has no targets yet.
func (s selector) withSender(prepare func(*listingSender)) *listingSender {
	l := &listingSender{selector: s}
	prepare(l)
	server := httptest.NewServer(l)
	s.t.Cleanup(server.Close)
	var err error
	l.reader, err = sender.NewReader(sender.Config{URL: server.URL})
	s.must(err)
	s.also(func(cfg *Config) { cfg.Senders = append(cfg.Senders, l.reader); cfg.ReadSenders(s.t.Context()) })
	s.wait(0)
	return l
}

func plainSender(*listingSender) {}

// lists has the relay read that some targets were last scraped at time t. Each is given by its labels, as in [selector.samples].
func (l *listingSender) lists(t int64, targets ...string) {
	l.Lock()
	l.targets = nil
	for _, target := range targets {
		labels := map[string]string{}
		for _, label := range l.samples(t, target, "up 1")[0].Labels[1:] {
			labels[label.Name] = label.Value
		}
		l.targets = append(l.targets, map[string]any{"labels": labels, "lastScrape": time.UnixMilli(t)})
	}
	l.Unlock()
	l.must(l.reader.Read(l.t.Context()))
	l.wait(0)
}

// besideLostTarget has the job cpu give 5 jobs in eight slots, and the job gpu 3. All of the latter is lost before some slot.
func (l *listingSender) besideLostTarget(heardFrom int) {
	for slot := range 8 {
		l.lists(l.at(slot), `job="cpu"`, `job="gpu"`)
		l.send(l.scrape(l.at(slot), `job="cpu"`, "jobs 5")...)
		if slot >= heardFrom {
			l.send(l.scrape(l.at(slot), `job="gpu"`, "jobs 3")...)
		}
		l.pass(interval * time.Millisecond)
	}
}

// siteIsComplete tells whether a metric's total is, over all machines of the site, at the time of a scrape.
func (s selector) siteIsComplete(metric string, slot int) bool {
	s.Drained()
	answer, err := s.cluster.Client().Query(s.t.Context(), client.Query{Metric: metric, Match: fmt.Sprintf("{site=%q}", s.machine), From: s.at(slot), To: s.at(slot) + 1})
	s.must(err)
	return answer.Complete
}

// besideBareTarget has one machine give the stream, while only some reports come of another in some job.
func (l *listingSender) besideBareTarget(job string, reports int) {
	other := fmt.Sprintf(`job=%q,instance="%s-2"`, job, l.machine)
	for slot := range 6 {
		l.lists(l.at(slot), "", other)
		l.send(slices.Concat(l.scrape(l.at(slot), "", "jobs 5"), l.scrape(l.at(slot), other, "jobs 3")[1:1+reports])...)
		l.pass(interval * time.Millisecond)
	}
}

var storiesOfLists = map[string]func(selector){
	"a target whose first scrapes are lost begins with a hole, which they can still fill": func(s selector) {
		s.with("jobs,min=0", "up")
		s.withSender(plainSender).besideLostTarget(3)
		s.awaitHole("target/gpu", 0)
		s.awaitHole("target/gpu/up", 0)
		s.expectTotal("jobs", 1, 2, 5, 8)
		s.expectTotal("jobs", 5, 6, 8, 8)
		for slot := range 3 {
			s.send(s.scrape(s.at(slot), `job="gpu"`, "jobs 3")...)
		}
		s.expectTotal("jobs", 0, 4, 8, 8)
	},
	"a target that comes and goes while nothing is delivered is a hole, under its labels": func(s selector) {
		s.also(func(cfg *Config) { cfg.PassLabels = []string{"rack"} })
		s.restart("jobs")
		l, brief := s.withSender(plainSender), fmt.Sprintf(`rack="b",instance="%s-2"`, s.machine)
		l.lists(s.at(0), "")
		s.send(s.scrape(s.at(0), "", "jobs 5")...)
		l.lists(s.at(1), "", brief)
		l.lists(s.at(2), "")
		s.pass(2 * time.Minute)
		s.machine += "-2"
		s.awaitUnknown("jobs", 1, `rack="b"`)
		s.awaitUnknown("load", 1, `rack="b"`)
	},
	"a target that is listed just before a restart is not forgotten": func(s selector) {
		s.with("jobs,min=0")
		l := s.withSender(plainSender)
		l.lists(s.at(0), `job="gpu"`)
		s.restart("")
		l.lists(s.at(1))
		s.pass(2 * time.Minute)
		s.awaitUnknown("jobs", 0)
	},
	"nor is it if the sender is then down": func(s selector) {
		s.with("jobs,min=0")
		l := s.withSender(plainSender)
		l.lists(s.at(0), `job="cpu"`, `job="gpu"`)
		s.send(s.scrape(s.at(0), `job="cpu"`, "jobs 5")...)
		s.Stop()
		l.isDown = true
		l.reader, _ = sender.NewReader(sender.Config{URL: l.reader.String()})
		s.start()
		s.pass(2 * time.Minute)
		s.awaitHole("target/gpu", 0)
	},
	"nor if it is first scraped while the relay is stopped": func(s selector) {
		s.with("jobs,min=0")
		l := s.withSender(plainSender)
		l.lists(0, `job="gpu"`)
		s.restart("")
		l.lists(s.at(0), `job="gpu"`)
		s.pass(2 * time.Minute)
		s.awaitUnknown("jobs", 0)
	},
	"a restart does not forget that a listed target has been heard": func(s selector) {
		s.dir = s.t.TempDir()
		s.restart("sum(jobs)")
		l := s.withSender(plainSender)
		l.lists(s.at(0), "")
		s.send(s.scrape(s.at(0), "", "jobs 5")...)
		s.restart(s.rule)
		s.pass(2 * time.Minute)
		s.expectTotal("load", 0, 0, 5, 5)
	},
	"a sum waits for them too, also over a restart": func(s selector) {
		s.dir = s.t.TempDir()
		s.restart("sum(jobs)")
		l := s.withSender(plainSender)
		for slot := -2; slot < 0; slot++ {
			l.lists(s.at(slot), `job="cpu"`)
			s.send(s.scrape(s.at(slot), `job="cpu"`, "jobs 5")...)
		}
		l.besideLostTarget(3)
		s.restart(s.rule)
		s.pass(2 * time.Minute)
		s.awaitUnknown("load", 0)
		s.awaitUnknown("load", 2)
		s.expectTotal("load", 5, 6, 8, 8)
		s.expectTotal("load", -2, -2, 5, 5)
	},
	"targets that are all heard cost nothing": func(s selector) {
		s.dir = s.t.TempDir()
		s.restart("sum(jobs)")
		s.withSender(plainSender).besideLostTarget(0)
		s.expectTotal("jobs", 0, 4, 8, 8)
		s.expectTotal("load", 0, 4, 8, 8)
	},
	"a target that the sender drops is not missed": func(s selector) {
		s.withSender(func(l *listingSender) { l.filters = "{source_labels: [job], regex: gpu, action: drop}" }).besideLostTarget(9)
		s.expectTotal("jobs", 1, 4, 5, 5)
	},
	"a stream is due if only the up and the count of its job come from a sender without filters": func(s selector) {
		s.with()
		s.restart("jobs")
		s.withSender(plainSender).besideBareTarget("gpu", 2)
		s.machine += "-2"
		s.awaitUnknown("load", 1)
	},
	"or only the up of a machine": func(s selector) {
		s.with()
		s.restart("jobs")
		s.withSender(plainSender).besideBareTarget("node", 1)
		s.machine += "-2"
		s.awaitUnknown("load", 1)
	},
	"but not behind a filter": func(s selector) {
		s.with()
		s.restart("jobs")
		s.withSender(func(l *listingSender) {
			l.filters = "{source_labels: [__name__], regex: 'jobs|up|scrape_.*', action: keep}"
		}).besideBareTarget("gpu", 2)
		if !s.siteIsComplete("load", 1) {
			s.t.Error("a machine that may lack the metric has a stream")
		}
	},
	"a target that begins while another is silent does not pass for it": func(s selector) {
		s.with("jobs,min=0")
		l := s.withSender(plainSender)
		l.lists(s.at(0), `probe="east"`)
		s.send(s.scrape(s.at(0), `probe="east"`, "jobs 5")...)
		for slot := 2; slot < 6; slot++ {
			l.lists(s.at(slot), `probe="east"`, `probe="west"`)
			s.send(s.scrape(s.at(slot)+9000, `probe="west"`, "jobs 3")...)
		}
		s.expectTotal("jobs", 3, 4, 3, 8)
		for slot := 1; slot < 6; slot++ {
			s.send(s.scrape(s.at(slot), `probe="east"`, "jobs 5")...)
		}
		s.pass(time.Minute)
		s.expectTotal("jobs", 3, 4, 8, 8)
	},
	"a target that the list shows under new labels goes on": func(s selector) {
		l := s.withSender(plainSender)
		for slot := 14; slot < 20; slot++ {
			target := fmt.Sprintf(`rack="%d"`, slot/17)
			l.lists(s.at(slot), target)
			s.send(s.scrape(s.at(slot), target, "jobs 5")...)
			s.pass(interval * time.Millisecond)
			s.Drained()
		}
		s.expectSources("[target/node target/node/up]")
	},
	"a connection proves nothing of targets that the sender only passes on": func(s selector) {
		s.withSender(plainSender)
		s.send(slices.Concat(s.scrape(s.at(0), `monitor="a"`, "jobs 8"), s.scrape(s.at(0), `monitor="b"`, "jobs 8"))...)
		s.expect("target/node-2", "-")
	},
	"a target keeps its own replica label, also while its sender cannot be read": func(s selector) {
		l := s.withSender(func(l *listingSender) { l.external = "prometheus_replica: a" })
		s.send(s.scrape(s.at(0), `replica="1",prometheus_replica="a"`, "jobs 8")...)
		l.Lock()
		l.isDown = true
		l.Unlock()
		s.Stop()
		l.reader, _ = sender.NewReader(sender.Config{URL: l.reader.String()})
		s.start()
		s.send(s.scrape(s.at(1), `replica="1",prometheus_replica="b"`, "jobs 8")...)
		s.expect("target/node", "jobs{} 8", "jobs{} 8")
		if s.total("jobs", 0, 1, `replica="1",prometheus_replica=""`).Stored != 2 || s.handler.IsOutdated() {
			s.t.Error("it counts under other labels")
		}
	},
	"a target goes on once its sender shows that its replica label is its own": func(s selector) {
		l := s.withSender(func(l *listingSender) { l.isDown = true })
		for slot := range 8 {
			if slot == 1 {
				l.Lock()
				l.isDown = false
				l.Unlock()
				l.lists(s.at(0), `replica="1"`)
				s.Stop()
				s.start()
			}
			s.send(s.scrape(s.at(slot), `replica="1"`, "jobs 8")...)
			s.pass(interval * time.Millisecond)
		}
		s.expectTotal("jobs", 5, 6, 8, 8)
		if s.total("jobs", 5, 6, `replica="1"`).Stored == 0 {
			s.t.Error("it counts under other labels")
		}
	},
	"a relay that learns of other labels takes nothing more": func(s selector) {
		l := s.withSender(plainSender)
		l.Lock()
		l.external = "replica: a"
		l.Unlock()
		l.lists(0)
		expectReply(s.t, s.handler, post(s.scrape(s.at(0), `replica="a"`, "jobs 8")...), http.StatusServiceUnavailable, "starting anew")
	},
	"a recording rule's sum refuses the labels that it may have lost": func(s selector) {
		s.with()
		s.also(func(cfg *Config) { cfg.PassLabels = []string{"gpu"} })
		s.restart("jobs")
		l := s.withSender(plainSender)
		for slot := range 2 { // the first sample comes before the rule is read
			s.send(slices.Concat(s.samples(s.at(slot), "", "jobs 8"), s.samples(s.at(slot), `instance="`+s.machine+`-2",gpu="l4"`, "jobs 1"))...)
			s.Drained()
			l.Lock()
			l.rule = "sum by (instance) (slurm_jobs)"
			l.Unlock()
			l.lists(0)
		}
		_, err := s.cluster.Client().Query(s.t.Context(), client.Query{Metric: "load", Match: fmt.Sprintf(`{site=%q,gpu!="l4"}`, s.machine), From: s.at(0), To: s.at(1)})
		if err == nil {
			s.t.Error("it is answered as one series")
		}
	},
}

func TestWhatASenderShows(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for i, name := range slices.Sorted(maps.Keys(storiesOfLists)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			storiesOfLists[name](newSelector(t, cluster, fmt.Sprint("m", i), "jobs", "up"))
		})
	}
}
