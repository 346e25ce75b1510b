package totals

import (
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// From a sheaf to its counts are five pointers, and a wide question finds none of them in a cache. So each sheaf is prepared in
// steps while those before it are opened. The steps take no latch and read no file, and nothing rests on what they find.

// Ahead is how many sheaves before its opening a sheaf's first step is due.
const Ahead = 4

// Prepare takes the step that is due so many sheaves before one is opened for a question.
func (s *Sheaf) Prepare(q *Question, before int) {
	r := s.Roster
	switch before {
	case Ahead:
		vector.PrefetchAt(r)
	case 3:
		vector.Memory{}.Prefetch(unsafe.Pointer(r.book), int(unsafe.Offsetof(r.book.newest)))
		vector.Prefetch(r.lives)
		days := r.reached(q.Span)
		for _, midnight := range [...]int64{days.From, days.To - model.Day} {
			vector.PrefetchAt(r.book.newestOf(midnight))
		}
	case 2:
		r.prefetchRecords(r.reached(q.Span))
	case 1:
		r.prefetchFigures(q)
		s.prepared = true
	}
}

// eachPart visits the bundles that serve some days, and the records of the other days. Either may be out of date.
func (r *Roster) eachPart(days model.Span, together func(*bundle), single func(midnight int64, _ *record)) {
	inBundles := bundled(days)
	for midnight := days.From; midnight < days.To; midnight += model.Day {
		var u *bundle
		if midnight%bundleLength == 0 && inBundles.Contains(midnight) {
			u = r.book.bundleOf(midnight).Load()
		}
		if u != nil {
			together(u)
			midnight += bundleLength - model.Day
			continue
		}
		own := r.book.newestOf(midnight).Load()
		if own != nil {
			single(midnight, own)
		}
	}
}

// prefetchRecords asks memory for what [book.look] reads.
func (r *Roster) prefetchRecords(days model.Span) {
	r.eachPart(days, vector.PrefetchAt[bundle], func(midnight int64, own *record) {
		vector.PrefetchAt(r.book.entryOf(midnight))
		// A stored record has its place behind it.
		vector.Memory{}.Prefetch(unsafe.Pointer(own), sizeOf[record]()+int(unsafe.Offsetof(own.place.blocks))+2*sizeOf[block]())
	})
}

// prefetchFigures asks memory for what a [counter] reads, and for the hours that an [adder] reads outside bundles.
func (r *Roster) prefetchFigures(q *Question) {
	p := q.planFor(r.pace)
	if q.Reports {
		vector.Prefetch(r.machines)
	}
	r.eachPart(r.reached(q.Span), (*bundle).prefetchCounts, func(midnight int64, own *record) {
		if q.Reports {
			own.prefetchCounts(q.Span)
		}
		if midnight >= p.origin {
			prefetchHours(own, p.stopsOf(int((midnight-p.origin)/model.Day)))
		}
	})
}

func (u *bundle) prefetchCounts() {
	sums := u.sums.Load()
	if sums != nil {
		vector.Prefetch(sums.counts)
	}
}

// prefetchCounts asks memory for what counting a span reads of a record. It takes the pieces to lie evenly in the day.
func (r *record) prefetchCounts(span model.Span) {
	day := r.day()
	if span.From < day.From && day.To < span.To {
		vector.Prefetch(r.counts)
		return
	}
	vector.PrefetchAt(r.cast)
	in := span.Intersect(day)
	counted := [...]model.Span{in, {}}
	if in.Length() > model.Day/2 {
		vector.Prefetch(r.counts)
		counted = [...]model.Span{{From: day.From, To: in.From}, {From: in.To, To: day.To}}
	}
	for _, own := range counted {
		if own.Empty() || r.hours == nil { // as in prefetchHours
			continue
		}
		first, end := max((own.From-day.From)/model.Hour-1, 0), min((own.To-day.From)/model.Hour+2, dayHours)
		vector.Prefetch(r.hours[first : end+1])
		vector.Prefetch(r.pieces[len(r.pieces)*int(first)/dayHours : len(r.pieces)*int(end)/dayHours])
	}
}
