package recount

import (
	"cmp"
	"container/heap"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// steps goes through a cell's levels in order. It handles a term only when that comes and when it goes, so its work
// does not grow with the number of terms that are present.
type steps struct {
	*Cell
	coming, going []*term
	all           term
	best          ranking
}

func (c *Cell) steps() *steps {
	c.endIdle()
	s := &steps{Cell: c, best: ranking{least: c.Across == model.AcrossMin}}
	s.coming = slices.SortedFunc(maps.Values(c.terms), func(a, b *term) int { return compare(a.key, b.key) })
	s.going = slices.SortedFunc(slices.Values(s.coming), func(a, b *term) int { return cmp.Compare(a.key.To, b.key.To) })
	return s
}

// each visits the parts of a span in which no level changes. Spans must come in order.
func (s *steps) each(span model.Span, visit func(all *term, length int64)) {
	for at := span.From; at < span.To; {
		for ; len(s.coming) > 0 && s.coming[0].key.From <= at; s.coming = s.coming[1:] {
			if t := s.coming[0]; s.picks() {
				heap.Push(&s.best, candidate{t.extreme, t.key.To})
			} else {
				s.join(&s.all, t)
			}
		}
		for ; len(s.going) > 0 && s.going[0].key.To <= at; s.going = s.going[1:] {
			if t := s.going[0]; !s.picks() {
				s.all.count -= t.count
				s.all.sum.Subtract(&t.sum)
			}
		}
		if s.picks() {
			s.all = s.best.at(at)
		}
		end := span.To
		if len(s.coming) > 0 {
			end = min(end, s.coming[0].key.From)
		}
		if len(s.going) > 0 {
			end = min(end, s.going[0].key.To)
		}
		visit(&s.all, end-at)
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
