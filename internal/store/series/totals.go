package series

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Total is some samples added up.
type Total struct {
	// Count is the number of finite ones, and Unknown that of the others.
	Count, Unknown int
	// Sum is that of the finite ones.
	Sum exact.Sum
}

func (t *Total) add(o *Total) {
	t.Count, t.Unknown = t.Count+o.Count, t.Unknown+o.Unknown
	if !t.Sum.Grow(&o.Sum) {
		t.Sum = t.Sum.Add(o.Sum)
	}
}

const dayHours = int(model.Day / model.Hour)

// Day has a total for each hour from midnight on.
type Day [dayHours]Total

func hourOfDay(time int64) int { return int(time % model.Day / model.Hour) }

// addFigures adds those of one of the lanes.
func (s *Samples) addFigures(to *Day, figures []Figure) {
	for i := range figures {
		to[hourOfDay(s.Times[s.Hours[figures[i].Hour].From])].add(&figures[i].Total)
	}
}

// append leaves out the hours before the first sample and after the last. There must be one.
func (d *Day) append(dst []byte) []byte {
	var sums [dayHours]exact.Sum
	var counts, unknown [dayHours]int64
	from, to := dayHours, 0
	for h := range d {
		sums[h], counts[h], unknown[h] = d[h].Sum, int64(d[h].Count), int64(d[h].Unknown)
		if counts[h]+unknown[h] > 0 {
			from, to = min(from, h), h+1
		}
	}
	dst = codec.AppendList(codec.AppendList(appendUvarints(dst, from, to-from), counts[from:to]), unknown[from:to])
	return dayfile.AppendSums(dst, sums[from:to])
}

// addStored adds some of the hours that append wrote.
func (d *Day) addStored(bytes []byte, wanted Stretch) error {
	var sums [dayHours]exact.Sum
	r := codec.Reader{B: bytes}
	from := r.Int(dayHours)
	n := r.Int(dayHours - from)
	counts, unknown := r.List(n), r.List(n)
	dayfile.ReadSums(&r, sums[:n])
	for h := max(from, wanted.From); h < min(from+n, wanted.To); h++ {
		d[h].add(&Total{int(counts.At(h - from)), int(unknown.At(h - from)), sums[h-from]})
	}
	return r.Err()
}

// Batch is some rising targets, and where their scrapes of one day may be.
type Batch struct {
	IDs []model.SourceID
	// Classes has a number for each, which it shares with those that need not be told from it, or -1 to leave it out.
	Classes []int32
	Files   []*File
	// Head returns that of one of them. It is nil if none has a scrape of the day.
	Head func(k int) *Head
	// Shown returns the part of the span in which a target's samples count. It is nil if that is all, for all.
	Shown func(model.SourceID) model.Span
}

func (batch *Batch) shown(id model.SourceID, span model.Span) model.Span {
	if batch.Shown != nil {
		return batch.Shown(id)
	}
	return span
}

// Destination returns the day to which the samples of a series in a class of targets are to be added, or nil.
// It may be asked about each many times.
type Destination func(class, name int32) *Day

// AddTotals adds all the samples that a batch has in a span, which is whole hours of one day. Where all the targets
// of a band have one class, it reads only their stored totals. Afterwards s is not open.
func (s *Samples) AddTotals(batch *Batch, span model.Span, to Destination) error {
	for i, f := range batch.Files {
		bands, err := f.bands()
		for k := 0; k < len(bands) && err == nil; k++ {
			err = s.addBand(&bands[k], batch, batch.Files[i:i+1], span, to)
		}
		if err != nil {
			return s.note(err)
		}
	}
	for k := 0; k < len(batch.IDs) && batch.Head != nil; k++ {
		if err := s.addLanes(Stored{Head: batch.Head(k)}, batch.Classes[k], batch.shown(batch.IDs[k], span), to); err != nil {
			return err
		}
	}
	return nil
}

// classesOf returns those of a band's members, and -1 for any that the batch lacks. It is empty if that has none.
func (batch *Batch) classesOf(dst []int32, members []model.SourceID) []int32 {
	k, _ := slices.BinarySearch(batch.IDs, members[0])
	if k == len(batch.IDs) || batch.IDs[k] > members[len(members)-1] {
		return dst[:0]
	}
	dst = buffers.Sized(dst, len(members))
	for m, id := range members {
		for k < len(batch.IDs)-1 && batch.IDs[k] < id {
			k++
		}
		dst[m] = -1
		if batch.IDs[k] == id {
			dst[m] = batch.Classes[k]
		}
	}
	return dst
}

func (s *Samples) addBand(b *band, batch *Batch, file []*File, span model.Span, to Destination) error {
	s.classes = batch.classesOf(s.classes, b.members)
	if batch.Shown == nil && len(s.classes) > 0 && s.classes[0] >= 0 && slices.Min(s.classes) == slices.Max(s.classes) {
		if done, err := s.addStored(b, s.classes[0], span, to); done || err != nil {
			return err
		}
	}
	for m, class := range s.classes {
		if class < 0 {
			continue
		}
		if err := s.addLanes(Stored{ID: b.members[m], Files: file}, class, batch.shown(b.members[m], span), to); err != nil {
			return err
		}
	}
	return nil
}

// addStored adds the totals of a band, and tells whether they are all that it has of the metric.
func (s *Samples) addStored(b *band, class int32, span model.Span, to Destination) (done bool, _ error) {
	s.cursors.nextTurn(keptCursors)
	c, err := s.cursors.of(b)
	if err == nil {
		err = s.turn(c)
	}
	if err != nil || !c.hasMetric {
		return true, err
	}
	bytes, err := c.totals()
	r, hours := codec.Reader{B: bytes}, Stretch{hourOfDay(span.From), hourOfDay(span.To-1) + 1}
	for place := 0; place < len(c.names.labels) && len(bytes) > 0 && err == nil; place++ {
		day, own := to(class, c.names.number(place, &s.names)), r.Sized()
		if day != nil {
			err = c.fail(day.addStored(own, hours))
		}
	}
	return len(bytes) > 0, cmp.Or(err, c.fail(r.Err()))
}

func (s *Samples) addLanes(from Stored, class int32, span model.Span, to Destination) error {
	if class < 0 {
		return nil
	}
	err := s.Open(from, span, func(name int32) bool { return to(class, name) != nil })
	for lane := 0; lane < len(s.Lanes) && err == nil; lane++ {
		s.figures, err = s.Figures(s.figures[:0], lane, Sum)
		s.addFigures(to(class, s.Lanes[lane].Name), s.figures)
	}
	return err
}
