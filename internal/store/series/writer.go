package series

import (
	"cmp"
	"io"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
)

// A band ends once it has so many targets, or about so many lanes, scrapes or bytes of names.
const (
	mostMembers   = 256
	mostLanes     = 1 << 17
	mostScrapes   = 1 << 20
	mostNameBytes = 24 << 20
)

// A lane has figures if it has so many samples in all, and for each chunk.
const leastFigured, leastFiguredInChunk = 48, 10

// Writer streams the annex of a part. It holds the times of one band, its names, heads, figures and levels of one metric, and
// the values of one lane. It must not be used after an error.
type Writer struct {
	out     sheetWriter
	day     model.Span
	annex   dayfile.Annex
	samples Samples
	goOn    func() error

	// These are of the band.
	members      []model.SourceID
	targets      []target
	lanes, times int
	nameBytes    int64
	lists        [directoryLists][]int64
	prefixes     []byte
	clocks       timeWriter
	levels       levelWriter

	// These are of its metric.
	valuesAt              int64
	figures, heads, names []byte
	headEnds              []int64
	placeOf               []int32 // for each name of the samples: one more than its place in names
	places                int32
	lastPlace             int // of the member's lanes so far, or -1

	// These are of a lane.
	values      []float64
	chunks      []chunk
	hourly      storedFigures
	bytes, room []byte
}

// NewWriter begins the annex of the day that begins at some time. It gives up when goOn fails, unless that is nil.
func NewWriter(to io.Writer, day int64, goOn func() error, memory Memory) *Writer {
	w := &Writer{out: sheetWriter{to: to}, day: model.Span{From: day, To: day + model.Day}, goOn: goOn}
	w.samples.Memory, w.samples.mostTexts = memory, 2*mostNameBytes
	return w
}

// Close gives back its room.
func (w *Writer) Close() { w.samples.release() }

// Annex returns what has been written.
func (w *Writer) Annex() dayfile.Annex { return w.annex }

// AddCohort adds the day's scrapes of some rising sources that are asked for together. Any may have none.
func (w *Writer) AddCohort(sources []Stored) error {
	for len(sources) > 0 {
		b, err := soleBand(sources)
		switch {
		case err != nil:
		case b != nil:
			sources, err = sources[len(b.members):], cmp.Or(w.endBand(), w.copy(b))
		default:
			sources, err = sources[1:], w.add(sources[0])
		}
		if err != nil {
			return err
		}
	}
	return w.endBand()
}

// soleBand returns a band that has all the scrapes of the first of some sources and no others, or nil. It passes over
// one so small that it had better be joined to its neighbours.
func soleBand(sources []Stored) (sole *band, _ error) {
	for i := 0; i == 0 || sole != nil && i < len(sole.members); i++ {
		if i == len(sources) || sources[i].Head != nil || i > 0 && sources[i].ID != sole.members[i] {
			return nil, nil
		}
		for _, f := range sources[i].Files {
			b, member, err := f.find(sources[i].ID)
			sole = cmp.Or(sole, b)
			if err != nil || b != nil && (b != sole || member != i || len(b.members) < mostMembers/2 && b.size < mostAhead) {
				return nil, err
			}
		}
	}
	return sole, nil
}

func (w *Writer) copy(b *band) error {
	err := b.eachPiece(func(bytes []byte) { w.out.write(bytes) })
	return cmp.Or(err, w.list(b.directory, b.members))
}

// list ends the band that has been written.
func (w *Writer) list(directory int64, members []model.SourceID) error {
	w.out.seal()
	b := band{size: w.out.size, directory: directory, members: members}
	w.annex.Contents, w.annex.Size, w.out.size = b.append(w.annex.Contents), w.annex.Size+onDisk(b.size), 0
	return w.out.err
}

func (w *Writer) add(source Stored) error {
	t := grow(&w.targets)
	if err := t.open(source, w.day, &w.samples.cursors); err != nil || len(t.times) == 0 {
		w.targets = w.targets[:len(w.targets)-1]
		return err
	}
	_, lanes := t.size()
	w.members, w.lanes, w.times = append(w.members, source.ID), w.lanes+lanes, w.times+len(t.times)
	if err := w.weigh(t); err != nil {
		return err
	}
	if w.nameBytes+w.samples.used >= mostNameBytes || len(w.members) == mostMembers || w.lanes >= mostLanes || w.times >= mostScrapes {
		return w.endBand()
	}
	return nil
}

// weigh counts the names that a target brings: those of packed lists on the meter, and the others by an estimate.
func (w *Writer) weigh(t *target) error {
	for i := range t.pieces {
		if p := &t.pieces[i]; p.cursor == nil {
			w.nameBytes += int64(t.rows[0].layout.list.Size())
		} else if bytes, err := p.cursor.nameBytes(p.member); err == nil {
			w.nameBytes += bytes
		} else {
			return err
		}
	}
	return w.samples.unpacked.open(t.rows, &w.samples.meter)
}

