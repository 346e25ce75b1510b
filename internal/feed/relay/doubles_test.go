package relay

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// sendOn sends on one of several connections from the usual address.
func (s *site) sendOn(connection int, series ...prompb.TimeSeries) {
	request := post(series...)
	request.RemoteAddr = fmt.Sprint("192.0.2.1:", 2000+connection)
	expectReply(s.t, s.handler, request, http.StatusNoContent, "")
}

// also restarts the relay with a further setting.
func (s selector) also(change func(*Config)) {
	flags := s.flags
	s.flags = func(cfg *Config) { flags(cfg); change(cfg) }
	s.restart(s.rule)
}

// sendPair has two senders scrape 8 jobs in some slots, the second so much later. They differ in the label monitor.
func (s selector) sendPair(from, to int, lag int64) {
	for slot := from; slot < to; slot++ {
		s.sendOn(0, s.scrape(s.at(slot), `monitor="a"`, "jobs 8")...)
		s.sendOn(1, s.scrape(s.at(slot)+lag, `monitor="b"`, "jobs 8")...)
	}
}

// sendUplessPair has two senders give 8 jobs at the same times, and no up. They differ in some label.
func (s selector) sendUplessPair(label string) {
	for slot := range 6 {
		s.sendOn(0, s.samples(s.at(slot), label+`="a"`, "jobs 8")...)
		s.sendOn(1, s.samples(s.at(slot), label+`="b"`, "jobs 8")...)
		s.pass(interval * time.Millisecond)
	}
	s.pass(time.Minute)
}

// expectTotal checks the bounds of a metric's total between two scrapes. It is exact if they are equal, and else incomplete.
func (s selector) expectTotal(metric string, from, to int, lower, upper float64) {
	s.t.Helper()
	s.Drained()
	got := s.total(metric, from, to)
	if len(got.Series) != 1 || got.Series[0].Lower[0] != lower || got.Series[0].Upper[0] < upper || got.Complete != (lower == upper) {
		s.t.Errorf("%s from %d to %d is %+v, want %v to %v", metric, from, to, got.Series, lower, upper)
	}
}

func (s selector) awaitEndings() {
	waittest.Eventually(s.t, "the ends", func() bool {
		s.handler.retireEndings(s.t.Context())
		time.Sleep(100 * time.Millisecond)
		return len(s.handler.endings) == 0
	})
}

