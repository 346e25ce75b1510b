package query

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// oddData is a kind of source that the simulator does not have. Each takes a reading every 30 s.
type oddData struct {
	name         string
	period, hold int64
	unit         float64 // of its values
	jitter       int64
	life         int64 // after which another machine takes its place
}

const oddMachines, oddDays = 1024, 8

// load returns a cluster with the data of so many machines at a time, at four sites.
func (d oddData) load(b *testing.B) *testCluster {
	const interval, length = 30 * second, oddDays * model.Day
	c, rng := newClusterOn(b, 3, vfs.OS, b.TempDir()), rand.New(rand.NewPCG(1, 1))
	var machines []wire.Machine
	for from := int64(0); from < length; from += d.life {
		for i := range oddMachines {
			m := held(fmt.Sprint("m", from/d.life, ".", i), fmt.Sprint("s", i%4), d.period, d.hold/d.period, 0, 1000)
			if stream := m.Streams["load"]; d.period < interval {
				stream.Interval = wire.Duration(interval)
				m.Streams["load"] = stream
			}
			if m.Labels = map[string]string{"os": pick(rng, "a", "a", "b")}; d.life < length {
				m.Start, m.End = new(start+from), new(start+from+d.life)
			}
			machines = append(machines, m)
		}
	}
	c.declare(machines...)
	for day := start; day < start+length; day += model.Day {
		for i, m := range machines {
			s, level := c.source(m.Name), 100
			span := model.Span{From: day, To: day + model.Day}.Intersect(model.Span{From: s.Start, To: s.End})
			for from := span.From; from < span.To; from += 6 * model.Hour { // each ends with a gap
				f := model.Fact{Source: s.ID, Period: s.Period, Epoch: s.Start, Step: interval}
				f.Seq = (from-s.Start)/interval + 1
				f.Time, f.Values = from+int64(i)*7919%(interval-d.jitter), make([]float64, 715)
				for j := range f.Values {
					if level += pick(rng, -1, 1) * (rng.IntN(5) / 4); d.jitter > 0 {
						f.Times = append(f.Times, f.Time+int64(j)*interval+rng.Int64N(d.jitter)*int64(min(j, 1)))
					}
					f.Values[j] = float64(level) * d.unit
				}
				c.stores[s.Machine.Shard].Apply([]model.Fact{f})
			}
		}
		c.flush()
	}
	return c
}

// BenchmarkOddLevels reports the processor time of level questions about a week of such sources, and of some over questions.
func BenchmarkOddLevels(b *testing.B) {
	const always = oddDays * model.Day
	for _, data := range []oddData{
		{"plain", 30 * second, 30 * second, 1, 0, always},
		{"floats", 30 * second, 30 * second, math.Pi, 0, always},
		{"relayed", 5 * second, 45 * second, 1, 20, always},
		{"no-hold", 30 * second, 0, 1, 0, always},
		{"passing", 30 * second, 30 * second, 1, 0, 12 * model.Hour},
	} {
		b.Run(data.name, func(b *testing.B) {
			c, asked := data.load(b), int64(0)
			for _, q := range []struct {
				name string
				wire.Query
			}{
				{"avg", wire.Query{Then: "avg"}},
				{"max", wire.Query{Then: "max"}},
				{"p95", wire.Query{Then: "p95"}},
				{"last", wire.Query{Then: "last"}},
				{"count", wire.Query{Across: "count"}},
				{"count-max", wire.Query{Across: "count", Then: "max"}},
				{"across-avg", wire.Query{Across: "avg"}},
				{"across-avg-max", wire.Query{Across: "avg", Then: "max"}},
				{"fine-avg", wire.Query{Step: 61 * wire.Second}},
				{"fine-max", wire.Query{Then: "max", Step: 61 * wire.Second}},
				{"one", wire.Query{Match: `{machine="m0.7"}`, Step: 601 * wire.Second}},
				{"machine-avg", wire.Query{By: []string{"machine"}, Step: wire.Day}},
				{"machine-hours", wire.Query{By: []string{"machine"}}},
				{"machine-max", wire.Query{Then: "max", By: []string{"machine"}, Step: wire.Day}},
				{"cut-avg", wire.Query{Then: "avg", Match: `{os="a"}`}},
				{"cut-max", wire.Query{Then: "max", Match: `{os="a"}`}},
				{"across-max", wire.Query{Then: "p50", Across: "max"}},
				{"machine-p95", wire.Query{Then: "p95", By: []string{"machine"}, Step: 7 * wire.Day}},
				{"over-avg", wire.Query{Over: "avg"}},
				{"over-sum-max", wire.Query{Over: "sum", Across: "max"}},
				{"over-avg-min", wire.Query{Over: "avg", Across: "min"}},
				{"over-count", wire.Query{Over: "count", Across: "count"}},
				{"over-max", wire.Query{Over: "max", Across: "avg"}},
				{"over-last", wire.Query{Over: "last"}},
				{"over-fine", wire.Query{Over: "avg", Step: 61 * wire.Second}},
				{"over-fine-last", wire.Query{Over: "last", Step: 61 * wire.Second}},
				{"over-one", wire.Query{Over: "avg", Match: `{machine="m0.7"}`, Step: 601 * wire.Second}},
				{"over-machine", wire.Query{Over: "avg", By: []string{"machine"}}},
			} {
				ask := func() {
					r := Request{Query: q.Query}
					asked++
					r.Metric, r.Step = "load", cmp.Or(r.Step, 3601*wire.Second)
					r.From = start + model.Hour + asked*7919%model.Hour
					r.To = r.From + 7*model.Day
					result, err := c.nodes[0].Query(b.Context(), r, JSON)
					must(b, err)
					defer result.Close()
					_, err = result.WriteTo(io.Discard)
					must(b, err)
				}
				b.Run(q.name, func(b *testing.B) {
					ask()
					began := processorTime()
					for b.Loop() {
						ask()
					}
					b.ReportMetric((processorTime()-began).Seconds()*1000/float64(b.N), "cpu-ms")
				})
			}
		})
	}
}
