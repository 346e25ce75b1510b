package level

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// listedHoles has the holes of a cohort, for one day after another. They are listed just once, unless they are very many.
type listedHoles struct {
	all model.HoleList
	to  int64 // the time up to which it has them all
	// left has each source's holes that lie in no train, and that no day has passed. Next is when the first of those begins.
	left [][]model.Hole
	next []int64
	// seen is how many the whole range has.
	seen int64
}

// About so many holes are kept at a time, of at most so many days.
const mostListed, mostListedDays = 1 << 17, 512

// begin prepares for the holes of the whole range. If keep is not set, it has only those of one source at a time.
func (l *listedHoles) begin(sources int, keep bool) {
	l.all.Reset()
	l.to, l.seen = model.Forever*int64(index(keep)), 0
	l.left, l.next = zeroed(l.left, sources), buffers.Sized(l.next, sources)
}

// add lists the holes of source i that count for a span.
func (l *listedHoles) add(i int, s *Source, span model.Span) []model.Hole {
	first := l.makeRoom()
	l.all.Others = s.Holes(l.all.Others, s.Around(span))
	l.keep(i, first)
	return l.left[i]
}

// pausing is the Count of what is no hole, but a stretch between two in which an unheld source may pause.
const pausing = -1

// addPlain is add for a plain or unheld source, which also gives its census. It returns the holes in no train, which last until the next call.
func (l *listedHoles) addPlain(i int, s *Source, c *model.Census, span model.Span) []model.Hole {
	first := l.makeRoom()
	s.Timeline.List(&l.all, c, s.Period, s.Life, span)
	own := l.all.Others[first:]
	var more []model.Hole
	for k := 0; k < len(l.all.Pausing) && s.Hold == 0; k++ {
		more = append(more, model.Hole{From: l.all.Pausing[k].From, To: l.all.Pausing[k].To, Count: pausing})
	}
	if len(more) > 0 {
		first = len(l.all.Others)
		l.all.Others = append(append(l.all.Others, own...), more...)
		slices.SortFunc(l.all.Others[first:], func(a, b model.Hole) int { return cmp.Compare(a.From, b.From) })
	}
	l.keep(i, first)
	return own
}

// makeRoom returns where the next source's other holes will begin.
func (l *listedHoles) makeRoom() int {
	if l.to == 0 || l.to == model.Forever && l.seen > mostListed {
		l.all.Others, l.to = l.all.Others[:0], 0
	}
	l.all.Pausing = l.all.Pausing[:0]
	return len(l.all.Others)
}

func (l *listedHoles) keep(i, first int) {
	l.seen += int64(len(l.all.Others) - first)
	l.leave(i, l.all.Others[first:])
}

func (l *listedHoles) leave(i int, holes []model.Hole) {
	l.left[i], l.next[i] = holes, model.Forever
	if len(holes) > 0 {
		l.next[i] = holes[0].From
	}
}

// others returns those of source i that touch a window. Windows begin and end in order.
func (l *listedHoles) others(i int, window model.Span) []model.Hole {
	holes, n := l.left[i], 0
	for len(holes) > 0 && holes[0].To <= window.From {
		holes = holes[1:]
	}
	for n < len(holes) && holes[n].From < window.To {
		n++
	}
	l.leave(i, holes)
	return holes[:n]
}

// listHoles lists those of a cohort for the day and some that follow, unless it has them.
func (d *day) listHoles() {
	l, all := &d.listed, d.panes.span()
	if d.To <= l.to {
		return
	}
	took(ByListingAgain)
	seen, picks := l.seen, d.picks
	days := min(all.Length()/model.Day/(seen/mostListed+1), mostListedDays)
	window := model.Span{From: d.From, To: min(d.To+days*model.Day, all.To)}
	if !d.stored {
		window = d.Span
	}
	l.all.Reset()
	l.to = window.To
	for i, p := range picks {
		if i%tile.Lanes == 0 {
			d.prefetch(picks[i:min(i+tile.Lanes, len(picks))], window)
		}
		if d.kind == held {
			l.add(p.source, &d.Sources[p.source], window)
			continue
		}
		l.addPlain(p.source, &d.Sources[p.source], new(model.Census), window)
	}
	l.seen = seen
}
