package dayfile

import (
	"cmp"
	"math"
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// addChains adds a lane's chains to the level. Each of its runs is one.
func (a *audit) addChains() {
	day, period := a.Day(), a.entry.Period
	cut := cutter{runs: a.runs}
	for hour := range a.hourly {
		from, to := cut.until(day + int64(hour+1)*model.Hour)
		a.hourly[hour] += int64(to - from)
	}
	for i := range a.runs {
		run := &a.runs[i]
		first, last, standing := (run.Time-day)/period, (run.Last()-day)/period, run.Values
		a.check("the times", first >= 0 && first <= last && last < model.Day/period)
		if a.err != nil {
			return
		}
		if int(last-first) != run.Len()-1 {
			a.standing = a.standing[:0]
			for j, value := range run.Values[:run.Len()-1] {
				for until := min((run.At(j+1)-day)/period, last) - first; int64(len(a.standing)) < until; {
					a.standing = append(a.standing, value)
				}
			}
			a.standing = append(a.standing, run.Values[run.Len()-1])
			standing = a.standing
		}
		a.addLevels(int(first), standing)
	}
}

// addLevels adds values to the slots from some on. Those of rows are short decimals, whose digits add up quickly.
func (a *audit) addLevels(first int, values []float64) {
	if a.entry.Kind != Rows {
		a.level.AddEach(first, values)
		return
	}
	if power := exact.Power(a.head.Places); power > 1 {
		a.standing = buffers.Sized(a.standing, len(values))
		for i, value := range values {
			a.standing[i] = math.RoundToEven(value * power)
		}
		values = a.standing
	}
	a.level.AddUnits(first, values, a.head.Places)
}

type laneSet = [MaxLanes / 64]uint64

// addPresence notes the rows of a lane's readings.
func (a *audit) addPresence(lane int) {
	for i := range a.runs {
		rows := a.present[(a.runs[i].Time-a.head.Start)/a.head.Width:][:a.runs[i].Len()]
		for r := range rows {
			rows[r][lane/64] |= 1 << (lane % 64)
		}
	}
}

func (a *audit) presence() {
	p, err := a.Presence()
	a.check("the rows of the presence", !a.ok(err) || p.Grid == a.head.Grid)
	if a.err != nil {
		return
	}
	var earliest, latest [MaxLanes]int32
	p.Phases(&earliest, &latest)
	for lane := range a.head.Lanes {
		page := &a.head.Pages[lane/PageLanes]
		a.check("the phases", earliest[lane] == laneOf(page.Phase, lane) && latest[lane]-earliest[lane] == laneOf(page.Reach, lane))
	}
	var readings int64
	var now laneSet
	for k := range p.Chunks {
		before, present, flips := p.Chunk(k)
		a.check("a chunk of the presence", before == readings && present == now)
		for r, want := range a.present[k*ChunkRows : min((k+1)*ChunkRows, len(a.present))] {
			for ; len(flips) > 0 && int(le.Uint16(flips)/flipRow) == r; flips = flips[2:] {
				word, bit := &now[flips[0]/64], flips[0]%64
				*word ^= 1 << bit
				a.check("a flip", *word>>bit&1 == uint64(flips[1]&1))
			}
			a.check("the flips", now == want)
			for _, word := range want {
				readings += int64(bits.OnesCount64(word))
			}
		}
		a.check("the number of flips", len(flips) == 0)
	}
}

func (a *audit) totals() {
	n := len(a.level.Units)
	var hours [dayHours]Hour
	var stored vector.Sums
	stored.Reset(make([]float64, n))
	slots, areas := make([]int, n+1), make([]exact.Sum, n+1)
	for i := range slots {
		slots[i] = i
	}
	if !a.ok(cmp.Or(a.Hours(&hours), a.AddLevels(&stored, 0), a.AreasBefore(areas, slots))) {
		return
	}
	var before exact.Sum
	for i, hour := range &hours {
		var area exact.Sum
		for slot := i * n / dayHours; slot < (i+1)*n/dayHours; slot++ {
			level := a.level.At(slot)
			a.check("the totals", equal(stored.At(slot), level) && equal(areas[slot], before))
			area, before = area.Add(level), before.Add(level)
		}
		a.check("the hours", hour.Readings == a.hourly[i] && equal(hour.Area, area))
	}
	a.check("the day's area", equal(areas[n], before) && equal(a.entry.Area(), before))
}
