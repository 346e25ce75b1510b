package relay

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

func TestPassedLabelsChangeOnlyOnceNoSeriesShowsTheOldValue(t *testing.T) {
	t.Parallel()
	s := &site{t: t, cluster: nodetest.Start(t, 3), dir: t.TempDir(), ahead: 5 * time.Minute}
	s.origin = model.Floor(time.Now().UnixMilli(), interval) - 2*interval
	s.flags = func(cfg *Config) { cfg.PassLabels = []string{"gpu", "rack", "note"} }
	up := func(slot int64, labels ...prompb.Label) prompb.TimeSeries {
		ts := s.series(slot, "1", labels...)
		ts.Labels[0].Value = "up"
		return ts
	}
	expectTerms := func(want string) {
		t.Helper()
		var terms []string
		waittest.Eventually(t, "the terms "+want, func() bool {
			listing, err := s.cluster.Client().Machines(t.Context(), "")
			terms = nil
			for i := 0; err == nil && i < len(listing.Machines); i++ {
				terms = append(terms, fmt.Sprint(listing.Machines[i].Labels))
			}
			return len(terms) > strings.Count(want, ";")
		})
		if got := strings.Join(terms, "; "); got != want {
			t.Fatalf("the terms have %s, want %s", got, want)
		}
	}
	own := []prompb.Label{label("gpu", " a100"), label("job", "node"), label("note", "not\nprintable")}

	// The labels come from two jobs, and outlast a restart before the machine could be declared.
	s.link.Down.Store(true)
	s.start()
	s.send(s.series(0, "1", own...), up(0, label("rack", "7")))
	s.Stop()
	s.link.Down.Store(false)
	s.ahead = 0
	s.start()
	expectTerms("map[gpu:a100 rack:7]")

	// Neither a series that lacks a label nor one that disagrees changes it, while another still shows it.
	s.send(s.series(1, "1", own...))
	s.ahead = 5 * time.Minute
	for slot := int64(2); slot < 9; slot++ {
		s.send(up(slot, label("gpu", "l4")), s.series(slot, "1", own...), up(slot, label("rack", "7")))
	}
	s.Drained()
	expectTerms("map[gpu:a100 rack:7]")

	// A change leaves what was set by hand, even in place of another passed label.
	_, err := s.cluster.Client().Declare(t.Context(), client.Declaration{Machines: []client.Machine{{
		Name: t.Name(), Term: 2, Since: new(s.origin + 9*interval),
		Labels: map[string]string{"gpu": "h100", "owner": "bio", "rack": "7"},
	}}})
	if err != nil {
		t.Fatal(err)
	}
	for slot := int64(9); slot < 14; slot++ {
		s.send(s.series(slot, "1", own...), up(slot, label("rack", "8")))
	}
	expectTerms("map[gpu:a100 rack:7]; map[gpu:h100 owner:bio rack:7]; map[gpu:h100 owner:bio rack:8]")
}

// relabelBetweenSamples returns an error unless a sample counts under the value that it has for a passed label.
func relabelBetweenSamples(t *testing.T, value string, restarts bool, more ...prompb.Label) error {
	t.Parallel()
	s := &site{t: t, cluster: nodetest.Start(t, 3), dir: t.TempDir(), flags: func(cfg *Config) { cfg.PassLabels = []string{"gpu"} }}
	s.origin = model.Floor(time.Now().UnixMilli(), interval) - 4*interval
	s.start()
	s.send(s.series(-1, "11", label("gpu", "a100")))
	if s.Drained(); restarts {
		s.Stop()
		s.start()
	}
	s.send(later(-1000, s.series(1, "s", label("gpu", "a100"))))
	s.send(s.series(1, "88", append(more, label("gpu", value))...))
	s.Drained()
	a, err := s.cluster.Client().Query(t.Context(),
		client.Query{Metric: "load", Over: "sum", Match: fmt.Sprintf("{gpu=%q}", value), From: s.origin + interval, To: s.origin + 2*interval})
	if err != nil || !a.Complete || a.Stored != 1 {
		return errors.Join(fmt.Errorf("its value lacks the sample: %+v", a), err)
	}
	return nil
}

