package query

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/model"
)

// BenchmarkRivalSummaries asks the weekly question after late readings have landed in random gaps
// of the week, with no summaries, with summaries made on read, and with summaries kept up on write.
func BenchmarkRivalSummaries(b *testing.B) {
	c, end := simulated(b), start+*benchDays*model.Day-model.Hour
	week, snapshot, n := model.Span{From: end - 7*model.Day, To: end}, c.latest(), c.nodes[0]
	c.nodes[1].barrier.Store(nil) // one replica does all, so the figures are for one
	c.nodes[2].barrier.Store(nil)
	rng, machines := rand.New(rand.NewPCG(1, 1)), snapshot.SelectMachines(nil)
	late := func() (shard int, changed model.Span) {
		for {
			s := c.source(pick(rng, machines...).Name)
			reader, err := c.stores[s.Machine.Shard].Read([]model.SourceID{s.ID}, week)
			must(b, err)
			holes := append(reader.Timeline(0).Holes(nil, model.Span{From: s.Start, To: s.End}, week), model.Hole{})
			reader.Close()
			if h := pick(rng, holes...); !h.IsTail() {
				c.stores[s.Machine.Shard].Apply([]model.Fact{{
					Source: s.ID, Period: s.Period, Step: s.Period, Epoch: h.Epoch, Seq: h.Before + 1, Time: h.From, Values: []float64{1},
				}})
				return s.Machine.Shard, model.Span{From: model.Floor(h.From, model.Hour), To: model.Ceil(h.To, model.Hour)}
			}
		}
	}
	for _, load := range []struct {
		name   string
		writes int
	}{{"10", 10}, {"100", 100}, {"1000", 1000}} {
		for _, design := range []string{"none", "on-read", "on-write"} {
			b.Run(load.name+"/"+design, func(b *testing.B) {
				r := Request{Query: client.Query{Metric: "load", From: week.From, To: week.To, Step: client.Hour, By: []string{"site"}, Detail: client.DetailSummary}}
				if design == "none" {
					r.From, r.To = r.From-model.Hour, r.To-model.Hour
					r.By = []string{"os"}
				}
				ask := func() {
					result, err := n.Query(b.Context(), r, Binary)
					must(b, err)
					result.Close()
				}
				ask()
				var writing, asking time.Duration
				for b.Loop() {
					began := processorTime()
					for range load.writes {
						if shard, changed := late(); design == "on-write" {
							must(b, n.scanner.Warm(b.Context(), &scan.Warming{
								Inventory: snapshot, Shards: map[int]scan.Shard{shard: c.stores[shard]}, Home: func(int) bool { return true }, Recent: changed,
							}))
						}
					}
					wrote := processorTime()
					ask()
					writing, asking = writing+wrote-began, asking+processorTime()-wrote
				}
				b.ReportMetric(writing.Seconds()*1000/float64(b.N), "write-cpu-ms")
				b.ReportMetric(asking.Seconds()*1000/float64(b.N), "query-cpu-ms")
			})
		}
	}
}
