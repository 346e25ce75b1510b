package main

import (
	"fmt"
	"math"
	"slices"
)

// This file checks the rules for bounds on every world of three slots and three series. A state of knowledge leads to a world by
// steps: a hole becomes a scrape or a pause, and a value that is not finite becomes a number. Bounds must contain the result of
// every world that a state leads to, narrow at each step that can be observed, and meet in a world.

const (
	absent, notFinite = -100, -101
	hole, pause       = 0, 1 // the first two options of a slot
	noLimit           = 1e6
)

type limits struct {
	min, max, total float64
	series          int
}

// reading says how a sentence of the rules is taken, where it can be taken in two ways.
type reading struct {
	name                                                       string
	scrapeIsGap, oneSampleEach, lastOfTarget, capOver, keepCap bool
}

type universe struct {
	values    []float64
	limits    [2]limits
	owner     [3]int // each slot's target
	brokenMin bool

	reading
	options [3][][3]float64
}

type state [3]int

type source struct {
	lower, upper float64
	certain      bool
}

// bounds has a lower above its upper where there is certainly no result.
type bounds struct{ lower, upper float64 }

var noResult = bounds{math.Inf(1), math.Inf(-1)}

func (b bounds) within(o bounds) bool { return b.lower >= o.lower-1e-6 && b.upper <= o.upper+1e-6 }

type asked struct {
	over, across string // no over is a level in the last slot, with a hold of two
	group        []int
}

func (u *universe) list() {
	for slot := range u.options {
		l, all := u.limits[u.owner[slot]], append([]float64{absent, notFinite}, u.values...)
		u.options[slot] = make([][3]float64, 2)
		for i := range len(all) * len(all) * len(all) {
			scrape, n, total, ok := [3]float64{all[i%len(all)], all[i/len(all)%len(all)], all[i/len(all)/len(all)]}, 0, 0.0, true
			for _, v := range scrape {
				if v == notFinite {
					v = max(l.min, u.values[0])
				}
				if v != absent {
					n, total, ok = n+1, total+v, ok && v >= l.min && v <= l.max
				}
			}
			if ok && n <= l.series && total <= l.total {
				u.options[slot] = append(u.options[slot], scrape)
			}
		}
	}
}

// believed returns the limits on which bounds rest.
func (u *universe) believed(target int) limits {
	l := u.limits[target]
	if u.brokenMin {
		if l.min = -noLimit; !u.keepCap {
			l.total = noLimit
		}
	}
	l.max = min(l.max, l.total)
	return l
}

