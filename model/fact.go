// Package model is the arithmetic of incomplete histories: facts, the conflicts between them, the
// holes that they leave, and the bounds that follow. It knows nothing of clocks, files or sockets.
//
// Every time is in Unix milliseconds, and every range includes its beginning but not its end.
package model

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/model/scrape"
)

// SourceID names one metric of one machine. IDs sort by metric, then by machine.
type SourceID uint64

// NewSourceID joins the IDs of a metric and a machine.
func NewSourceID(metric, machine uint32) SourceID { return SourceID(metric)<<32 | SourceID(machine) }

// Metric returns the ID of the source's metric.
func (s SourceID) Metric() uint32 { return uint32(s >> 32) }

// Machine returns the ID of the source's machine.
func (s SourceID) Machine() uint32 { return uint32(s) }

// Kind tells what a fact says.
type Kind uint8

const (
	// Run is consecutively numbered readings.
	Run Kind = iota
	// Mark says that the epoch took exactly Seq readings before Time.
	Mark
	// End says that the source takes nothing at or after Time. It has no epoch. Its Seq is
	// that of an Ending.
	End
)

// Fact is one statement of a source. Its slices are shared, and never changed once it is made.
type Fact struct {
	Source SourceID
	Kind   Kind
	Period int64
	Epoch  int64 // the slot boundary at which the numbering began
	Seq    int64 // the number of a run's first reading, or a mark's count
	Time   int64 // the time of a run's first reading, or the boundary of a mark or end
	Step   int64 // between the readings of a run that has no Times; always positive
	Times  []int64
	Values []float64
	// Scrapes has one for each reading of a target, and is nil for any other source. Values are then their digests.
	Scrapes []scrape.Scrape
}

// Len returns the number of readings.
func (f *Fact) Len() int { return len(f.Values) }

// Weight returns how many plain readings take as much memory as its own.
func (f *Fact) Weight() int { return len(f.Values) + scrape.Burden(f.Scrapes) }

// At returns the time of reading i.
func (f *Fact) At(i int) int64 {
	if f.Times != nil {
		return f.Times[i]
	}
	return f.Time + int64(i)*f.Step
}

// Last returns the time of a run's last reading, or the boundary of a mark or end.
func (f *Fact) Last() int64 {
	if f.Kind != Run {
		return f.Time
	}
	return f.At(f.Len() - 1)
}

// Before returns how many of a run's readings lie before t.
func (f *Fact) Before(t int64) int {
	switch {
	case t <= f.Time:
		return 0
	case t > f.Last():
		return f.Len()
	case f.Times != nil:
		i, _ := slices.BinarySearch(f.Times, t)
		return i
	}
	return int((t - f.Time + f.Step - 1) / f.Step)
}

// Slice returns readings i to j-1 of a run, of which there must be at least one.
func (f *Fact) Slice(i, j int) Fact {
	s := *f
	s.Seq, s.Time, s.Values = f.Seq+int64(i), f.At(i), f.Values[i:j:j]
	if f.Times != nil {
		s.Times = f.Times[i:j:j]
	}
	if f.Scrapes != nil {
		s.Scrapes = f.Scrapes[i:j:j]
	}
	return s
}

// Within returns the readings of a run that lie in a span, if there are any.
func (f *Fact) Within(s Span) (Fact, bool) {
	i, j := f.Before(s.From), f.Before(s.To)
	if i >= j {
		return Fact{}, false
	}
	return f.Slice(i, j), true
}

// Known returns the stretch that a run or mark leaves in no doubt.
func (f *Fact) Known() Known {
	if f.Kind != Run {
		return Known{Epoch: f.Epoch, From: f.Time, To: f.Time, Before: f.Seq}
	}
	return RunKnown(f.Period, f.Epoch, f.Seq, int64(f.Len()), f.Time, f.Last())
}

// Known is a stretch between two anchors in which every reading is accounted for.
type Known struct {
	Epoch    int64
	From, To int64 // slot boundaries
	Before   int64 // readings that the epoch took before From
	Count    int64 // readings in the stretch
}

// RunKnown returns the stretch of n readings numbered from seq, taken from time first to time last.
func RunKnown(period, epoch, seq, n, first, last int64) Known {
	from := Floor(first, period)
	to := from + period
	if last >= to {
		to = Floor(last, period) + period
	}
	return Known{Epoch: epoch, From: from, To: to, Before: seq - 1, Count: n}
}

// Validate tells whether a source could have produced the fact, taken alone. More numbers than
// its epoch has slots is a *Conflict with the epoch's beginning.
func (f *Fact) Validate() error {
	if f.Period < 1 || f.Period > MaxTime {
		return fmt.Errorf("period %d ms is out of range", f.Period)
	}
	if f.Time < 0 || f.Time > MaxTime {
		return fmt.Errorf("time %d is out of range; send Unix milliseconds", f.Time)
	}
	if f.Epoch < 0 || f.Epoch%f.Period != 0 {
		return fmt.Errorf("epoch %d is no slot boundary", f.Epoch)
	}
	switch f.Kind {
	case Run:
		if err := f.validateReadings(); err != nil {
			return err
		}
	case Mark, End:
		if f.Time%f.Period != 0 {
			return fmt.Errorf("%d is no slot boundary; use a multiple of the period, %d ms", f.Time, f.Period)
		}
		if f.Seq < 0 || f.Len() > 0 {
			return errors.New("a mark has a count of 0 or more, and no values")
		}
	default:
		return fmt.Errorf("unknown kind of fact %d", f.Kind)
	}
	if f.Time < f.Epoch {
		return fmt.Errorf("time %d lies before its epoch, %d", f.Time, f.Epoch)
	}
	if k := f.Known(); f.Kind != End && k.Before > (k.From-k.Epoch)/f.Period {
		return tooMany(k.Before, k.Epoch, k.From, f.Period)
	}
	return nil
}

func (f *Fact) validateReadings() error {
	n := f.Len()
	switch {
	case n == 0:
		return errors.New("the run has no values")
	case f.Seq < 1:
		return fmt.Errorf("seq is %d, but readings are numbered from 1", f.Seq)
	case f.Times != nil && (len(f.Times) != n || f.Times[0] != f.Time):
		return fmt.Errorf("the run has %d times for %d values; give one time for each value", len(f.Times), n)
	case f.Times == nil && (f.Step < 1 || n > 1 && f.Step > (MaxTime-f.Time)/int64(n-1)):
		return fmt.Errorf("step %d ms is out of range", f.Step)
	}
	for i, v := range f.Values {
		if !(math.Abs(v) <= math.MaxFloat64) {
			return fmt.Errorf("value %d is %v; send only finite numbers, and leave out a reading that has none", i, v)
		}
	}
	if f.Times == nil && f.Step >= f.Period {
		return nil
	}
	for i, free := 0, int64(0); i < n; i++ {
		t := f.At(i)
		if t > MaxTime {
			return fmt.Errorf("time %d is out of range; send Unix milliseconds", t)
		}
		if t < free {
			return fmt.Errorf("time %d is not in a later slot than the time before it, %d; a source takes at most one reading in each period of %d ms",
				t, f.At(max(i-1, 0)), f.Period)
		}
		free = Floor(t, f.Period) + f.Period
	}
	return nil
}
