package series

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Folded is what a target has of a metric in each bucket of a grid.
type Folded struct {
	Scrapes []int64
	// Stored is the number of all its scrapes in the span, also between buckets.
	Stored int64
	// Rows has the wanted series, in no order. Some may have no sample.
	Rows []Row
}

// Row is one series in each bucket.
type Row struct {
	Name   int32
	Counts []int64
	// For [Sum], Units has the sums in those of some decimal place. Otherwise Values has the stat, where the count is not 0.
	Units  []int64
	Places int
	Values []float64
	// Times has those of the values, for [Last].
	Times []int64
	// Areas has its level times milliseconds, and Stands tells whether a sample counts in any.
	Areas  []exact.Sum
	Stands bool
}

// mostFolded is the most buckets of all rows together.
const mostFolded = 1 << 17

// mostNewNames is how many series a fold may meet, wanted or not, before its caller must account for their names.
const mostNewNames = 1 << 15

// folder is the memory of [Samples.Fold].
type folder struct {
	Folded
	*Samples
	grid  *model.Grid
	span  model.Span
	stat  Stats
	want  func(name int32) bool
	rowOf []int32 // for each name: one more than its place in Rows
	// recent has, for each file, the band in which the last target was.
	recent []*cursor

	// These are of the scrapes that one file has, or the head.
	piece       piece
	clock       clock
	hourly      [25]int // how many lie before each full hour
	whole       []chunk // of a lane that they all have
	first       int     // of the buckets that they may lie in
	begins, tos []int   // how many lie before each of those buckets, and before its end. Without tos, that is the next begin

	level weigher

	// These are of one strand.
	counts [2][]int
	units  []int64
	peak   vector.Summit
}

// Fold reduces the wanted series of a target in part of a grid by one stat, or with none only counts. It is far quicker than
// Open for each day, since it lays out neither times nor the samples that it adds. It gives nil if it meets too many series,
// a sample that is not finite, or a sum that is not of short decimals. The result lasts until s is used again, and s is not open.
func (s *Samples) Fold(from Stored, span model.Span, grid *model.Grid, stat Stats, want func(name int32) bool) (_ *Folded, err error) {
	f := &s.folder
	s.cursors.mapped = true
	f.Samples, f.grid, f.span, f.stat, f.want = s, grid, span, stat, want
	f.Folded = Folded{Scrapes: zeroed(f.Scrapes, grid.Buckets), Rows: f.Rows[:0]}
	f.recent = buffers.Sized(f.recent, len(from.Files))
	for i, names := 0, len(s.names.series); i < len(from.Files) && err == nil; i++ {
		err = f.addFile(i, from.Files[i], from.ID)
		if len(s.names.series)-names > mostNewNames {
			err = cmp.Or(err, errNotPlain)
		}
	}
	if err == nil && from.Head != nil {
		err = f.addHead(from.Head)
	}
	for i := range f.Rows {
		f.rowOf[f.Rows[i].Name] = 0
	}
	if f.want = nil; errors.Is(err, errNotPlain) {
		return nil, nil
	}
	return &f.Folded, s.note(err)
}

func zeroed[T any](s []T, n int) []T {
	s = buffers.Sized(s, n)
	clear(s)
	return s
}

// find returns the cursor of the band that has a target, or nil, and the target's place in it.
func (f *folder) find(i int, file *File, id model.SourceID) (*cursor, int, error) {
	if c := f.recent[i]; c != nil && c.band != nil && c.file == file && c.next < len(c.members) && c.members[c.next] == id {
		return c, c.next, nil
	}
	b, member, err := file.find(id)
	if b == nil {
		return nil, 0, err
	}
	f.cursors.nextTurn(keptCursors + min(len(f.recent), 3*keptCursors))
	f.recent[i], err = f.cursors.of(b)
	return f.recent[i], member, err
}

func (f *folder) addFile(i int, file *File, id model.SourceID) error {
	c, member, err := f.find(i, file, id)
	if c == nil {
		return err
	}
	if err := cmp.Or(f.clock.open(c, member), f.turn(c)); err != nil {
		return err
	}
	p, k := &f.piece, &f.clock
	day, shown := model.Span{From: k.midnight(), To: k.midnight() + model.Day}, [2]int{0, k.scrapes}
	span := f.span.Intersect(day)
	if span != day {
		k.places(shown[:], span.From, max(span.Length(), 0))
	}
	p.cursor, p.member, p.scrapes, p.shown = c, member, k.scrapes, Stretch{shown[0], shown[1]}
	c.next, f.stretches, f.Stored = member+1, f.stretches[:0], f.Stored+int64(p.shown.Len())
	f.placeHours()
	switch {
	case len(f.Chains) > mostFolded && f.level.Standing != nil:
		return errNotPlain
	case p.shown.Len() > 0 && f.level.Standing != nil:
		f.weighClock()
	case p.shown.Len() == 0 || !f.placeBuckets(span):
		return k.err
	}
	if k.err != nil {
		return k.err
	}
	return cmp.Or(f.eachStrand(p, f.want, f.addStrand), k.err)
}

