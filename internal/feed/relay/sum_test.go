package relay

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

const sumRule = "sum(node_load1)"

// ofJob moves a series to the exporter of another job.
func ofJob(job string, ts prompb.TimeSeries) prompb.TimeSeries {
	ts.Labels[1].Value = strings.TrimSuffix(ts.Labels[1].Value, "0") + "1"
	ts.Labels = append(ts.Labels, label("job", job))
	return ts
}

func named(name string, ts prompb.TimeSeries) prompb.TimeSeries {
	ts.Labels[0].Value = name
	return ts
}

// rest lets all settle that time alone can settle.
func (s *site) rest() { s.wait(settling + interval*time.Millisecond) }

// logged keeps a log.
type logged struct {
	sync.Mutex
	text strings.Builder
}

func (l *logged) Write(p []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	return l.text.Write(p)
}

// listen restarts the relay with a rule and the default flags, and returns what gives the last mend in its log.
func (s *site) listen(rule string) (mend func() string) {
	s.spool.Site = fmt.Sprintf("%x", hashOf("", s.t.Name()))
	return s.restartWithLog(rule)
}

func (s *site) restartWithLog(rule string) (mend func() string) {
	log := new(logged)
	s.flags = func(cfg *Config) { cfg.Log = slog.New(slog.NewTextHandler(log, nil)) }
	s.restart(rule)
	return func() string {
		s.t.Helper()
		found := regexp.MustCompile(`mend="(.*)"`).FindAllStringSubmatch(log.text.String(), -1)
		if len(found) == 0 {
			s.t.Fatalf("the log has no mend: %s", &log.text)
		}
		return found[len(found)-1][1]
	}
}

// follow restarts the relay with a flag from its log.
func (s *site) follow(mend, want string) {
	s.t.Helper()
	if !strings.HasPrefix(mend, want) {
		s.t.Errorf("the log says %s, want %s", mend, want)
	}
	flag, text, _ := strings.Cut(mend, " ")
	s.flags = func(cfg *Config) {
		switch flag {
		case "--replica-label":
			cfg.ReplicaLabels = strings.Split(text, ",")
		case "--whole-after":
			cfg.WholeAfter, _ = client.ParseDuration(text)
		case "--whole-before":
			before, _ := time.Parse(time.RFC3339, text)
			cfg.WholeBefore = before.UnixMilli()
		}
	}
	if flag == "--metric" {
		s.rule = strings.Replace(strings.Trim(text, "'"), ",as=load", "", 1)
	}
	s.restart(s.rule)
	s.rest()
}

func (s *site) expectWaiting(n int) {
	s.t.Helper()
	if want := fmt.Sprintf("lacuna_relay_waiting_samples %d\n", n); !strings.Contains(s.metrics(), want) {
		s.t.Errorf("want %sin %s", want, s.metrics())
	}
}

func (s *site) expectHole(picture string) {
	s.t.Helper()
	s.rest()
	s.awaitDeclaration(s.t.Name())
	s.expect(picture)
}

func (s *site) loseAWholeSeries(isDeclared bool) {
	s.listen(sumRule)
	s.link.Down.Store(!isDeclared)
	if s.send(s.series(1, "33s", b)); isDeclared {
		s.awaitDeclaration(s.t.Name())
	}
	s.dir = s.t.TempDir()
	s.Stop()
	s.link.Down.Store(false)
	s.listen(sumRule)
	s.send(s.series(0, "5555", a), s.up(0, "1111"))
	s.rest()
	s.awaitTail(s.t.Name(), 0)
	s.expect("?????")
}

// loseSpool has a site's first spool take six parts, and a second the rest of eight scrapes.
func (s *site) loseSpool(more ...prompb.TimeSeries) (mend func() string) {
	s.listen(sumRule)
	s.link.Down.Store(true)
	s.send(s.series(0, "333333", b))
	s.dir = s.t.TempDir()
	s.Stop()
	s.link.Down.Store(false)
	mend = s.listen(sumRule)
	s.send(append(more, s.series(0, "55555555", a), s.series(6, "33", b))...)
	return mend
}

