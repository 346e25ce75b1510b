package points

import (
	"cmp"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/gist"
	"github.com/lacuna-archive/lacuna/model"
)

// takesGists tells whether the streams of a task are best taken from gists, which need no copy of their readings.
// Overlapping windows would each go through theirs.
func (w *Worker) takesGists(chains [][]int) bool {
	return w.windows.function.Gist != 0 && len(chains) == len(w.Sources) && (w.Width <= 2*w.Step || w.Buckets == 1)
}

func (w *Worker) addGists(chains [][]int) error {
	wanted, period := gist.Windows{Grid: w.Grid, Kind: w.windows.function.Gist}, int64(model.Forever)
	for _, s := range w.Sources {
		period = min(period, s.Period)
	}
	for i := 0; i < len(chains); {
		batch, err := w.streams.maker.Make(w.ctx, w.Reader, &wanted, i, len(chains), period)
		for gists := range slices.Chunk(batch, w.Buckets) {
			err = cmp.Or(err, w.addGistsOf(chains[i], gists))
			i++
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *Worker) addGistsOf(chain []int, gists []gist.Gist) error {
	for i := range gists {
		if gists[i].Rounded {
			return w.addStream(chain)
		}
	}
	w.chain = chain
	w.describeStream()
	w.prepare()
	w.setHistory(nil, nil)
	f, holes := &w.windows, w.windows.allHoles
	window := &f.ofGist
	var tallies *bounds.Tallies
	var err error
	if w.Tally {
		tallies, err = w.tallies()
	} else {
		w.column.Reset(w.Buckets)
	}
	for step := 0; step < w.Buckets && err == nil; step++ {
		bucket := w.Bucket(step)
		for len(holes) > 0 && holes[0].To <= bucket.From {
			holes = holes[1:]
		}
		if w.Tally && (len(holes) == 0 || holes[0].From >= bucket.To) && tallies.At(step).AddGist(&f.function, bucket, &gists[step]) {
			continue
		}
		f.history.CutHoles(window, bucket.From-1, bucket.To-1)
		window.SetGist(&gists[step])
		switch p := f.caller.Call(f.function, window, bounds.Exactly(0)); {
		case !w.Tally:
			w.column.Put(step, &p)
		case p.Presence != bounds.Absent:
			tallies.At(step).Add(p)
		}
	}
	if err = cmp.Or(err, w.spend(time.Duration(w.Buckets)*windowCost)); err != nil || w.Tally {
		return err
	}
	return w.addColumn()
}
