package relay

import (
	"testing"
	"time"

	"fmt"
	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
	"strings"
)

// changeFlagsBesideASilence gives a relay other flags while one of two machines is silent, as it has been for some earlier
// scrapes. It returns an error unless the bounds of y hold that machine's part, and are exact after its backlog.
// A flag is a selector, or a --metric after a dash.
func changeFlagsBesideASilence(t *testing.T, before, after string, earlier int) error {
	s := &site{t: t, cluster: nodetest.StartInMemory(t, 3), dir: t.TempDir()}
	s.link.Via = s.cluster.Transport
	const step = 2000
	start := func(flags string) {
		s.flags = func(cfg *Config) {
			cfg.Rules, cfg.Interval = nil, step
			for flag := range strings.FieldsSeq(flags) {
				if metric, is := strings.CutPrefix(flag, "-"); is {
					cfg.Rules = append(cfg.Rules, Rule{Name: metric, As: metric})
					continue
				}
				set, err := selection.ParseAll([]string{flag})
				s.must(err)
				cfg.Series = append(cfg.Series, set...)
			}
		}
		s.start()
	}
	scrape := func(n int, values map[string]string) (times []int64) {
		for range n {
			times = append(times, model.Ceil(time.Now().UnixMilli()+1, step))
			time.Sleep(time.Until(time.UnixMilli(times[len(times)-1])))
			for machine, value := range values {
				s.send(selector{s, machine}.scrape(times[len(times)-1], "", "x 1", "y "+value)...)
			}
			s.handler.tick()
		}
		return times
	}
	start(before)
	scrape(3, map[string]string{"a": "1", "b": "1"})
	missed := scrape(earlier, map[string]string{"a": "1"})
	s.Drained()
	s.Stop()
	start(after)
	times := scrape(10, map[string]string{"a": "1"})
	q := client.Query{Metric: "y", From: times[7], To: times[8]}
	if a, err := s.cluster.Client().Query(t.Context(), q); err != nil || a.Series[0].Upper[0] < 51 {
		return fmt.Errorf("the total lacks the silent machine: %+v, %w", a, err)
	}
	for _, at := range append(missed, times...) {
		s.send(selector{s, "b"}.scrape(at, "", "x 1", "y 50")...)
	}
	scrape(6, map[string]string{"a": "1", "b": "50"})
	if a, err := s.cluster.Client().Query(t.Context(), q); err != nil || !a.Complete || a.Series[0].Lower[0] != 51 {
		return fmt.Errorf("the backlog does not count: %+v, %w", a, err)
	}
	return nil
}

func TestOpenASilentMachineGetsNoNewFlags(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][2]string{
		"a selector": {"x", "x y"}, "a metric": {"x", "x -y"}, "a limit": {"y,min=0,max=8,max_series=1", "y,min=0,max=64,max_series=1"},
	} {
		for _, earlier := range []int{0, 35} {
			t.Run(fmt.Sprint(name, " ", earlier), func(t *testing.T) {
				t.Parallel()
				waittest.InVirtualTime(t, func(t *testing.T) {
					knowntest.Open(t, "lacks the silent machine", changeFlagsBesideASilence(t, flags[0], flags[1], earlier))
				})
			})
		}
	}
}
