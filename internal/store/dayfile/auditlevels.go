package dayfile

import (
	"cmp"
	"math"
	"slices"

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

// addBetween adds what lies outside a lane's chains, from the stretches of all its readings.
func (a *audit) addBetween(source model.LevelSource, chains []model.Chain, span model.Span) {
	day, s := a.Day(), &a.settling
	add := func(span model.Span, each addition) {
		if !span.Empty() {
			a.slots[(span.From-day)/source.Period].change(&each, 1)
			a.slots[(span.To-day)/source.Period].change(&each, -1)
		}
	}
	a.check("each other", s.findHoles(a.runs, a.numbers.Marks, span) == nil)
	a.check("the holds", source.Bridges(a.entry.Bridge))
	if a.err != nil {
		return
	}
	add(model.Span{From: day, To: span.From}, tailAddition(source.Limits))
	add(model.Span{From: span.To, To: day + model.Day}, tailAddition(source.Limits))
	for i := range s.holes {
		add(s.holes[i].Span().Intersect(span), holeAddition(s.holes[i].Full(source.Period)))
	}
	s.stretches = source.Stretches(s.stretches[:0], a.runs, s.holes, new(model.Amendments), span)
	for i := range s.stretches {
		st := &s.stretches[i]
		for chains[0].To <= st.From {
			chains = chains[1:]
		}
		if st.From < chains[0].From {
			add(st.Span, additionOf(st, source.Limits))
		}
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

func (a *audit) settled() {
	var stored, want [dayHours]Settled
	if !a.ok(a.Settled(&stored)) {
		return
	}
	var now Settled
	hourSlots := len(a.level.Units) / dayHours
	for slot := range a.level.Units {
		for i := range now.Added {
			now.Added[i] = now.Added[i].Add(a.slots[slot].Added[i])
		}
		for i, count := range now.counts() {
			*count += *a.slots[slot].counts()[i]
		}
		level := a.level.At(slot)
		want[slot/hourSlots].pass(&now, 1, level, level, slot%hourSlots == 0)
	}
	for i := range want {
		a.check("the settled hours", stored[i].equal(&want[i]))
	}
	day := dayOf(&want)
	a.entry.Day(&now)
	a.check("the settled day", now.equal(&day))
}

func (s *Settled) equal(o *Settled) bool {
	sums, others := s.sums(), o.sums()
	return slices.EqualFunc(sums[:], others[:], func(a, b *exact.Sum) bool { return equal(*a, *b) }) &&
		s.NoLower == o.NoLower && s.NoUpper == o.NoUpper && s.InHoles == o.InHoles && s.InFullGaps == o.InFullGaps
}