// endBand writes the targets that have been added, if any.
func (w *Writer) endBand() error {
	if len(w.members) == 0 {
		return nil
	}
	for i := range w.lists {
		w.lists[i] = w.lists[i][:0]
	}
	var metrics prefixSet
	for i := range w.targets {
		t := &w.targets[i]
		widest, _ := t.size()
		metrics.add(t)
		w.bytes = w.clocks.append(w.bytes[:0], t.times, t.period)
		w.note(tickEnds, w.out.write(w.bytes).end())
		w.note(jitterEnds, int64(len(w.clocks.jitter)))
		w.note(scrapeCounts, int64(len(t.times)))
		w.note(widestScrapes, int64(widest))
		w.note(periods, t.period)
		w.note(laneCounts, 0)
	}
	w.out.write(w.clocks.jitter)
	w.bytes, w.clocks.jitter = w.levels.begin(w.bytes[:0], w.targets), w.clocks.jitter[:0]
	w.out.write(w.bytes)
	for _, prefix := range metrics.sorted() {
		if err := w.writeMetric(prefix); err != nil {
			return err
		}
	}
	c := &w.levels.chained
	w.bytes = appendUvarints(w.bytes[:0], len(w.lists[prefixEnds]), int(c.size), c.bridge, c.slots.From, c.slots.To)
	for _, list := range w.lists {
		w.bytes = codec.AppendList(w.bytes, list)
	}
	err := w.list(w.out.write(w.bytes).size+w.out.write(w.prefixes).size, w.members)
	w.members, w.targets, w.prefixes, w.lanes, w.times = w.members[:0], w.targets[:0], w.prefixes[:0], 0, 0
	if w.nameBytes = 0; w.samples.paid > muchHeld {
		*w = Writer{out: w.out, day: w.day, annex: w.annex, goOn: w.goOn, samples: w.samples}
	}
	w.samples.Reset("")
	return err
}

func (w *Writer) note(list int, n int64) { w.lists[list] = append(w.lists[list], n) }

func (w *Writer) writeMetric(prefix string) error {
	if w.goOn != nil {
		w.out.err = cmp.Or(w.out.err, w.goOn())
	}
	s := &w.samples
	s.turnTo(prefix)
	w.valuesAt, w.figures, w.heads, w.names = w.out.size, w.figures[:0], w.heads[:0], w.names[:0]
	w.headEnds, w.placeOf, w.places = w.headEnds[:0], w.placeOf[:0], 0
	w.levels.turnTo(prefix)
	for i := range w.targets {
		w.lastPlace = -1
		if err := s.gatherInTurn(&w.targets[i], func() error { return w.writeLanes(i) }); err != nil {
			return err
		}
		w.headEnds = append(w.headEnds, int64(len(w.heads)))
	}
	if len(w.heads) > 0 { // or else only other members of their former bands have it
		w.out.write(w.figures)
		w.out.write(w.heads)
		w.bytes = w.levels.append(w.bytes[:0], &w.room, int(w.places))
		levels := w.out.write(w.bytes).size
		w.note(tableBegins, w.out.size)
		w.bytes = appendNames(codec.AppendList(appendUvarints(w.bytes[:0], int64(len(w.figures)), levels), w.headEnds), w.names)
		w.note(tableEnds, w.out.write(w.bytes).end())
		w.prefixes = append(w.prefixes, prefix...)
		w.note(prefixEnds, int64(len(w.prefixes)))
	}
	return w.out.err
}

// writeLanes writes those that have been gathered.
func (w *Writer) writeLanes(member int) error {
	s := &w.samples
	if len(s.Lanes) > 0 && w.lastPlace < 0 {
		w.heads = appendUvarints(w.heads, w.out.size-w.valuesAt, int64(len(w.figures)))
	}
	for i := range s.Lanes {
		place := w.place(s.Lanes[i].Name)
		w.lists[laneCounts][member] += int64(s.Series(s.Lanes[i].Name).Counts())
		e := entry{nameChange: place - max(w.lastPlace, 0), present: s.Lanes[i].Present}
		var err error
		if w.values, err = s.brief(w.values[:0], i); err != nil {
			return err
		}
		e.value = w.values[0]
		if len(w.values) > 1 {
			w.writeVarying(&e)
		}
		w.levels.add(member, place, e.present, w.values)
		w.heads, w.lastPlace = e.append(w.heads, len(s.Times)), place
	}
	return nil
}

// place returns that of a series among the names of the metric, to which it may be new.
func (w *Writer) place(name int32) int {
	w.placeOf = cover(w.placeOf, name)
	if w.placeOf[name] == 0 {
		labels := w.samples.names.labels(name)
		w.places++
		w.names, w.placeOf[name] = append(appendUvarints(w.names, len(labels)), labels...), w.places
	}
	return int(w.placeOf[name] - 1)
}

// writeVarying writes the values of a lane, and gathers its figures.
func (w *Writer) writeVarying(e *entry) {
	w.chunks = chunksOf(w.chunks, e.present, w.samples.Hours)
	w.bytes = appendChunks(w.bytes[:0], &w.room, w.values, w.chunks)
	e.values = int(w.out.write(w.bytes).size)
	if len(w.values) >= max(leastFigured, leastFiguredInChunk*len(w.chunks)) && allKnown(w.values) {
		before := len(w.figures)
		w.figures = w.hourly.append(w.figures, &w.room, w.values, w.chunks)
		e.figures = len(w.figures) - before
	}
}
