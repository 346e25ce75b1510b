package scan

import (
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// Where a source is not regular, its stored readings do not tell what is missing. Its holes are then shared
// out among the buckets, and it is added by itself to those that they touch.

// irregularRun is the buckets from first to end-1, in which the source of a column need not be regular.
type irregularRun struct{ column, first, end int }

// survey lists the irregular runs of a batch, and counts its holes. It comes before the readings are folded, which push the
// timelines out of the core's cache. A source that is irregular throughout is counted when its holes are spread.
func (f *folder) survey(sources []source) {
	f.runs = f.runs[:0]
	for column := range sources {
		if column%tile.Lanes == 0 {
			for i := column; i < min(column+tile.Lanes, len(sources)); i++ {
				f.fetcher.Add(sources[i].Timeline)
			}
			f.fetcher.FetchIrregular(f.grid.Span, f.counting)
		}
		s, before := &sources[column], len(f.runs)
		if !s.Plain() {
			continue
		}
		f.listRuns(s, column)
		if f.counting && (len(f.runs) == before || f.runs[before] != irregularRun{column, 0, f.grid.Buckets}) {
			f.count(s)
		}
	}
}

func (f *folder) listRuns(s *source, column int) {
	f.spans = s.Timeline.Irregular(f.spans[:0], s.life(), f.grid.Span)
	for _, span := range f.spans {
		if span.Empty() {
			continue
		}
		first, end := f.grid.Overlapping(span)
		if n := len(f.runs); n > 0 && f.runs[n-1].column == column && first <= f.runs[n-1].end {
			f.runs[n-1].end = max(f.runs[n-1].end, end)
		} else if first < end {
			f.runs = append(f.runs, irregularRun{column, first, end})
		}
	}
}

// prefetchRuns asks memory for the holes of the batch's sources that have irregular runs.
func (f *folder) prefetchRuns(sources []source) {
	for i, run := range f.runs {
		if i == 0 || run.column != f.runs[i-1].column {
			vector.PrefetchAt(sources[run.column].Timeline)
		}
	}
	for i, run := range f.runs {
		if i == 0 || run.column != f.runs[i-1].column {
			f.fetcher.Add(sources[run.column].Timeline)
		}
	}
	f.fetcher.FetchIrregular(f.grid.Span, false)
}

// addIrregular adds the source with some index to the buckets of its runs that its holes touch.
func (f *folder) addIrregular(index, column int, row uint8, b *tile.Buckets, runs []irregularRun) (err error) {
	s := &f.sources[index]
	ownFirst, ownEnd := 0, f.grid.Buckets
	if f.seams.terms != nil {
		ownFirst, ownEnd, err = f.takeSeams(index, column, row, b)
		if err != nil || ownFirst == ownEnd {
			return err
		}
	}
	if !s.Plain() {
		return f.addAmended(index, column, row, b, ownFirst, ownEnd)
	}
	if s.Period != f.table.Period || f.table.Unslotted.Has(column) {
		f.addHoled(index, column, row, b, ownFirst, ownEnd)
		return nil
	}
	for _, run := range runs {
		f.addHoled(index, column, row, b, max(run.first, ownFirst), min(run.end, ownEnd))
	}
	return nil
}

// Where buckets are wider than wideBucket, and have over manyHoles each, the timeline's running
// totals are faster than a visit to each hole.
const (
	wideBucket = 2 * model.Day
	manyHoles  = 48
)

// addHoled adds the source with some index to those of the buckets from first to end-1 that its holes touch.
func (f *folder) addHoled(index, column int, row uint8, b *tile.Buckets, first, end int) {
	if first >= end {
		return
	}
	s, g, t := &f.sources[index], &f.grid, &f.touched
	f.irregular[first].Flip(column)
	f.irregular[end].Flip(column)
	switch t.Reset(g.Buckets); {
	case g.Bucket(0) == f.span || g.Width > wideBucket && f.count(s).Gaps > manyHoles*int64(g.Buckets):
		f.spreadByTotals(s, column, b, first, end)
	default:
		f.spread(s, row, first, end)
	}

	var bucket model.Bucket // filled field by field: copying a literal stalls on its fresh stores
	for _, i := range t.Touched {
		h := &t.Hidden[i]
		bucket.AtLeast, bucket.Missing, bucket.InTail = h.AtLeast, h.AtLeast+h.Doubtful, h.InTail
		f.addAbsent(column, row, b, int(i), &bucket, h.LastFrom)
	}
}

// addAbsent adds a column to bucket i, given what is absent there and where the last hole begins. All its readings stand.
func (f *folder) addAbsent(column int, row uint8, b *tile.Buckets, i int, absent *model.Bucket, lastHole int64) {
	at := i*b.Stride + column
	f.holed[i].Flip(column)
	absent.Stored, absent.OpenEnd = int64(b.Count[at]), f.Over == model.OverLast && lastHole > b.Time[at]
	if absent.Stored == 0 || absent.Missing == 0 || !f.lanes.mayList(column) {
		if absent.Stored > 0 {
			absent.Value = b.Figure(at)
		}
		f.Add(f.cell(row, i), absent, f.lanes.sources[column].limits)
		return
	}
	f.listed[i] = append(f.listed[i], irregularLane{})
	l := &f.listed[i][len(f.listed[i])-1]
	l.Lane, l.Fewest, l.Most = int32(column), float64(absent.AtLeast), float64(absent.Missing+absent.Uncounted)
	l.AtLimit = [2]bool{f.Over == model.OverMin || absent.OpenEnd, f.Over == model.OverMax || absent.OpenEnd}
	l.row, l.uncounted, l.inTail = row, absent.Uncounted, absent.InTail
}

func (f *folder) clearListed() {
	for len(f.listed) < f.grid.Buckets {
		f.listed = append(f.listed, nil)
	}
	for i := range f.grid.Buckets {
		f.listed[i] = f.listed[i][:0]
	}
}

// addListed adds what addAbsent has left for bucket i, at which the lanes are.
func (f *folder) addListed(i int) {
	for lanes := f.listed[i]; len(lanes) > 0; {
		n := 1
		for n < len(lanes) && lanes[n].row == lanes[0].row {
			n++
		}
		f.lanes.addListed(f.cell(lanes[0].row, i), f.Across, lanes[:n])
		lanes = lanes[n:]
	}
}

// spread shares out a source's holes among the buckets from first to end-1, but for those that it leaves to the
// silences.
func (f *folder) spread(s *source, row uint8, first, end int) {
	g, t := &f.grid, &f.touched
	window := model.Span{From: g.Bucket(first).From, To: g.Bucket(end - 1).To}
	if g.Partitions() {
		s.Timeline.Sift(t, s.life(), window, g.From, g.Step)
	} else {
		t.Others = s.Timeline.Holes(t.Others, s.life(), window)
	}
	total, whole := t.Counted, window == f.span
	for j := range t.Others {
		h := &t.Others[j]
		if whole {
			total.Add(h.Counts(s.Period, window))
		}
		length := (h.To - h.From) / s.Period
		from, to := f.silences.note(g, first, end, s, row, h)
		for i := max(g.FirstAfter(h.From), first); i < end; i++ {
			if from <= i && i < to {
				i = to - 1
				continue
			}
			b, w := &t.Hidden[i], g.Bucket(i)
			if w.From >= h.To {
				break
			}
			if b.AtLeast+b.Doubtful == 0 {
				t.Touched = append(t.Touched, int32(i))
			}
			fewest, most := h.Hide(length, model.SlotsOf(w.Intersect(h.Span()), s.Period))
			b.AtLeast, b.Doubtful, b.LastFrom = b.AtLeast+fewest, b.Doubtful+most-fewest, max(b.LastFrom, h.From)
			if h.IsTail() {
				b.InTail += most
			}
		}
	}
	if whole {
		s.counts, s.counted = total, true
	}
}

// spreadByTotals asks the timeline about each of the buckets from first to end-1.
func (f *folder) spreadByTotals(s *source, column int, b *tile.Buckets, first, end int) {
	t := &f.touched
	for i := first; i < end; i++ {
		var c model.Counts
		window := f.grid.Bucket(i)
		if window == f.span {
			c = *f.count(s)
		} else {
			c = s.Timeline.Counts(s.Period, s.life(), window)
		}
		if c.Missing() == 0 {
			continue
		}
		h := model.Hidden{AtLeast: c.AtLeast, Doubtful: c.Missing() - c.AtLeast, InTail: c.InTail}
		if at := i*b.Stride + column; f.Over == model.OverLast && b.Count[at] > 0 {
			if window.From = b.Time[at]; s.Timeline.Counts(s.Period, s.life(), window).Missing() > 0 {
				h.LastFrom = window.To
			}
		}
		t.Touched, t.Hidden[i] = append(t.Touched, int32(i)), h
	}
}
