package targets

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
)

// A series is its labels, wherever they come from. So two stored names of a group are twins if they differ only in labels that
// their target fixes, as when an exporter begins or ceases to give one. Twins reduce as one series, unless a scrape has both.
// All terms that live in a bucket count for that. If only those with a sample did, a late scrape could join or part two series.

// mayBeTwin tells whether a series has a label that one of some terms fixes too. One of any two twins has.
func (w *Worker) mayBeTwin(terms []int, name int32) bool {
	for label := range w.names.samples.Series(name).Labels() {
		for _, source := range terms {
			if w.task.Sources[source].FixedLabel(label) != "" {
				return true
			}
		}
	}
	return false
}

// identity is what twins have in common.
type identity struct {
	group  *group
	labels string
}

func (w *Worker) identity(terms []int, g *group, name int32) identity {
	own := w.names.samples.Series(name)
	all := catalog.SeriesLabels(nil, w.task.Sources[terms[len(terms)-1]].Fixed(), own)
	all = slices.DeleteFunc(all, func(l catalog.Label) bool {
		if given := strings.TrimPrefix(l.Name, catalog.Exported); own.Label(given) == l.Value {
			l.Name = given
		}
		return slices.ContainsFunc(terms, func(source int) bool { return w.task.Sources[source].FixedLabel(l.Name) == l.Value })
	})
	return identity{g, fmt.Sprintf("%q", all)}
}

// termsIn returns those of the target in hand that live in a bucket.
func (w *Worker) termsIn(bucket int) (terms []int) {
	if len(w.over.terms) == 1 {
		return w.over.terms
	}
	for _, source := range w.over.terms {
		if !w.life(source).Intersect(w.grid.Bucket(bucket)).Empty() {
			terms = append(terms, source)
		}
	}
	return terms
}

// twins has, for the index of each series that has any, the indexes of all that are alike.
type twins map[int][]int

// twinsAmong returns those of some series of the source in hand, in a bucket with some terms.
func (w *Worker) twinsAmong(terms []int, n int, name func(int) int32) twins {
	repeats := false
	for i := 0; i < n && !repeats; i++ {
		repeats = w.mayBeTwin(terms, name(i))
	}
	if !repeats {
		return nil
	}
	w.over.mayHaveTwins = true
	alike, found := map[identity][]int{}, twins{}
	for i := range n {
		id := w.identity(terms, w.names.of(name(i)), name(i))
		alike[id] = append(alike[id], i)
	}
	maps.DeleteFunc(alike, func(_ identity, all []int) bool { return len(all) == 1 })
	for _, all := range alike {
		for _, i := range all {
			found[i] = all
		}
	}
	return found
}

// twinLanes returns those of the open window in each bucket of its cuts.
func (w *Worker) twinLanes() func(bucket int) twins {
	among := func(terms []int) twins {
		return w.twinsAmong(terms, len(w.window.Lanes), func(i int) int32 { return w.window.Lanes[i].Name })
	}
	if !w.over.relabelled {
		always := among(w.over.terms[:1])
		return func(int) twins { return always }
	}
	var before []int
	var found twins
	byBucket := map[int]twins{}
	for _, c := range w.over.cuts.all {
		if terms := w.termsIn(c.bucket); !slices.Equal(terms, before) {
			before, found = terms, among(terms)
		}
		if len(found) > 0 {
			byBucket[c.bucket] = found
		}
	}
	return func(bucket int) twins { return byBucket[bucket] }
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
		identity identity
		bucket   int
	}
	firsts, terms := map[key]*tally{}, map[int][]int{}
	for of, t := range w.over.unfinished {
		if w.grid.Bucket(of.bucket).To > by || t.besideTwin || t.Known+t.Unknown == 0 {
			continue
		}
		if terms[of.bucket] == nil {
			terms[of.bucket] = w.termsIn(of.bucket)
		}
		k := key{w.identity(terms[of.bucket], of.group, of.name), of.bucket}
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
