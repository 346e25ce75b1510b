package tile

import (
	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// A run's buckets are added in one loop if it has at least manyBuckets, and those have at most shortBucket readings on average.
const manyBuckets, shortBucket = 4, 16

// addEvenRun is AddRun for a reading in each slot, all at one offset.
func (t *Table) addEvenRun(column int, f *model.Fact) {
	bucket, borders := t.cutEvenRun(column, f)
	at, buckets := bucket*t.Stride+column, len(borders)-1
	if buckets >= manyBuckets && borders[buckets]-borders[0] <= buckets*shortBucket && t.addShortBuckets(at, f.Values, borders) {
		return
	}
	for i := range buckets {
		from, to := borders[i], borders[i+1]
		if from < to {
			t.addValues(at+i*t.Stride, f.Values[from:to], f.Time+int64(to-1)*t.Period)
		}
	}
}

// cutEvenRun enters the readings that lie in the slots of edges. It returns the first bucket that the run may reach.
// That bucket has the readings from borders[0] to borders[1]-1, and so on.
func (t *Table) cutEvenRun(column int, f *model.Fact) (bucket int, borders []int) {
	first, phase, n := f.Time/t.Period, int32(f.Time%t.Period), int64(f.Len())
	word, bit := column/Lanes%len(Set{}), uint64(1)<<(column%Lanes)
	bucket, borders = t.bucketOf(first*t.Period), t.borders[:0]
	if bucket >= 0 {
		borders = append(borders, 0)
	}
	cuts := t.Cut[min(bucket+1, len(t.Cut)):]
	for e := range cuts {
		cut := &cuts[e]
		to := cut.Slot - first
		if to >= n {
			borders = append(borders, int(n))
			break
		}
		switch {
		case cut.Offset == 0:
		case phase < cut.Offset:
			cut.Early[word], to = cut.Early[word]|bit, to+1
		default:
			cut.Late[word] |= bit
		}
		borders = append(borders, int(to))
	}
	t.borders = borders
	return max(bucket, 0), borders
}

// addShortBuckets adds the values between some borders to the buckets from some index on, or else adds nothing and returns false.
func (t *Table) addShortBuckets(at int, values []float64, borders []int) bool {
	switch t.Stat {
	case Last:
		return false
	case Sum:
		if !t.addShortSums(at, values, borders) {
			return false
		}
	case Min, Max:
		t.addShortExtremes(at, values, borders)
	}
	counts, stride, from := t.Count, t.Stride, borders[0]
	for _, to := range borders[1:] {
		counts[at] += float64(to - from)
		at, from = at+stride, to
	}
	return true
}

// addShortSums fails unless all the values are whole units, and floats can add them.
func (t *Table) addShortSums(at int, values []float64, borders []int) bool {
	first, places := borders[0], t.Sums.Places()
	values = values[first:borders[len(borders)-1]]
	t.units = buffers.Sized(t.units, len(values)+1)
	running := t.units
	if len(values) == 0 || !t.Sums.Plain() || vector.ScaleAll(running[1:], values, exact.Power(places)) < len(values) {
		return false
	}
	least, greatest := vector.Bounds(running[1:])
	_, ok := t.Sums.Room(float64(max(-least, greatest))*float64(len(values)), places)
	if !ok {
		return false
	}
	running[0] = 0
	vector.Accumulate(running, 0, false)
	sums, stride, before := t.Sums.Units, t.Stride, int64(0)
	for _, to := range borders[1:] {
		total := running[to-first]
		sums[at] += float64(total - before)
		at, before = at+stride, total
	}
	return true
}

func (t *Table) addShortExtremes(at int, values []float64, borders []int) {
	// The greatest of some values is the negative of the least of their negatives.
	extremes, stride, from, sign := t.Value, t.Stride, borders[0], 1.0
	if t.Stat == Max {
		sign = -1
	}
	for _, to := range borders[1:] {
		least := sign * extremes[at]
		for _, v := range values[from:to] {
			least = min(least, sign*v)
		}
		extremes[at] = sign * least
		at, from = at+stride, to
	}
}
