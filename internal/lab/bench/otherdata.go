package bench

import (
	"context"
	"fmt"
	"io"

	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// dataKind is one metric of one archive.
type dataKind struct {
	archive string
	metric  sim.Metric
}

// measureOtherData asks the same questions about each kind of data, and sets their costs beside that of plain streams.
func (f *Full) measureOtherData(ctx context.Context, out io.Writer) error {
	costs := map[Mix]map[dataKind]cost{}
	questions := map[Mix][][]drawn{}
	for _, c := range []content{otherData, secondTerms} {
		err := f.withCopy(ctx, c, func(a *archive) error {
			for _, mix := range f.Mixes {
				fmt.Fprintf(f.Log.Notes, "asking the %s mix about %s\n", mix, c.name)
				record, err := a.withCosting(ctx, mix, f.Seed, func(k *costing) error {
					if questions[mix] == nil { // the first set fills the caches
						questions[mix], costs[mix] = [][]drawn{k.draw(f.Count), k.draw(f.Count)}, map[dataKind]cost{}
					}
					for _, metric := range c.metrics {
						costs[mix][dataKind{c.name, metric}] = k.askAbout(ctx, metric, questions[mix])
					}
					return nil
				})
				if err != nil {
					return err
				}
				if err := f.card.report(out, fmt.Sprintf("the %s mix about %s", mix, c.name), record); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	for _, mix := range f.Mixes {
		f.addOtherCosts(mix, costs[mix])
	}
	return nil
}

// askAbout asks sets of questions about a metric, and returns the cost of the last set.
func (k *costing) askAbout(ctx context.Context, metric sim.Metric, sets [][]drawn) (last cost) {
	for _, set := range sets {
		for i := range set {
			set[i].query.Metric = string(metric)
		}
		last = k.ask(ctx, set)
	}
	return last
}

func (f *Full) addOtherCosts(mix Mix, costs map[dataKind]cost) {
	plain := dataKind{otherData.name, sim.RunningJobs}
	for _, kind := range []struct {
		dataKind
		key, about string
		compared   bool
	}{
		{plain, "plain", "small integers", false},
		{dataKind{otherData.name, sim.RelayedJobs}, "relayed", "relayed data with long holds", true},
		{dataKind{secondTerms.name, sim.RunningJobs}, "terms", "machines that all begin a term", true},
		{dataKind{otherData.name, sim.Utilisation}, "floats", "unrounded floats", false},
	} {
		about, c := fmt.Sprintf("%d days of %s, ", min(f.Days, otherData.mostDays), kind.about), costs[kind.dataKind]
		f.add(mix, figure{key: kind.key + "_cpu", about: about + "processor ms", value: c.cpu})
		f.add(mix, figure{key: kind.key + "_p99", about: about + "p99 ms", value: c.p99})
		if kind.compared {
			times := figure{key: kind.key + "_times", about: about + "times the cost of small integers", value: c.cpu / costs[plain].cpu}
			if mix == LevelMix {
				times.bar = unlikeBar
			}
			f.add(mix, times)
		}
	}
}
