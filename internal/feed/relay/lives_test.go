package relay

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func (s *site) status(series ...prompb.TimeSeries) int {
	reply := httptest.NewRecorder()
	s.handler.ServeHTTP(reply, post(series...))
	return reply.Code
}

func (s *site) metrics() string {
	reply := httptest.NewRecorder()
	s.handler.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	return reply.Body.String()
}

func (s *site) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// change declares something as an administrator, in the past if need be.
func (s *site) change(entries ...client.Machine) {
	s.t.Helper()
	archive := s.cluster.Client()
	defer archive.Close()
	for i := range entries {
		_, err := archive.Declare(s.t.Context(), client.Declaration{Backdate: true, Machines: entries[i : i+1]})
		s.must(err)
	}
}

func (s *site) at(slot int64) *int64 { return new(s.origin + slot*interval) }

// awaitTail waits until a machine is unknown at the scrape of a slot, in whichever term.
func (s *site) awaitTail(machine string, slot int64) {
	s.t.Helper()
	archive, at := s.cluster.Client(), *s.at(slot)+4000
	waittest.Eventually(s.t, "a hole of "+machine, func() bool {
		held, err := archive.Readings(s.t.Context(),
			client.Selection{Metric: "load", Match: client.MatchMachines(machine), From: at, To: at + 1})
		return err == nil && held.Missing > 0
	})
}

// withUnnamed restarts the relay with a machine of its own for samples that have none.
func (s *site) withUnnamed() string {
	s.spool.Unnamed, s.spool.Limits = s.t.Name()+"@ayr", map[string]spool.Limits{"load": {}}
	s.restart("")
	s.handler.Unnamed = s.spool.Unnamed
	return s.spool.Unnamed
}

