package scan

import (
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
)

// denseCost returns the processor time that a level question needs for a slice's share beyond its estimate, because
// sources have more readings than [finestPace] assumes. Their numbers tell, and no file is read.
func (s *scan) denseCost(selected catalog.Selected) (cost time.Duration) {
	if !s.Level {
		return 0
	}
	var fine []catalog.Source
	var coarse *catalog.Stream
	for _, source := range selected.Sources {
		switch {
		case source.Stream == coarse:
		case source.Period >= finestPace || !s.walks(source.Stream):
			coarse = source.Stream
		default:
			fine = append(fine, source)
		}
	}
	if fine == nil {
		return 0
	}
	var f snapshot
	if f.open(s.Shards[selected.Slice.Shard], inStoreOrder(fine), s.Span) != nil {
		return 0 // the scan will meet that error too
	}
	defer f.close()
	for i := range f.sources {
		source := &f.sources[i]
		tail := source.Timeline.Tail()
		known := s.Intersect(model.Span{From: source.Start, To: tail.From})
		readings := float64(max(known.Length(), 0)) * float64(tail.Before) / float64(max(tail.From-tail.Epoch, 1))
		assumed := max(s.slots(source.Stream), 1)
		cost += time.Duration(float64(assumed*readingCost) * max(min(readings, 1e12)/float64(assumed)-1, 0))
	}
	return cost
}
