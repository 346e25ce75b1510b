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
type Prefetcher[M Memory] struct{ level, next []*holeTree }

// maxPrefetched is the most nodes of one level that are worth fetching ahead.
const maxPrefetched = 1024

// Add adds a timeline to the next Fetch or FetchIrregular.
func (p *Prefetcher[M]) Add(t *Timeline) {
	if t.closed != nil {
		p.level = append(p.level, t.closed)
		prefetch[M](unsafe.Slice(t.closed, 1))
	}
}

// Fetch fetches the holes at both ends of a window and, with between, those between them. It
// forgets the timelines.
func (p *Prefetcher[M]) Fetch(w Span, between bool) {
	p.descend(w, func(n *holeTree) bool { return n.to > w.From }, func(n, child *holeTree) bool {
		return between || child.from <= w.From || child == &n.children[0] ||
			w.To < n.to && child == &n.children[n.childAt(w.To)]
	})
}

// FetchIrregular fetches what Irregular looks at for a window. It forgets the timelines.
func (p *Prefetcher[M]) FetchIrregular(w Span) {
	p.descend(w,
		func(n *holeTree) bool { return n.since > max(n.from, w.From) },
		func(_, _ *holeTree) bool { return true })
}

// descend fetches the insides of the nodes that are wanted, and goes on to those of their children in a window
// that are chosen.
func (p *Prefetcher[M]) descend(w Span, wanted func(n *holeTree) bool, chosen func(n, child *holeTree) bool) {
	for len(p.level) > 0 {
		for i, n := range p.level {
			switch {
			case !wanted(n):
				p.level[i] = nil
			case n.children == nil:
				p.level[i] = nil
				prefetch[M](n.packed)
			default: // a search goes backwards, and children are mostly alike in length
				prefetch[M](n.children[n.guessChild(w.From):])
			}
		}
		for _, n := range p.level {
			if n == nil {
				continue
			}
			for i, last := n.childAt(w.From), n.childAt(w.To); i <= last && len(p.next) < maxPrefetched; i++ {
				if chosen(n, &n.children[i]) {
					p.next = append(p.next, &n.children[i])
				}
			}
		}
		clear(p.level)
		p.level, p.next = p.next, p.level[:0]
	}
}

// guessChild returns about the child that has a time, or an earlier one, without a look at them. A timeline's first
// hole begins in 1970, so it goes by the time since the first child ended.
func (n *holeTree) guessChild(t int64) int {
	later := float64(max(n.to-t, 0)) / float64(n.to-n.firstTo+1) * float64(len(n.children)-1)
	return max(len(n.children)-2-int(min(later, fanout)), 0)
}
