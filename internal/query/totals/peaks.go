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
	p := peaker{c, curveRooms.Get().(*curveRoom), share.Then == model.ThenMin}
	begins := max(share.From, share.Start)
	for from := begins; from < share.To; from = model.Floor(from, model.Day) + model.Day {
		day := model.Span{From: from, To: min(model.Floor(from, model.Day)+model.Day, share.To)}
		var climbed climbed
		kept := p.hourPeaks(day, &share.Grid)
		if kept == nil {
			climbed = p.climb(day)
		}
		for i, end := share.Overlapping(day); i < end; i++ {
			bucket := share.Bucket(i)
			in := bucket.Intersect(day)
			var f model.Figures
			if kept == nil {
				f = c.figures(p.peaksIn(&climbed, in))
			} else {
				f = p.peaksByHours(kept, in)
			}
			if in.From != max(bucket.From, begins) {
				f = p.further(f, share.Cells[i].Figures)
			}
			share.Cells[i].Figures = f
		}
		clear(climbed.sure)
	}
	curveRooms.Put(p.room)
	share.KeepFigures()
}

// peaker finds the floors of a narrow curve, or else its peaks.
type peaker struct {
	*curve
	room  *curveRoom
	least bool
}

// climbed is the observed level and its bounds in some slots. Its sure level must be cleared before the room is used again.
type climbed struct {
	first   int64 // the slot
	sure    []int32
	levels  [3][]int32
	differs [3]bool
}

// climb returns the levels in some time of one day.
func (p *peaker) climb(span model.Span) (c climbed) {
	c.first = span.From / p.period
	c.sure = p.addNarrow(p.room, p.stintOf(c.first, int((span.To-1)/p.period-c.first)+1))
	c.levels, c.differs = p.room.climb(c.sure)
	return c
}

// peaksIn returns the furthest of each of some levels in a part of their time.
func (p *peaker) peaksIn(c *climbed, span model.Span) (peaks [3]int32) {
	from, to := span.From/p.period-c.first, (span.To-1)/p.period-c.first+1
	for k, levels := range c.levels {
		peaks[k] = peaks[0]
		if k == 0 || c.differs[0] || c.differs[k] {
			peaks[k] = vector.Peak(levels[from:to], p.least)
		}
	}
	return peaks
}

// figures returns what an observed narrow level and its bounds stand for.
func (s scale) figures(levels [3]int32) model.Figures {
	unit, power := s.unit(), exact.Power(s.places)
	figure := func(level int32) float64 {
		if level == math.MinInt32 || level == math.MaxInt32 {
			return math.Inf(int(level))
		}
		return float64(level) * unit / power
	}
	return model.Figures{Observed: figure(levels[0]), Lower: figure(levels[1]), Upper: figure(levels[2])}
}

func (p *peaker) further(a, b model.Figures) model.Figures {
	if p.least {
		return model.Figures{Observed: min(a.Observed, b.Observed), Lower: min(a.Lower, b.Lower), Upper: min(a.Upper, b.Upper)}
	}
	return model.Figures{Observed: max(a.Observed, b.Observed), Lower: max(a.Lower, b.Lower), Upper: max(a.Upper, b.Upper)}
}

// hourPeaks has the floors of a record in each hour, or else its peaks: those of the observed level, and of each bound.
// The first question that needs them leaves them with the record. Peaks do not add up, so they serve only a group of one slice.
type hourPeaks struct {
	scale
	levels [3][dayHours]int32
}

// hourPeaks returns the hourly peaks of the curve's only record in a whole day, or nil if they would not spare a grid most of its slots.
func (p *peaker) hourPeaks(day model.Span, grid *model.Grid) *hourPeaks {
	onHours := grid.From%model.Hour == 0 && grid.Step%model.Hour == 0 && grid.Width%model.Hour == 0
	if len(p.records) != p.days || day.Length() < model.Day || !onHours && grid.Step < model.Day/2 {
		return nil
	}
	i := (day.From - p.origin) / model.Day
	if p.records[i] == nil || p.parts[i] != nil {
		return nil
	}
	place := &p.records[i].peaks
	if p.least {
		place = &p.records[i].floors
	}
	kept := place.Load()
	if kept != nil {
		return kept
	}
	kept = &hourPeaks{scale: p.scale}
	climbed := p.climb(day)
	for h := range int64(dayHours) {
		for k, peak := range p.peaksIn(&climbed, model.Span{From: day.From + h*model.Hour, To: day.From + (h+1)*model.Hour}) {
			kept.levels[k][h] = peak
		}
	}
	clear(climbed.sure)
	place.Store(kept)
	return kept
}

// peaksByHours returns the figures of some time in the day of some hours' peaks. It reads only the slots beside the whole hours.
func (p *peaker) peaksByHours(kept *hourPeaks, span model.Span) model.Figures {
	bySlots := func(span model.Span) model.Figures {
		climbed := p.climb(span)
		defer clear(climbed.sure)
		return p.figures(p.peaksIn(&climbed, span))
	}
	whole := model.Span{From: model.Ceil(span.From, model.Hour), To: model.Floor(span.To, model.Hour)}
	if whole.Empty() {
		return bySlots(span)
	}
	var peaks [3]int32
	for k := range peaks {
		peaks[k] = vector.Peak(kept.levels[k][whole.From%model.Day/model.Hour:][:whole.Length()/model.Hour], p.least)
	}
	f := kept.figures(peaks)
	for _, rest := range [...]model.Span{{From: span.From, To: whole.From}, {From: whole.To, To: span.To}} {
		if !rest.Empty() {
			f = p.further(f, bySlots(rest))
		}
	}
	return f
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