// placeHours finds the scrapes of the clock in each hour.
func (f *folder) placeHours() {
	k := &f.clock
	f.piece.hours, f.whole = k.hours(f.piece.hours, &f.hourly), f.whole[:0]
	for i, hour := range f.piece.hours {
		f.whole = append(f.whole, chunk{hour, i})
	}
}

// placeBuckets does so for the buckets in a span, and tells whether there are any.
func (f *folder) placeBuckets(span model.Span) bool {
	g := f.grid
	first, end := g.Overlapping(span)
	if first >= end {
		return false
	}
	f.first, f.tos = first, f.tos[:0]
	if g.Partitions() {
		f.begins = f.place(f.begins, end-first+1, g.Bucket(first).From)
	} else {
		f.begins, f.tos = f.place(f.begins, end-first, g.Bucket(first).From), f.place(f.tos, end-first, g.Bucket(first).From+g.Width)
	}
	addDifferences(f.Scrapes[first:], f.begins, f.tos)
	return true
}

// place returns how many scrapes lie before each of n edges of buckets. It takes no scrape that is not shown into a bucket.
func (f *folder) place(dst []int, n int, time int64) []int {
	dst = buffers.Sized(dst, n)
	if time == f.clock.midnight() && f.grid.Step == model.Hour {
		copy(dst, f.hourly[:])
	} else {
		f.clock.places(dst, time, f.grid.Step)
	}
	for i, shown := 0, f.piece.shown; i < n && shown.Len() < f.clock.scrapes; i++ {
		dst[i] = min(max(dst[i], shown.From), shown.To)
	}
	return dst
}

// ends returns what the buckets have at their ends, which without tos is what the next have at their beginnings.
func ends[T any](begins, tos []T) []T {
	if len(tos) == 0 {
		return begins[1:]
	}
	return tos
}

// addDifferences adds to each bucket what it has at its end, less what it has at its beginning. It returns all the bits of
// the sizes of the results.
func addDifferences[T int | int64](dst []int64, begins, tos []T) (sizes int64) {
	tos = ends(begins, tos)
	dst, begins = dst[:len(tos)], begins[:len(tos)]
	for i, to := range tos {
		dst[i] += int64(to - begins[i])
		sizes |= dst[i] ^ dst[i]>>63
	}
	return sizes
}

func (f *folder) row(name int32) (*Row, error) {
	f.rowOf = cover(f.rowOf, name)
	if f.rowOf[name] != 0 {
		return &f.Rows[f.rowOf[name]-1], nil
	}
	n := f.grid.Buckets
	if len(f.Rows)*n >= mostFolded {
		return nil, errNotPlain
	}
	r := grow(&f.Rows)
	if max(cap(r.Counts), cap(r.Areas)) > 2*n { // or else many rows could each keep the memory of a long one
		*r = Row{}
	}
	r.Name, r.Places, r.Stands, f.rowOf[name] = name, 0, false, int32(len(f.Rows))
	switch {
	case f.level.Standing != nil:
		r.Areas = zeroed(r.Areas, n)
	case f.stat == Sum:
		r.Counts, r.Units = zeroed(r.Counts, n), zeroed(r.Units, n)
	default:
		r.Counts, r.Values, r.Times = zeroed(r.Counts, n), buffers.Sized(r.Values, n), buffers.Sized(r.Times, n)
	}
	return r, nil
}

func (f *folder) addStrand(name int32, st *strand) error {
	row, err := f.row(name)
	if err != nil {
		return err
	}
	r, begins, tos, partial := &f.piece.reading, f.begins, f.tos, st.present[0].Len() < f.piece.scrapes
	if partial {
		r.begin(chunksOf(r.chunks, st.present, f.piece.hours))
	} else {
		r.begin(append(r.chunks[:0], f.whole...))
	}
	if t := &f.running; f.level.Standing != nil {
		t.Counts, t.Places = samplesBefore(t.Counts, st.present, f.level.edges), 0
		if err := t.add(f.piece.cursor, st, r, t.Counts); err != nil {
			return err
		}
		return f.addAreas(row, t)
	}
	first := f.first
	if partial && len(tos) == 0 { // only the buckets from its first sample to its last
		from, _ := slices.BinarySearch(begins[1:], st.present[0].From+1)
		to, _ := slices.BinarySearch(begins[:len(begins)-1], st.present[len(st.present)-1].To)
		first, begins = first+from, begins[from:max(from, to)+1]
	}
	if partial {
		begins, tos = samplesBefore(f.counts[0], st.present, begins), samplesBefore(f.counts[1], st.present, tos)
		f.counts = [...][]int{begins, tos}
	}
	done, err := f.slide(row, st, first, begins, ends(begins, tos))
	switch {
	case done || err != nil:
	case f.stat == Sum:
		err = f.addSums(row, st, first, begins, tos)
	default:
		err = cmp.Or(f.checkFinite(st), f.pickEach(row, st, first, begins, ends(begins, tos)))
	}
	addDifferences(row.Counts[first:], begins, tos)
	return err
}

