package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// A target is a source whose values are the digests of its scrapes. Package series has their samples, always in the
// same place as the digests: in the head, or in the annex of the same part.

// stored returns where the scrapes of source i in a span may be. It lasts until the next call.
func (r *Reader) stored(i int, span model.Span) (series.Stored, error) {
	r.annexes = r.annexes[:0]
	if span.Empty() {
		return series.Stored{}, nil
	}
	from, to := overlapping(r.parts, span)
	for k, p := range r.parts[from:to] {
		if p.opened.Load() == nil {
			r.openOld(r.parts[from+k:to], r.ids[i].Metric())
		}
		file, err := p.open()
		if err != nil {
			return series.Stored{}, r.shard.note(err)
		}
		if file.annex != nil {
			r.annexes = append(r.annexes, file.annex)
		}
	}
	return series.Stored{ID: r.sources[i].id, Files: r.annexes, Head: r.sources[i].scrapes}, nil
}

// Samples opens s, as [series.Samples.Open] does, for source i in a span. It may be read until the reader is closed.
func (r *Reader) Samples(s *series.Samples, i int, span model.Span, want func(name int32) bool) error {
	span = r.shown(i, span).Intersect(r.span)
	s.Watcher = watcher{r.shard}
	stored, err := r.stored(i, span)
	if err != nil {
		return err
	}
	return s.Open(stored, span, want)
}

// List is [series.Samples.List] for source i.
func (r *Reader) List(s *series.Samples, i int, span model.Span, visit func(name int32) error) error {
	span = r.shown(i, span).Intersect(r.span)
	stored, err := r.stored(i, span)
	if err != nil {
		return err
	}
	return r.shard.note(s.List(stored, span, visit))
}

// Has is [series.Samples.Has] for source i.
func (r *Reader) Has(s *series.Samples, i int, span model.Span) (bool, error) {
	span = r.shown(i, span).Intersect(r.span)
	stored, err := r.stored(i, span)
	if err != nil {
		return false, err
	}
	has, err := s.Has(stored, span)
	return has, r.shard.note(err)
}

// Sift is [series.Sieve.Sift] for source i. The visitor may use the reader.
func (r *Reader) Sift(s *series.Sieve, i int, span model.Span, visit func(metric string) error) error {
	span = r.shown(i, span).Intersect(r.span)
	stored, err := r.stored(i, span)
	if err != nil {
		return err
	}
	return r.shard.note(s.Sift(stored, span, r.shard.options.Room, visit))
}

// FoldSamples is [series.Samples.Fold] for source i.
func (r *Reader) FoldSamples(s *series.Samples, i int, g *model.Grid, stat series.Stats, want func(name int32) bool) (*series.Folded, error) {
	span := r.shown(i, g.Span).Intersect(r.span)
	s.Watcher = watcher{r.shard}
	stored, err := r.stored(i, span)
	if err != nil {
		return nil, err
	}
	return s.Fold(stored, span, g, stat, want)
}

// FoldLevels is [series.Samples.FoldLevels] for the scrapes of source i in a span.
func (r *Reader) FoldLevels(
	s *series.Samples, i int, span model.Span, g *model.Grid, how *series.Standing, want func(name int32) bool,
) (*series.Folded, error) {
	span = r.shown(i, span).Intersect(r.span)
	s.Watcher = watcher{r.shard}
	stored, err := r.stored(i, span)
	if err != nil {
		return nil, err
	}
	return s.FoldLevels(stored, span, g, how, want)
}

// Levels is [series.Samples.AddLevels] for the sources from i on, which have some classes, and are at most
// tile.MaxColumns. It also gives up if any has hidden scrapes in that day.
func (r *Reader) Levels(
	s *series.Samples, i int, classes []int32, span model.Span, period, hold int64, to series.Destination,
) (ok bool, _ error) {
	j := i + len(classes)
	if err := r.beginBatch(i, j); err != nil || r.hiding(i, j, span.Whole(model.Day)) != (tile.Set{}) {
		return false, err
	}
	stored, err := r.stored(i, span)
	if err != nil {
		return false, err
	}
	batch := series.Batch{IDs: r.ids[i:j], Classes: classes, Files: stored.Files, Span: span, Period: period, Hold: hold, To: to}
	if r.batch.headDays.mayHave(day(span.From)) {
		batch.Head = func(k int) *series.Head { return r.sources[i+k].scrapes }
	}
	s.Watcher = watcher{r.shard}
	return s.AddLevels(&batch)
}

type watcher struct{ shard *Shard }

func (w watcher) Failed(err error) { _ = w.shard.note(err) }

var scrapeReaders = sync.Pool{New: func() any { return new(series.Scrapes) }}

// openingEnd returns the end of as many days of a span as can be opened together, for a source whose files are open.
func (r *Reader) openingEnd(i int, span model.Span) int64 {
	const most = 8 << 20
	from, to := overlapping(r.parts, span)
	var bytes int64
	for _, p := range r.parts[from:to] {
		if file := p.opened.Load(); file != nil && file.annex != nil {
			bytes += file.annex.OpeningBytes(r.sources[i].id)
		}
		if bytes > most {
			return p.end()
		}
	}
	return model.Forever
}

