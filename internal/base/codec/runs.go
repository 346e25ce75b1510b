package codec

import (
	"math"

	"github.com/lacuna-archive/lacuna/model"
)

// AddRun adds a run, which lies within one day, of the table's source with some index.
func (t *Table) AddRun(source int, f *model.Fact) {
	c := &t.clock
	for i, end := f.Before(t.edges[0]), f.Before(t.edges[len(t.edges)-1]); i < end; i += c.n {
		c.n, c.first, c.step, c.kind = min(end-i, chunkLen), f.At(i), max(f.Step, 1), timesEven
		if f.Times != nil {
			c.kind, c.listed = timesListed, f.Times[i:]
		}
		t.addValues(source, f.Values[i:i+c.n])
	}
	c.listed = nil
}

// addValues adds up to chunkLen values of one source, whose times are in t.clock.
func (t *Table) addValues(place int, values []float64) {
	times := &t.clock
	from, to := t.edgeAfter(times.first), t.edgeAfter(times.at(len(values)-1))
	to = max(from, to)
	// The cuts end the buckets from the one before edge from on, as far as those are the table's.
	t.cuts = sized(t.cuts, to-from+1)
	cuts, done := t.cuts, uint8(0)
	times.cut(cuts[:to-from], t.edges[from:to])
	if cuts[to-from] = uint8(len(values)); to == len(t.edges) {
		cuts = cuts[:to-from]
	}
	if from == 0 && len(cuts) > 0 {
		done, cuts, from = cuts[0], cuts[1:], 1
	}
	first, index := done, (from-1)*t.Stride+place
	if t.Stat == Sum {
		done = t.addSums(index, values, done, cuts)
	} else {
		for _, j := range cuts {
			if j > done {
				var time int64
				if t.Stat == Last {
					time = times.at(int(j - 1))
				}
				t.add(index, int64(j-done), reduce(t.Stat, values[done:j]), time)
				done = j
			}
			index += t.Stride
		}
	}
	t.Stored[place] += int64(done - first)
}

// addSums adds the values between cuts to the buckets from an index on, and returns the last cut.
func (t *Table) addSums(index int, values []float64, done uint8, cuts []uint8) uint8 {
	counts, stride := t.Count, t.Stride
	sums := t.Value[:len(counts)]
	for _, j := range cuts {
		j = max(j, done)
		counts[index] += int64(j - done)
		sums[index] += sum(values[done:j])
		done, index = j, index+stride
	}
	return done
}

func sum(values []float64) (v float64) {
	for ; len(values) >= 8; values = values[4:] { // in pairs, so that few additions wait for the last
		v += (values[0] + values[1]) + (values[2] + values[3])
	}
	for _, x := range values {
		v += x
	}
	return v
}

// reduce returns a statistic of one or more values.
func reduce(stat Stat, values []float64) (v float64) {
	switch stat {
	case Sum:
		v = sum(values)
	case Min:
		v, _ = Extremes(values, math.Inf(1), math.Inf(-1))
	case Max:
		_, v = Extremes(values, math.Inf(1), math.Inf(-1))
	case Last:
		v = values[len(values)-1]
	}
	return v
}
