package model

// touch reads a byte in each cache line of b, so that the processor fetches them all at once
// and not one by one as a decoder reaches them. The result means nothing.
//
//go:noinline
func touch(b []byte) (sum byte) {
	const line = 64
	for i := len(b) - 1; i > -line && len(b) > 0; i -= line {
		sum += b[max(i, 0)]
	}
	return sum
}

// Prefetcher brings the holes of many timelines into a core's cache together. Each step down a tree
// waits for memory, and side by side those waits overlap.
type Prefetcher struct {
	level, next []*holeTree
	sum         int64
}

// maxPrefetched is the most nodes of one level that are worth fetching ahead.
const maxPrefetched = 1024

// Add adds a timeline to the next Fetch.
func (p *Prefetcher) Add(t *Timeline) {
	if t.closed != nil {
		p.level = append(p.level, t.closed)
	}
}

// Fetch fetches the holes at both ends of a window and, with between, those between them. It
// forgets the timelines.
func (p *Prefetcher) Fetch(w Span, between bool) {
	for _, n := range p.level {
		p.sum += n.from + int64(len(n.children))
	}
	for len(p.level) > 0 {
		for _, n := range p.level {
			p.sum += int64(touch(n.packed))
			for i := range n.children {
				p.sum += n.children[i].from + int64(len(n.children[i].children))
			}
		}
		for _, n := range p.level {
			if n.children == nil {
				continue
			}
			first, last := n.childAt(w.From), n.childAt(w.To)
			for i := first; i <= last; i++ {
				if i == first || i == last || between && len(p.next) < maxPrefetched {
					p.next = append(p.next, &n.children[i])
				}
			}
		}
		clear(p.level)
		p.level, p.next = p.next, p.level[:0]
	}
}
