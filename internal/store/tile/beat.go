package tile

import "github.com/lacuna-archive/lacuna/model"

// beat cuts time into rows: row i begins at i × width - lead. A lane has at most one reading in each.
// The zero beat stands for none, so that the lane's readings are loose.
type beat struct{ width, lead int64 }

func (b beat) rowOf(time int64) int64  { return (time + b.lead) / b.width }
func (b beat) startOf(row int64) int64 { return row*b.width - b.lead }

// usualStep estimates the time between readings, from the longest run.
func usualStep(runs []model.Fact, count int, period int64) int64 {
	longest := new(model.Fact)
	for i := range runs {
		if runs[i].Len() > longest.Len() {
			longest = &runs[i]
		}
	}
	switch n := int64(longest.Len()); {
	case n > 1 && longest.Times == nil:
		return longest.Step
	case n > 1:
		return max(((longest.Last()-longest.Time)/(n-1)+period/2)/period, 1) * period
	case count > 1:
		return max((runs[count-1].Time-runs[0].Time)/int64(count-1)/period, 1) * period
	}
	return period
}

// chooseBeat returns rows that a source's runs fill well, if there are any. Its slots are the first
// choice. A source that declares a finer period than it needs gets rows as wide as its step, like
// those of its neighbour if it can, and shifted by half if its readings jitter across their edges.
func chooseBeat(runs []model.Fact, count int, period, step int64, like beat) beat {
	const second = 1000
	width := step
	switch {
	case 50*max(like.width-step, step-like.width) <= step:
		width = like.width
	case step >= 5*second && period < second:
		width = model.Floor(step+second/2, second)
	}
	for _, b := range [...]beat{{period, 0}, {width, 0}, {width, width / 2}} {
		if b.width <= model.Day && b.fits(runs, count) {
			return b
		}
	}
	return beat{}
}

// fits tells whether no two readings share a row, and few follow an empty one. Each such break costs two changes.
func (b beat) fits(runs []model.Fact, count int) bool {
	breaks, free := 0, int64(0) // where the row after the last reading's begins
	for i := range runs {
		f, n := &runs[i], runs[i].Len()
		if f.Times == nil && f.Step == b.width {
			n = 1
		}
		for j := range n {
			switch t := f.At(j); {
			case t < free:
				return false
			case t >= free+b.width || free == 0:
				if breaks++; breaks > 2+count/4 {
					return false
				}
				free = b.startOf(b.rowOf(t))
			}
			free += b.width
		}
		free += int64(f.Len()-n) * b.width
	}
	return true
}
