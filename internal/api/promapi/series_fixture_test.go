package promapi_test

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// The exporters are scraped in the slots from firstScrape up to endOfScrapes.
const firstScrape, endOfScrapes = 40, 140

// exporter is a target's true history.
type exporter struct {
	machine wire.Machine
	name    string
	// kinds are the series of load that it mostly has, and rare those that only a lost scrape can have.
	kinds, rare []scrape.Series
	most        int
	least       float64
	scrapes     []taken
	// lost has the indexes of the scrapes that come late, and unknown those whose first sample is sent as NaN.
	lost    [][2]int
	unknown []int
}

type taken struct {
	time    int64
	samples []scrape.Sample
}

func seriesOf(metric string, pairs ...string) scrape.Series {
	var set []scrape.Label
	for pair := range slices.Chunk(pairs, 2) {
		set = append(set, scrape.Label{Name: pair[0], Value: pair[1]})
	}
	s, err := scrape.NewSeries(metric, set...)
	if err != nil {
		panic(err)
	}
	return s
}

// exporters have labels that are fixed on one machine and open on another, series that come and go, a histogram, and holes of
// every kind. One machine has two of them.
func exporters(random *rand.Rand) []*exporter {
	of := func(machine, site, name string, fixed, own map[string]string, hold wire.Duration, rule scrape.Rule) exporter {
		rule.Metric, rule.Max = "load", new(80.0)
		target := &wire.Target{Labels: own, Profile: []scrape.Rule{rule, {Pattern: "wait_.*", Min: new(0.0), Max: new(500.0), MaxSeries: 5}}}
		return exporter{name: name, most: rule.MaxSeries, least: *rule.Min, machine: wire.Machine{
			Name: machine, Site: site, Labels: fixed, Start: new(begin.UnixMilli()),
			Streams: map[string]wire.Stream{name: {Period: period, Hold: hold, Target: target}},
		}}
	}
	load := func(pairs ...string) scrape.Series { return seriesOf("load", pairs...) }
	a := of("n1.ayr", "ayr", "target/node", map[string]string{"rack": "r1"}, nil, period, scrape.Rule{Min: new(-20.0), MaxSeries: 3})
	a.kinds, a.rare = []scrape.Series{load("gpu", "a100"), load("gpu", "t4"), load("rack", "r9")}, []scrape.Series{load("gpu", "new")}
	a.lost, a.unknown = [][2]int{{55, 56}, {70, 73}}, []int{62}
	b := of("n2.ayr", "ayr", "target/node", nil, map[string]string{"gpu": "a100"}, 3*period, scrape.Rule{Min: new(0.0), TotalMax: new(240.0)})
	b.kinds, b.rare, b.lost = []scrape.Series{load(), load("rack", "r1")}, []scrape.Series{load("rack", "r2")}, [][2]int{{48, 52}}
	c := of("n1.bern", "bern", "target/one", nil, map[string]string{"job": "one"}, 2*period, scrape.Rule{Min: new(-20.0), MaxSeries: 2})
	c.kinds, c.rare = []scrape.Series{load("gpu", "a100"), load("gpu", "t4", "rack", "r1")}, []scrape.Series{load("gpu", "new"), load()}
	c.lost = [][2]int{{76, endOfScrapes}}
	d := of("n1.bern", "bern", "target/two", nil, map[string]string{"job": "two"}, 2*period, scrape.Rule{Min: new(-20.0), MaxSeries: 1})
	d.kinds, d.rare, d.lost, d.unknown = []scrape.Series{load()}, []scrape.Series{load("gpu", "t4")}, [][2]int{{71, 72}}, []int{45}
	all := []*exporter{&a, &b, &c, &d}
	for i, x := range all {
		for slot := int64(firstScrape); slot < endOfScrapes; slot++ {
			if i != 1 || slot < 100 || slot > 104 { // a pause, longer than the hold
				x.scrapes = append(x.scrapes, x.draw(random, slot, x.kinds, 2))
			}
		}
	}
	return all
}

// draw makes a scrape, whose values lie near one limit, near the other, or anywhere.
func (x *exporter) draw(random *rand.Rand, slot int64, kinds []scrape.Series, style int) taken {
	s := taken{time: begin.UnixMilli() + slot*period + random.Int64N(period)}
	for _, i := range random.Perm(len(kinds)) {
		if random.IntN(4) > 0 && (x.most == 0 || len(s.samples) < x.most) {
			v := [...]float64{x.least + random.Float64()/100, 80 - random.Float64()/100, x.least + (80-x.least)*random.Float64()}[style]
			if style == 2 && x.most != 2 {
				v = math.Round(v*1e6) / 1e6
			}
			s.samples = append(s.samples, scrape.Sample{Series: kinds[i], Value: v})
		}
	}
	edges, count := []string{"0.5", "2", "10", "+Inf"}, 0.0
	if len(kinds) > len(x.kinds) {
		edges = slices.Insert(edges, 2, "5")[random.IntN(2):]
	}
	for _, edge := range edges {
		count += float64(random.IntN(1e6)*random.IntN(2)) / 1e4
		s.samples = append(s.samples, scrape.Sample{Series: seriesOf("wait_bucket", "le", edge), Value: count})
	}
	return s
}

