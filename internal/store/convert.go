package store

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
)

// errUnconvertible is a fault in this program, which must not cost the original.
var errUnconvertible = errors.New("a converted file differs from its original, which stays; please report this")

// conversion writes a day's parts of older formats as one of the present format. It commits like any merge, so it is
// as safe under power loss and on a full disk.
type conversion struct {
	*rewrite
	mismatch error
}

// oldParts returns those that are yet to be converted.
func (s *Shard) oldParts() (old []*part) {
	format := s.format()
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, p := range s.parts {
		if p.format < format {
			old = append(old, p)
		}
	}
	return old
}

// OldBytes returns the size of the files that are yet to be converted.
func (s *Shard) OldBytes() int64 { return sizeOf(s.oldParts()) }

// Growth returns about how much larger files of so many bytes become by their conversion.
func Growth(oldBytes int64) int64 { return oldBytes / 3 }

// conversion returns the chore for the newest day that has older files, or nil. Questions want that day most.
func (s *Shard) conversion() *Chore {
	old := slices.DeleteFunc(s.oldParts(), func(p *part) bool { return p.unconvertible })
	if len(old) == 0 {
		return nil
	}
	old = old[slices.IndexFunc(old, func(p *part) bool { return p.day == old[len(old)-1].day }):]
	if s.options.MayConvert != nil && !s.options.MayConvert(sizeOf(old)) {
		return nil
	}
	rewrite, c := s.beginRewrite(old)
	if rewrite != nil {
		v := &conversion{rewrite: rewrite}
		c.prepare, c.commit = v.prepare, v.commit
	}
	return c
}

func (v *conversion) prepare(goOn func() error) error {
	content, err := v.write(goOn)
	if err != nil {
		return err
	}
	v.result, err = v.shard.openPart(v.partName)
	if err = inResult(err); err == nil {
		err = content.compare(v.result, goOn)
	}
	if errors.Is(err, errUnconvertible) {
		v.mismatch, err = err, nil
	}
	return err
}

func (v *conversion) commit() error {
	if v.mismatch == nil || !v.shard.holdsAll(v.old) {
		return v.replace()
	}
	for _, p := range v.old {
		p.unconvertible = true
	}
	return fmt.Errorf("%s: %w", v.old[0].path(), v.mismatch)
}

func differsIn(id model.SourceID) error { return fmt.Errorf("%w (source %d)", errUnconvertible, id) }

// inResult judges an error of reading the new file, which is no damage to the shard.
func inResult(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ErrUnreadable):
		return fmt.Errorf("reading back a new file: %s", err.Error())
	}
	return fmt.Errorf("%w: %s", errUnconvertible, err.Error())
}

// compare checks that the part which was written has the same facts, bit for bit, and the figures that follow from
// them. Replicas compare only their holes, and all three would make the same mistake.
func (c *content) compare(written *part, goOn func() error) error {
	ids, err := sourcesIn([]*part{written})
	if err != nil {
		return inResult(err)
	}
	for _, id := range ids {
		if _, found := slices.BinarySearch(c.ids, id); !found {
			return differsIn(id)
		}
	}
	result := walk([]*part{written})
	for places := range c.cohorts() {
		for _, i := range places {
			if err := c.compareSource(i, result); err != nil {
				return err
			}
		}
		result.rest()
	}
	file, err := written.open()
	if err != nil || file.groups == nil {
		return inResult(err)
	}
	return eachGroup(file.groups, func(g *dayfile.Group) error { return cmp.Or(goOn(), g.Audit()) },
		func(err error) error { return cmp.Or(goOn(), inResult(err)) })
}

func (c *content) compareSource(i int, result cursors) error {
	want, err := c.facts(i)
	if err != nil {
		return err
	}
	got, err := result.joined(c.ids[i])
	if err != nil {
		return inResult(err)
	}
	if (want.dense == nil) != (got.dense == nil) || !slices.EqualFunc(want.marks, got.marks, sameMark) {
		return differsIn(c.ids[i])
	}
	for window := range want.windows(c.day) {
		wantRuns, err := want.in(window)
		if err != nil {
			return err
		}
		gotRuns, err := got.in(window)
		if err != nil {
			return inResult(err)
		}
		if !sameReadings(wantRuns, gotRuns) {
			return differsIn(c.ids[i])
		}
	}
	return nil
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
