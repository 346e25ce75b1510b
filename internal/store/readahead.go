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
	restAhead = 15
)

// ReadAhead fills the file cache with what questions want most. Any replica is asked about the last days, and a shard's home about
// all. What is in the cache already costs next to nothing. It leaves any trouble for the questions and the scrub to find.
type ReadAhead struct {
	Homes, Others []*Shard
	Now           int64
	// Most is how many bytes it may meet.
	Most int64
	// Totalled is called once the homes' running totals have been read, and Ready when only what a stand-in needs is left.
	Totalled, Ready func()
	// Asked tells whether the node is answering questions already. It then goes slowly, since they read what they need.
	Asked func() bool
}

// Run returns how many bytes it has met by its end, or by that of ctx.
func (a ReadAhead) Run(ctx context.Context) (bytes int64) {
	today := day(a.Now)
	recent := partsBetween(slices.Concat(a.Homes, a.Others), today-wholeDays, today)
	atHome := partsBetween(a.Homes, today-figureDays, today-wholeDays)
	away := partsBetween(a.Others, today-figureDays, today-wholeDays)
	defer release(slices.Concat(recent, atHome, away))
	var met atomic.Int64
	goOn := func(bytes int64) bool { return ctx.Err() == nil && met.Add(bytes) <= a.Most }
	var readers errgroup.Group
	readers.SetLimit(partsAhead)
	begin := func(asked func() bool, read func()) {
		readers.Go(func() error {
			began := time.Now()
			read()
			if asked() {
				_ = sleep.For(ctx, restAhead*time.Since(began)) // goOn sees the end
			}
			return nil
		})
	}
	read := func(parts []*part, want func(*aheadReader)) {
		for _, p := range parts {
			begin(a.Asked, func() {
				file, err := p.open()
				if err == nil {
					r := aheadReader{part: file, goOn: goOn}
					want(&r)
					r.wait()
				}
			})
		}
	}
	ownTotals, ownBytes := totalsOf(a.Homes, today)
	otherTotals, otherBytes := totalsOf(a.Others, today)
	for _, load := range ownTotals {
		begin(func() bool { return false }, func() { load(goOn) })
	}
	_ = readers.Wait() // they return no error
	a.Totalled()
	read(recent, (*aheadReader).wantAll)
	whole := fitWhole(atHome, a.Most-ownBytes-otherBytes-plainSizeOf(recent))
	read(atHome[:whole], (*aheadReader).wantAll)
	read(atHome[whole:], (*aheadReader).wantFigures)
	a.Ready()
	for _, load := range otherTotals {
		begin(a.Asked, func() { load(goOn) })
	}
	read(away, (*aheadReader).wantFigures)
	_ = readers.Wait()
	return min(met.Load(), a.Most)
}

// totalsOf returns a function that loads each of some shards' files of running totals, the newest days first, and their size.
// Each must be called.
func totalsOf(shards []*Shard, today int64) (loads []func(goOn func(int64) bool), bytes int64) {
	for first := model.Floor(today, DerivedDays); first+DerivedDays > today-figureDays; first -= DerivedDays {
		for _, s := range shards {
			file, err := s.fs.Open(s.pathOf(derivedName(first)))
			if err != nil {
				continue
			}
			size, _ := file.Size()
			bytes, loads = bytes+size, append(loads, func(goOn func(int64) bool) {
				file.Load(goOn)
				_ = file.Close() // it was only read
			})
		}
	}
	return loads, bytes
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