var storiesOfDoubles = map[string]func(selector){
	"two senders of one job and instance do not add up, also after their wait": func(s selector) {
		s.with("jobs,min=0", "up,min=0")
		s.sendPair(0, 3, 7000)
		s.restart("")
		s.sendPair(3, 6, 7000)
		for range 2 {
			s.awaitHole("target/node-2", 1)
			s.awaitHole("target/node-2/up", 1)
			s.expectTotal("jobs", 1, 4, 8, 16)
			s.expectTotal("up", 1, 4, 1, 2)
			s.pass(2 * longMemory)
			s.pass(2 * longMemory)
			s.sendOn(1, s.scrape(s.at(2)+7000, `monitor="b"`, "jobs 8")...)
		}
		s.Drained()
		if s.stored("target/node-2/aside", 1)[0] == "-" {
			s.t.Error("the second sender's samples are not kept")
		}
	},
	"nor do they behind a proxy": func(s selector) {
		for slot := range 4 {
			request := post(s.scrape(s.at(slot/2), fmt.Sprintf(`monitor="%d"`, slot%2), "jobs 8")...)
			request.Header.Set("X-Forwarded-For", "192.0.2.7")
			expectReply(s.t, s.handler, request, http.StatusNoContent, "")
		}
		s.expect("target/node-2", "-", "-")
	},
	"nor behind a program that forwards both in one request": func(s selector) {
		request := post(slices.Concat(s.scrape(s.at(0), `monitor="a"`, "jobs 8"), s.scrape(s.at(0), `monitor="b"`, "jobs 8"))...)
		request.Header.Set("User-Agent", "vmagent")
		expectReply(s.t, s.handler, request, http.StatusNoContent, "")
		s.expect("target/node", "jobs{} 8")
		s.expect("target/node-2", "-")
	},
	"the second sender counts while the first is away, and the first one's backlog then does not": func(s selector) {
		s.sendPair(0, 2, 7000)
		for slot := 2; slot < 7; slot++ {
			s.sendOn(1, s.scrape(s.at(slot)+7000, `monitor="b"`, "jobs 8")...)
		}
		for slot := 2; slot < 7; slot++ {
			s.sendOn(0, s.scrape(s.at(slot), `monitor="a"`, "jobs 8")...)
		}
		s.expect("target/node", "jobs{} 8", "jobs{} 8", "-", "-", "-", "-", "-")
		s.expect("target/node-2", "-", "-", "-", "jobs{} 8", "jobs{} 8", "jobs{} 8", "jobs{} 8")
	},
	"both count once their label is said to tell them apart": func(s selector) {
		s.sendPair(0, 4, 7000)
		s.also(func(cfg *Config) { cfg.DistinctLabels = []string{"monitor"} })
		s.pass(time.Minute)
		s.expectTotal("jobs", 1, 2, 16, 16)
	},
	"the second target ends once the two are said to be a pair": func(s selector) {
		s.sendPair(8, 12, 7000)
		s.awaitHole("target/node-2", 9)
		s.also(func(cfg *Config) { cfg.ReplicaLabels = []string{"monitor"} })
		s.sendPair(12, 16, 7000)
		s.pass(time.Minute)
		s.awaitEndings()
		s.expectTotal("jobs", 8, 14, 8, 8)
		s.expectTotal("up", 8, 14, 1, 1)
	},
	"a target that has moved to another sender ends at its stale marker": func(s selector) {
		s.with("jobs,min=0", "up")
		s.sendPair(0, 3, 7000)
		s.sendOn(0, s.samples(s.at(3), `monitor="a"`, "jobs stale", "up stale")...)
		for slot := 3; slot < 10; slot++ {
			s.sendOn(1, s.scrape(s.at(slot)+7000, `monitor="b"`, "jobs 8")...)
		}
		s.awaitEndings()
		s.expectTotal("jobs", 1, 2, 8, 16)
		s.expectTotal("jobs", 6, 8, 8, 8)
		s.expectTotal("up", 6, 8, 1, 1)
	},
	"one sender's targets add up once a connection has brought both, and still do after a restart": func(s selector) {
		s.sendPair(0, 3, 7000)
		s.sendOn(0, s.scrape(s.at(3)+7000, `monitor="b"`, "jobs 8")...)
		s.wait(time.Second)
		s.expectTotal("jobs", 1, 2, 16, 16)
		s.restart("")
		s.sendOn(0, s.scrape(s.at(3), `monitor="a"`, "jobs 8")...)
		s.sendPair(4, 7, 7000)
		s.expectTotal("jobs", 1, 5, 16, 16)
	},
	"modules add up on any connections": func(s selector) {
		for slot := range 4 {
			s.sendOn(0, s.scrape(s.at(slot), `module="icmp"`, "jobs 5")...)
			s.sendOn(1, s.scrape(s.at(slot), `module="http"`, "jobs 3")...)
		}
		s.expectTotal("jobs", 1, 2, 8, 8)
	},
	"a pair without an up waits until its label is named": func(s selector) {
		s.with("jobs,min=0")
		s.trustDelivery()
		s.sendUplessPair("replica")
		s.expect("target/node", "-", "-", "-")
		s.awaitHole("target/node", 2)
		s.also(func(cfg *Config) { cfg.ReplicaLabels = []string{"replica"} })
		s.pass(2 * time.Minute)
		s.expectTotal("jobs", 2, 3, 8, 8)
	},
	"so does one that differs in an external label": func(s selector) {
		s.withSender(func(l *listingSender) { l.external = "monitor: a" })
		s.trustDelivery()
		s.sendUplessPair("monitor")
		s.expect("target/node", "-", "-", "-")
		s.also(func(cfg *Config) { cfg.DistinctLabels = []string{"monitor"} })
		s.pass(2 * time.Minute)
		s.expectTotal("jobs", 2, 3, 16, 16)
	},
	"a sum waits for the same proof": func(s selector) {
		s.dir = s.t.TempDir()
		s.restart("sum(jobs)")
		s.sendPair(0, 3, 0)
		s.pass(2 * time.Minute)
		s.expectSums(none, none, none)
		s.awaitUnknown("load", 1)
		s.send(slices.Concat(s.scrape(s.at(3), `monitor="a"`, "jobs 8"), s.scrape(s.at(3), `monitor="b"`, "jobs 8"))...)
		s.pass(2 * time.Minute)
		s.expectSums(16, 16, 16, 16)
	},
	"a twin that is first heard with new labels does not count twice": func(s selector) {
		s.with("jobs,min=0")
		for slot := range 4 {
			s.sendOn(0, s.scrape(s.at(slot), `replica="a",rack="old"`, "jobs 5")...)
			s.sendOn(1, s.scrape(s.at(slot), `replica="b",rack="new"`, "jobs 5")...)
		}
		s.awaitHole("target/node-2", 1)
		s.expectTotal("jobs", 1, 2, 5, 10)
	},
}

