package relay

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// expectRetracted waits until the scrapes from the first on are retracted where a picture has an x, and no others.
func (s *site) expectRetracted(want string) {
	s.t.Helper()
	s.Drained()
	archive := s.cluster.Client()
	waittest.Eventually(s.t, "the retraction "+want, func() bool {
		listing, err := archive.Machines(s.t.Context(), client.MatchMachines(s.t.Name()))
		if err != nil {
			s.t.Fatal(err)
		}
		got := []byte(strings.Repeat(" ", len(want)))
		for i := range got {
			at := s.origin + int64(i)*interval + 4000
			has := func(r client.Span) bool { return r.From <= at && at < r.To }
			if slices.ContainsFunc(listing.Machines[0].Retracted["load"], has) {
				got[i] = 'x'
			}
		}
		return string(got) == want
	})
}

// awaitHole waits until the answer about one millisecond is not complete.
func (s *site) awaitHole(at int64) {
	s.t.Helper()
	s.Drained()
	archive := s.cluster.Client()
	waittest.Eventually(s.t, "a hole", func() bool {
		return feedtest.Held(s.t, archive, s.t.Name(), "load", at, at+1).Missing > 0
	})
}

// manyRuns has more runs than the relay remembers, after a complete stretch of four samples.
var manyRuns = "1111" + strings.Repeat(" 1", maxBeats+1)

var storiesOfUnstoredSamples = map[string]func(*site){
	"of samples older than every remembered run, only a new one is retracted": func(s *site) {
		s.link.Down.Store(true) // so that the archive cannot have the first ones yet
		s.send(s.series(0, manyRuns))
		s.send(s.series(0, "1111 1"))
		s.send(later(interval/2, s.series(1, "9")))
		s.restart("")
		s.link.Down.Store(false)
		s.awaitHole(s.origin + 4000 + 3*interval/2)
		s.expectRetracted("      ")
		s.expectComplete(2, 3)
	},
	"a twin's backlog retracts nothing, however old": func(s *site) {
		s.send(s.series(0, manyRuns, label("replica", "a")))
		s.Drained()
		s.send(later(interval/2, s.series(0, "2", label("replica", "b"))))
		s.ahead = 2 * time.Hour // the stretches are forgotten too
		s.send(s.series(200, "1", label("replica", "a")))
		s.send(later(interval/2, s.series(1, "2", label("replica", "b"))))
		s.send(later(300, s.series(200, "9", label("replica", "a"))))
		s.awaitHole(s.origin + 200*interval + 4000)
		s.expectComplete(0, 3)
	},
	"of samples that meet a lost spool, only a new one is retracted": func(s *site) {
		s.send(s.series(0, "12345"))
		s.Drained()
		s.dir = s.t.TempDir()
		s.restart("")
		s.send(s.series(0, "12"), later(interval/2, s.series(2, "9")))
		s.awaitHole(s.origin + 4000 + 5*interval/2)
		s.expectComplete(0, 2)
		s.expectComplete(3, 4)
	},
	"an archive that has lost a retraction gets it again": func(s *site) {
		s.send(s.series(0, "111"))
		s.send(later(300, s.series(1, "9")))
		s.expectRetracted(" x ")
		s.send(s.series(3, "1"))
		s.Drained()
		lost := feedtest.ArchiveID(s.t, s.cluster.Client())
		s.cluster = nodetest.Start(s.t, 3)
		feedtest.NoRestore(s.t, s.cluster.Client(), lost)
		s.declare(client.Stream{Period: cheapPeriod})
		s.restart("")
		s.expectRetracted(" x ")
	},
	"a new sample in a complete stretch is a hole, and the next ones find room": func(s *site) {
		s.send(s.series(0, "111"))
		s.Drained()
		s.link.Down.Store(true)
		for range 3 { // retries make the relay expect no faster pace
			s.send(later(interval/2, s.series(0, "9")))
			s.restart("")
		}
		s.link.Down.Store(false)
		s.send(s.series(3, "22"))
		s.send(later(interval/2, s.series(2, "99")))
		s.awaitHole(s.origin + 4000 + interval/2)
		s.expectComplete(1, 4)
		if held := s.held(5); held.Stored != 7 {
			s.t.Errorf("got %+v", held)
		}
	},
	"so is one just after a stored sample, or in a stretch of hours ago": func(s *site) {
		s.send(s.series(0, "1111  11"))
		s.send(later(300, s.series(1, "9")))
		s.expectRetracted(" x      ")
		s.ahead = 2 * time.Hour
		s.send(s.series(10, "1 1"))
		s.send(later(interval/2, s.series(2, "9")))
		s.awaitHole(s.origin + 4000 + 5*interval/2)
	},
	"a slot that is shared in every scrape is retracted only at first": func(s *site) {
		for i := range int64(6) {
			s.send(s.series(i, "1"))
			s.send(later(300, s.series(i, "9")))
		}
		s.send(s.series(6, "234"))
		s.expect("11?????34?")
		s.expectRetracted("xx       ")
	},
	"retries of a sender that jitters and stalls are no news": func(s *site) {
		random := rand.New(rand.NewPCG(1, 2))
		ts := s.series(0, "1111111111  11111111111111111111 1111111111111111111111111111")
		for i := range ts.Samples {
			ts.Samples[i].Timestamp += random.Int64N(interval / 8)
		}
		for to := range ts.Samples {
			some := ts
			some.Samples = ts.Samples[random.IntN(to+1) : to+1]
			s.send(some)
		}
		s.expectComplete(13, 30)
		s.expectComplete(34, 60)
	},
	"a series that comes too late for its sums has them retracted": func(s *site) {
		s.restart("sum(node_load1)")
		s.send(s.series(0, "1111", a))
		s.wait(settling)
		s.Drained() // so that the source is known to be new
		s.send(s.series(0, "1111", a))
		s.send(s.series(1, "5", b))
		s.send(s.series(2, "5555", b), s.series(4, "11", a))
		s.wait(settling)
		s.send(s.series(4, "55", b))
		s.expect("111166?")
		s.expectRetracted(" xxx  ")
	},
	"so has one that had left, and is late in coming back": func(s *site) {
		s.restart("sum(node_load1)")
		s.send(s.series(0, "1111", a), s.series(0, "5s", b))
		s.wait(settling)
		s.send(s.series(3, "5", b))
		s.expect("6111?")
		s.expectRetracted("   x")
	},
	"a sample without a machine is a hole in its site": func(s *site) {
		s.handler.Unnamed = s.t.Name() + "@ayr"
		nameless := s.series(0, "99")
		nameless.Labels = nameless.Labels[:1]
		s.send(nameless, s.series(0, "12"))
		s.expect("12?")
		s.awaitDeclaration(s.handler.Unnamed)
		feedtest.Expect(s.t, s.cluster.Client(), s.handler.Unnamed, "load", s.origin, interval, "???")
	},
}