var storiesOfSums = map[string]func(*site){
	"a dead job holds a sum up until the selector leaves it out": func(s *site) {
		mend := s.listen(sumRule + ",min=0")
		s.send(later(9000, ofJob("ipmi", s.up(-1, "00000"))), later(700, ofJob("smart", s.up(0, "0"))))
		s.send(s.series(0, "1234", a), s.series(0, "1111", b), s.up(0, "1111"))
		s.expectHole("?????")
		s.expectWaiting(8)
		s.follow(mend(), "--metric 'sum(node_load1{job!=`ipmi`,job!=`smart`}),as=load,min=0'")
		s.expect("2345?")
		s.expectComplete(0, 3)
		s.expectWaiting(0)
	},
	"the log leaves no job out that has parts on another machine": func(s *site) {
		mend := s.listen(sumRule)
		elsewhere := s.series(0, "3", label("job", "gpu"))
		elsewhere.Labels[1].Value = s.t.Name() + "-other"
		s.send(elsewhere, s.series(0, "55"), ofJob("gpu", s.up(0, "00")))
		s.expectMended(mend, "--metric 'sum(node_load1{instance!=", 0, 2, "5")
	},
	"a selector that leaves all out loses no part": func(s *site) {
		s.listen(sumRule)
		s.send(s.series(0, "1234"), ofJob("ipmi", s.up(0, "0000")))
		s.restart(`sum(node_load1{job="mistyped"})`)
		s.rest()
		s.restart(`sum(node_load1{job!="ipmi"})`)
		s.expectHole("1234?")
	},
	"a silent series holds it up until the rule says that it has ended": func(s *site) {
		mend := s.listen(sumRule)
		s.send(s.series(0, "2", b))
		for slot := range int64(600) {
			s.send(s.series(slot/50, "1", a))
		}
		s.expectHole("3????????????")
		s.follow(mend(), "--metric 'sum(node_load1),as=load,ends_after=5m'")
		s.expect("311111111111?")
	},
	"ends_after waits out its time, and excuses no shorter silence": func(s *site) {
		s.listen(sumRule + ",ends_after=2m")
		s.send(s.series(0, "11111111", a), s.series(0, "22 2", b))
		s.expectHole("33?3?????")
		s.send(s.series(8, "1", a))
		s.expectHole("33?311111?")
	},
	"a series that ends as its sender is killed may have had a last part": func(s *site) {
		s.listen(sumRule + ",ends_after=1m")
		s.send(s.series(0, "555  5555", a), s.series(0, "33", b))
		s.expectHole("88???5555?")
	},
	"one that begins then may have had a first": func(s *site) {
		s.listen(sumRule)
		s.send(s.series(0, "555", a))
		s.expectHole("555?")
		s.send(s.series(5, "33", b))
		s.send(s.series(5, "55", a))
		s.expectRetracted("  x")
	},
	"markers without an up may be those of a failure": func(s *site) {
		s.listen(sumRule)
		s.send(s.series(0, strings.Repeat("5", 14)), ofJob("gpu", s.series(0, "3s           3")))
		s.expectHole("8????????????8?")
	},
	"a sum waits for as many samples as its sender has counted": func(s *site) {
		s.wholeAfter = 0
		s.listen(sumRule)
		s.send(s.series(0, "555", a), s.up(0, "111"), named(countName, s.series(0, "233")), named("other", s.series(0, "11")))
		s.send(named("other", s.series(0, "11")), s.series(0, "555", a))
		s.expectHole("5???")
		s.restart(sumRule)
		s.send(s.series(1, "22", b))
		s.expectHole("57??")
		s.send(named("other", s.series(2, "1")))
		s.expectHole("577?")
		s.expectRetracted("   ")
	},
	"a series that a counted scrape lacks has ended": func(s *site) {
		s.wholeAfter = 0
		s.listen(sumRule)
		s.send(s.series(0, "555", a), s.series(0, "2", b), s.up(0, "111"), named(countName, s.series(0, "211")))
		s.expectHole("755?")
	},
	"a sender without a count may have lost a series' first samples": func(s *site) {
		s.wholeAfter = 0
		mend := s.listen(sumRule)
		s.send(s.series(0, "5555", a), s.series(2, "33", b), s.up(0, "1111"))
		s.expectHole("?????")
		s.expectWaiting(6)
		s.send(s.series(0, "33", b))
		s.expectMended(mend, "--whole-after 6s", 0, 4, "8")
	},
	"so may one that loses its count with them": func(s *site) {
		s.wholeAfter = 0
		s.listen(sumRule)
		s.send(s.series(0, "55555", a), s.series(3, "33", b), s.up(0, "1  11"), named(countName, s.series(0, "1  22")))
		s.expectHole("5??88?")
	},
	"or that counts only the target which has had parts": func(s *site) {
		s.wholeAfter = 0
		s.listen(sumRule)
		s.send(s.series(0, "555"), s.up(0, "111"), named(countName, s.series(0, "111")), ofJob("gpu", s.up(0, "111")))
		s.expectHole("????")
	},
	"counts may come well after a backlog's parts, or before them": func(s *site) {
		s.wholeAfter = 0
		s.listen(sumRule)
		s.send(s.series(0, steadily("5", 30)))
		s.rest()
		s.send(s.up(0, steadily("1", 60)))
		s.send(named(countName, s.series(0, steadily("1", 60))))
		s.rest()
		s.send(s.series(30, steadily("5", 30)))
		s.expectBetween(0, steadily("5", 60))
	},
	"the first count may come before any part": func(s *site) {
		s.wholeAfter = 0
		s.listen(sumRule)
		s.send(s.up(0, steadily("1", 30)), named(countName, s.series(0, steadily("1", 30))))
		s.send(s.series(0, steadily("5", 30)))
		s.expectBetween(0, steadily("5", 30))
	},
	"a count that the sender never meets needs a flag": func(s *site) {
		s.wholeAfter = 0
		mend := s.listen(sumRule)
		s.send(s.series(0, "555"), s.up(0, "111"), named(countName, s.series(0, "999")))
		s.expectHole("????")
		s.wait(time.Hour)
		s.send(s.series(3, "5"), s.up(3, "1"), named(countName, s.series(3, "9")))
		s.expectHole("?????")
		s.follow(mend(), "--whole-after 6s")
		s.expect("5555?")
	},
	"exporters with times of their own give no sum, until one is left out": func(s *site) {
		mend := s.listen(sumRule)
		s.send(s.series(0, "555"))
		s.send(later(interval/3, ofJob("gpu", s.series(0, "333"))))
		s.expectHole("????")
		s.follow(mend(), "--metric 'sum(node_load1{job!=`gpu`}),as=load'")
		s.expect("555?")
	},
	"each gets its parts once it has a metric of its own": func(s *site) {
		s.listen(`sum(node_load1{job!="ipmi"})`)
		s.send(s.series(0, "555"), later(interval/3, ofJob("gpu", s.series(0, "333"))))
		s.expectHole("????")
		s.flags = func(cfg *Config) {
			for _, spec := range []string{`sum(node_load1{job!="ipmi",job="gpu"}),as=gpu`, "sum(node_load1),as=wider"} {
				rule, err := ParseRule(spec)
				s.must(err)
				cfg.Rules = append(cfg.Rules, rule)
			}
		}
		s.restart(`sum(node_load1{job!="ipmi",job!="gpu"})`)
		s.expectHole("555?")
		feedtest.Expect(s.t, s.cluster.Client(), s.t.Name(), "gpu", s.origin, interval, "333?")
		if feedtest.Held(s.t, s.cluster.Client(), s.t.Name(), "wider", s.origin, *s.at(3)) != nil {
			s.t.Error("a wider sum got parts that may be too few")
		}
	},
	"a label in which the parts differ is not passed on, also after a restart": func(s *site) {
		s.listen(sumRule)
		s.flags = func(cfg *Config) { cfg.PassLabels = []string{"model", "rack"} }
		rack := label("rack", "7")
		s.restart(sumRule)
		s.send(s.series(0, "55", a, rack, label("model", "H100")), s.series(0, "33", b, rack, label("model", "L4")))
		s.expectHole("88?")
		s.restart(sumRule)
		s.send(s.up(2, "1", rack, label("model", "H100")))
		if got := s.handler.labelsOf(s.t.Name()).given.latest().labels; len(got) != 1 {
			s.t.Errorf("the machine is to have %v", got)
		}
		listing, err := s.cluster.Client().Machines(s.t.Context(), client.MatchMachines(s.t.Name()))
		s.must(err)
		m := listing.Machines[0]
		if got := fmt.Sprint(m.Labels, *m.Streams["load"].Summed); got != "map[rack:7] {[disk instance model] [disk model] false}" {
			s.t.Errorf("got %s", got)
		}
	},
	"a sum of an earlier release goes on, keeps the scrapes that nobody counted until told, and says what it sums away": func(s *site) {
		s.wholeAfter = 0
		s.declare(client.Stream{Period: 5000, Hold: 45_000})
		at := func(slot int64) int64 { return *s.at(slot) + 4000 }
		first, second := s.handler.identifyAt("192.0.2.1", s.series(0, "", a).Labels), s.handler.identifyAt("192.0.2.1", s.series(0, "", b).Labels)
		former := memo{period: 5000, former: formerSum{
			members: []formerMember{{first.series, first.instance, at(0), at(1), nil}, {second.series, second.instance, at(0), at(0), nil}},
			scrapes: []formerScrape{{at(0), first.replica, 1, 8, []int64{3}}, {at(1), first.replica, 1, 5, []int64{1}}},
		}}
		c := &coder{b: binary.AppendVarint(nil, -3), version: 3}
		former.code(c)
		s.must(s.Offer(func(tx *spool.Tx) {
			source := tx.SourceBeyondLimit(s.t.Name(), "load", 5000)
			source.Memo, source.Interval = c.b, 45_000
		}))
		s.restartWithLog(sumRule)
		s.expectHole("???")
		s.send(s.series(0, "5", a), s.series(0, "3", b)) // a retry
		s.send(s.series(1, "222", b), s.series(2, "55", a), s.up(1, "111"), named(countName, s.series(1, "222")))
		s.expectHole("???7?")
		mend := s.restartWithLog(sumRule)
		s.expectHole("???7?")
		s.follow(mend(), "--whole-before")
		s.expectHole("8777?")
		listing, err := s.cluster.Client().Machines(s.t.Context(), client.MatchMachines(s.t.Name()))
		if s.must(err); fmt.Sprint(listing.Machines[0].Streams["load"].Summed) != "&{[* disk instance] [disk] false}" {
			s.t.Errorf("got %+v", listing.Machines)
		}
	},
	"one whose machine is retired says that its labels are unknown, and stays retired": func(s *site) {
		s.listen(sumRule)
		s.send(s.series(0, "55"))
		s.expectHole("55?")
		s.change(client.Machine{Name: s.t.Name(), End: s.at(2)})
		c := &coder{b: binary.AppendVarint(nil, -3), version: 3}
		(&memo{period: 5000, former: formerSum{members: []formerMember{{1, 0, s.origin, s.origin, nil}}}}).code(c)
		s.must(s.Offer(func(tx *spool.Tx) { tx.SourceBeyondLimit(s.t.Name(), "load", 5000).Memo = c.b }))
		s.restart(sumRule)
		s.rest()
		s.Drained()
		waittest.Eventually(s.t, "the labels", func() bool {
			listing, err := s.cluster.Client().Machines(s.t.Context(), client.MatchMachines(s.t.Name()))
			s.must(err)
			m := listing.Machines[len(listing.Machines)-1]
			return m.End != nil && fmt.Sprint(m.Streams["load"].Summed) == "&{[* instance] [] false}"
		})
	},
	"a plain series is not taken for one, also if it was declared before": func(s *site) {
		stream := client.Stream{Period: 5000, Interval: 30_000, Hold: 45_000}
		s.change(client.Machine{Name: s.t.Name(), Site: "ayr", Start: s.at(0), Streams: map[string]client.Stream{"load": stream}})
		s.send(s.series(0, "55"))
		s.expectHole("55?")
		match := fmt.Sprintf(`{machine=%q,unheard_of!="x"}`, s.t.Name())
		_, err := s.cluster.Client().Query(s.t.Context(), client.Query{Metric: "load", Match: match, From: *s.at(0), To: *s.at(2)})
		s.must(err)
	},
	"aligned scrapes are one, whichever comes first, also in a retry": func(s *site) {
		s.listen(sumRule)
		s.send(later(2, ofJob("gpu", s.series(0, "333"))))
		s.send(s.series(0, "5555"), later(-1, ofJob("gpu", s.series(3, "3"))))
		s.expectHole("8888?")
		s.send(s.series(1, "555"), later(2, ofJob("gpu", s.series(1, "34"))))
		s.rest()
		s.expectRetracted("  x ")
	},
	"a target that is relabelled between aligned scrapes is not counted twice": func(s *site) {
		s.listen(sumRule)
		s.send(s.series(0, "55s"), later(3, s.series(1, "55", a)), later(3, s.up(1, "11")))
		s.expectHole("5?5?")
	},
	"a failure that is told late retracts its sum": func(s *site) {
		s.listen(sumRule)
		s.send(s.series(0, "5555"), ofJob("gpu", s.series(0, "3133")), ofJob("gpu", s.up(0, "1 11")))
		s.expectHole("8688?")
		s.send(ofJob("gpu", s.up(1, "0")))
		s.expectRetracted(" x  ")
	},
	"a second sender with other parts is no twin": func(s *site) {
		s.listen(sumRule)
		s.send(s.series(0, "555"))
		s.expectHole("555?")
		other := post(ofJob("gpu", s.series(1, "333")))
		other.RemoteAddr = "192.0.2.77:4000"
		expectReply(s.t, s.handler, other, http.StatusNoContent, "")
		s.send(s.series(3, "5"))
		s.expectHole("555??")
		s.expectRetracted(" xx")
	},
	"a series whose times are unusable is missed": func(s *site) {
		s.listen(sumRule + ",ends_after=1m")
		s.send(s.series(0, "5555", a), inSeconds(s.series(0, "3333", b)))
		s.expectHole("?????")
	},
	"a site's first spool stores a backlog in which a series begins late": func(s *site) {
		s.listen(sumRule)
		s.change(client.Machine{Name: s.t.Name(), Site: s.spool.Site, Start: &s.origin, Streams: map[string]client.Stream{"load": {Period: 5000, Hold: 45_000}}})
		s.send(s.series(0, "55555555", a), s.series(6, "33", b))
		s.expectHole("55555588?")
	},
	"but not one from before it was made, since another may have been lost with the archive": func(s *site) {
		s.backlog = true
		mend := s.listen(sumRule)
		s.send(s.series(0, "55555555", a), s.series(6, "33", b))
		s.expectHole("?????????")
		s.follow(mend(), "--whole-before 20")
		s.expect("55555588?")
	},
	"nor, by their counts, the scrapes of such a backlog before a second target begins": func(s *site) {
		s.backlog, s.wholeAfter = true, 0
		mend := s.listen(sumRule)
		s.send(s.series(0, "555555", a), s.up(0, "111111"), named(countName, s.series(0, "111111")))
		s.send(ofJob("gpu", s.series(3, "333")), ofJob("gpu", s.up(3, "111")), ofJob("gpu", named(countName, s.series(3, "111"))))
		s.rest()
		s.expectHole("???888?")
		s.follow(mend(), "--whole-before 20")
		s.expect("555888?")
	},
	"a later spool stores its backlog once it is told that none before it took parts": func(s *site) {
		mend := s.loseSpool()
		s.expectHole("?????????")
		s.follow(mend(), "--whole-before 20")
		s.expect("55555588?")
	},
	"or where counts prove that": func(s *site) {
		s.wholeAfter = 0
		s.loseSpool(s.up(0, "11111111"), named(countName, s.series(0, "11122222")))
		s.rest()
		s.expectHole("555???88?")
	},
	"and retracts what it stored before a series came": func(s *site) {
		s.wholeAfter = 0
		s.listen(sumRule)
		s.dir = s.t.TempDir()
		s.listen(sumRule)
		s.send(s.series(0, "5555", a), s.up(0, "1111"), named(countName, s.series(0, "1111")))
		s.rest()
		s.rest() // a later spool waits longer for its first sums
		s.send(ofJob("gpu", s.series(3, "3", b)))
		s.expectRetracted("xxxx")
	},
	"a series may have begun and ended in a lost spool": func(s *site) { s.loseAWholeSeries(false) },
	"it may also if that spool had declared the sum":    func(s *site) { s.loseAWholeSeries(true) },
	"a spool that is rolled back is a later one": func(s *site) {
		mend, copied := s.listen(sumRule), s.t.TempDir()
		s.send(s.series(0, "55", a))
		s.expectHole("55?")
		s.Stop()
		s.must(os.CopyFS(copied, os.DirFS(s.dir)))
		s.start()
		s.send(s.series(2, "33s", b))
		s.dir = copied
		s.restart(sumRule)
		s.send(s.series(2, "555", a))
		s.restart(sumRule)
		s.expectHole("55????")
		s.follow(mend(), "--whole-before 20")
		s.expect("55555?")
	},
	"it takes no series for ended that was silent only to itself": func(s *site) {
		s.rollBackWithinASum()
		s.send(s.series(7, "555", a), s.series(8, "33", b))
		s.wait(3 * time.Minute)
		s.expectHole("88??????88?")
	},
	"nor one that never comes back, until it is told that no part was lost": func(s *site) {
		mend := s.rollBackWithinASum()
		s.send(s.series(7, "5555", a))
		s.wait(3 * time.Minute)
		s.expectHole("88??????555?")
		s.follow(mend(), "--whole-before 20")
		s.expect("88?????5555?")
	},
	"a new spool takes no part before it has reached the archive": func(s *site) {
		s.link.Down.Store(true)
		s.listen(sumRule)
		s.handler.enrolmentWait = 0
		expectReply(s.t, s.handler, post(s.series(0, "5")), http.StatusServiceUnavailable, "reached the archive")
		s.link.Down.Store(false)
		s.restart(sumRule)
		s.link.Down.Store(true)
		s.restart(sumRule)
		s.send(s.series(0, "5"))
		s.link.Down.Store(false)
		s.expectHole("5?")
	},
	"parts that wait for a flag are never dropped, and their sender keeps the rest": func(s *site) {
		s.spool.Limit = 8192
		mend := s.listen(sumRule)
		scrape := func(slot int64) *http.Request {
			return post(s.series(slot, "1", a), s.series(slot, "1", b), s.series(slot, "1", c), ofJob("ipmi", s.up(slot, "0")))
		}
		slot := int64(0)
		for ; s.handler.excess() <= 0 && slot < 1000; slot++ {
			expectReply(s.t, s.handler, scrape(slot), http.StatusNoContent, "")
			s.wait(interval * time.Millisecond)
		}
		s.wait(time.Hour)
		expectReply(s.t, s.handler, scrape(slot), http.StatusServiceUnavailable, mend())
		sound := s.series(slot, "1")
		sound.Labels[1].Value = s.t.Name() + "-other"
		s.send(sound)
		s.follow(mend(), "--metric 'sum(node_load1{job!=`ipmi`})")
		expectReply(s.t, s.handler, scrape(slot), http.StatusNoContent, "")
		s.expectBetween(0, steadily("3", int(slot)+1))
	},
	"parts that lack a dead exporter's are set aside to make room, also after days": func(s *site) {
		s.spool.Limit, s.origin = 8192, s.origin-3*model.Day
		s.listen(sumRule)
		s.send(ofJob("gpu", s.series(0, "3s")), ofJob("gpu", s.up(0, "10")), s.series(0, "11", a))
		for slot := int64(2); slot < 8000; slot += 20 {
			s.send(s.series(slot, steadily("1", 20), a), ofJob("gpu", s.up(slot, steadily("0", 20))))
			s.wait(20 * interval * time.Millisecond)
			s.Drained()
		}
		if s.handler.load.bytes > 4096+64 || !strings.Contains(s.metrics(), `outcome="aside"`) {
			s.t.Errorf("%d bytes wait: %s", s.handler.load.bytes, s.metrics())
		}
		s.expectHole("4???")
		if aside := feedtest.Scrapes(s.t, s.cluster.Client(), s.t.Name(), "target/load/aside", s.origin, *s.at(1001)); len(aside) != 1000 {
			s.t.Errorf("%d of the first 1000 parts are set aside", len(aside))
		}
	},
	"series that have ended are forgotten, but not while a sum waits for them": func(s *site) {
		s.origin -= 2 * model.Day
		s.listen(sumRule)
		s.send(s.series(0, "555", a), s.series(0, "3 s", b), s.up(0, "111"))
		for slot := int64(500); slot <= 5000; slot += 500 {
			s.send(s.series(slot, "5", a), s.series(slot, "1s", label("id", fmt.Sprint(slot))), s.up(slot, "11"))
			s.rest()
		}
		if n := len(s.handler.books[key{s.t.Name(), s.handler.sums[0]}].series); n != 3+6 {
			s.t.Errorf("the book has %d series", n)
		}
		s.send(s.series(1, "3", b))
		s.expectHole("885?")
	},
}

