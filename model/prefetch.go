package model

// Prefetch reads a byte in each cache line of b, so that the processor fetches them all at once
// and not one by one as a decoder reaches them. The result means nothing.
//
//go:noinline
func Prefetch(b []byte) (sum byte) {
	const line = 64
	for i := 0; i < len(b); i += line {
		sum += b[i]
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

// Fetch fetches the holes that touch a window, and forgets the timelines.
func (p *Prefetcher) Fetch(w Span) {
	for len(p.level) > 0 {
		for _, n := range p.level {
			p.sum += n.from + int64(len(n.children))
		}
		for _, n := range p.level {
			p.sum += int64(Prefetch(n.packed))
			for i := range n.children {
				p.sum += n.children[i].to
			}
		}
		for _, n := range p.level {
			for i := range n.children {
				if c := &n.children[i]; c.to > w.From && c.from < w.To && len(p.next) < maxPrefetched {
					p.next = append(p.next, c)
				}
			}
		}
		clear(p.level)
		p.level, p.next = p.next, p.level[:0]
	}
}
