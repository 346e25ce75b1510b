package model

import "unsafe"

// Memory asks the processor for some bytes, and does not wait for them.
type Memory interface {
	Prefetch(at unsafe.Pointer, bytes int)
}

func prefetch[M Memory, T any](s []T) {
	if len(s) > 0 {
		var memory M
		memory.Prefetch(unsafe.Pointer(&s[0]), len(s)*int(unsafe.Sizeof(s[0])))
	}
}

// Prefetcher brings the holes of many timelines into a core's cache together. Each step down a tree
// waits for memory, and side by side those waits overlap.
type Prefetcher[M Memory] struct{ level, next []forest }

// maxPrefetched is the most nodes of one level that are worth fetching ahead. A search goes backwards, and mostly ends among the lastTrees.
const maxPrefetched, lastTrees = 1024, 3

// Add adds a timeline to the next Fetch or FetchIrregular.
func (p *Prefetcher[M]) Add(t *Timeline) { p.add(t.closed) }

func (p *Prefetcher[M]) add(f forest) {
	if len(p.next) < maxPrefetched {
		p.next = append(p.next, f)
		prefetch[M](f[max(len(f)-lastTrees, 0):])
	}
}

// Fetch fetches what Counts looks at for a window or, with all, every hole in it. It forgets the timelines.
func (p *Prefetcher[M]) Fetch(w Span, all bool) {
	p.descend(w, func(f forest, i int) {
		if n := &f[i]; all || n.from < w.From || n.to > w.To {
			p.inside(n, w)
		}
	})
}

// FetchIrregular fetches what Irregular looks at for a window, and the gaps beside what it finds, and perhaps what Counts
// does. It forgets the timelines.
func (p *Prefetcher[M]) FetchIrregular(w Span, counts bool) {
	p.descend(w, func(f forest, i int) {
		n := &f[i]
		if n.since > max(n.from, w.From) || counts && (n.from < w.From || n.to > w.To) {
			p.inside(n, w)
			return
		}
		if n.Gaps != nil && n.from > w.From {
			p.inside(n, Span{n.from, n.from})
		}
		if n.Gaps != nil && n.to < w.To && i < len(f)-1 {
			p.inside(n, Span{n.to, n.to})
		}
	})
}

// descend visits the trees in a window, level by level.
func (p *Prefetcher[M]) descend(w Span, visit func(f forest, i int)) {
	for len(p.next) > 0 {
		p.level, p.next = p.next, p.level[:0]
		for _, f := range p.level {
			for i := len(f) - 1; i >= 0 && f[i].to > w.From; i-- {
				if f[i].from < w.To {
					visit(f, i)
				}
			}
		}
		clear(p.level)
	}
}

// inside fetches what a node has of a span.
func (p *Prefetcher[M]) inside(n *holeTree, s Span) {
	const off = 20 // by which most guesses miss, with a step of the search
	switch {
	case n.Gaps != nil:
		prefetch[M](n.Gaps[max(n.guess(s.From)-off, 0):min(n.guess(s.To)+off, len(n.Gaps))])
	case n.children != nil:
		p.add(n.children)
	default:
		prefetch[M](n.packed)
	}
}
