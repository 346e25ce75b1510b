package store

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// Most questions are about the last week, and nearly all about the last three months.
	wholeDays, figureDays = 8, 100
	// figuresShare is about how many times larger a part is than its heads and totals.
	figuresShare = 6
	// So many parts are read at once, and so many bytes of each. More would hold up the syncs of the log.
	partsAhead, bytesAhead = 4, 1 << 20
	// A reader that goes slowly rests for so many times as long as it has read.
	restAhead = 7
)

// ReadAhead fills the file cache with what questions want most, until it has met so many bytes or ctx ends. Any replica
// is asked about the last days, and a shard's home about all. What is in the cache already costs next to nothing.
// It calls ready when only what a stand-in needs is left. Nobody waits for that, so it goes slowly while the node is busy.
// It leaves any trouble for the questions and the scrub to find.
func ReadAhead(ctx context.Context, homes, others []*Shard, now, most int64, ready func(), busy func() bool) (bytes int64) {
	recent := partsBetween(slices.Concat(homes, others), day(now)-wholeDays, day(now))
	atHome := partsBetween(homes, day(now)-figureDays, day(now)-wholeDays)
	away := partsBetween(others, day(now)-figureDays, day(now)-wholeDays)
	defer release(slices.Concat(recent, atHome, away))
	var met atomic.Int64
	goOn := func(bytes int64) bool { return ctx.Err() == nil && met.Add(bytes) <= most }
	var readers errgroup.Group
	readers.SetLimit(partsAhead)
	read := func(parts []*part, want func(*aheadReader)) {
		for _, p := range parts {
			readers.Go(func() error {
				if file, err := p.open(); err == nil {
					r := aheadReader{part: file, goOn: goOn}
					want(&r)
					r.wait()
				}
				return nil
			})
		}
	}
	read(recent, (*aheadReader).wantAll)
	whole := fitWhole(atHome, most-plainSizeOf(recent))
	read(atHome[:whole], (*aheadReader).wantAll)
	read(atHome[whole:], (*aheadReader).wantFigures)
	ready()
	read(away, func(r *aheadReader) {
		began := time.Now()
		r.wantFigures()
		r.wait()
		if busy() {
			_ = sleep.For(ctx, restAhead*time.Since(began)) // goOn sees the end
		}
	})
	_ = readers.Wait() // they return no error
	return min(met.Load(), most)
}

// fitWhole returns how many of the first parts fit into some room whole, beside the figures of the others.
func fitWhole(parts []*part, room int64) int {
	room -= plainSizeOf(parts) / figuresShare
	for i, p := range parts {
		room -= p.plainSize() - p.plainSize()/figuresShare
		if room < 0 {
			return i
		}
	}
	return len(parts)
}

// plainSize leaves out the samples of targets, which are not read ahead: few of their metrics are ever asked for.
func (p *part) plainSize() int64 {
	if file := p.opened.Load(); file != nil {
		return file.plainSize()
	}
	return p.size
}

func (p *openPart) plainSize() int64 {
	if p.annex == nil {
		return p.size
	}
	return p.size - p.groups.Annex().Size
}

func plainSizeOf(parts []*part) (bytes int64) {
	for _, p := range parts {
		bytes += p.plainSize()
	}
	return bytes
}

// partsBetween retains and returns the parts after one day and up to another, the newest day first.
func partsBetween(shards []*Shard, after, last int64) (parts []*part) {
	for _, s := range shards {
		s.mu.RLock()
		from, to := overlapping(s.parts, model.Span{From: (after + 1) * model.Day, To: (last + 1) * model.Day})
		retain(s.parts[from:to])
		parts = append(parts, s.parts[from:to]...)
		s.mu.RUnlock()
	}
	slices.SortStableFunc(parts, func(a, b *part) int { return cmp.Compare(b.day, a.day) })
	return parts
}

// aheadReader asks the disk for several pieces of a part at a time.
type aheadReader struct {
	part         *openPart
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

// wantAll also reads the contents, or the first questions would, and often several of them at once.
func (r *aheadReader) wantAll() {
	if r.part.annex == nil {
		r.part.file.Load(r.goOn)
	} else {
		r.want(0, r.part.plainSize())
	}
	if r.part.groups == nil || !r.goOn(0) {
		return
	}
	for _, metric := range r.part.groups.Metrics() {
		_, _ = r.part.groups.Contents(metric)
	}
}

func (r *aheadReader) wantFigures() {
	file := r.part.groups
	if file == nil {
		return
	}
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
