package store

import (
	"cmp"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/model"
)

// unindexedFacts is how many of a pile's newest facts may be left out of its index.
const unindexedFacts = 32

// pile is facts of one source in the order in which they came. Its runs never overlap, and an index
// finds them by time, however many there are. Nothing in it changes as it grows, so a copy is a snapshot.
type pile struct {
	facts []keptFact
	index *level
}

// level orders the runs among some neighbouring facts. Each is larger than the next newer one.
type level struct {
	older    *level
	from, to int     // the facts that it covers
	runs     []int32 // their places in the pile, by time
}

// end returns how many facts this level and the older ones cover.
func (l *level) end() int {
	if l == nil {
		return 0
	}
	return l.to
}

func (p *pile) add(f *keptFact) {
	p.facts = append(p.facts, *f)
	if len(p.facts)-p.index.end() < unindexedFacts {
		return
	}
	l := &level{older: p.index, from: p.index.end(), to: len(p.facts)}
	for i := l.from; i < l.to; i++ {
		if p.facts[i].fact.Kind == model.Run {
			l.runs = append(l.runs, int32(i))
		}
	}
	slices.SortFunc(l.runs, func(a, b int32) int { return cmp.Compare(p.facts[a].fact.Time, p.facts[b].fact.Time) })
	for o := l.older; o != nil && o.to-o.from <= l.to-l.from; o = l.older {
		l.older, l.from, l.runs = o.older, o.from, p.merge(o.runs, l.runs)
	}
	p.index = l
}

func (p *pile) merge(a, b []int32) []int32 {
	merged := make([]int32, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		if p.facts[b[0]].fact.Time < p.facts[a[0]].fact.Time {
			a, b = b, a
		}
		merged, a = append(merged, a[0]), a[1:]
	}
	return append(append(merged, a...), b...)
}

// eachRun visits, in no order, the runs that reach into a span.
func (p *pile) eachRun(span model.Span, visit func(*model.Fact)) {
	for l := p.index; l != nil; l = l.older {
		i := sort.Search(len(l.runs), func(i int) bool { return p.facts[l.runs[i]].last >= span.From })
		for ; i < len(l.runs) && p.facts[l.runs[i]].fact.Time < span.To; i++ {
			p.facts[l.runs[i]].show(span, visit)
		}
	}
	for i := p.index.end(); i < len(p.facts); i++ {
		if f := &p.facts[i]; f.fact.Kind == model.Run && f.fact.Time < span.To && f.last >= span.From {
			f.show(span, visit)
		}
	}
}