// run holds the scrapes with indexes [i, j).
func (x *exporter) run(t *testing.T, i, j int) wire.Run {
	run := wire.Run{Machine: x.machine.Name, Metric: x.name, Seq: int64(i + 1)}
	for ; i < j; i++ {
		samples := slices.Clone(x.scrapes[i].samples)
		if slices.Contains(x.unknown, i) {
			samples[0].Value = math.NaN()
		}
		s, err := scrape.New(samples...)
		if err != nil {
			t.Fatal(err)
		}
		run.Times, run.Scrapes = append(run.Times, x.scrapes[i].time), append(run.Scrapes, s)
	}
	return run
}

// send adds all but the lost scrapes to a write.
func (x *exporter) send(t *testing.T, w *wire.Write) {
	from := 0
	for _, lost := range x.lost {
		w.Runs, from = append(w.Runs, x.run(t, from, lost[0])), lost[1]
	}
	if from < len(x.scrapes) {
		w.Runs = append(w.Runs, x.run(t, from, len(x.scrapes)))
		w.Marks = append(w.Marks, wire.Mark{
			Machine: x.machine.Name, Metric: x.name, Seq: int64(len(x.scrapes)), Through: begin.Add(4 * time.Hour).UnixMilli(),
		})
	}
}

// possible draws a history that the archive cannot tell from the true one.
func (x *exporter) possible(random *rand.Rand) *exporter {
	other := *x
	other.scrapes = slices.Clone(x.scrapes)
	for _, lost := range x.lost {
		style := random.IntN(3)
		for i := lost[0]; i < min(lost[1], len(x.scrapes)); i++ {
			other.scrapes[i] = x.draw(random, (x.scrapes[i].time-begin.UnixMilli())/period, slices.Concat(x.kinds, x.rare), style)
		}
		if lost[1] >= len(x.scrapes) && random.IntN(3) == 0 {
			other.scrapes = other.scrapes[:lost[0]]
		}
	}
	for _, i := range x.unknown {
		other.scrapes[i].samples = slices.Clone(x.scrapes[i].samples)
		other.scrapes[i].samples[0].Value = 80 * random.Float64()
	}
	return &other
}

// sources returns each series as Prometheus must have it.
func (x *exporter) sources() []*source {
	stream, bySeries := x.machine.Streams[x.name], map[scrape.Series]*source{}
	var times []int64
	for _, s := range x.scrapes {
		times = append(times, s.time)
		for _, sample := range s.samples {
			if bySeries[sample.Series] == nil {
				bySeries[sample.Series] = &source{set: x.labels(sample.Series)}
			}
			one := bySeries[sample.Series]
			one.times, one.values = append(one.times, s.time), append(one.values, sample.Value)
		}
	}
	for slot := begin.UnixMilli(); slot < begin.Add(2*time.Hour).UnixMilli(); slot += period {
		n, _ := slices.BinarySearch(times, slot+period)
		from := slot
		if n > 0 { // a scrape counts from its own time
			from = max(slot, times[n-1])
		}
		for _, one := range bySeries {
			level := math.Float64frombits(value.StaleNaN)
			if i, has := slices.BinarySearch(one.times, times[max(n-1, 0)]); n > 0 && has && times[n-1] >= slot+period-int64(stream.Hold) {
				level = one.values[i]
			}
			one.level = append(one.level, promql.FPoint{T: from, F: level})
		}
	}
	return slices.SortedFunc(maps.Values(bySeries), func(a, b *source) int { return labels.Compare(a.set, b.set) })
}

func (x *exporter) labels(s scrape.Series) labels.Labels {
	all := map[string]string{"__name__": s.Metric(), "site": x.machine.Site, "machine": x.machine.Name}
	maps.Copy(all, x.machine.Labels)
	maps.Copy(all, x.machine.Streams[x.name].Target.Labels)
	for name, value := range s.Labels() {
		if all[name] != "" && all[name] != value {
			name = "exported_" + name
		}
		all[name] = value
	}
	return labels.FromMap(all)
}

// scraped is an archive in which load is series of exporters, and a stream of two other machines.
type scraped struct {
	*archive
	exporters []*exporter
}

// startScraped sends all but the lost scrapes.
func startScraped(t *testing.T, all []*exporter, options ...nodetest.Option) *scraped {
	t.Helper()
	cluster := nodetest.Start(t, 3, options...)
	return scrapedAt(t, cluster.URL(0), cluster.Client(), all)
}

func scrapedAt(t *testing.T, url string, native *client.Client, all []*exporter) *scraped {
	t.Helper()
	a := &scraped{&archive{url: url, native: native, sources: history()[4:]}, all}
	a.API = connect(t, a.url)
	machines := []wire.Machine{a.sources[0].machine, a.sources[1].machine}
	for _, x := range all {
		if last := machines[len(machines)-1]; last.Name == x.machine.Name {
			maps.Copy(last.Streams, x.machine.Streams)
		} else {
			machines = append(machines, x.machine)
		}
	}
	if _, err := a.native.Declare(t.Context(), wire.Declaration{Backdate: true, Machines: machines}); err != nil {
		t.Fatal(err)
	}
	a.sendScrapes(t)
	return a
}

func (a *scraped) sendScrapes(t *testing.T) {
	var w wire.Write
	for _, x := range a.exporters {
		x.send(t, &w)
	}
	a.write(t, w)
}

// whole returns exporters that lose nothing.
func whole() []*exporter {
	all := exporters(rand.New(rand.NewPCG(7, 8)))
	for _, x := range all {
		x.lost, x.unknown = nil, nil
	}
	return all
}

func (a *scraped) truth() []*source {
	world := slices.Clone(a.sources)
	for _, x := range a.exporters {
		world = append(world, x.sources()...)
	}
	return world
}
