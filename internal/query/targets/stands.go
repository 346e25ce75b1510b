package targets

import (
	"iter"

	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/store/series"
	"github.com/lacuna-archive/lacuna/model"
)

// stand is some scrapes that give the level one after another.
type stand struct {
	scrapes
	begins, each int64
	doubtful     bool
}

// span returns the time of some of its scrapes.
func (s *stand) span(of scrapes) model.Span {
	return model.Span{From: s.begins + int64(of.From-s.From)*s.each, To: s.begins + int64(of.To-s.From)*s.each}
}

func (s *stand) placeAt(time int64) int { return s.From + int((time-s.begins)/s.each) }

func one(place int) scrapes { return scrapes{From: place, To: place + 1} }

// findStands sets the stands of a source in some whole slots, and the stretches between its chains. The runs are those of
// [window.standing].
func (l *levelWork) findStands(s *level.Source, runs []model.Fact, holes []model.Hole, slots model.Span) {
	l.chains, l.chained, l.stands = l.chains[:0], l.chained[:0], l.stands[:0]
	for i := range runs {
		l.cutChains(runs[i].Times, int(runs[i].Values[0]), s.Period, s.Period+s.Reach())
	}
	l.stretches = s.Rules.Between(l.stretches[:0], &s.LevelSource, l.chains, holes, slots)
	slots = slots.Intersect(model.Span{From: s.Life.From, To: s.Until})
	between := l.stretches
	addHeld := func(before int64) {
		for ; len(between) > 0 && between[0].From < before; between = between[1:] {
			if st := &between[0]; st.Held {
				l.stands = append(l.stands, stand{one(int(st.Value)), st.From, st.Length(), st.Doubtful})
			}
		}
	}
	for i := range l.chained {
		addHeld(l.chained[i].begins)
		l.addWithin(&l.chained[i], slots)
	}
	addHeld(model.Forever)
}

// cutChains adds the chains and their stands, of consecutive scrapes from some place on that have no hole between them.
func (l *levelWork) cutChains(times []int64, first int, period, hold int64) {
	begins := model.Floor(times[0], period)
	for even, slots := range series.EvenSlots(times, period) {
		s := stand{scrapes: scrapes{From: first + even.From, To: first + even.To}, begins: slots.From, each: slots.Length()}
		if s.each <= hold {
			l.chained = append(l.chained, s)
			continue
		}
		for place := s.From; place < s.To; place++ {
			own := s.span(one(place))
			l.chained = append(l.chained, stand{scrapes: one(place), begins: own.From, each: period})
			l.chains, begins = append(l.chains, model.Chain{Span: model.Span{From: begins, To: own.From + period}, Last: float64(place)}), own.To
		}
	}
}

// addWithin adds the part of a stand that lies in a span. A scrape that an edge cuts becomes a stand of its own.
func (l *levelWork) addWithin(s *stand, span model.Span) {
	for span = span.Intersect(s.span(s.scrapes)); !span.Empty(); {
		part := stand{scrapes: scrapes{From: s.placeAt(span.From), To: s.placeAt(span.To)}, begins: span.From, each: s.each}
		if own := s.span(one(part.From)).Intersect(span); own.Length() < s.each {
			part.To, part.each = part.From+1, own.Length()
		}
		l.stands, span.From = append(l.stands, part), part.span(part.scrapes).To
	}
}

// changes returns how often at most a level of the stands changes, and yields those times.
func (l *levelWork) changes() (n int, _ iter.Seq[int64]) {
	for i := range l.stands {
		n += l.stands[i].Len() + 1
	}
	return n, func(yield func(int64) bool) {
		for _, s := range l.stands {
			for i := range int64(s.Len()) + 1 {
				if !yield(s.begins + i*s.each) {
					return
				}
			}
		}
	}
}
