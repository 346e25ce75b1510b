package chaos

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// figure is a true value, or the range of those that may be true. An optional one may also be absent.
type figure struct {
	least, most float64
	optional    bool
}

func exactly(v float64) figure { return figure{least: v, most: v} }

func (g figure) isNone() bool { return math.IsNaN(g.least) }

func (g figure) String() string {
	if g.least == g.most {
		return fmt.Sprint(g.least)
	}
	return fmt.Sprint("from ", g.least, " to ", g.most)
}

// anyValue is what a source may count for in unclear time.
func (s *source) anyValue() figure {
	if s.everBreaksLimit() {
		return figure{belowLimits, aboveLimits, true}
	}
	return figure{0, 64, true}
}

// appendFigure adds what it may count for in a step, if anything.
func (s strand) appendFigure(figures []figure, t int64) []figure {
	may, must := s.isLabelled(t)
	if !may {
		return figures
	}
	if s.excused(unclear, stepOf(t)) {
		return append(figures, s.anyValue())
	}
	var room [1]float64
	for _, v := range s.appendAt(room[:0], t) {
		figures = append(figures, figure{v, v, !must || !s.machine.known})
	}
	return figures
}

// group is the strands of one series of an answer. Its levels begin at some time in start.
type group struct {
	strands []strand
	start   model.Span
}

// groupAmong is newGroup for one of several. A target that has no rack or zone could give series with any, so it is a source of
// those groups too, and their levels begin with it.
func groupAmong(q client.Query, all map[string][]strand, name string, strands []strand) group {
	g, values := newGroup(q, strands), strings.Split(name, "/")
	if !slices.Contains(q.By, "rack") && !slices.Contains(q.By, "zone") {
		return g
	}
	for _, others := range all {
		reached := groupName(q, func(label string) string {
			if value := others[0].label(label); value != "" || label != "rack" && label != "zone" {
				return value
			}
			return values[slices.Index(q.By, label)]
		})
		if reached == name {
			g.start.From = min(g.start.From, newGroup(q, slices.DeleteFunc(slices.Clone(others), strand.isAlwaysStream)).start.From)
			g.start.To = min(g.start.To, newGroup(q, slices.DeleteFunc(slices.Clone(others), strand.mayBeStream)).start.To)
		}
	}
	return g
}

func (s strand) mayBeStream() bool { return s.listedAs() == s.metric }

func (s strand) isAlwaysStream() bool {
	return s.mayBeStream() && (s.metric != queue || !s.machine.cedesQueue)
}

func newGroup(q client.Query, strands []strand) group {
	g := group{strands, model.Span{From: q.To, To: q.To}}
	for _, s := range strands {
		g.start.From = min(g.start.From, s.start())
		for _, e := range s.excuses {
			if e.leeway == unclear {
				g.start.From = min(g.start.From, e.From)
			}
		}
		for t := max(q.From, s.start()); t < g.start.To; t += step {
			hasBegun := s.voidAt(t) == nil || s.while == nil && s.voidAt(s.start()) == nil // one that starts in a void begins at its end
			if _, must := s.isLabelled(t); must && s.isClear(stepOf(t)) && hasBegun {
				g.start.To = t
			}
		}
	}
	return g
}

// truthOf works out a cell. A member that is unclear widens it by what that member could add.
func (g group) truthOf(q client.Query, bucket model.Span) figure {
	var figures, values []figure
	if q.Over != "" {
		for _, s := range g.strands {
			values = values[:0]
			for t := max(bucket.From, s.machine.life.From); t < bucket.To; t += step {
				values = s.appendFigure(values, t)
			}
			switch {
			case len(values) == 0:
			case s.machine.clone != nil || s.machine.renamed || s.metric == queue && s.machine.cedesQueue && s.excusedAs(reselected, bucket):
				// Its readings may lie under several names, or in a stream and in a series, which are reduced apart.
				part := figure{reduceFigures("min", values).least, reduceFigures("max", values).most, true}
				figures = append(figures, part, part, part, figure{part.least, part.most, reduceFigures("max", values).optional})
			default:
				figures = append(figures, reduceFigures(q.Over, values))
			}
		}
		return reduceFigures(q.Across, figures)
	}
	for t := max(bucket.From, g.start.From); t < bucket.To; t += step {
		values = values[:0]
		for _, s := range g.strands {
			values = s.appendFigure(values, t)
		}
		level := reduceFigures(q.Across, values)
		if q.Across == "sum" || q.Across == "count" {
			level = level.orZero()
			level.optional = t < g.start.To
		}
		if !level.isNone() {
			figures = append(figures, level)
		}
	}
	all := reduceFigures(q.Then, figures)
	if q.Then == "integral" && all.optional { // the least is then that of a single step, in whose middle a term may begin or end
		all.least = min(all.least, all.least/2)
	}
	return all
}

// orZero lets it count as 0 where it is absent.
func (g figure) orZero() figure {
	switch {
	case g.isNone():
		return exactly(0)
	case g.optional:
		return figure{least: min(g.least, 0), most: max(g.most, 0)}
	}
	return g
}

// reduceFigures returns the range of a reduction, over all choices among the optional figures.
func reduceFigures(how string, figures []figure) figure {
	if how == "last" && len(figures) > 0 {
		last := figures[len(figures)-1]
		for i := len(figures) - 2; i >= 0 && last.optional; i-- {
			last = figure{min(last.least, figures[i].least), max(last.most, figures[i].most), figures[i].optional}
		}
		return last
	}
	lows, highs := make([]float64, 0, len(figures)), make([]float64, 0, len(figures))
	var certain int
	for _, optional := range []bool{false, true} {
		certain = len(lows)
		for _, g := range figures {
			if g.optional == optional {
				lows, highs = append(lows, g.least), append(highs, g.most)
			}
		}
	}
	// Of all choices of so many, the lowest give the least result, and the highest the greatest.
	slices.Sort(lows[certain:])
	slices.Sort(highs[certain:])
	slices.Reverse(highs[certain:])
	all := figure{reduce(how, lows), reduce(how, highs), certain == 0}
	for n := max(certain, 1); n < len(figures); n++ {
		all.least, all.most = min(all.least, reduce(how, lows[:n])), max(all.most, reduce(how, highs[:n]))
	}
	return all
}

func reduce(how string, values []float64) float64 {
	if len(values) == 0 {
		return math.NaN()
	}
	var sum float64
	for _, v := range values {
		sum += v
	}
	switch how {
	case "sum":
		return sum
	case "avg":
		return sum / float64(len(values))
	case "integral":
		return sum * float64(step) / 1000
	case "count":
		return float64(len(values))
	case "min":
		return slices.Min(values)
	case "max":
		return slices.Max(values)
	case "last":
		return values[len(values)-1]
	case "p50":
		return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
	}
	panic("no such reduction: " + how)
}

func TestAnUnclearMemberWidensTheTruth(t *testing.T) {
	figures := []figure{exactly(10), exactly(20), {0, 60, true}}
	for how, wanted := range map[string]figure{
		"sum": {30, 90, false}, "count": {2, 3, false}, "avg": {10, 30, false}, "min": {0, 10, false},
		"max": {20, 60, false}, "last": {0, 60, false}, "p50": {10, 20, false},
	} {
		if got := reduceFigures(how, figures); got != wanted {
			t.Errorf("%s is %v, and should be %v", how, got, wanted)
		}
	}
}
