package series

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Samples is what one target after another has of a metric. It is quickest when the targets rise and the span stays.
// Its fields last until it is opened again, and must not be changed. It is for one goroutine, and needs a Reset first.
type Samples struct {
	// Times has all the target's scrapes in the span, whether they have the metric or not.
	Times []int64
	// Hours cuts them at each full hour. None is empty.
	Hours []Stretch
	// Lanes is the wanted series that have a sample among them, in the order of series.
	Lanes []Lane

	// Chains and Ends are set by [Samples.AddLevels].
	Chains []Chain
	Ends   []End

	// Watcher, if set, is told of each error.
	Watcher interface{ Failed(error) }

	meter
	// mostTexts, if not 0, is how many bytes of long texts its cursors may hold.
	mostTexts int64
	unpacked  unpacked
	// The unpacked lists are of this head and span.
	lastHead *Head
	lastSpan model.Span

	names      numbering
	generation int // of names
	cursors    cursors
	own        target
	target     *target
	listed     piece // that a listing has in hand

	laneOf           []int32 // for each name: one more than its place in Lanes, while they are gathered
	strand           strand  // that is being read
	strands          []strand
	stretches        []Stretch // of the strands in files
	stretchBytes     int       // of all
	present          []Stretch // of the lanes
	cuts             []cut
	head             transposed
	values           []float64
	leveller         leveller
	folder           folder
	running, further Running
}

// Lane is one series of a target.
type Lane struct {
	// Name is a small number that stands for the series, in every target, until [Samples.Reset].
	Name int32
	// Present has the scrapes that have a sample of it, in order. No two stretches touch.
	Present []Stretch

	last int32 // of its strands
	cuts []cut
}

// strand is what one piece has of a lane.
type strand struct {
	piece    int32
	previous int32     // of the lane's strands, or -1
	present  []Stretch // in the piece's places
	// In a file, a strand without bytes of values has one value throughout. In the head, values.at is its column.
	values, figures extent
	value           float64
}

// cut is consecutive samples of a lane, all from one strand.
type cut struct {
	Stretch // in the target's places
	strand  int32
	before  int32 // the strand's samples
}

// Reset turns to a metric, and lets go of all files and of its memory.
func (s *Samples) Reset(metric string) {
	const worthKeeping = 8 << 20
	if s.paid > worthKeeping || s.refusal != nil {
		*s = Samples{meter: s.meter, mostTexts: s.mostTexts}
	}
	s.turnTo(metric + prefixEnd)
	s.letGo()
}

// Rest is Reset for the same metric. It keeps the names of the series unless they are many, and tells whether it has.
func (s *Samples) Rest() (keepsNames bool) {
	const mostBytes = 128 << 10
	if s.names.bytes > mostBytes || s.paid > 0 || s.refusal != nil {
		s.Reset(strings.TrimSuffix(s.names.prefix, prefixEnd))
		return false
	}
	s.letGo()
	s.used = int64(s.names.bytes)
	return true
}

func (s *Samples) letGo() {
	s.cursors.close()
	clear(s.folder.recent[:cap(s.folder.recent)])
	clear(s.own.rows[:cap(s.own.rows)])
	s.Times, s.Hours, s.Lanes, s.Watcher = nil, nil, s.Lanes[:0], nil
	s.unpacked, s.lastHead, s.gathered = unpacked{}, nil, 0
	s.release()
}

// TurnTo is Reset, but keeps the files open, which spares a target with very many metrics much work.
func (s *Samples) TurnTo(metric string) { s.turnTo(metric + prefixEnd) }

func (s *Samples) turnTo(prefix string) {
	s.names.reset(prefix, &s.meter)
	s.cursors.meter = &s.meter
	s.generation++
}

// Series returns the one that a name stands for.
func (s *Samples) Series(name int32) scrape.Series { return s.names.series[name] }

// Open finds the scrapes of a target in a span, and those of its series that want accepts, or all if that is nil.
// It reads no values.
func (s *Samples) Open(from Stored, span model.Span, want func(name int32) bool) error {
	s.cursors.mapped = true
	err := s.openOwn(from, span)
	if err == nil {
		err = s.gather(&s.own, want)
	}
	return s.note(err)
}

func (s *Samples) openOwn(from Stored, span model.Span) error {
	s.beginTarget(from.Head, span)
	return s.own.open(from, span, &s.cursors)
}

