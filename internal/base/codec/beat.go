package codec

import "github.com/lacuna-archive/lacuna/model"

// Beat cuts time into rows: row i begins at i × width - lead. A lane has at most one reading in each.
// The zero beat stands for none, so that the lane's readings are loose.
type Beat struct{ Width, Lead int64 }

// RowOf returns the row that has a time.
func (b Beat) RowOf(time int64) int64 { return (time + b.Lead) / b.Width }

// StartOf returns the time at which a row begins.
func (b Beat) StartOf(row int64) int64 { return row*b.Width - b.Lead }

// UsualStep estimates the time between readings, from the longest run.
func UsualStep(runs []model.Fact, count int, period int64) int64 {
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

// ChooseBeat returns rows that a source's runs fill well, if there are any.
func ChooseBeat(runs []model.Fact, count int, period, step int64, like Beat) Beat {
	for _, b := range Beats(period, step, like) {
		if b.Width <= model.Day && b.Fits(runs, count) {
			return b
		}
	}
	return Beat{}
}

// Beats returns the rows that may suit a source. Its slots are the first
// choice. A source that declares a finer period than it needs gets rows as wide as its step, like
// those of its neighbour if it can, and shifted by half if its readings jitter across their edges.
func Beats(period, step int64, like Beat) [3]Beat {
	const second = 1000
	width := step
	switch {
	case 50*max(like.Width-step, step-like.Width) <= step:
		width = like.Width
	case step >= 5*second && period < second:
		width = model.Floor(step+second/2, second)
	}
	return [...]Beat{{period, 0}, {width, 0}, {width, width / 2}}
}

// Fits tells whether no two readings share a row, and few follow an empty one. Each such break costs two changes.
func (b Beat) Fits(runs []model.Fact, count int) bool {
	breaks, free := 0, int64(0) // where the row after the last reading's begins
	for i := range runs {
		f, n := &runs[i], runs[i].Len()
		if f.Times == nil && f.Step == b.Width {
			n = 1
		}
		for j := range n {
			switch t := f.At(j); {
			case t < free:
				return false
			case t >= free+b.Width || free == 0:
				if breaks++; breaks > 2+count/4 {
					return false
				}
				free = b.StartOf(b.RowOf(t))
			}
			free += b.Width
		}
		free += int64(f.Len()-n) * b.Width
	}
	return true
}
