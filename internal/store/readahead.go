package store

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
)

const (
	// Most questions are about the last week, and nearly all about the last three months.
	wholeDays, figureDays = 8, 100
	// So many parts are read at once, and so many bytes of each. More would hold up the syncs of the log.
	partsAhead, bytesAhead = 4, 1 << 20
)

// ReadAhead brings into the file cache what questions want most of some shards: their last days whole, and the heads
// and totals of earlier ones. It goes from the newest day back, until it has met so many bytes or ctx ends. What is in
// the cache already costs next to nothing. It leaves any trouble for the questions and the scrub to find.
func ReadAhead(ctx context.Context, shards []*Shard, now, most int64) (bytes int64) {
	var parts []*part
	for _, s := range shards {
		s.mu.RLock()
		retain(s.parts)
		parts = append(parts, s.parts...)
		s.mu.RUnlock()
	}
	defer release(parts)
	slices.SortStableFunc(parts, func(a, b *part) int { return cmp.Compare(b.day, a.day) })
	var met atomic.Int64
	var readers errgroup.Group
	readers.SetLimit(partsAhead)
	for _, p := range parts {
		age := day(now) - p.day
		if age >= figureDays {
			break
		}
		readers.Go(func() error {
			r := aheadReader{part: p, goOn: func(bytes int64) bool { return ctx.Err() == nil && met.Add(bytes) <= most }}
			if age < wholeDays {
				r.want(0, p.size)
			} else if p.groups != nil {
				r.wantFigures(p.groups)
			}
			r.wait()
			return nil
		})
	}
	_ = readers.Wait() // they return no error
	return min(met.Load(), most)
}

// aheadReader asks the disk for several pieces of a part at a time.
type aheadReader struct {
	part         *part
	goOn         func(bytes int64) bool
	awaited, end int64 // the bytes that it has not waited for, and where the last of them end
}

func (r *aheadReader) want(offset, size int64) {
	for n := int64(0); size > 0; offset, size = offset+n, size-n {
		n = min(size, bytesAhead)
		if !r.goOn(n) {
			return
		}
		r.part.file.Expect(offset, n)
		r.awaited, r.end = r.awaited+n, offset+n
		if r.awaited >= bytesAhead {
			r.wait()
		}
	}
}

func (r *aheadReader) wait() {
	if r.awaited > 0 {
		_, _ = r.part.ReadAt(make([]byte, 1), r.end-1)
	}
	r.awaited = 0
}

func (r *aheadReader) wantFigures(file *dayfile.File) {
	for _, metric := range file.Metrics() {
		r.want(file.Heads(metric))
	}
	for _, metric := range file.Metrics() {
		if !r.goOn(0) {
			return
		}
		entries, _ := file.Contents(metric)
		for k := range entries {
			r.want(entries[k].Levels())
		}
	}
}
