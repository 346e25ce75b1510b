package targets

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
)

// A series is its labels, wherever they come from. So two stored names are twins if they differ only in labels that their
// target fixes, as when an exporter begins or ceases to give one. Twins reduce as one series, unless a scrape has both.

// repeatsFixed tells whether a series has a label that the source in hand fixes too. Only then can it have a twin there.
func (g *grouper) repeatsFixed(name int32) bool {
	for label := range g.samples.Series(name).Labels() {
		if g.source.FixedLabel(label) != "" {
			return true
		}
	}
	return false
}

// identity returns all the labels of a source's series.
func (w *Worker) identity(source int, name int32) string {
	return fmt.Sprintf("%q", catalog.SeriesLabels(nil, w.task.Sources[source].Fixed(), w.names.samples.Series(name)))
}

// twinsAmong returns, for those of some series of the source in hand that have twins, the indexes of all that are alike.
func (w *Worker) twinsAmong(source, n int, name func(int) int32) (twins map[int][]int) {
	repeats := false
	for i := 0; i < n && !repeats; i++ {
		repeats = w.names.repeatsFixed(name(i))
	}
	if !repeats {
		return nil
	}
	w.over.mayHaveTwins, twins = true, map[int][]int{}
	alike := map[string][]int{}
	for i := range n {
		identity := w.identity(source, name(i))
		alike[identity] = append(alike[identity], i)
	}
	maps.DeleteFunc(alike, func(_ string, all []int) bool { return len(all) == 1 })
	for _, all := range alike {
		for _, i := range all {
			twins[i] = all
		}
	}
	return twins
}

// sharesAScrape tells whether a lane and any other of some have a sample in the same one of some scrapes.
func (w *window) sharesAScrape(lane int, others []int, in scrapes) bool {
	for _, present := range within(w.Lanes[lane].Present, in) {
		if slices.ContainsFunc(others, func(other int) bool { return other != lane && lastOf(w.Lanes[other].Present, present) >= 0 }) {
			return true
		}
	}
	return false
}

// joinTwins makes one of their tallies, in the buckets that end by some time.
func (w *Worker) joinTwins(by int64) {
	type key struct {
		identity string
		bucket   int
	}
	firsts := map[key]*tally{}
	for of, t := range w.over.unfinished {
		if w.grid.Bucket(of.bucket).To > by || t.besideTwin || t.Known+t.Unknown == 0 {
			continue
		}
		k := key{w.identity(t.source, of.name), of.bucket}
		if first := firsts[k]; first != nil {
			first.join(t, w.over.Over)
			delete(w.over.unfinished, of)
		} else {
			firsts[k] = t
		}
	}
}

func (t *tally) join(twin *tally, over model.Over) {
	if twin.last < t.last {
		*t, *twin = *twin, *t
	}
	if twin.Known > 0 {
		t.addKnown(over, twin.Value, int(twin.Known))
	}
	t.Unknown, t.OpenEnd, t.last = t.Unknown+twin.Unknown, twin.OpenEnd, twin.last
}
