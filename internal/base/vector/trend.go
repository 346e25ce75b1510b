package vector

import "math"

// Trend follows the heights of each lane through some rows. A height of 0 is no reading.
type Trend struct {
	// FirstRow and LastRow are the numbers of those with the first and the last of the readings.
	Count, FirstRow, LastRow, First, Last, Least, Greatest Row
	// Falls and Rises count the steps from a reading to the next, and Fallen adds up the heights before the falls.
	Falls, Rises, Fallen Row
}

// Reset empties the trend.
func (t *Trend) Reset() {
	*t = Trend{}
	for lane := range t.Least {
		t.Least[lane] = math.MaxInt32
	}
}

// Follow goes on through one row or more, given the number of the first.
func (t *Trend) Follow(rows []Row, number int) {
	if accelerated {
		trendKernel(t, &rows[0], len(rows), number)
		return
	}
	for r := range rows {
		for lane, height := range &rows[r] {
			if height > 0 {
				t.take(lane, int32(number+r), height)
			}
		}
	}
}

func (t *Trend) take(lane int, row, height int32) {
	switch last := t.Last[lane]; {
	case last == 0:
		t.FirstRow[lane], t.First[lane] = row, height
	case last > height:
		t.Falls[lane], t.Fallen[lane] = t.Falls[lane]+1, t.Fallen[lane]+last
	case last < height:
		t.Rises[lane]++
	}
	t.Count[lane], t.LastRow[lane], t.Last[lane] = t.Count[lane]+1, row, height
	t.Least[lane], t.Greatest[lane] = min(t.Least[lane], height), max(t.Greatest[lane], height)
}