func TestAPassedLabelChangesWithItsFirstSample(t *testing.T) {
	t.Parallel()
	for name, value := range map[string]string{"another value": "l4", "none": "", "over a restart": "l4", "none over a restart": ""} {
		t.Run(name, func(t *testing.T) {
			if err := relabelBetweenSamples(t, value, strings.HasSuffix(name, "restart")); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAPassedLabelChangesTogetherWithAnother(t *testing.T) {
	if err := relabelBetweenSamples(t, "l4", false, label("env", "new")); err != nil {
		t.Error(err)
	}
}

func TestSeriesThatDisagreeChangeNoPassedLabel(t *testing.T) {
	t.Parallel()
	s := &site{t: t, cluster: nodetest.Start(t, 3), dir: t.TempDir(), flags: func(cfg *Config) { cfg.PassLabels = []string{"gpu", "rack"} }}
	s.origin = model.Floor(time.Now().UnixMilli(), interval) - 8*interval
	up := func(slot, after int64, labels ...prompb.Label) prompb.TimeSeries {
		ts := later(after, s.series(slot, "1", labels...))
		ts.Labels[0].Value = "up"
		return ts
	}
	for slot := range int64(6) {
		if slot%3 == 0 {
			s.start()
		}
		// Another job has another gpu, and two targets differ in the rack alone.
		if own := s.series(slot, "1", label("gpu", "a100")); slot == 0 {
			s.send(own, up(slot, 0, label("rack", "1")))
		} else {
			s.send(up(slot, -2000, label("gpu", "l4"), label("job", "other")), own, up(slot, 0, label("rack", "1")))
		}
		if s.send(up(slot, 9000)); slot%3 == 2 {
			s.Drained()
			s.Stop()
		}
	}
	listing, err := s.cluster.Client().Machines(t.Context(), "")
	if err != nil || len(listing.Machines) != 1 || fmt.Sprint(listing.Machines[0].Labels) != "map[gpu:a100 rack:1]" {
		t.Errorf("got %+v, %v", listing, err)
	}
}

func TestPassedLabelsOfSamplesThatComeOutOfTurn(t *testing.T) {
	t.Parallel()
	a, b, twin := label("gpu", "a"), label("gpu", "b"), label("replica", "2")
	up := func(ts prompb.TimeSeries) prompb.TimeSeries { ts.Labels[0].Value = "up"; return ts }
	end := func(s *site, slot int64, l prompb.Label) prompb.TimeSeries {
		return later(-5000, s.series(slot, "s", l))
	}
	for name, c := range map[string]struct {
		story func(*site)
		// underB is the sum of the values that count under that label.
		underB float64
	}{
		"two changes in one request": {func(s *site) { s.send(end(s, 2, a), s.series(2, "22", b), end(s, 4, b), s.series(4, "11", a)) }, 4},
		"after another label's later change": {func(s *site) {
			rack := func(slot int64, values, value string) prompb.TimeSeries {
				return up(later(1000, s.series(slot, values, label("job", "other"), label("rack", value))))
			}
			s.send(rack(0, "11", "1"))
			s.Drained()
			s.send(end(s, 2, a), s.series(2, "2", b), rack(2, "1", "2"))
		}, 2},
		"swapped requests": {func(s *site) {
			s.send(end(s, 2, a))
			s.send(s.series(4, "33", b))
			s.Drained()
			s.send(s.series(2, "22", b))
		}, 10},
		"a twin that catches up": {func(s *site) {
			s.send(end(s, 2, a), s.series(2, "22", b))
			s.send(end(s, 4, b), s.series(4, "11", a))
			s.send(up(s.series(0, "11", a, twin)))
			s.send(up(s.series(2, "11", b, twin)))
			s.send(s.series(6, "1", a))
		}, 4},
		"a restart after the first up": {func(s *site) {
			s.send(end(s, 2, a))
			s.send(up(s.series(2, "1", b)))
			s.Stop()
			s.start()
			s.send(s.series(3, "3", b))
			s.Drained()
			s.send(s.series(2, "2", b))
		}, 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &site{t: t, cluster: nodetest.Start(t, 3), dir: t.TempDir(), flags: func(cfg *Config) { cfg.PassLabels = []string{"rack", "gpu"} }}
			s.origin = model.Floor(time.Now().UnixMilli(), interval) - 8*interval
			s.start()
			s.send(s.series(0, "11", a), up(s.series(0, "11", a)))
			s.Drained()
			c.story(s)
			s.Drained()
			got, err := s.cluster.Client().Query(t.Context(), client.Query{Metric: "load", Over: "sum", Match: `{gpu="b"}`, From: s.origin, To: s.origin + 8*interval})
			if err != nil || float64(got.Series[0].Observed[0]) != c.underB {
				t.Errorf("got %+v, %v", got, err)
			}
		})
	}
}

func TestWhereAPassedLabelsTermBegins(t *testing.T) {
	t.Parallel()
	a, b := label("gpu", "a"), label("gpu", "b")
	named := func(name string, ts prompb.TimeSeries) prompb.TimeSeries { ts.Labels[0].Value = name; return ts }
	for name, story := range map[string]func(*site) (since int64){
		"after the last up with the old value": func(s *site) int64 {
			s.send(s.series(0, "11", a), named("up", s.series(0, "11", a)))
			s.Drained()
			s.send(s.series(2, "s", a), named("up", s.series(2, "000", a)))
			s.send(s.series(5, "1", b))
			return 5 * interval
		},
		"after the slot that another job has used": func(s *site) int64 {
			s.send(s.series(0, "1"))
			s.Drained()
			s.send(named("jobs", later(500, s.series(0, "1", b, label("job", "other")))))
			return periodFor(interval)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			jobs, err := ParseRule("jobs")
			s := &site{t: t, cluster: nodetest.Start(t, 3), dir: t.TempDir(), ahead: 5 * time.Minute}
			s.flags = func(cfg *Config) { cfg.PassLabels, cfg.Rules = []string{"gpu"}, append(cfg.Rules, jobs) }
			s.origin = model.Ceil(time.Now().UnixMilli(), interval) + interval
			s.start()
			since := s.origin + story(s)
			s.Drained()
			listing, unlisted := s.cluster.Client().Machines(t.Context(), "")
			if unlisted == nil && strings.Contains(name, "has used") { // only the sample with the label has a stand-in, for its slot
				if len(listing.Machines) != 3 {
					t.Errorf("got %+v, want two terms and one stand-in", listing)
				}
				listing.Machines = slices.DeleteFunc(listing.Machines, func(m client.Machine) bool {
					_, hasJobs := m.Streams["jobs"]
					return m.Labels[spool.StandsForLabel] != "" && m.Labels["gpu"] == "b" && hasJobs && len(m.Streams) == 1 && *m.Start == s.origin && *m.End == since
				})
			}
			if err != nil || unlisted != nil || len(listing.Machines) != 2 || *listing.Machines[1].Since != since {
				t.Errorf("got %+v, %v, %v", listing, err, unlisted)
			}
		})
	}
}

func TestAPassedLabelLapsesOnlyWhileTheRelayHearsOthers(t *testing.T) {
	t.Parallel()
	s := &site{t: t, cluster: nodetest.Start(t, 3), dir: t.TempDir(), flags: func(cfg *Config) { cfg.PassLabels = []string{"gpu"} }}
	s.origin = model.Floor(time.Now().UnixMilli(), interval) - 20*interval
	s.start()
	s.send(s.series(0, "11"), s.up(0, "11", label("job", "other"), label("gpu", "a")))
	for slot := int64(2); slot < 16; slot++ {
		s.ahead += time.Duration(one(slot > 10)) * 30 * time.Second // until then, the other job's queue may only be behind
		s.send(s.series(slot, "1"))
		if gpu := s.handler.labelsOf(t.Name()).given.latest().labels["gpu"]; (gpu == "") != (slot >= 13) {
			t.Fatalf("in slot %d, the label is %q", slot, gpu)
		}
	}
}

func TestAStandInGetsTheReadingsThatWereSavedUnderOldLabels(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		s := &site{t: t, cluster: nodetest.StartInMemory(t, 3), dir: t.TempDir(), flags: func(cfg *Config) { cfg.PassLabels = []string{"gpu"} }}
		s.origin, s.link.Via = model.Floor(time.Now().UnixMilli(), interval)-20*interval, s.cluster.Transport
		s.start()
		s.send(s.series(0, "1111111111"), s.up(0, "11", label("job", "other"), label("gpu", "a")))
		s.Drained()
		s.send(s.up(2, "11111111", label("job", "other"), label("gpu", "b")))
		time.Sleep(310 * time.Second) // for the spool's audit
		a, err := s.cluster.Client().Query(t.Context(), client.Query{Metric: "load", Over: "sum", Match: `{gpu="b"}`, From: s.origin, To: s.origin + 7*interval})
		if err != nil || a.Series[0].Observed[0] != 5 {
			t.Errorf("got %+v, %v", a, err)
		}
	})
}

