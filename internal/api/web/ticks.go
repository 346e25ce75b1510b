package web

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/go-analyze/charts/chartdraw"

	"github.com/lacuna-archive/lacuna/model"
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
	a := &axis{ContinuousRange: chartdraw.ContinuousRange{Min: float64(from), Max: float64(to)}}
	least := (to-from)/int64(most) + 1
	if i := slices.IndexFunc(timeSteps, func(s time.Duration) bool { return s.Milliseconds() >= least }); i >= 0 {
		a.ticks = clockTicks(from, to, timeSteps[i].Milliseconds(), zone)
	} else {
		a.ticks = monthTicks(from, to, int(least/(31*day.Milliseconds()))+1, zone)
	}
	if len(a.ticks) == 0 {
		a.ticks = []chartdraw.Tick{{Value: float64(from), Label: time.UnixMilli(from).In(zone).Format("15:04:05.000")}}
	}
	return a
}

// clockTicks marks each time at which a zone's clocks show or skip a multiple of a step, also if they show it twice.
func clockTicks(from, to, step int64, zone *time.Location) (ticks []chartdraw.Tick) {
	wallAt := func(t int64) int64 {
		_, offset := time.UnixMilli(t).In(zone).Zone()
		return t + 1000*int64(offset)
	}
	for t := from; t <= to; {
		local, wall := time.UnixMilli(t).In(zone), wallAt(t)
		begins := func(unit int64) bool { return wall%unit == 0 || model.Floor(wall, unit) > wallAt(t-1) }
		layout := "15:04"
		if begins(day.Milliseconds()) {
			layout = "2 Jan"
		} else if step < time.Minute.Milliseconds() {
			layout = time.TimeOnly
		}
		if begins(step) {
			ticks = append(ticks, chartdraw.Tick{Value: float64(t), Label: local.Format(layout)})
		}
		next := t + model.Floor(wall, step) + step - wall
		if _, change := local.ZoneBounds(); change.After(local) {
			next = min(next, change.UnixMilli())
		}
		t = next
	}
	return ticks
}

// monthTicks marks the beginnings of months that are at least so many apart.
func monthTicks(from, to int64, months int, zone *time.Location) (ticks []chartdraw.Tick) {
	for 12%months != 0 && months%12 != 0 {
		months++
	}
	year := time.UnixMilli(from).In(zone).Year()
	for first := time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC); ; first = first.AddDate(0, months, 0) {
		if t := wire.Reached(first, zone); t > to {
			return ticks
		} else if t >= from {
			ticks = append(ticks, chartdraw.Tick{Value: float64(t), Label: first.Format("Jan 2006")})
		}
	}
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
