package store

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// Files of format 1 are read source by source, which is several times slower, until a chore has merged
// them into files of format 2. It commits like any merge, so it is as safe under power loss and on a full disk.

// page1 is an open page of format 1.
type page1 struct{ codec.Page1 }

func (g *page1) open(p *part, index int, _ bool) error { return g.Open(p, p.pages[index], p.base()) }
func (g *page1) verify() ([]byte, error)               { return nil, g.Verify() }

func isOld(p *part) bool { return p.format == 1 }

// scanOld is scanPart for format 1.
func scanOld(p *part, ids []model.SourceID, to scanner) (err error) {
	var c cursor
	var runs []model.Fact
	c.reset(p, false)
	for column, id := range ids {
		if err = c.seek(id); err == nil && c.id == id {
			runs, err = c.runs(runs[:0], to.Span())
			for i := range runs {
				to.AddRun(column, &runs[i])
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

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
		for ; i < x.Len() && j < y.Len(); i, j = i+1, j+1 {
			if x.At(i) != y.At(j) || math.Float64bits(x.Values[i]) != math.Float64bits(y.Values[j]) {
				return false
			}
		}
		if i == x.Len() {
			a, i = a[1:], 0
		}
		if j == y.Len() {
			b, j = b[1:], 0
		}
	}
	return len(a) == 0 && len(b) == 0
}
