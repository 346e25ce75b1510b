package web

import (
	"math"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/go-analyze/charts/chartdraw"

	"github.com/lacuna-archive/lacuna/wire"
)

// axis is a range with ticks at round values. The library's own ticks divide a range evenly,
// which labels it with figures such as 17.33 and 10:47.
type axis struct {
	chartdraw.ContinuousRange
	ticks []chartdraw.Tick
}

func (a *axis) GetTicks(chartdraw.ValueFormatter) []chartdraw.Tick { return a.ticks }

const day = 24 * time.Hour

var timeSteps = []time.Duration{
	time.Second, 5 * time.Second, 15 * time.Second, 30 * time.Second,
	time.Minute, 2 * time.Minute, 5 * time.Minute, 10 * time.Minute, 15 * time.Minute, 30 * time.Minute,
	time.Hour, 2 * time.Hour, 3 * time.Hour, 6 * time.Hour, 12 * time.Hour, day, 2 * day, 7 * day, 14 * day,
}

// timeAxis spans [from, to] with no more than most intervals between ticks, at round times of a zone.
func timeAxis(from, to int64, most int, zone *time.Location) *axis {
	least := (to-from)/int64(most) + 1
	step := (least/day.Milliseconds() + 1) * day.Milliseconds()
	for _, s := range timeSteps {
		if s.Milliseconds() >= least {
			step = s.Milliseconds()
			break
		}
	}
	a := &axis{ContinuousRange: chartdraw.ContinuousRange{Min: float64(from), Max: float64(to)}}
	// Ticks step through what the zone's clocks show, written as if in UTC, so that they stay round when those change.
	_, offset := time.UnixMilli(from).In(zone).Zone()
	for wall := (from + 1000*int64(offset)) / step * step; ; wall += step {
		t := wire.Reached(time.UnixMilli(wall).UTC(), zone)
		if t > to {
			break
		}
		if t < from || len(a.ticks) > 0 && float64(t) <= a.ticks[len(a.ticks)-1].Value {
			continue
		}
		layout := "15:04"
		switch {
		case step >= 30*day.Milliseconds():
			layout = time.DateOnly
		case wall%day.Milliseconds() == 0:
			layout = "2 Jan"
		case step < time.Minute.Milliseconds():
			layout = time.TimeOnly
		}
		a.ticks = append(a.ticks, chartdraw.Tick{Value: float64(t), Label: time.UnixMilli(t).In(zone).Format(layout)})
	}
	if len(a.ticks) == 0 {
		a.ticks = []chartdraw.Tick{{Value: float64(from), Label: time.UnixMilli(from).In(zone).Format("15:04:05.000")}}
	}
	return a
}

// valueAxis spans zero and [lo, hi], with room to spare, in about the given number of intervals.
func valueAxis(lo, hi float64, intervals int) *axis {
	const largest, smallest = 1e300, 1e-300 // keeps the arithmetic below finite
	lo, hi = max(min(lo, 0), -largest)*1.05, min(max(hi, 0), largest)*1.05
	if hi-lo < smallest {
		lo, hi = 0, 1
	}
	least := (hi - lo) / float64(intervals)
	decade := math.Pow(10, math.Floor(math.Log10(least)))
	step := 10 * decade
	for _, m := range []float64{5, 2, 1} {
		if m*decade >= least {
			step = m * decade
		}
	}
	first, last := math.Floor(lo/step), math.Ceil(hi/step)
	a := &axis{ContinuousRange: chartdraw.ContinuousRange{Min: first * step, Max: last * step}}
	for i := first; i <= last; i++ {
		a.ticks = append(a.ticks, chartdraw.Tick{Value: i * step, Label: valueLabel(i * step)})
	}
	return a
}

// valueLabel writes a tick's value in a few characters.
func valueLabel(v float64) string {
	switch size := math.Abs(v); {
	case size >= 1e4 && size < 1e24:
		scaled, prefix := humanize.ComputeSI(v)
		return strconv.FormatFloat(scaled, 'g', 4, 64) + prefix
	case size == 0:
		return "0"
	default:
		return strconv.FormatFloat(v, 'g', 4, 64)
	}
}