// openScrapes turns r.scrapes to source i in a span, up to the time that it returns, and tells whether it has any.
func (r *Reader) openScrapes(i int, span model.Span, memory series.Memory) (found bool, until int64, _ error) {
	until, span = span.To, r.shown(i, span)
	stored, err := r.stored(i, span)
	if len(stored.Files) == 0 && stored.Head == nil {
		return false, until, err
	}
	if end := r.openingEnd(i, span); end < span.To {
		return r.openScrapes(i, model.Span{From: span.From, To: end}, memory)
	}
	if r.scrapes == nil {
		r.scrapes = scrapeReaders.Get().(*series.Scrapes)
	}
	err = r.scrapes.Open(stored, span, memory)
	return err == nil && len(r.scrapes.Times()) > 0, until, r.shard.note(err)
}

func (r *Reader) closeScrapes() {
	clear(r.annexes[:cap(r.annexes)])
	if r.scrapes != nil {
		r.scrapes.Close()
		scrapeReaders.Put(r.scrapes)
		r.scrapes = nil
	}
}

// AddMetrics adds to a set the wanted metrics of which source i has a sample in a span. It reads no values, and passes over the
// metrics that the set has.
func (r *Reader) AddMetrics(metrics map[string]bool, wants func(metric string) bool, i int, span model.Span, memory series.Memory) error {
	for span = span.Intersect(r.span); !span.Empty(); {
		found, until, err := r.openScrapes(i, span, memory)
		if found {
			err = r.shard.note(r.scrapes.AddMetrics(metrics, wants))
		}
		if err != nil {
			return err
		}
		span.From = until
	}
	return nil
}

// FirstRuns is Runs up to the time that it returns. For a target, that comes before the span's end once its scrapes
// come to about some [scrape.Burden], and after at least one.
func (r *Reader) FirstRuns(i int, span model.Span, burden int, memory series.Memory) (_ []model.Fact, until int64, _ error) {
	var scrapes []scrape.Scrape
	found, until, err := r.openScrapes(i, span, memory)
	if span.To = until; found {
		scrapes, until, err = r.scrapes.First(burden)
		span.To = min(span.To, until)
		r.scrapes.Release()
	}
	if err != nil {
		return nil, 0, r.shard.note(err)
	}
	runs, err := r.BareRuns(i, span)
	if err == nil && found {
		err = attach(runs, scrapes)
	}
	return runs, span.To, err
}

// Runs returns the readings of source i in a span, in time order, and for a target with their scrapes. No run crosses
// midnight, and one may follow on from the one before. They stay valid after Close, and must not be changed.
func (r *Reader) Runs(i int, span model.Span) (runs []model.Fact, _ error) {
	for !span.Empty() {
		some, until, err := r.FirstRuns(i, span, math.MaxInt, nil)
		if err != nil || runs == nil && until == span.To {
			return some, err
		}
		runs, span.From = append(runs, some...), until
	}
	return runs, nil
}

// errMismatch is a fault in this program, since the checksums hold.
var errMismatch = errors.New("a stored scrape does not match its digest; please report this")

// attach gives runs their scrapes.
func attach(runs []model.Fact, scrapes []scrape.Scrape) error {
	for i := range runs {
		f := &runs[i]
		for j, digest := range f.Values {
			if j >= len(scrapes) || scrapes[j].Digest() != digest {
				return fmt.Errorf("%w (source %d, time %d)", errMismatch, f.Source, f.At(j))
			}
		}
		f.Scrapes, scrapes = slices.Clip(scrapes[:f.Len()]), scrapes[f.Len():]
	}
	return nil
}

// wholeFacts gives the facts that walking cursors yield their scrapes.
type wholeFacts struct {
	scrapes series.Scrapes
	memory  series.Memory
}

// each visits a fact, or else its pieces, if its scrapes are too many to read at once.
func (w *wholeFacts) each(from cursors, f *model.Fact, visit func(model.Fact)) error {
	files, err := from.annexes()
	if err != nil {
		return err
	}
	stored := series.Stored{ID: f.Source, Files: files}
	if f.Kind != model.Run || len(stored.Files) == 0 {
		visit(*f)
		return nil
	}
	for at := 0; at < f.Len(); {
		if err := w.scrapes.Open(stored, model.Span{From: f.At(at), To: f.Last() + 1}, w.memory); err != nil {
			return err
		}
		if at == 0 && len(w.scrapes.Times()) == 0 {
			visit(*f)
			return nil
		}
		if len(w.scrapes.Times()) != f.Len()-at {
			return fmt.Errorf("%w (source %d, time %d)", errMismatch, f.Source, f.At(at))
		}
		scrapes, _, err := w.scrapes.First(denseReadings)
		if err != nil {
			return err
		}
		piece := []model.Fact{f.Slice(at, at+len(scrapes))}
		if err := attach(piece, scrapes); err != nil {
			return err
		}
		visit(piece[0])
		at += len(scrapes)
	}
	return nil
}

func (all cursors) annexes() (files []*series.File, _ error) {
	for _, c := range all {
		file, err := c.part.open()
		if err != nil {
			return nil, err
		}
		if file.annex != nil {
			files = append(files, file.annex)
		}
	}
	return files, nil
}
