package promapi_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/api"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	period = 30_000
	slots  = 360 // three hours
)

// begin is when the fixture's machines start: on the hour, and well in the past.
var begin = time.Now().UTC().Truncate(24 * time.Hour).Add(-25 * time.Hour)

// source is a machine's true history of load.
type source struct {
	machine wire.Machine
	times   []int64
	values  []float64
	// If the machine's labels change, whole is all its history, and has tells whether it has these labels at a time.
	whole *source
	has   func(t int64) bool
	// A series of a target has these in place of a machine.
	set   labels.Labels
	level []promql.FPoint
}

func (s *source) labels() labels.Labels {
	if !s.set.IsEmpty() {
		return s.set
	}
	b := labels.NewBuilder(labels.FromMap(s.machine.Labels))
	return b.Set("__name__", "load").Set("site", s.machine.Site).Set("machine", s.machine.Name).Labels()
}

// levels returns the history as Prometheus must have it for a bare selector to give the source's level:
// a sample at the beginning of each slot, which is a stale marker if the source is off.
func (s *source) levels() (samples []promql.FPoint) {
	if s.level != nil {
		return s.level
	}
	if s.whole != nil {
		samples = s.whole.levels()
		for i := range samples {
			if !s.has(samples[i].T) {
				samples[i].F = math.Float64frombits(value.StaleNaN)
			}
		}
		return samples
	}
	hold := int64(s.machine.Streams["load"].Hold)
	for slot := begin.UnixMilli(); slot < begin.Add(4*time.Hour).UnixMilli(); slot += period {
		level := math.Float64frombits(value.StaleNaN)
		if taken, _ := slices.BinarySearch(s.times, slot+period); taken > 0 && s.times[taken-1] >= slot+period-hold {
			level = s.values[taken-1]
		}
		samples = append(samples, promql.FPoint{T: slot, F: level})
	}
	return samples
}

// run holds the readings with indexes [i, j).
func (s *source) run(i, j int) wire.Run {
	return wire.Run{Machine: s.machine.Name, Metric: "load", Seq: int64(i + 1), Times: s.times[i:j], Values: s.values[i:j]}
}

// end says that nothing was taken in the hour after the last slot.
func (s *source) end() wire.Mark {
	return wire.Mark{Machine: s.machine.Name, Metric: "load", Seq: int64(len(s.times)), Through: begin.Add(4 * time.Hour).UnixMilli()}
}

// history has readings exactly on window edges and a millisecond to each side, jitter, pauses
// shorter and longer than a hold, negative values, and labels that some machines lack.
func history() []*source {
	random := rand.New(rand.NewPCG(1, 2))
	at := func(phase int64) func(int) (int64, bool) { return func(int) (int64, bool) { return phase, true } }
	var sources []*source
	for i, m := range []struct {
		name, site string
		labels     map[string]string
		phase      func(slot int) (ms int64, taken bool)
	}{
		{"n1.ayr", "ayr", map[string]string{"gpu": "a100", "rack": "r1"}, at(0)},
		{"n2.ayr", "ayr", map[string]string{"gpu": "a100"}, at(1)},
		{"n3.ayr", "ayr", nil, at(period - 1)},
		{"n1.bern", "bern", map[string]string{"gpu": `h"100\é`}, func(int) (int64, bool) { return random.Int64N(period), true }},
		{"n2.bern", "bern", map[string]string{"gpu": "a100"}, func(slot int) (int64, bool) { return 0, slot%50 > 3 }},
		{"n1.cork", "cork", nil, func(slot int) (int64, bool) { return 4000, slot < 100 || slot > 250 }},
	} {
		s := &source{machine: wire.Machine{
			Name: m.name, Site: m.site, Labels: m.labels, Start: new(begin.UnixMilli()),
			Streams: map[string]wire.Stream{"load": {
				Period: period, Hold: [...]wire.Duration{period, 2 * period, 10 * period}[i%3],
				Min: new(wire.Float(-20)), Max: new(wire.Float(80)),
			}},
		}}
		for slot := range slots {
			if phase, taken := m.phase(slot); taken {
				s.times = append(s.times, begin.UnixMilli()+int64(slot)*period+phase)
				s.values = append(s.values, 100*random.Float64()-20)
			}
		}
		sources = append(sources, s)
	}
	return sources
}

// archive is a real cluster that knows the fixture's machines, and the official client for it.
type archive struct {
	v1.API
	url     string
	native  *client.Client
	sources []*source
}

func startArchive(t *testing.T, options ...nodetest.Option) *archive {
	t.Helper()
	cluster := nodetest.Start(t, 3, options...)
	a := &archive{url: cluster.URL(0), native: cluster.Client(), sources: history()}
	a.API = connect(t, a.url)
	declaration := wire.Declaration{Backdate: true}
	for _, s := range a.sources {
		declaration.Machines = append(declaration.Machines, s.machine)
	}
	if _, err := a.native.Declare(t.Context(), declaration); err != nil {
		t.Fatal(err)
	}
	return a
}

func connect(t *testing.T, url string) v1.API {
	t.Helper()
	c, err := api.NewClient(api.Config{Address: url})
	if err != nil {
		t.Fatal(err)
	}
	return v1.NewAPI(c)
}

func (a *archive) write(t *testing.T, w wire.Write) {
	t.Helper()
	result, err := a.native.Write(t.Context(), &w)
	if err != nil || result.Err() != nil {
		t.Fatal(err, result.Err())
	}
}

// fill sends every reading, which makes the archive complete.
func (a *archive) fill(t *testing.T) {
	t.Helper()
	var w wire.Write
	for _, s := range a.sources {
		w.Runs, w.Marks = append(w.Runs, s.run(0, len(s.times))), append(w.Marks, s.end())
	}
	a.write(t, w)
}
