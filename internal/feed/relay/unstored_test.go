package relay

import (
	"math/rand/v2"
	"net/http"

	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
)

const notShown = "neither stored nor shown as a hole"

var storiesOfUnstoredSamples = map[string]func(*site){
	"a new sample in a complete stretch is refused, and the next ones find room": func(s *site) {
		s.send(s.series(0, "111"))
		s.restart("")
		expectReply(s.t, s.handler, post(later(interval/2, s.series(0, "9"))), http.StatusBadRequest, notShown)
		s.send(s.series(3, "22"))
		s.send(later(interval/2, s.series(2, "99")))
		if held := s.held(5); held.Stored != 7 || held.InTail == 0 {
			s.t.Errorf("got %+v", held)
		}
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
	"a series that comes too late for its sum is refused": func(s *site) {
		s.restart("sum(node_load1)")
		s.send(s.series(0, "11", a))
		s.wait(settling)
		s.send(s.series(0, "11", a))
		expectReply(s.t, s.handler, post(s.series(1, "55", b)), http.StatusBadRequest, notShown)
		s.send(s.series(2, "11", a), s.series(3, "5", b))
		s.wait(settling)
		s.expect("1166?")
		if held := s.held(3); held.InTail == 0 {
			s.t.Errorf("no hole follows the sum: %+v", held)
		}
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
