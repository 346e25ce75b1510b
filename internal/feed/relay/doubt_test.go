package relay

import (
	"os"
	"strings"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

// up returns the series in which a sender says whether it could scrape the story's machine.
func (s *site) up(slot int64, values string, labels ...prompb.Label) prompb.TimeSeries {
	ts := s.series(slot, values, labels...)
	ts.Labels[0].Value = "up"
	return ts
}

func inSeconds(ts prompb.TimeSeries) prompb.TimeSeries {
	for i := range ts.Samples {
		ts.Samples[i].Timestamp /= 1000
	}
	return ts
}

// awaitUnknown waits until the scrape in a slot lies in a hole.
func (s *site) awaitUnknown(slot int64) {
	s.t.Helper()
	s.awaitDeclaration(s.t.Name())
	s.awaitHole(s.origin + slot*interval + 4000)
}

var storiesOfDoubt = map[string]func(*site){
	"another value at the same time is no retry": func(s *site) {
		s.send(s.series(0, "1234"))
		s.send(s.series(0, "1934"))
		s.expectRetracted(" x  ")
	},
	"nor is it after the spool is lost": func(s *site) {
		s.send(s.series(0, "1234"))
		s.Drained()
		s.dir = s.t.TempDir()
		s.restart("")
		s.send(s.series(1, "294"))
		s.expectRetracted("  x ")
	},
	"a late sample between two of its own sender is no twin's": func(s *site) {
		s.send(s.series(0, "111", label("replica", "a")))
		s.send(later(-5000, s.series(3, "1", label("replica", "b"))))
		s.send(later(interval/2, s.series(0, "99", label("replica", "a"))))
		s.awaitHole(s.origin + 4000 + interval/2)
		s.awaitHole(s.origin + 4000 + 3*interval/2)
	},
	"a failed scrape is a hole, however near its neighbours are": func(s *site) {
		s.send(s.series(0, "1"))
		s.send(later(interval/2, s.series(0, "s")))
		s.send(s.series(1, "1"))
		s.send(later(interval/2, s.up(1, "0")))
		s.send(s.series(2, "111"))
		s.send(later(interval/2, s.series(2, "s")))
		for slot := range int64(3) {
			s.awaitHole(s.origin + 4000 + slot*interval + interval/2)
		}
		s.expectComplete(3, 4)
	},
	"three steps that are alike by chance set no pace": func(s *site) {
		ts, at := s.series(0, "1"), s.origin+4000
		for _, step := range []int64{33_000, 26_500, 38_000, 20_500, 20_900, 20_300, 36_000, 31_500, 39_000, 27_000} {
			at += step
			ts.Samples = append(ts.Samples, prompb.Sample{Timestamp: at, Value: 1})
		}
		s.send(ts)
		s.expectComplete(0, 9)
	},
	"a second series whose times are unusable contests the first": func(s *site) {
		s.send(s.series(0, "11", a))
		s.send(s.series(2, "11", a), inSeconds(s.series(2, "99", b)))
		s.expect("11??")
	},
	"a stray is a hole at once": func(s *site) {
		s.send(s.series(5, "11", a))
		s.Drained()
		s.send(s.series(0, "999", b))
		s.awaitUnknown(0)
	},
	"a stray that is never explained stays a hole": func(s *site) {
		s.send(s.series(0, "1 1", a))
		s.send(later(-interval, s.series(0, "9", b)), s.series(-2, "1", a))
		s.Drained()
		s.wait(succession + time.Second)
		if n := strings.Count(s.metrics(), `{outcome="refused"} 1`); n != 1 {
			s.t.Errorf("the stray is still held: %s", s.metrics())
		}
	},
	"a backlog of rivals is a hole": func(s *site) {
		s.send(s.series(9, "11", a), s.series(9, "99", b))
		s.awaitUnknown(9)
		s.send(s.series(0, "11", a), s.series(0, "99", b))
		s.awaitUnknown(0)
	},
	"a spool that is removed is made again": func(s *site) {
		s.send(s.series(0, "1"))
		s.Drained()
		s.link.Down.Store(true)
		s.send(s.series(1, "2"))
		if err := os.RemoveAll(s.dir); err != nil {
			s.t.Fatal(err)
		}
		s.send(s.series(2, "34"))
		s.restart("")
		s.link.Down.Store(false)
		s.send(s.series(4, "5"))
		s.expect("12345?")
		s.expectComplete(0, 4)
	},
	"a full spool refuses samples, and loses none": func(s *site) {
		s.spool.Limit = 1024
		s.link.Down.Store(true)
		s.restart("")
		var taken int64
		for taken < 100 && s.status(s.series(taken, "1")) == 204 {
			taken++
		}
		if status := s.status(s.series(taken, "1")); status != 503 {
			s.t.Errorf("after %d samples the status is %d", taken, status)
		}
		s.link.Down.Store(false)
		waittest.Eventually(s.t, "room", func() bool { return s.status(s.series(taken, "2")) == 204 })
		s.expect(strings.Repeat("1", int(taken)) + "2?")
	},
}