// reduce is the model's table for one source, with values that are known only to lie within the limits.
func reduce(over string, lows, highs []float64, missing int, holeFollows bool, l limits) source {
	s, k, least := source{certain: len(lows) > 0}, float64(missing), 0.0
	if !s.certain {
		least = 1
	}
	n, low, high := float64(len(lows)), sum(lows), sum(highs)
	wideLows, wideHighs := lows, highs
	if missing > 0 {
		wideLows, wideHighs = append(slices.Clone(lows), l.min), append(slices.Clone(highs), l.max)
	}
	switch over {
	case "avg":
		s.lower, s.upper = (low+k*l.min)/(n+k), (high+k*l.max)/(n+k)
	case "sum":
		s.lower, s.upper = low+min(least*l.min, k*l.min), high+max(least*l.max, k*l.max)
	case "count":
		s.lower, s.upper = n+least, n+k
	case "min":
		s.lower, s.upper = slices.Min(wideLows), slices.Min(wideHighs)
	case "max":
		s.lower, s.upper = slices.Max(wideLows), slices.Max(wideHighs)
	default:
		if s.lower, s.upper = l.min, l.max; s.certain && !holeFollows {
			s.lower, s.upper = lows[len(lows)-1], highs[len(highs)-1]
		}
	}
	return s
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

// sourcesOf gives a target's sources by the rules.
func (u *universe) sourcesOf(s state, target int, q asked) (all []source) {
	l := u.believed(target)
	var slots []int
	for slot := range s {
		if u.owner[slot] == target {
			slots = append(slots, slot)
		}
	}
	if q.over == "" { // only the scrape that stands, or the hole that could hide it
		slots = slices.DeleteFunc(slots[max(0, len(slots)-2):], func(slot int) bool { return s[slot] == pause })
		slots = slots[max(0, len(slots)-1):]
	}
	missing, lastHole, lastScrape := 0, -1, -1
	for _, slot := range slots {
		unknown := s[slot] > pause && slices.ContainsFunc(q.group, func(i int) bool { return u.options[slot][s[slot]][i] == notFinite })
		if s[slot] == hole || unknown && u.scrapeIsGap {
			missing, lastHole = missing+1, slot
		}
		if s[slot] > pause {
			lastScrape = slot
		}
	}
	for _, series := range q.group {
		var lows, highs []float64
		last := -1
		for _, slot := range slots {
			switch v := u.options[slot][s[slot]][series]; {
			case s[slot] <= pause || v == absent || u.scrapeIsGap && (v == notFinite || q.over == "" && missing > 0):
			case v == notFinite:
				lows, highs, last = append(lows, l.min), append(highs, l.max), slot
			default:
				lows, highs, last = append(lows, v), append(highs, v), slot
			}
		}
		if len(lows) > 0 && u.lastOfTarget {
			last = lastScrape
		}
		if len(lows) > 0 {
			all = append(all, reduce(q.over, lows, highs, missing, lastHole > last, l))
		}
	}
	each := missing
	if u.oneSampleEach {
		each = 1
	}
	for range missing * l.series {
		all = append(all, reduce(q.over, nil, nil, each, true, l))
	}
	return all
}

func (u *universe) bounds(s state, q asked) bounds {
	var all []source
	var total bounds
	for target := range u.limits {
		own, upper := u.sourcesOf(s, target, q), 0.0
		for _, o := range own {
			if o.certain {
				total.lower, upper = total.lower+o.lower, upper+o.upper
			} else {
				total.lower, upper = total.lower+min(0, o.lower), upper+max(0, o.upper)
			}
		}
		if q.over == "" || u.capOver && q.over != "sum" && q.over != "count" {
			upper = min(upper, u.believed(target).total)
		}
		all, total.upper = append(all, own...), total.upper+upper
	}
	var lows, highs [2][]float64 // of the certain, and of the optional
	for _, o := range all {
		i := map[bool]int{false: 1}[o.certain]
		lows[i], highs[i] = append(lows[i], o.lower), append(highs[i], o.upper)
	}
	n, optional := float64(len(lows[0])), float64(len(lows[1]))
	anyLow, anyHigh := slices.Concat(lows[:]...), slices.Concat(highs[:]...)
	switch {
	case q.across == "sum":
		return total
	case q.across == "count":
		return bounds{n, n + optional}
	case len(all) == 0:
		return noResult
	case n == 0:
		return bounds{slices.Min(anyLow), slices.Max(anyHigh)}
	case q.across == "min":
		return bounds{slices.Min(anyLow), slices.Min(highs[0])}
	case q.across == "max":
		return bounds{slices.Max(lows[0]), slices.Max(anyHigh)}
	}
	b := bounds{sum(lows[0]) / n, sum(highs[0]) / n}
	if optional > 0 {
		b.lower = min(b.lower, (sum(lows[0])+optional*slices.Min(lows[1]))/(n+optional))
		b.upper = max(b.upper, (sum(highs[0])+optional*slices.Max(highs[1]))/(n+optional))
	}
	return b
}

// truth works a world's result out without the tables.
func (u *universe) truth(s state, q asked) bounds {
	figure := func(how string, values []float64) float64 {
		return map[string]func([]float64) float64{
			"sum": sum, "min": slices.Min[[]float64], "max": slices.Max[[]float64],
			"avg": func(v []float64) float64 { return sum(v) / float64(len(v)) }, "count": func(v []float64) float64 { return float64(len(v)) },
			"last": func(v []float64) float64 { return v[len(v)-1] },
		}[how](values)
	}
	var figures []float64
	for target := range u.limits {
		for _, series := range q.group {
			var values, standing []float64
			age := 0
			for slot := range s {
				if u.owner[slot] != target {
					continue
				}
				if age++; s[slot] != pause {
					if age, standing = 0, nil; u.options[slot][s[slot]][series] != absent {
						standing = []float64{u.options[slot][s[slot]][series]}
					}
					values = append(values, standing...)
				}
			}
			if q.over == "" && age < 2 {
				figures = append(figures, standing...)
			} else if q.over != "" && len(values) > 0 {
				figures = append(figures, figure(q.over, values))
			}
		}
	}
	if len(figures) == 0 && q.across != "sum" && q.across != "count" {
		return noResult
	}
	return bounds{figure(q.across, figures), figure(q.across, figures)}
}

type verdict struct {
	states, wrong, wider int
	example              string
}

func (u *universe) describe(s state) (text string) {
	for slot, option := range s {
		text += []string{" hole", " pause", fmt.Sprint(" ", u.options[slot][option])}[min(option, 2)]
	}
	return text
}

func (u *universe) judge(q asked, v *verdict) {
	type known struct{ bounds, results bounds }
	seen := map[state]known{}
	var visit func(s state) known
	visit = func(s state) known {
		if k, ok := seen[s]; ok {
			return k
		}
		k, world := known{u.bounds(s, q), noResult}, true
		for slot, now := range s {
			if now != hole && (now == pause || !slices.Contains(u.options[slot][now][:], notFinite)) {
				continue
			}
			world = false
			for option := pause; option < len(u.options[slot]); option++ {
				next, fits := s, now == hole || option > pause && option != now
				for i, was := range u.options[slot][now] {
					is := u.options[slot][option][i]
					fits = fits && (now == hole || is == was || was == notFinite && is != absent)
				}
				if next[slot] = option; !fits {
					continue
				}
				then := visit(next)
				k.results = bounds{min(k.results.lower, then.results.lower), max(k.results.upper, then.results.upper)}
				if now == hole && !then.bounds.within(k.bounds) {
					v.wider, v.example = v.wider+1, fmt.Sprint(q, u.describe(s), k.bounds, " then", u.describe(next), then.bounds)
				}
			}
		}
		if world {
			k.results = u.truth(s, q)
		}
		if v.states++; !k.results.within(k.bounds) || world && !k.bounds.within(k.results) {
			v.wrong, v.example = v.wrong+1, fmt.Sprint(q, u.describe(s), k.bounds, " but", k.results)
		}
		seen[s] = k
		return k
	}
	visit(state{})
}

func checkWorlds() {
	plain := universe{values: []float64{0, 3}, limits: [2]limits{{0, 4, 3, 2}}}
	signed := universe{values: []float64{-1, 2}, limits: [2]limits{{-1, 2, noLimit, 2}}}
	two := universe{values: []float64{1, 3}, limits: [2]limits{{1, 3, 4, 2}, {0, 1, noLimit, 3}}, owner: [3]int{0, 0, 1}}
	broken := universe{values: []float64{-2, 4}, limits: [2]limits{{-2, 4, 3, 2}}, brokenMin: true}
	try := func(name string, u universe, r reading) {
		u.reading = r
		u.list()
		var v verdict
		for _, over := range []string{"", "avg", "sum", "count", "min", "max", "last"} {
			for _, across := range []string{"sum", "count", "min", "max", "avg"} {
				for _, group := range [][]int{{0, 1, 2}, {0}} {
					u.judge(asked{over, across, group}, &v)
				}
			}
		}
		fmt.Printf("%s, %s: %d states, %d wrong, %d steps widen. %s\n", name, r.name, v.states, v.wrong, v.wider, v.example)
	}
	mended := reading{name: "mended"}
	try("plain", plain, mended)
	try("signed", signed, mended)
	try("two targets", two, mended)
	try("a broken min", broken, mended)
	try("plain", plain, reading{name: "a value that is not finite makes its scrape a gap too", scrapeIsGap: true})
	try("plain", plain, reading{name: "an optional series has one sample", oneSampleEach: true})
	try("plain", plain, reading{name: "last goes by the target's last scrape", lastOfTarget: true})
	try("plain", plain, reading{name: "the total's limit also caps sums of over", capOver: true})
	try("a broken min", broken, reading{name: "the total's limit stays", keepCap: true})
}
