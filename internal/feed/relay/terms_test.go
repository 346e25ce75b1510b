package relay

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

func TestOnlyAMachineThatRunsNowGetsATermForItsHold(t *testing.T) {
	t.Parallel()
	s := &site{t: t, cluster: nodetest.Start(t, 3), dir: t.TempDir()}
	s.origin = model.Floor(time.Now().UnixMilli(), interval) - 100*interval
	s.declare(client.Stream{Period: client.Second})
	s.start()
	terms := func() []client.Machine {
		listing, err := s.cluster.Client().Machines(t.Context(), "")
		if err != nil {
			t.Fatal(err)
		}
		return listing.Machines
	}
	s.send(s.series(0, "11"))
	if s.Drained(); len(terms()) != 1 {
		t.Errorf("old samples began a term: %+v", terms())
	}
	s.send(s.series(99, "1"))
	waittest.Eventually(
		t,
		"a term with a hold",
		func() bool { return len(terms()) == 2 && terms()[1].Streams["load"].Hold != 0 },
	)
}

// A relay's period is finer than its interval, so it pauses over every seam.
func TestChangedFlagsBeginATermAndLeaveNoHole(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	for name, c := range map[string]struct {
		labels   map[string]string
		interval int64
	}{"labels": {map[string]string{"gpu": "l4"}, interval}, "a shorter interval": {nil, 6000}, "a longer interval": {nil, 60_000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &site{t: t, cluster: cluster, dir: t.TempDir(), ahead: 9 * time.Minute}
			s.origin = model.Ceil(time.Now().UnixMilli()+interval, interval)
			send := func(from, step int64, n int) {
				ts := s.series(0, "")
				for i := range int64(n) {
					ts.Samples = append(ts.Samples, prompb.Sample{Timestamp: s.origin + from + i*step, Value: 1})
				}
				s.send(ts)
				s.Drained()
			}
			s.start()
			send(1000, interval, 3)
			s.Stop()
			s.Forwarder = feedtest.Forward(t, spool.Config{Dir: s.dir, Labels: c.labels}, cluster.Client())
			cfg := config(t, s.Spool)
			cfg.Interval, cfg.Now = client.Duration(c.interval), func() time.Time { return time.Now().Add(s.ahead) }
			s.handler = New(cfg)
			restarted := 1000 + 2*interval + min(interval, c.interval)
			send(restarted, 0, 1)
			match := client.MatchMachines(t.Name())
			var terms []client.Machine
			waittest.Eventually(t, "a second term", func() bool {
				listing, err := cluster.Client().Machines(t.Context(), match)
				if err == nil {
					terms = listing.Machines
				}
				return len(terms) == 2
			})
			const more = 6
			send(restarted+c.interval, c.interval, more)
			got, err := cluster.Client().Query(t.Context(), client.Query{
				Metric: "load",
				Match:  match,
				Over:   "count",
				From:   s.origin + 1000,
				To:     s.origin + restarted + 1 + more*c.interval,
			})
			period := client.Duration(periodFor(c.interval))
			if err != nil || got.Stored != 4+more || got.Missing != 0 || terms[1].Streams["load"].Period != period ||
				fmt.Sprint(terms[1].Labels) != fmt.Sprint(c.labels) {
				t.Errorf("got %+v, %v in the terms %+v", got, err, terms)
			}
		})
	}
}