func TestABacklogCountsUnderLabelsThatItsTargetHasNoMore(t *testing.T) {
	t.Parallel()
	s := newSelector(t, nodetest.Start(t, 3), "former", "jobs")
	for _, slot := range []int{16, 17, 18, 0, 1, 2, 3, 4, 5} {
		s.send(s.scrape(s.at(slot), fmt.Sprintf(`rack="%d"`, slot/10), "jobs 2")...)
		s.Drained()
	}
	a, err := s.cluster.Client().Query(t.Context(), client.Query{Metric: "jobs", Over: "sum", Match: `{rack="0"}`, From: s.origin, To: s.at(10)})
	if err != nil || len(a.Series) != 1 || a.Series[0].Observed[0] != 12 {
		t.Errorf("got %+v, %v", a, err)
	}
}

func TestAPassedLabelChangesAtOnceAfterAnUpgradeOrAChangeOfTheFlag(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for _, how := range []string{"upgrade", "flag"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			passed := []string{"gpu"}
			s := &site{t: t, cluster: cluster, dir: t.TempDir(), spool: spool.Config{Site: how}, flags: func(cfg *Config) { cfg.PassLabels = passed }}
			s.origin = model.Floor(time.Now().UnixMilli(), interval) - 5*interval
			s.start()
			s.send(s.series(0, "11", label("gpu", "a")))
			if how == "flag" {
				passed = []string{"gpu", "rack"}
				s.restart("")
			} else {
				s.forgetWitnesses()
			}
			s.send(s.series(2, "22", label("gpu", "b")))
			waittest.Eventually(t, "the new value to have the stream", func() bool {
				_, err := cluster.Client().Query(t.Context(), client.Query{
					Metric: "load", Match: fmt.Sprintf(`{site=%q,gpu="b"}`, how), From: s.origin, To: s.origin + 4*interval,
				})
				return err == nil
			})
		})
	}
}

