package relay

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

const silentStep = 2000

// silence is a relay of the machines a and b, whose exporters have x and y.
type silence struct{ *site }

// startWith starts the relay with some flags. A flag is a selector, or a --metric after a dash.
func (s silence) startWith(flags string) {
	s.flags = func(cfg *Config) {
		cfg.Rules, cfg.Interval = nil, silentStep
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

// scrape sends n scrapes of some machines, each with its value of y.
func (s silence) scrape(n int, values map[string]string) (times []int64) {
	for range n {
		times = append(times, model.Ceil(time.Now().UnixMilli()+1, silentStep))
		time.Sleep(time.Until(time.UnixMilli(times[len(times)-1])))
		for machine, value := range values {
			s.send(selector{s.site, machine}.scrape(times[len(times)-1], "", "x 1", "y "+value)...)
		}
		s.handler.tick()
	}
	return times
}

func (s silence) totalOfY(at int64) *client.Answer {
	a, err := s.cluster.Client().Query(s.t.Context(), client.Query{Metric: "y", From: at, To: at + silentStep})
	s.must(err)
	return a
}

func (s silence) expectExactly(at int64, want float64) {
	s.t.Helper()
	if a := s.totalOfY(at); !a.Complete || a.Series[0].Lower[0] != want {
		s.t.Errorf("want a complete %v, got %+v", want, a)
	}
}

var onlyA = map[string]string{"a": "1"}

// changeFlagsBesideASilence gives a relay other flags while b is silent, as it has been for some earlier scrapes. The bounds of y
// must then hold b's part. It returns the times of the scrapes that b has missed, of which the last ten are under the new flags.
func changeFlagsBesideASilence(t *testing.T, before, after string, earlier int) (silence, []int64) {
	s := silence{&site{t: t, cluster: nodetest.StartInMemory(t, 3), dir: t.TempDir()}}
	s.link.Via = s.cluster.Transport
	s.startWith(before)
	s.scrape(3, map[string]string{"a": "1", "b": "1"})
	missed := s.scrape(earlier, onlyA)
	s.Drained()
	s.Stop()
	s.startWith(after)
	missed = append(missed, s.scrape(10, onlyA)...)
	if a := s.totalOfY(missed[earlier+7]); a.Series[0].Upper[0] < 51 {
		t.Fatalf("the total lacks the silent machine: %+v", a)
	}
	return s, missed
}

func TestASilentMachineMayHaveWhatNewFlagsGive(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][2]string{
		"a selector": {"x", "x y"}, "a metric": {"x", "x -y"}, "a limit": {"y,min=0,max=8,max_series=1", "y,min=0,max=64,max_series=1"},
	} {
		for _, earlier := range []int{0, 35} {
			t.Run(fmt.Sprint(name, " ", earlier), func(t *testing.T) {
				t.Parallel()
				waittest.InVirtualTime(t, func(t *testing.T) {
					s, missed := changeFlagsBesideASilence(t, flags[0], flags[1], earlier)
					for _, at := range missed {
						s.send(selector{s.site, "b"}.scrape(at, "", "x 1", "y 50")...)
					}
					s.scrape(6, map[string]string{"a": "1", "b": "50"})
					s.expectExactly(missed[earlier+7], 51)
				})
			})
		}
	}
}

func TestTheTailOfASilentMachineEnds(t *testing.T) {
	t.Parallel()
	retire := func(entry func(end *int64) client.Machine) func(silence, []int64) {
		return func(s silence, missed []int64) {
			_, err := s.cluster.Client().Declare(s.t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{entry(&missed[0])}})
			s.must(err)
		}
	}
	for name, happen := range map[string]func(s silence, missed []int64){
		"with the machine": retire(func(end *int64) client.Machine { return client.Machine{Name: "b", End: end} }),
		"with its target": retire(func(end *int64) client.Machine {
			return client.Machine{Name: "b", Streams: map[string]client.Stream{"target/node": {End: end}}}
		}),
		"when another relay feeds it": func(s silence, missed []int64) {
			other := silence{&site{t: s.t, cluster: s.cluster, dir: s.t.TempDir()}}
			other.link.Via = s.cluster.Transport
			other.startWith("x")
			other.scrape(3, map[string]string{"b": "50"})
			other.Drained()
		},
		"when it is heard without the metric": func(s silence, missed []int64) {
			s.send(selector{s.site, "b"}.scrape(missed[len(missed)-1], "", "x 1")...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			waittest.InVirtualTime(t, func(t *testing.T) {
				s, missed := changeFlagsBesideASilence(t, "x", "x -y", 0)
				happen(s, missed)
				s.expectExactly(s.scrape(15, onlyA)[12], 1)
				s.Stop()
				s.startWith("x -y")
				s.expectExactly(s.scrape(15, onlyA)[12], 1)
			})
		})
	}
}
