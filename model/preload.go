package model

import "runtime"

// PreloadBatch is how many timelines [Preload] takes at most.
const PreloadBatch = 64

const cacheLine = 64

// Preload brings into the processor's cache what some timelines hold at the two ends of a window.
// One timeline at a time, each step down a tree waits for memory. Here the waits overlap.
func Preload(timelines []*Timeline, window Span) {
	var room [2][2 * PreloadBatch]*holeTree
	nodes, below, seen := room[0][:0], room[1][:0], int64(0)
	for _, t := range timelines {
		if n := t.closed; n != nil {
			nodes, seen = append(nodes, n), seen+n.from+int64(len(n.children))
		}
	}
	for ; len(nodes) > 0; nodes, below = below, nodes[:0] {
		for _, n := range nodes {
			for i := range n.children {
				seen += n.children[i].from + int64(len(n.children[i].children))
			}
			for i := len(n.packed) - 1; i > -cacheLine && len(n.packed) > 0; i -= cacheLine {
				seen += int64(n.packed[max(i, 0)])
			}
		}
		for _, n := range nodes {
			if n.children != nil {
				first, last := n.childAt(window.From), n.childAt(window.To)
				if below = append(below, &n.children[first]); last != first {
					below = append(below, &n.children[last])
				}
			}
		}
	}
	runtime.KeepAlive(seen)
}