var storiesOfLives = map[string]func(*site){
	"a retired machine returns with samples that are not stored": func(s *site) {
		s.send(s.series(0, "11", a))
		s.Drained()
		s.change(client.Machine{Name: s.t.Name(), End: s.at(2)})
		s.send(s.series(5, "11", a), s.series(5, "99", b))
		s.awaitTail(s.t.Name(), 5)
	},
	"or with no number": func(s *site) {
		s.send(s.series(0, "11"))
		s.Drained()
		s.change(client.Machine{Name: s.t.Name(), End: s.at(2)})
		s.send(s.series(5, "n"))
		s.awaitTail(s.t.Name(), 5)
	},
	"the machine for samples without one returns too": func(s *site) {
		unnamed := s.withUnnamed()
		for _, slot := range []int64{0, 5} {
			nameless := s.series(slot, "9")
			nameless.Labels = nameless.Labels[:1]
			s.send(nameless, s.series(slot, "1"))
			if s.awaitTail(unnamed, slot); slot == 0 {
				s.change(client.Machine{Name: unnamed, End: s.at(2)})
			}
		}
	},
	"a machine that cannot be declared is a hole in its site": func(s *site) {
		unnamed, padded := s.withUnnamed(), s.series(0, "999")
		padded.Labels[1].Value = "padded "
		s.send(padded)
		s.awaitTail(unnamed, 0)
	},
	"so is one that the site has in another spelling, until the relay is told": func(s *site) {
		for i, told := range []naming.Told{{Alike: naming.Same}, {Names: map[string]string{"spelt1": "Spelt1.example.org"}}, {Alike: naming.Distinct}} {
			short := fmt.Sprint("spelt", i)
			long, given := "S"+short[1:]+".example.org", s.series(2, "99")
			s.change(client.Machine{Name: long, Site: "ayr", Start: s.at(0), Streams: map[string]client.Stream{"load": {Period: 5000, Hold: 45_000}}})
			s.spool.Names, given.Labels[1].Value = &naming.Told{}, short+":9100"
			unnamed := s.withUnnamed()
			s.send(given)
			s.awaitTail(unnamed, 2)
			if s.isDeclared(short) {
				s.t.Errorf("%s is declared beside %s", short, long)
			}
			s.spool.Names = &told
			s.restart("")
			s.Drained()
			feedtest.Expect(s.t, s.cluster.Client(), []string{long, long, short}[i], "load", *s.at(2), interval, "99?")
		}
	},
	"so is one whose name is lost to damage": func(s *site) {
		s.link.Down.Store(true)
		unnamed := s.withUnnamed()
		s.send(s.series(0, "999"))
		s.Stop()
		path := filepath.Join(s.dir, "spool.db")
		data, err := os.ReadFile(path)
		s.must(err)
		data[bytes.Index(data, []byte(s.t.Name()))] ^= 1
		s.must(os.WriteFile(path, data, 0o600))
		s.link.Down.Store(false)
		s.start()
		s.awaitTail(unnamed, 0)
	},
	"a backlog between any two terms is a hole": func(s *site) {
		s.send(s.series(0, "11"))
		s.Drained()
		name := s.t.Name()
		s.change(client.Machine{Name: name, End: s.at(2)}, client.Machine{Name: name, Term: 2, Since: s.at(10), End: s.at(12)},
			client.Machine{Name: name, Term: 3, Since: s.at(20)})
		s.send(s.series(5, "1"), s.series(15, "1"))
		s.awaitTail(name, 5)
		s.awaitTail(name, 15)
	},
	"also while samples from before the start wait": func(s *site) {
		name := s.t.Name()
		s.declare(client.Stream{Period: cheapPeriod, Waiting: s.at(-2)})
		s.change(client.Machine{Name: name, End: s.at(2)}, client.Machine{Name: name, Term: 2, Since: s.at(10)})
		s.send(s.series(5, "1"))
		s.awaitTail(name, 5)
	},
	"samples that wait for an administrator fill the spool, and none is lost": func(s *site) {
		s.spool.Limit = 1024
		s.restart("")
		s.declare(client.Stream{Period: cheapPeriod})
		slot := int64(-40)
		for slot < 0 && s.status(s.series(slot, "1")) == 204 {
			slot++
		}
		s.awaitTail(s.t.Name(), -40)
		if status := s.status(s.series(slot, "1")); status != 503 {
			s.t.Fatalf("slot %d gets %d", slot, status)
		}
		archive := s.cluster.Client()
		admitted := client.Machine{Name: s.t.Name(), Streams: map[string]client.Stream{"load": {History: s.at(-40)}}}
		if _, err := archive.Declare(s.t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{admitted}}); err != nil {
			s.t.Fatal(err)
		}
		for ; slot < 2; slot++ {
			waittest.Eventually(s.t, "room", func() bool { return s.status(s.series(slot, "1")) == 204 })
		}
		waittest.Eventually(s.t, "all the samples", func() bool {
			return feedtest.Held(s.t, archive, s.t.Name(), "load", *s.at(-40), *s.at(2)).Stored == 42
		})
	},
	"an archive that has lost a target which is down gets it again": func(s *site) {
		s.send(s.up(0, "000", label("job", "batch")))
		s.awaitTail(s.t.Name(), 0)
		lost := feedtest.ArchiveID(s.t, s.cluster.Client())
		s.cluster = nodetest.Start(s.t, 3)
		feedtest.NoRestore(s.t, s.cluster.Client(), lost)
		s.link.Redirect(s.cluster.URL(0))
		s.send(s.up(3, "0", label("job", "batch")))
		s.awaitTail(s.t.Name(), 0)
	},
	"a target that was down before it came up is a hole, also in a backlog": func(s *site) {
		s.send(s.series(3, "11", label("job", "node")), s.up(0, "00011", label("job", "node")))
		s.awaitTail(s.t.Name(), 0)
	},
	"one that is down and has not named its machine is a hole in its site": func(s *site) {
		unnamed := s.withUnnamed()
		s.handler.MachineLabel = "host"
		down := s.up(0, "0", label("job", "gpu"))
		down.Labels[1].Value = "10.0.0.2:9400"
		s.send(s.series(0, "1", label("job", "gpu"), label("host", s.t.Name())), s.up(0, "1", label("job", "gpu")), down)
		s.awaitTail(unnamed, 0)
	},
	"a change of site leaves no backlog and no retraction behind": func(s *site) {
		s.send(s.series(0, "11"))
		s.Drained()
		s.link.Down.Store(true)
		s.send(s.series(2, "22"), later(300, s.series(0, "9")))
		s.spool.Site = "troon"
		s.restart("")
		s.link.Down.Store(false)
		s.expect("1122?")
		s.expectRetracted("x   ")
	},
}