func (f *folder) addSums(row *Row, st *strand, first int, begins, tos []int) error {
	t, p := &f.running, &f.piece
	t.Places, f.units = row.Places, f.units[:0]
	if len(tos) > 0 {
		if err := t.add(p.cursor, st, &p.reading, tos); err != nil {
			return err
		}
		f.units = append(f.units, t.Units...)
	}
	places := t.Places
	if err := t.add(p.cursor, st, &p.reading, begins); err != nil {
		return err
	}
	if !refine(f.units, t.Places-places, mostUnits) || !row.refine(t.Places) || addDifferences(row.Units[first:], t.Units, f.units) >= mostUnits {
		return errNotPlain
	}
	return nil
}

func (r *Row) refine(places int) bool {
	more := places - r.Places
	r.Places = places
	return refine(r.Units, more, mostUnits)
}

// checkFinite fails for a strand with any other sample. One with figures has none.
func (f *folder) checkFinite(st *strand) (err error) {
	r := &f.piece.reading
	if f.values = f.values[:0]; st.values.size == 0 {
		f.values = append(f.values, st.value)
	}
	for i := 0; i < len(r.chunks) && st.values.size > 0 && st.figures.size == 0 && err == nil; i++ {
		f.values, err = r.appendChunk(f.values, f.piece.cursor, st, i, r.chunks[i].Stretch)
	}
	if err == nil && !allKnown(f.values) {
		return errNotPlain
	}
	return err
}

// pickEach adds the least, the greatest or the last of a strand's samples in each bucket.
func (f *folder) pickEach(row *Row, st *strand, first int, begins, tos []int) error {
	chunks, present, passed := f.piece.reading.chunks, st.present, 0
	for i, chunk := 0, 0; i < len(tos) && f.stat != 0; i++ {
		samples := Stretch{begins[i], tos[i]}
		if samples.Len() == 0 {
			continue
		}
		for chunks[chunk].To <= samples.From || f.stat == Last && chunks[chunk].To < samples.To {
			chunk++
		}
		value, err := f.pickAmong(st, samples, chunk)
		if err != nil {
			return err
		}
		var time int64
		if f.stat == Last {
			for passed+present[0].Len() < samples.To {
				passed, present = passed+present[0].Len(), present[1:]
			}
			time = f.clock.time(present[0].From + samples.To - 1 - passed)
		}
		row.pick(f.stat, first+i, value, time)
	}
	return nil
}

// pickAmong returns the stat of some samples of a strand, which lie in the chunks from some on.
func (f *folder) pickAmong(st *strand, samples Stretch, chunk int) (_ float64, err error) {
	c, r := f.piece.cursor, &f.piece.reading
	if f.values = f.values[:0]; st.values.size == 0 {
		f.values, chunk = append(f.values, st.value), len(r.chunks)
	}
	for ; chunk < len(r.chunks) && r.chunks[chunk].From < samples.To && err == nil; chunk++ {
		own := r.chunks[chunk].Intersect(samples)
		if own != r.chunks[chunk].Stretch || st.figures.size == 0 {
			f.values, err = r.appendChunk(f.values, c, st, chunk, own)
		} else if err = r.readFigures(c, st, f.stat); err == nil {
			f.values = append(f.values, r.figures.of(f.stat)[chunk])
		}
	}
	if err != nil {
		return 0, err
	}
	return f.stat.of(f.values), nil
}

// of returns the least, the greatest or the last of some values.
func (stat Stats) of(values []float64) float64 {
	if stat == Last || len(values) == 1 {
		return values[len(values)-1]
	}
	least, greatest := codec.Extremes(values, math.Inf(1), math.Inf(-1))
	if stat == Least {
		return least
	}
	return greatest
}

// pick joins a value with that of a bucket, before it is counted.
func (r *Row) pick(stat Stats, i int, value float64, time int64) {
	if r.Counts[i] == 0 || stat == Least && value < r.Values[i] || stat == Greatest && value > r.Values[i] || stat == Last && time > r.Times[i] {
		r.Values[i], r.Times[i] = value, time
	}
}