func TestDoubles(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for i, name := range slices.Sorted(maps.Keys(storiesOfDoubles)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			storiesOfDoubles[name](newSelector(t, cluster, fmt.Sprint("m", i), "jobs", "up"))
		})
	}
}

// The same bytes come from one Prometheus that probes an instance twice.
func TestOpenAPairBehindAnotherPrometheusCountsTwice(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "paired", "jobs")
	for slot := range 4 {
		s.send(slices.Concat(s.scrape(s.at(slot), `monitor="a"`, "jobs 8"), s.scrape(s.at(slot)+7000, `monitor="b"`, "jobs 8"))...)
	}
	s.Drained()
	var found error
	if s.total("jobs", 1, 2).Series[0].Lower[0] > 8 {
		found = errors.New("the target counts twice")
	}
	knowntest.Open(t, "counts twice", found)
}

// The same bytes come from one vmagent that drops the up of an exporter with two series.
func TestOpenAForwardedPairWithoutAnUpCountsTwice(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "forwarded", "jobs")
	s.trustDelivery()
	for slot := range 4 {
		request := post(s.samples(s.at(slot), "", `jobs{monitor="a"} 8`, `jobs{monitor="b"} 8`)...)
		request.Header.Set("User-Agent", "vmagent")
		expectReply(t, s.handler, request, http.StatusNoContent, "")
	}
	s.pass(5 * time.Minute)
	s.Drained()
	var found error
	if s.total("jobs", 1, 2).Series[0].Lower[0] > 8 {
		found = errors.New("the exporter counts twice")
	}
	knowntest.Open(t, "counts twice", found)
}

func TestSendersWithoutAnUp(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for i, name := range slices.Sorted(maps.Keys(storiesWithoutUp)) {
		for _, metric := range []string{"jobs", "load"} { // as series, and as their sum
			t.Run(name+"/"+metric, func(t *testing.T) {
				t.Parallel()
				s := newSelector(t, cluster, fmt.Sprint(metric, i), "jobs")
				if metric == "load" {
					s.rule, s.dir = "sum(jobs)", t.TempDir()
					s.with()
				}
				s.trustDelivery()
				storiesWithoutUp[name](s, metric)
			})
		}
	}
}

