package catalog

import (
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// From a slice to its postings or its sources are four pointers, and a wide question finds none of them in a cache. So it takes
// each step for several slices before the next step, and the waits for memory overlap.

// slicesAhead is how many slices that is.
const slicesAhead = 32

// prefetch asks memory for what the filter reads of some slices.
func (f filter) prefetch(some []*Slice) {
	for _, slice := range some {
		vector.Memory{}.Prefetch(unsafe.Pointer(slice), int(unsafe.Offsetof(slice.corrected)))
	}
	for i := range f {
		t := &f[i]
		if t.within != nil || t.Name == SiteLabel || t.Name == MachineLabel {
			return // few slices may pass it
		}
		for k := 0; k < len(some) && i == 0; k++ {
			vector.Prefetch(some[k].labelIndex())
		}
		for _, slice := range some {
			const most = 8 // after which the processor goes on by itself
			postings := slice.postings(t.Name)
			vector.Prefetch(postings[:min(len(postings), most)])
		}
	}
}

// prefetchSources asks memory for what selecting a metric reads of some slices.
func prefetchSources(some []sliceTerms, metric uint32) {
	if len(some) == 1 {
		return
	}
	for _, own := range some {
		vector.PrefetchAt(own.slice.byMetric.Load())
	}
	for _, own := range some {
		entries := own.slice.byMetric.Load()
		if entries != nil {
			vector.Prefetch((*entries)[:min(len(*entries), 8)])
		}
	}
	for _, own := range some {
		vector.PrefetchAt(own.slice.metricSources(metric))
	}
	for _, own := range some {
		all := own.slice.metricSources(metric)
		vector.Prefetch(all.sources[:min(len(all.sources), 8)])
	}
}
