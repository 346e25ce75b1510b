package store

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// Files of format 1 are scanned cell by cell, until a chore has merged them into files of format 2. It commits
// like any merge, so it is as safe under power loss and on a full disk.

// page1 is an open page of format 1.
type page1 struct{ codec.Page1 }

func (g *page1) open(p *part, index int, _ bool) error { return g.Open(p, p.pages[index], p.base()) }
func (g *page1) verify() ([]byte, error)               { return nil, g.Verify() }

func isOld(p *part) bool { return p.format == 1 }

// oldScan adds the wanted sources of a page of format 1 to a scanner.
type oldScan struct {
	page    codec.Page1
	columns [tile.Lanes]int
	span    model.Span
	scanner
}

var oldScans = sync.Pool{New: func() any { return new(oldScan) }}

// scanOld scans a part of format 1.
func scanOld(p *part, ids []model.SourceID, to scanner) error {
	s := oldScans.Get().(*oldScan)
	defer oldScans.Put(s)
	table, _ := to.(*tile.Table)
	if s.scanner, s.span = to, to.Span(); table != nil {
		s.span = table.BeginOutlines()
	}
	for g := range p.pagesWith(ids) {
		if err := s.page.Open(p, p.pages[g], p.base()); err != nil {
			return err
		}
		var wanted uint64
		column, _ := slices.BinarySearch(ids, p.pages[g].First)
		for ; column < len(ids) && ids[column] <= p.pages[g].Last; column++ {
			if slot := s.page.Seek(ids[column]); slot < s.page.Len() && s.page.Source(slot) == ids[column] {
				wanted, s.columns[slot] = wanted|1<<slot, column
			}
		}
		extremes := table != nil && (table.Stat == tile.Min || table.Stat == tile.Max)
		if err := s.page.Scan(wanted, extremes, s); err != nil {
			return err
		}
	}
	return nil
}

// Span implements [codec.Scanner1].
func (s *oldScan) Span() model.Span { return s.span }

// EdgeAfter implements [codec.Scanner1]. Only a table has buckets, and no outline has an exact sum.
func (s *oldScan) EdgeAfter(time int64) int64 {
	if table, ok := s.scanner.(*tile.Table); ok && table.Stat != tile.Sum {
		return table.EdgeAfter(time)
	}
	return time
}

// AddOutlines implements [codec.Scanner1].
func (s *oldScan) AddOutlines(from int64, outlines []codec.Outline) {
	s.scanner.(*tile.Table).AddOutlines(from, outlines, &s.columns)
}

// AddCell implements [codec.Scanner1].
func (s *oldScan) AddCell(slot int, f *model.Fact) { s.AddRun(s.columns[slot], f) }

// errUnconvertible is a fault in this program, which must not cost the original.
var errUnconvertible = errors.New("a converted file differs from its original, which stays; please report this")

// conversion returns the chore for the newest day that has files of format 1, or nil. Questions want that day most.
func (s *Shard) conversion() *Chore {
	old := slices.DeleteFunc(slices.Clone(s.parts), func(p *part) bool { return !isOld(p) || p.unconvertible })
	if len(old) == 0 {
		return nil
	}
	old = old[slices.IndexFunc(old, func(p *part) bool { return p.day == old[len(old)-1].day }):]
	c, converted := s.newChore(old), draft{day: old[0].day}
	var mismatch error
	c.prepare = func(goOn func() error) (err error) {
		if converted.content, err = merge(old, goOn); err != nil {
			return err
		}
		if err = compare(old, converted, goOn); errors.Is(err, errUnconvertible) {
			mismatch, err = err, nil
		}
		return err
	}
	c.commit = func() error {
		if !s.holdsAll(old) {
			return errOvertaken
		}
		if mismatch != nil {
			for _, p := range old {
				p.unconvertible = true
			}
			return fmt.Errorf("%s: %w", old[0].path, mismatch)
		}
		return s.commit(change{add: []draft{converted}, remove: old})
	}
	return c
}

// OldBytes returns the size of the files that are yet to be converted.
func (s *Shard) OldBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return sizeOf(slices.DeleteFunc(slices.Clone(s.parts), func(p *part) bool { return !isOld(p) }))
}

// HasOldFiles tells whether a day of the snapshot is yet to be converted.
func (r *Reader) HasOldFiles() bool { return slices.ContainsFunc(r.parts, isOld) }

// compare decodes the file that is to replace some others, and checks that it has the same facts, bit for
// bit. Replicas compare only their holes, and all three would make the same mistake.
func compare(old []*part, merged draft, goOn func() error) error {
	parts := old
	if merged.content != nil {
		p, err := merged.open()
		if err != nil {
			return fmt.Errorf("%w: %s", errUnconvertible, err.Error())
		}
		parts = append(slices.Clip(old), p)
	}
	var runs, marks [2][]model.Fact
	return eachSource(parts, func(id model.SourceID, at []*cursor) (err error) {
		if err := goOn(); err != nil {
			return err
		}
		runs[0], runs[1], marks[0], marks[1] = runs[0][:0], runs[1][:0], marks[0][:0], marks[1][:0]
		for _, c := range at {
			side := 1
			if slices.Contains(old, c.part) {
				side = 0
			}
			if runs[side], marks[side], err = c.facts(runs[side], marks[side], model.Always); err != nil && side == 0 {
				return err
			} else if err != nil {
				return fmt.Errorf("%w: %s", errUnconvertible, err.Error())
			}
		}
		sortByTime(runs[0])
		if !sameReadings(runs[0], runs[1]) ||
			!slices.EqualFunc(marksNeededBeside(runs[0], marks[0]), marks[1], sameMark) {
			return fmt.Errorf("%w (source %d)", errUnconvertible, id)
		}
		return nil
	})
}

func sameMark(a, b model.Fact) bool {
	return a.Source == b.Source && a.Kind == b.Kind && a.Period == b.Period &&
		a.Epoch == b.Epoch && a.Seq == b.Seq && a.Time == b.Time
}

// sameReadings compares runs in time order, wherever they are cut.
func sameReadings(a, b []model.Fact) bool {
	for i, j := 0, 0; len(a) > 0 && len(b) > 0; {
		x, y := &a[0], &b[0]
		if x.Period != y.Period || x.Epoch != y.Epoch || x.Seq+int64(i) != y.Seq+int64(j) {
			return false
		}
		n := min(x.Len()-i, y.Len()-j)
		if !sameRuns(x.Slice(i, i+n), y.Slice(j, j+n)) {
			return false
		}
		i, j = i+n, j+n
		if i == x.Len() {
			a, i = a[1:], 0
		}
		if j == y.Len() {
			b, j = b[1:], 0
		}
	}
	return len(a) == 0 && len(b) == 0
}

// sameRuns compares the times and values of runs of one length.
func sameRuns(x, y model.Fact) bool {
	times := x.Len()
	if x.Times == nil && y.Times == nil {
		times = min(times, 2) // the others follow from the step
	}
	for i := range times {
		if x.At(i) != y.At(i) {
			return false
		}
	}
	return slices.EqualFunc(x.Values, y.Values, func(a, b float64) bool {
		return math.Float64bits(a) == math.Float64bits(b)
	})
}
