package points

import (
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// This file has the targets whose fixed labels change from one term to another. A series is its labels, wherever they come
// from. So one that has a label of its own goes on unchanged in a term that fixes that label, and once its exporter drops it there.

// guise is the terms of a target that have the same fixed labels.
type guise struct {
	fixed []catalog.Label
	terms []int
}

// guisesOf returns those of a chain.
func (w *Worker) guisesOf(chain []int) (all []guise) {
	for i := range chain {
		fixed := w.Sources[chain[i]].Fixed()
		k := slices.IndexFunc(all, func(g guise) bool { return slices.Equal(g.fixed, fixed) })
		if k < 0 {
			k, all = len(all), append(all, guise{fixed: fixed})
		}
		all[k].terms = append(all[k].terms, chain[i])
	}
	return all
}

// allows tells whether a series with some labels can be of the guise.
func (g guise) allows(labels []catalog.Label) bool {
	return !slices.ContainsFunc(g.fixed, func(l catalog.Label) bool { return valueOf(labels, l.Name) != l.Value })
}

// agreesWith tells whether any series can be of both guises.
func (g guise) agreesWith(other guise) bool {
	return !slices.ContainsFunc(g.fixed, func(l catalog.Label) bool {
		value := valueOf(other.fixed, l.Name)
		return value != "" && value != l.Value
	})
}

// sharingSeries cuts a chain into its guises, unless a series may go on from one to another.
func (w *Worker) sharingSeries(chain []int) (parts [][]int) {
	guises := w.guisesOf(chain)
	for k, g := range guises {
		if slices.ContainsFunc(guises[:k], g.agreesWith) {
			return [][]int{chain}
		}
		parts = append(parts, g.terms)
	}
	return parts
}

// relabelled is a metric of a chain with several guises.
type relabelled struct {
	chain  []int
	guises []guise
	metric string
}

// termsWhere returns, in order, those whose guise passes a test.
func (r relabelled) termsWhere(passes func(guise) bool) []int {
	chosen := map[int]bool{}
	for _, g := range r.guises {
		if passes(g) {
			for _, i := range g.terms {
				chosen[i] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(r.chain), func(i int) bool { return !chosen[i] })
}

// kindOf returns a byte for each guise, which tells whether it allows a series with some labels.
func (r relabelled) kindOf(labels []catalog.Label) string {
	kind := make([]byte, len(r.guises))
	for k, g := range r.guises {
		if g.allows(labels) {
			kind[k] = 1
		}
	}
	return string(kind)
}

// addRelabelled adds each series from the terms that allow its labels. Their holes may hide its samples, and no others' can.
func (w *Worker) addRelabelled(r relabelled, unseen bool) error {
	if err := w.take(r.chain, r.metric); err != nil {
		return err
	}
	kinds := map[string][]int{}
	for range w.eachLane {
		if kind := r.kindOf(w.labels); kinds[kind] == nil {
			kinds[kind] = r.termsWhere(func(g guise) bool { return g.allows(w.labels) })
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		if err := w.addKind(r, kind, kinds[kind]); err != nil {
			return err
		}
	}
	for i := 0; i < len(r.guises) && unseen; i++ {
		if err := w.addUnseenOf(r, r.guises[i]); err != nil {
			return err
		}
	}
	return nil
}

// eachLane yields those of the chain in hand, each with the worker's labels set to its own.
func (w *Worker) eachLane(yield func(lane) bool) {
	for k, t := range w.targets.terms[:len(w.chain)] {
		for i := range t.Lanes {
			if w.describe(lane{k, i}); !yield(lane{k, i}) {
				return
			}
		}
	}
}

func (w *Worker) describe(l lane) {
	t := w.targets.terms[l.term]
	w.fix(w.chain[l.term])
	w.setKey(t.Series(t.Lanes[l.index].Name))
}

func (w *Worker) shareAScrape(a, b lane) bool {
	if a.term != b.term {
		return false
	}
	lanes := w.targets.terms[a.term].Lanes
	for x, y := lanes[a.index].Present, lanes[b.index].Present; len(x) > 0 && len(y) > 0; x = x[1:] {
		if x[0].From > y[0].From {
			x, y = y, x
		}
		if x[0].To > y[0].From {
			return true
		}
	}
	return false
}

// repeatsFixed tells whether a series has a label that its target fixes too. It may then be the same as one without that.
func (w *Worker) repeatsFixed(s scrape.Series) bool {
	for name := range s.Labels() {
		if valueOf(w.targets.fixed, name) != "" {
			return true
		}
	}
	return false
}

// byTime sorts samples.
type byTime struct {
	times  []int64
	values []float64
}

func (s byTime) Len() int           { return len(s.times) }
func (s byTime) Less(i, j int) bool { return s.times[i] < s.times[j] }
func (s byTime) Swap(i, j int) {
	s.times[i], s.times[j], s.values[i], s.values[j] = s.times[j], s.times[i], s.values[j], s.values[i]
}

func (w *Worker) addKind(r relabelled, kind string, terms []int) error {
	if err := w.take(terms, r.metric); err != nil {
		return err
	}
	var joined [][]lane
	var text int64
	places := map[string]int{}
	for l := range w.eachLane {
		if r.kindOf(w.labels) != kind {
			continue
		}
		key := string(appendKey(nil, w.labels, Names{AllBut: true}, Names{}))
		at, known := places[key]
		if !known || slices.ContainsFunc(joined[at], func(other lane) bool { return w.shareAScrape(l, other) }) { // two of one scrape both count
			at, joined, text = len(joined), append(joined, nil), text+RowBytes+int64(len(key))
			if err := w.pay(&w.paidLanes, text); err != nil {
				return err
			}
		}
		places[key], joined[at] = at, append(joined[at], l)
	}
	for _, lanes := range joined {
		w.describe(lanes[0])
		if err := w.addJoined(lanes); err != nil {
			return err
		}
	}
	return nil
}

// addUnseenOf adds the row for the series that the holes of a guise may hide. In a window, the holes of guises that agree with
// it may hide more samples of the same series.
func (w *Worker) addUnseenOf(r relabelled, g guise) error {
	if err := w.take(g.terms, r.metric); err != nil {
		return err
	}
	if w.Function == Samples || w.Function == Level {
		return w.addUnseen(r.metric)
	}
	crowd, err := w.setUnseen()
	if err != nil {
		return err
	}
	most, total := make([]float64, w.Buckets), make([]float64, w.Buckets)
	for i, p := range w.unseen {
		if p.Presence != bounds.Absent || w.Function != LastScrape { // one sample makes no rate, but two guises' may
			most[i], total[i] = crowd(i)
		}
	}
	if slices.Max(most) == 0 {
		return nil
	}
	if err := w.take(r.termsWhere(g.agreesWith), r.metric); err != nil {
		return err
	}
	if _, err := w.setUnseen(); err != nil {
		return err
	}
	for i := range w.unseen {
		if most[i] == 0 {
			w.unseen[i] = bounds.Point{}
		}
	}
	w.fix(g.terms[0])
	w.setUnseenKey(r.metric)
	return w.addCrowds(func(step int) (float64, float64) { return most[step], total[step] })
}
