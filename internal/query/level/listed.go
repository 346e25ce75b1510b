package level

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// listedHoles has the holes of a cohort, for one day after another. They are listed just once, unless they are very many.
type listedHoles struct {
	all  model.HoleList
	to   int64            // the time up to which it has them all
	left []model.HoleList // of each source, those that no day has passed
	// seen is how many have been listed since the beginning.
	seen int64
}

// mostListed is about the most holes that are kept at a time.
const mostListed = 1 << 17

// begin prepares for the holes of the whole range. If keep is not set, it has only those of one source at a time.
func (l *listedHoles) begin(sources int, keep bool) {
	l.all.Reset()
	l.to, l.left, l.seen = model.Forever*int64(index(keep)), buffers.Sized(l.left, sources), 0
}

// add lists the holes of source i that count for a span.
func (l *listedHoles) add(i int, s *Source, span model.Span) *model.HoleList {
	full, others := l.makeRoom()
	l.all.Others = s.Holes(l.all.Others, s.Around(span))
	return l.since(i, full, others)
}

// addPlain is add for a plain source, which also gives its census.
func (l *listedHoles) addPlain(i int, s *Source, c *model.Census, span model.Span) *model.HoleList {
	full, others := l.makeRoom()
	s.Timeline.List(&l.all, c, s.Period, s.Life, span)
	return l.since(i, full, others)
}

func (l *listedHoles) makeRoom() (full, others int) {
	if l.to == 0 || l.to == model.Forever && l.seen > mostListed {
		l.all.Reset()
		l.to = 0
	}
	return len(l.all.Full), len(l.all.Others)
}

func (l *listedHoles) since(i, full, others int) *model.HoleList {
	own := &l.left[i]
	own.Full, own.Others = l.all.Full[full:], l.all.Others[others:]
	l.seen += int64(len(own.Full) + len(own.Others))
	return own
}

// listHoles lists those of a cohort for the day and some that follow, unless it has them.
func (d *day) listHoles() {
	l, all := &d.listed, d.panes.span()
	if d.To <= l.to {
		return
	}
	took(ByListingAgain)
	seen := l.seen
	window := model.Span{From: d.From, To: min(d.To+model.Floor(all.Length()/(seen/mostListed+1), model.Day), all.To)}
	l.all.Reset()
	l.to = window.To
	for some := range slices.Chunk(d.picks, tile.Lanes) {
		d.prefetch(some, window)
		for _, p := range some {
			if d.kind == plain {
				l.addPlain(p.source, &d.Sources[p.source], new(model.Census), window)
			} else {
				l.add(p.source, &d.Sources[p.source], window)
			}
		}
	}
	l.seen = seen
}

// others returns those of source i that touch a window. Windows begin and end in order.
func (l *listedHoles) others(i int, window model.Span) []model.Hole {
	holes, n := l.left[i].Others, 0
	for len(holes) > 0 && holes[0].To <= window.From {
		holes = holes[1:]
	}
	for n < len(holes) && holes[n].From < window.To {
		n++
	}
	l.left[i].Others = holes
	return holes[:n]
}

// full is others for the full gaps, and a window of slots.
func (l *listedHoles) full(i int, slots model.Span) []model.Span {
	gaps, n := l.left[i].Full, 0
	for len(gaps) > 0 && gaps[0].To <= slots.From {
		gaps = gaps[1:]
	}
	for n < len(gaps) && gaps[n].From < slots.To {
		n++
	}
	l.left[i].Full = gaps[max(n-1, 0):]
	return gaps[:n]
}