// An earlier release did not note which series gave a machine its label. An up with another value may have had that all along.
func TestOpenALabelOfAnUpChangesLateAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	s := &site{t: t, cluster: nodetest.Start(t, 3), dir: t.TempDir(), flags: func(cfg *Config) { cfg.PassLabels = []string{"gpu"} }}
	s.origin = model.Floor(time.Now().UnixMilli(), interval) - 5*interval
	s.start()
	s.send(s.series(0, "11"), s.up(0, "11", label("gpu", "a")))
	s.forgetWitnesses()
	s.send(s.series(2, "11"), s.up(2, "11", label("gpu", "b")))
	s.Drained()
	_, err := s.cluster.Client().Query(t.Context(), client.Query{Metric: "load", Match: `{gpu="b"}`, From: s.origin, To: s.origin + 4*interval})
	knowntest.Open(t, "no source", err)
}

// forgetWitnesses restarts the relay without the note on its machine's labels, as the fourth version had none.
func (s *site) forgetWitnesses() {
	s.must(s.Offer(func(tx *spool.Tx) { tx.SetNote(noteID(labelsNote, name{machine: s.t.Name()}, 0), nil) }))
	s.restart("")
}

func TestOpenALevelIsUnknownFromASeamToTheNextSample(t *testing.T) {
	t.Parallel()
	s := &site{t: t, cluster: nodetest.Start(t, 3), dir: t.TempDir(), flags: func(cfg *Config) { cfg.PassLabels = []string{"gpu", "rack"} }}
	s.origin = model.Floor(time.Now().UnixMilli(), interval) - 8*interval
	up := func(slot, after int64, values, name, value string) prompb.TimeSeries {
		ts := later(after, s.series(slot, values, label("job", name), label(name, value)))
		ts.Labels[0].Value = "up"
		return ts
	}
	s.start()
	s.send(s.series(0, "111"), up(0, 10_000, "11", "gpu", "a"), up(0, 15_000, "11", "rack", "1"))
	s.Drained()
	s.link.Down.Store(true)
	s.send(up(2, 10_000, "1", "gpu", "b"))
	s.send(up(2, 15_000, "1", "rack", "2"))
	s.send(s.series(3, "11"))
	s.link.Down.Store(false)
	s.Drained()
	if held := feedtest.Held(t, s.cluster.Client(), t.Name(), "load", s.origin, s.origin+4*interval); held.Missing != 0 {
		t.Errorf("got %+v", held.Report)
	}
	a, err := s.cluster.Client().Query(t.Context(), client.Query{Metric: "load", From: s.origin, To: s.origin + 4*interval})
	if err == nil && !a.Complete {
		err = errors.New("the level is incomplete")
	}
	knowntest.Open(t, "is incomplete", err)
}

