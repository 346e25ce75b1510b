package totals

import (
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// marks has the narrow level that stands for the infinity of a sum of doubts. No other is near it.
var marks = [doubtSums]int32{unboundedDownSum: math.MinInt32, unboundedTopSum: math.MaxInt32}

// givePeaks gives the cells of a share the floors or the peaks of a narrow curve, which has all its sources.
func (c *curve) givePeaks(share *level.Share) {
	room, least := curveRooms.Get().(*curveRoom), share.Then == model.ThenMin
	unit, power := c.unit(), exact.Power(c.places)
	figure := func(levels []int32) float64 {
		switch peak := vector.Peak(levels, least); peak {
		case math.MinInt32, math.MaxInt32:
			return math.Inf(int(peak))
		default:
			return float64(peak) * unit / power
		}
	}
	begins := max(share.From, share.Start)
	for from := begins; from < share.To; from = model.Floor(from, model.Day) + model.Day {
		day := model.Span{From: from, To: min(model.Floor(from, model.Day)+model.Day, share.To)}
		first := from / c.period
		sure := c.addNarrow(room, c.stintOf(first, int((day.To-1)/c.period-first)+1))
		levels, differs := room.climb(sure)
		for i, end := share.Overlapping(day); i < end; i++ {
			bucket := share.Bucket(i)
			in := bucket.Intersect(day)
			j, k := in.From/c.period-first, (in.To-1)/c.period-first+1
			f := model.Figures{Observed: figure(levels[0][j:k])}
			f.Lower, f.Upper = f.Observed, f.Observed
			if differs[0] || differs[1] {
				f.Lower = figure(levels[1][j:k])
			}
			if differs[0] || differs[2] {
				f.Upper = figure(levels[2][j:k])
			}
			switch so := &share.Cells[i].Figures; {
			case in.From == max(bucket.From, begins):
				*so = f
			case least:
				so.Observed, so.Lower, so.Upper = min(so.Observed, f.Observed), min(so.Lower, f.Lower), min(so.Upper, f.Upper)
			default:
				so.Observed, so.Lower, so.Upper = max(so.Observed, f.Observed), max(so.Lower, f.Lower), max(so.Upper, f.Upper)
			}
		}
		clear(sure)
	}
	curveRooms.Put(room)
	share.KeepFigures()
}

// climb returns the observed level and its bounds, given the sure one and the room's narrow steps, which it leaves 0.
// It tells which of them may differ from the sure one.
func (room *curveRoom) climb(sure []int32) (levels [3][]int32, differs [3]bool) {
	levels = [...][]int32{sure, sure, sure}
	for sum, used := range room.narrow.used {
		if used {
			k := columnOf[sum]
			room.levels[k] = buffers.Sized(room.levels[k], len(sure))
			vector.Climb(room.levels[k], levels[k], room.narrow.lists[sum], marks[sum])
			levels[k], differs[k] = room.levels[k], true
		}
	}
	return levels, differs
}
