package model

import (
	"fmt"
	"math"
)

// Conflict is the error for two facts that no source could both have produced.
type Conflict struct{ Reason string }

func (c *Conflict) Error() string {
	return c.Reason + "; a source that has lost its counter must begin a new epoch"
}

func conflictf(format string, args ...any) error { return &Conflict{fmt.Sprintf(format, args...)} }

func overlap(epoch, at int64) error {
	return conflictf("epoch %d, at %d, would overlap another epoch", epoch, at)
}

func tooMany(n, from, to, period int64) error {
	return conflictf("more numbers than slots: %d readings would have to lie in the %d slots from %d to %d",
		n, (to-from)/period, from, to)
}

// Readings gives a timeline the readings that lie between its holes.
type Readings interface {
	// Count returns the number of readings in a span.
	Count(Span) (int64, error)
	// Runs returns the readings in a span, in time order.
	Runs(Span) ([]Fact, error)
}

// Check compares a valid fact with all that the timeline was given. It tells whether the fact says
// anything new, or returns a *Conflict, or an error of stored.
func (t *Timeline) Check(f *Fact, stored Readings) (news bool, err error) {
	if f.Kind == End {
		if last := t.Tail().From; last > f.Ending().End() {
			return false, conflictf("the source has facts up to %d, after the end at %d", last, f.Time)
		}
		return f.Ending().Supersedes(t.ending), nil
	}
	if end := t.End(); end != Forever && f.Known().To > end {
		return false, &Conflict{ReasonEnded}
	}
	if t.ContinuedBy(f) {
		return true, nil
	}
	var room [3]Hole
	if f.Kind == Mark {
		h, inside := t.locateMark(f)
		if !inside {
			return false, checkCount(f, h, stored)
		}
		left, err := h.split(room[:0], f.Known(), f.Period)
		return err == nil && (len(left) != 1 || left[0] != h), err
	}
	for i := 0; i < f.Len(); {
		h, j, inside := t.locate(f, i)
		piece := f.Slice(i, j)
		if inside {
			news = true
			_, err = h.split(room[:0], piece.Known(), f.Period)
		} else {
			err = checkSame(piece, stored)
		}
		if err != nil {
			return false, err
		}
		i = j
	}
	return news, nil
}

// checkCount checks a mark that lies among stored readings, before the hole next.
func checkCount(mark *Fact, next Hole, stored Readings) error {
	if next.Epoch != mark.Epoch {
		return overlap(mark.Epoch, mark.Time)
	}
	since, err := stored.Count(Span{mark.Time, next.From})
	if n := next.Before - since; err == nil && n != mark.Seq {
		return conflictf("the epoch took %d readings before %d, not %d", n, mark.Time, mark.Seq)
	}
	return err
}

// checkSame checks that a run which lies outside every hole is stored already.
func checkSame(f Fact, stored Readings) error {
	span := Span{Floor(f.Time, f.Period), Floor(f.Last(), f.Period) + f.Period}
	if most := 64*int64(f.Len()) + 4096; span.Length()/f.Period > most { // what is stored there may be far more than the run
		n, err := stored.Count(span)
		if err != nil {
			return err
		}
		if n > most {
			return conflictf("the run has %d readings from time %d to %d, but %d are saved there", f.Len(), f.Time, f.Last(), n)
		}
	}
	runs, err := stored.Runs(span)
	if err != nil {
		return err
	}
	i := 0
	for _, r := range runs {
		for j := 0; j < r.Len() && i < f.Len(); i, j = i+1, j+1 {
			if r.Epoch != f.Epoch || r.Seq+int64(j) != f.Seq+int64(i) || r.At(j) != f.At(i) ||
				math.Float64bits(r.Values[j]) != math.Float64bits(f.Values[i]) {
				return conflictf("reading %d of epoch %d (time %d, value %v) differs from the saved reading %d of epoch %d (time %d, value %v)",
					f.Seq+int64(i), f.Epoch, f.At(i), f.Values[i], r.Seq+int64(j), r.Epoch, r.At(j), r.Values[j])
			}
		}
	}
	if i < f.Len() {
		return conflictf("reading %d has time %d, but saved facts show that no reading was taken then", f.Seq+int64(i), f.At(i))
	}
	return nil
}

// Rivals tells whether two valid facts conflict. Facts of different sources never do.
func Rivals(a, b *Fact) bool {
	if a.Source != b.Source {
		return false
	}
	if a.Kind != End && b.Kind != End {
		x, y := a.Known(), b.Known()
		if y.Epoch < x.Epoch || y.Epoch == x.Epoch && y.From < x.From {
			x, y = y, x
		}
		if x.Epoch != y.Epoch {
			return x.To > y.Epoch
		}
		if between := y.Before - x.Before - x.Count; x.To <= y.From {
			return between < 0 || between > (y.From-x.To)/a.Period
		}
	}
	var t Timeline
	t.Add(a, func(Fact, Span) {})
	_, err := t.Check(b, only{*a})
	return err != nil
}

// only is the readings of one fact.
type only struct{ f Fact }

func (o only) Count(s Span) (int64, error) {
	r, _ := o.f.Within(s)
	return int64(r.Len()), nil
}

func (o only) Runs(s Span) ([]Fact, error) {
	r, _ := o.f.Within(s)
	return []Fact{r}, nil
}