func replicaOf(value string) prompb.Label { return label("replica", value) }

// sendApart has two series with a label that may mark twins come in requests of their own, scrape by scrape.
func (s *site) sendApart(offset int64) {
	for slot := range int64(4) {
		s.send(s.series(slot, "5", replicaOf("x")))
		s.send(later(offset, s.series(slot, "3", replicaOf("y"))))
		s.wait(interval * time.Millisecond)
	}
	s.expectHole("?????")
}

var storiesOfTwins = map[string]func(*site){
	"twins without an up wait for the flag": func(s *site) {
		mend := s.listen("")
		s.sendApart(0)
		s.expectWaiting(8)
		s.follow(mend(), "--replica-label replica")
		s.expect("5555?")
		s.expectComplete(0, 3)
	},
	"or for their ups": func(s *site) {
		s.listen("")
		s.sendApart(1000)
		s.restart("")
		s.send(s.up(4, "1", replicaOf("x")))
		s.expectHole("?????")
		s.send(s.up(4, "1", replicaOf("y")))
		s.expect("5555?")
		s.expectWaiting(0)
	},
	"an exporter's label makes parts, once the relay is told": func(s *site) {
		s.listen(sumRule)
		s.send(s.up(0, "1111"))
		s.sendApart(0)
		s.follow("--replica-label none", "")
		s.expect("8888?")
	},
	"another target's up proves nothing": func(s *site) {
		s.listen("")
		s.send(ofJob("other", s.up(0, "1", replicaOf("x"))), ofJob("other", s.up(0, "1", replicaOf("y"))))
		s.sendApart(0)
	},
	"one value alone needs no proof": func(s *site) {
		s.listen("")
		s.send(s.series(0, "55", replicaOf("x")))
		s.wait(settling)
		s.send(s.series(2, "5", replicaOf("x")))
		s.expect("555?")
	},
	"a twin's series may come before its up, beside one without a label": func(s *site) {
		s.listen("")
		s.send(s.series(0, "555"), s.up(0, "111"))
		s.send(later(3000, s.series(2, "55", replicaOf("y"))))
		s.send(later(3000, s.up(2, "1", replicaOf("y"))))
		s.expectHole("5555?")
		s.expectComplete(0, 3)
	},
	"if none comes, what was stored of that time is retracted, and both wait": func(s *site) {
		s.listen("")
		s.send(s.series(0, "555"), s.up(0, "111"))
		s.send(s.series(1, "333", replicaOf("y")))
		s.send(s.series(3, "5"))
		s.expectHole("555??")
		s.expectRetracted(" xx")
	},
}

// rollBackWithinASum puts the relay on a copy of its spool from slot 2. The lost spool had the part of b for slot 7.
func (s *site) rollBackWithinASum() (mend func() string) {
	const rule = sumRule + ",ends_after=1m"
	s.ahead = time.Until(time.UnixMilli(*s.at(1)))
	mend, copied := s.listen(rule), s.t.TempDir()
	s.send(s.series(0, "55", a), s.series(0, "33", b))
	s.expectHole("88?")
	s.Stop()
	s.must(os.CopyFS(copied, os.DirFS(s.dir)))
	s.start()
	s.ahead = time.Until(time.UnixMilli(*s.at(7))) - 10*time.Second // the sender's clock is ahead
	s.send(s.series(7, "3", b))
	s.dir = copied
	s.restart(rule)
	return mend
}
