package relay

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
)

var seed = flag.Uint64("seed", 94, "of the random stories")

// scrapes returns a request for each of n scrapes of a series, a step apart and late by up to jitter.
func (s *site) scrapes(random *rand.Rand, n, step, jitter int64, labels ...prompb.Label) (all []prompb.TimeSeries) {
	for i := range n {
		all = append(all, later(i*step+random.Int64N(jitter+1), s.series(0, fmt.Sprint(random.IntN(10)), labels...)))
	}
	return all
}

// sendDisordered sends each request once or twice, up to 20 places late.
func (s *site) sendDisordered(random *rand.Rand, requests []prompb.TimeSeries) {
	slices.SortFunc(requests, func(a, b prompb.TimeSeries) int {
		return int(a.Samples[0].Timestamp - b.Samples[0].Timestamp)
	})
	for left := slices.Clone(requests); len(left) > 0; {
		i := random.IntN(min(len(left), 20))
		if s.send(left[i]); random.IntN(5) > 0 {
			left = slices.Delete(left, i, i+1)
		}
	}
	s.Drained()
}

func inTail(held *client.SourceReadings, at int64) bool {
	return slices.ContainsFunc(held.Tails, func(t client.Tail) bool { return t.From <= at && (t.To == 0 || at < t.To) })
}

var randomStories = map[string]func(*site){
	"each sample of a fast sender in any order is stored, or lies in a hole": func(s *site) {
		random := rand.New(rand.NewPCG(*seed, 1))
		requests := s.scrapes(random, 80, interval/(2+random.Int64N(7)), 900*random.Int64N(2))
		s.sendDisordered(random, requests)
		waittest.Eventually(s.t, "a reading or a hole for each", func() bool {
			held := s.held(80)
			return !slices.ContainsFunc(requests, func(r prompb.TimeSeries) bool {
				at := r.Samples[0].Timestamp
				stored := func(run client.StoredRun) bool { return slices.Contains(run.Times, at) }
				return !slices.ContainsFunc(held.Runs, stored) && !inTail(held, at)
			})
		})
	},
	"each sum is right or retracted, however late its parts come": func(s *site) {
		const scrapes = 30
		random := rand.New(rand.NewPCG(*seed, 3))
		s.restart("sum(node_load1)")
		var sums [scrapes]float64
		var left []prompb.TimeSeries
		for i := range int64(scrapes) {
			for k, disk := range []prompb.Label{a, b, c} {
				switch away := int64(5 * k); {
				case k > 0 && i == away+8:
					left = append(left, s.series(i, "s", disk))
				case k == 0 || i >= away && (i < away+8 || i > away+11):
					left, sums[i] = append(left, s.series(i, "1", disk)), sums[i]+1
				}
			}
		}
		for len(left) > 0 {
			i := random.IntN(min(len(left), 12))
			s.send(left[i])
			left = slices.Delete(left, i, i+1)
			s.wait(settling * time.Duration(random.IntN(2)))
		}
		s.wait(settling)
		waittest.Eventually(s.t, "no wrong sum to stand", func() bool {
			held := s.held(scrapes)
			for _, run := range held.Runs {
				for i, at := range run.Times {
					if run.Values[i] != sums[(at-s.origin)/interval] && !inTail(held, at) {
						return false
					}
				}
			}
			return held.Stored > 0
		})
	},
	"nothing is retracted of a pair that keeps its interval, in any order": func(s *site) {
		random := rand.New(rand.NewPCG(*seed, 2))
		requests := s.scrapes(random, 50, interval, 900, label("replica", "a"))
		offset := random.Int64N(interval)
		for _, r := range s.scrapes(random, 50, interval, 900, label("replica", "b")) {
			requests = append(requests, later(offset, r))
		}
		s.sendDisordered(random, requests)
		// One retraction shows that any before it have arrived.
		s.send(s.series(60, "1", label("replica", "a")))
		s.send(later(300, s.series(60, "9", label("replica", "a"))))
		s.awaitHole(s.origin + 60*interval + 4000)
		held := feedtest.Held(s.t, s.cluster.Client(), s.t.Name(), "load", s.origin, s.origin+59*interval)
		if slices.ContainsFunc(held.Tails, client.Tail.Retracted) {
			s.t.Errorf("got %+v", held.Report)
		}
	},
}