func TestTheUnnamedMachineHasNoValueForAPassedLabel(t *testing.T) {
	t.Parallel()
	s := &site{t: t, cluster: nodetest.Start(t, 3), dir: t.TempDir(), origin: model.Floor(time.Now().UnixMilli(), interval) - interval}
	s.spool.Unnamed, s.spool.Labels = "unnamed", map[string]string{"gpu": "none", "rack": "1"}
	s.flags = func(cfg *Config) { cfg.MachineLabel, cfg.Unnamed, cfg.PassLabels = "host", "unnamed", []string{"gpu"} }
	s.start()
	expectReply(t, s.handler, post(s.series(0, "5")), http.StatusBadRequest, "must name the machine")
	s.awaitDeclaration("unnamed")
	if listing, err := s.cluster.Client().Machines(t.Context(), ""); err != nil || fmt.Sprint(listing.Machines[0].Labels) != "map[rack:1]" {
		t.Errorf("got %+v, %v", listing, err)
	}
}

func BenchmarkPassedLabels(b *testing.B) {
	const machines, perRequest = 40_000, 500
	for _, passed := range [][]string{nil, {"gpu", "rack"}} {
		b.Run(fmt.Sprint(len(passed)), func(b *testing.B) {
			cfg := config(b, openSpool(b))
			cfg.PassLabels = passed
			handler, origin := New(cfg), time.Now().UnixMilli()-365*model.Day
			for n := 0; b.Loop(); {
				b.StopTimer()
				series := make([]prompb.TimeSeries, perRequest)
				for i := range series {
					series[i].Labels = []prompb.Label{
						label("__name__", "node_load1"), label("gpu", "a100"),
						label("instance", fmt.Sprint("n", n%machines)), label("rack", fmt.Sprint(n%machines/40)),
					}
					series[i].Samples = []prompb.Sample{{Timestamp: origin + int64(n/machines)*interval, Value: 1}}
					n++
				}
				r, reply := post(series...), httptest.NewRecorder()
				b.StartTimer()
				if handler.ServeHTTP(reply, r); reply.Code != http.StatusNoContent {
					b.Fatal(reply.Body)
				}
			}
			b.ReportMetric(float64(b.N*perRequest)/b.Elapsed().Seconds(), "samples/s")
		})
	}
}
