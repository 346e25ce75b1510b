package targets

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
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

// joinTwins adds their tallies as one, in the buckets that end by some time.
func (w *Worker) joinTwins(by int64) {
	type key struct {
		identity identity
		bucket   int
	}
	alike, terms := map[key][]seriesBucket{}, map[int][]int{}
	for of, t := range w.over.unfinished {
		if w.grid.Bucket(of.bucket).To > by || t.besideTwin || t.Known+t.Unknown == 0 {
			continue
		}
		if terms[of.bucket] == nil {
			terms[of.bucket] = w.termsIn(of.bucket)
		}
		k := key{w.identity(terms[of.bucket], of.group, of.name), of.bucket}
		alike[k] = append(alike[k], of)
	}
	for k, all := range alike {
		if len(all) == 1 {
			continue
		}
		parts := make([]tally, len(all))
		for i, of := range all {
			parts[i] = *w.over.unfinished[of]
			delete(w.over.unfinished, of)
		}
		g := k.identity.group
		c := w.cellOfTwins(g, k.bucket, parts)
		w.Across.Join(w.row(g.entry).(*overRow).cell(k.bucket), &c)
	}
}

// mostParted is the most twins for which each way to part them is tried.
const mostParted = 4

// cellOfTwins joins them, with bounds that allow for a missing scrape that has several, and so parts them. The series
// that the hole may hide see to that in a total or count of series, and where a figure is one of the samples.
func (w *Worker) cellOfTwins(g *group, bucket int, all []tally) model.Cell {
	c, over, zero := w.parted(g, bucket, all, 0), w.over.Over, exact.Sum{}
	absent, limits := w.joinTerms(bucket, g.key.Fits)
	switch {
	case absent.scrapes == 0 || !over.Sums() && over != model.OverCount:
	case w.Across == model.AcrossAvg && over != model.OverAvg: // a parted twin is like a hidden series that adds nothing
		least, greatest := over.Bounds(&model.Bucket{Missing: 1}, limits)
		more := int64(len(all) - 1)
		c.Lower = c.Lower.Add(exact.Max(least, zero).Times(more).Neg())
		c.Upper = c.Upper.Add(exact.Min(greatest, zero).Times(more).Neg())
	case w.Across.Picks() && len(all) <= mostParted:
		for alone := 1; alone < 1<<len(all); alone++ {
			other := w.parted(g, bucket, all, alone)
			c.Lower, c.Upper = exact.Min(c.Lower, other.Lower), exact.Max(c.Upper, other.Upper)
			w.Across.Join(&c, &model.Cell{Means: other.Means})
		}
	case w.Across.Picks():
		c.Lower, c.Upper = zero, zero
		for i := range all {
			own := w.parted(g, bucket, all[i:i+1], 0)
			c.Lower, c.Upper = c.Lower.Add(exact.Min(own.Lower, zero)), c.Upper.Add(exact.Max(own.Upper, zero))
			w.Across.Join(&c, &model.Cell{Means: own.Means})
		}
	}
	return c
}

// parted returns the cell of some twins. Each whose bit is set counts alone, and the others as one.
func (w *Worker) parted(g *group, bucket int, all []tally, alone int) (c model.Cell) {
	var joined *tally
	for i, t := range all {
		switch {
		case alone>>i&1 != 0:
			w.addTally(&c, g, bucket, &t)
		case joined == nil:
			joined = &t
		default:
			joined.join(&t, w.over.Over)
		}
	}
	if joined != nil {
		w.addTally(&c, g, bucket, joined)
	}
	return c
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
