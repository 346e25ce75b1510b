package recount

import (
	"cmp"
	"container/heap"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// eachStep visits, in order, the parts of a span in which no level changes. It handles a term only when that comes
// and when it goes, so its work does not grow with the number of terms that are present.
func (c *Cell) eachStep(span model.Span, visit func(all *term, length int64)) {
	coming := slices.SortedFunc(maps.Keys(c.terms), compare)
	going := slices.SortedFunc(slices.Values(coming), func(a, b model.Span) int { return cmp.Compare(a.To, b.To) })
	var all term
	best := ranking{least: c.Across == model.AcrossMin}
	for at := span.From; at < span.To; {
		for ; len(coming) > 0 && coming[0].From <= at; coming = coming[1:] {
			if t := c.terms[coming[0]]; c.picks() {
				heap.Push(&best, candidate{t.extreme, coming[0].To})
			} else {
				c.join(&all, t)
			}
		}
		for ; len(going) > 0 && going[0].To <= at; going = going[1:] {
			if t := c.terms[going[0]]; !c.picks() {
				all.count -= t.count
				all.sum.Subtract(&t.sum)
			}
		}
		if c.picks() {
			all = best.at(at)
		}
		end := span.To
		if len(coming) > 0 {
			end = min(end, coming[0].From)
		}
		if len(going) > 0 {
			end = min(end, going[0].To)
		}
		visit(&all, end-at)
		at = end
	}
}

// candidate is a level, and when it ends.
type candidate struct {
	value float64
	until int64
}

// ranking is a heap of levels, with the least or the greatest on top.
type ranking struct {
	least bool
	list  []candidate
}

// at returns the top level of those that last beyond a time, which must not go back.
func (r *ranking) at(t int64) term {
	for len(r.list) > 0 && r.list[0].until <= t {
		heap.Pop(r)
	}
	if len(r.list) == 0 {
		return term{}
	}
	return term{count: 1, extreme: r.list[0].value}
}

func (r *ranking) Len() int      { return len(r.list) }
func (r *ranking) Swap(i, j int) { r.list[i], r.list[j] = r.list[j], r.list[i] }
func (r *ranking) Push(c any)    { r.list = append(r.list, c.(candidate)) }

func (r *ranking) Less(i, j int) bool {
	if r.least {
		i, j = j, i
	}
	return r.list[i].value > r.list[j].value
}

func (r *ranking) Pop() any {
	r.list = r.list[:len(r.list)-1]
	return nil
}