var storiesWithoutUp = map[string]func(s selector, metric string){
	"a pair waits until its label is named": func(s selector, metric string) {
		s.sendUplessPair("monitor")
		s.restart(s.rule)
		s.pass(time.Minute)
		s.expectDoubt(metric)
		s.also(func(cfg *Config) { cfg.ReplicaLabels = []string{"monitor"} })
		s.pass(2 * time.Minute)
		s.expectTotal(metric, 2, 3, 8, 8)
	},
	"both count once they are said to be distinct": func(s selector, metric string) {
		s.sendUplessPair("monitor")
		s.also(func(cfg *Config) { cfg.DistinctLabels = []string{"monitor"} })
		s.pass(2 * time.Minute)
		s.expectTotal(metric, 2, 3, 16, 16)
	},
	"or once one connection has brought both, and also after a restart": func(s selector, metric string) {
		s.sendUplessPair("gpu")
		s.sendOn(0, s.samples(s.at(5), `gpu="b"`, "jobs 8")...)
		s.sendOn(0, s.samples(s.at(5), `gpu="a"`, "jobs 8")...)
		s.wait(time.Second)
		s.expectTotal(metric, 2, 3, 16, 16)
		s.restart(s.rule)
		s.sendOn(2, s.samples(s.at(6), `gpu="a"`, "jobs 8")...)
		s.sendOn(3, s.samples(s.at(6), `gpu="b"`, "jobs 8")...)
		s.pass(time.Minute)
		s.expectTotal(metric, 6, 6, 16, 16)
	},
	"a label that some series lack marks no sender": func(s selector, metric string) {
		s.sendInTurn(0, []string{`jobs{gpu="a"} 8`, "other 1"}, []string{`jobs{gpu="b"} 8`})
		s.expectTotal(metric, 2, 3, 16, 16)
	},
	"only one of them has a label": func(s selector, metric string) {
		s.sendInTurn(0, []string{"jobs 8"}, []string{`jobs{monitor="b"} 8`})
		s.expectDoubt(metric)
	},
	"they differ in two labels, beside the exporter's own": func(s selector, metric string) {
		s.sendInTurn(0, []string{`jobs{dc="a",env="x",gpu="0"} 4`, `jobs{dc="a",env="x",gpu="1"} 4`}, []string{`jobs{dc="b",env="y",gpu="0"} 4`, `jobs{dc="b",env="y",gpu="1"} 4`})
		s.expectDoubt(metric)
	},
	"another metric has its own label of that name": func(s selector, metric string) {
		own := []string{`heat{zone="0"} 1`, `heat{zone="1"} 1`}
		s.sendInTurn(0, append([]string{`jobs{zone="a"} 8`}, own...), append([]string{`jobs{zone="b"} 8`}, own...))
		s.expectDoubt(metric)
	},
	"only one of them has an up": func(s selector, metric string) {
		s.sendInTurn(0, []string{`jobs{monitor="a"} 8`, `up{monitor="a"} 1`}, []string{`jobs{monitor="b"} 8`})
		s.expectDoubt(metric)
	},
	"and that has no label": func(s selector, metric string) {
		s.sendInTurn(0, []string{"jobs 8", "up 1"}, []string{`jobs{monitor="b"} 8`})
		s.expectDoubt(metric)
	},
	"they scrape at different times": func(s selector, metric string) {
		s.sendInTurn(7000, []string{`jobs{monitor="a"} 8`}, []string{`jobs{monitor="b"} 8`})
		s.expectDoubt(metric)
	},
	"they name no instance": func(s selector, metric string) {
		s.also(func(cfg *Config) { cfg.MachineLabel = "host" })
		host := fmt.Sprintf(`jobs{instance="",host=%q,`, s.machine)
		s.sendInTurn(0, []string{host + `monitor="a"} 8`}, []string{host + `monitor="b"} 8`})
		s.expectDoubt(metric)
	},
	"one connection brings two values of an external label": func(s selector, metric string) {
		s.withSender(func(l *listingSender) { l.external = "monitor: a" })
		s.sendInTurn(0, []string{`jobs{monitor="a"} 8`, `jobs{monitor="b"} 8`})
		s.expectDoubt(metric)
	},
}

// sendInTurn sends six scrapes of each list of series on a connection of its own. Each list is so much later than the one before.
func (s selector) sendInTurn(lag int64, lists ...[]string) {
	for slot := range 6 {
		for i, lines := range lists {
			all := s.samples(s.at(slot)+int64(i)*lag, "", lines...)
			for j := range all {
				all[j].Labels = slices.DeleteFunc(all[j].Labels, func(l prompb.Label) bool { return l.Value == "" })
			}
			s.sendOn(i, all...)
		}
		s.pass(interval * time.Millisecond)
	}
	s.pass(time.Minute)
}

// expectDoubt checks that the 8 jobs of two senders are a hole, and do not add up.
func (s selector) expectDoubt(metric string) {
	s.t.Helper()
	s.Drained()
	if got := s.total(metric, 2, 3); len(got.Series) > 0 && got.Series[0].Lower[0] > 8 {
		s.t.Fatalf("the exporter counts twice: %+v", got.Series)
	}
	s.awaitUnknown(metric, 2)
}

func TestOpenARestartForgetsThatATargetHasMoved(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "moved", "jobs,min=0")
	s.sendPair(0, 3, 7000)
	s.sendOn(0, s.samples(s.at(3), `monitor="a"`, "jobs stale", "up stale")...)
	s.restart("")
	for slot := 3; slot < 10; slot++ {
		s.sendOn(1, s.scrape(s.at(slot)+7000, `monitor="b"`, "jobs 8")...)
	}
	s.awaitEndings()
	s.Drained()
	var found error
	if !s.total("jobs", 6, 8).Complete {
		found = errors.New("the former target stays a tail")
	}
	knowntest.Open(t, "stays a tail", found)
}