func (s *Samples) beginTarget(head *Head, span model.Span) {
	s.cursors.nextTurn(keptCursors)
	if head != s.lastHead || span != s.lastSpan {
		s.unpacked.forget(&s.meter)
		s.lastHead, s.lastSpan = head, span
	}
	s.Times, s.Hours, s.Lanes, s.stretches = nil, nil, s.Lanes[:0], s.stretches[:0]
}

func (s *Samples) note(err error) error {
	if err != nil && s.Watcher != nil {
		s.Watcher.Failed(err)
	}
	return err
}

// gather sets the lanes to those of a target.
func (s *Samples) gather(t *target, want func(name int32) bool) (err error) {
	s.target, s.Times, s.Hours = t, t.times, t.hours
	s.Lanes, s.strands, s.stretches, s.present, s.cuts = s.Lanes[:0], s.strands[:0], s.stretches[:0], s.present[:0], s.cuts[:0]
	sorted := true
	s.stretchBytes, err = 0, s.unpacked.open(t.rows, &s.meter)
	for i := 0; i < len(t.pieces) && err == nil; i++ {
		p, before := &t.pieces[i], len(s.Lanes)
		p.reading.strand = -1
		if p.cursor == nil {
			sorted = s.gatherHead(i, want) && sorted
			err = s.refusal
		} else {
			err = s.gatherBand(i, want)
		}
		sorted = sorted && (before == 0 || before == len(s.Lanes))
	}
	for i := range s.Lanes {
		s.laneOf[s.Lanes[i].Name] = 0
	}
	if err != nil {
		s.Lanes = s.Lanes[:0]
		return err
	}
	for i := range s.Lanes {
		s.splice(&s.Lanes[i])
	}
	if !sorted {
		slices.SortFunc(s.Lanes, func(a, b Lane) int { return cmp.Compare(s.Series(a.Name), s.Series(b.Name)) })
	}
	return nil
}

// addStrand gives a lane a strand that has a sample in the span.
func (s *Samples) addStrand(name int32, add *strand) error {
	const stretchBytes = 72
	s.stretchBytes += stretchBytes * len(add.present)
	if err := s.count(0); err != nil {
		return err
	}
	s.laneOf = cover(s.laneOf, name)
	if s.laneOf[name] == 0 {
		s.Lanes = append(s.Lanes, Lane{Name: name, last: -1})
		s.laneOf[name] = int32(len(s.Lanes))
	}
	l := &s.Lanes[s.laneOf[name]-1]
	add.previous, l.last = l.last, int32(len(s.strands))
	s.strands = append(s.strands, *add)
	return nil
}

// count puts the strands on the meter, with all that is made of them, and so many bytes more.
func (s *Samples) count(more int) error {
	const strandBytes = 192
	return s.raise(&s.gathered, strandBytes*(len(s.strands)+1)+s.stretchBytes+more)
}

// cover adds zeros until there is a number for a name.
func cover(numbers []int32, name int32) []int32 {
	for len(numbers) <= int(name) {
		numbers = append(numbers, 0)
	}
	return numbers
}

// splice puts the samples of a lane's strands in time order.
func (s *Samples) splice(l *Lane) {
	first := len(s.cuts)
	s.cutUpTo(l.last)
	l.cuts = s.cuts[first:]
	if s.strands[l.last].previous >= 0 {
		slices.SortFunc(l.cuts, func(a, b cut) int { return a.From - b.From })
	}
	first = len(s.present)
	for _, c := range l.cuts {
		s.present = extend(s.present, first, c.Stretch)
	}
	l.Present = slices.Clip(s.present[first:])
}

// cutUpTo adds the cuts of a strand, after those of its lane's earlier ones.
func (s *Samples) cutUpTo(k int32) {
	st, before := &s.strands[k], 0
	if st.previous >= 0 {
		s.cutUpTo(st.previous)
	}
	p := &s.target.pieces[st.piece]
	for _, own := range st.present {
		for _, in := range p.segmentsFrom(own.From) {
			both := own.Intersect(in.Stretch)
			if both.Len() <= 0 {
				break
			}
			s.cuts = append(s.cuts, cut{Stretch{both.From + in.shift, both.To + in.shift}, k, int32(before + both.From - own.From)})
		}
		before += own.Len()
	}
}
