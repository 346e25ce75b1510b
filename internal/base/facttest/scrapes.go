package facttest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Metrics is those that an [Exporter] may give. Names sort otherwise than their series do.
var Metrics = []string{"jobs", "jobs_total", "load", "é"}

// Exporter makes the scrapes of a target whose series come and go, and have every sort of value.
type Exporter struct {
	rng     *rand.Rand
	series  []exported
	builder scrape.Builder
}

type exported struct {
	scrape.Sample
	next    func(float64) float64
	present bool
	flips   float64 // the chance that it comes or goes with a scrape
}

// NewExporter returns one with so many series.
func NewExporter(rng *rand.Rand, series int) *Exporter {
	odd := []float64{math.NaN(), math.Inf(1), math.Inf(-1), math.Copysign(0, -1), 1e300, 5e-324, 1 << 51}
	seldom := func(v, usual float64) float64 { return map[bool]float64{true: v, false: usual}[rng.IntN(200) == 0] }
	sorts := []func(float64) float64{
		func(v float64) float64 { return v },
		func(v float64) float64 { return seldom(float64(rng.IntN(9)), v) },
		func(float64) float64 { return float64(rng.IntN(99) - 9) },
		func(v float64) float64 { return seldom(0, math.Round(v*100+float64(2900+rng.IntN(99)))/100) },
		func(v float64) float64 { return v + 4096*float64(rng.IntN(1<<30)) },
		func(float64) float64 { return rng.NormFloat64() },
		func(v float64) float64 { return math.Round(v*1000+float64(rng.IntN(9))) * 0.001 },
		func(float64) float64 { return seldom(odd[rng.IntN(len(odd))], float64(rng.IntN(3))/10) },
	}
	e := &Exporter{rng: rng}
	for i := range series {
		// Some are shared with other exporters, and one has no label.
		label := scrape.Label{Name: "name", Value: strings.Repeat(fmt.Sprint(i, rng.IntN(3), " "), min(i, 1+rng.IntN(20)))}
		name, _ := scrape.NewSeries(Metrics[rng.IntN(len(Metrics))], label)
		s := exported{scrape.Sample{Series: name, Value: 0.5}, sorts[rng.IntN(len(sorts))], rng.IntN(4) > 0, []float64{0, 0, 0.002, 0.03}[rng.IntN(4)]}
		if rng.IntN(10) == 0 {
			s.Value = odd[rng.IntN(len(odd))]
		}
		e.series = append(e.series, s)
	}
	return e
}

// Scrape returns the next one.
func (e *Exporter) Scrape() scrape.Scrape {
	var samples []scrape.Sample
	for i := range e.series {
		s := &e.series[i]
		s.Value, s.present = s.next(s.Value), s.present != (e.rng.Float64() < s.flips)
		if s.present {
			samples = append(samples, s.Sample)
		}
	}
	made, _ := e.builder.Build(samples) // no two are alike
	return made
}

// Fill turns the runs of one source into those of the target.
func (e *Exporter) Fill(facts []model.Fact) []model.Fact {
	for i := range facts {
		f := &facts[i]
		for range f.Values {
			f.Scrapes = append(f.Scrapes, e.Scrape())
		}
		if f.Kind == model.Run {
			f.Values = scrape.Digests(f.Scrapes)
		}
	}
	return facts
}
