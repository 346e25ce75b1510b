package series

import (
	"cmp"
	"errors"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Chain is consecutive scrapes of a target that one file has, or the head, and whose slots are no further apart than
// the hold, nor than about one and a half of their usual step. Their times alone decide that, so it may span a hole, or
// a scrape that is kept elsewhere. It may also be cut anywhere.
// A sample stands until the next scrape of its chain, and one of the last scrape for its own slot.
type Chain struct {
	Target int32 // its place in the batch
	// Span is its slots. They may reach beyond the span that was asked for, but not beyond its day.
	model.Span
	// Ends is where [Samples.Ends] has the wanted samples of its last scrape.
	Ends Stretch
}

// End is a sample of a chain's last scrape.
type End struct {
	Name  int32
	chain int32
	Value float64
}

// Batch is some rising targets, and where their scrapes of one day may be.
type Batch struct {
	IDs []model.SourceID
	// Classes has a number for each, which it shares with those that need not be told from it, or -1 to leave it out.
	Classes []int32
	Files   []*File
	// Head returns that of one of them. It is nil if none has a scrape of the day.
	Head func(k int) *Head
	// Span is whole slots of the day. The targets share a period, which divides a day, and a hold.
	Span         model.Span
	Period, Hold int64
	To           Destination
}

// Destination returns the level to which the samples of a series in a class of targets are to be added, or nil if they
// are not wanted. It may be asked about each many times, and about series that have samples only beside the span.
type Destination func(class, name int32) *Level

// leveller is the memory of [Samples.AddLevels].
type leveller struct {
	*Batch
	*Samples
	chainer
	places  []int32 // in the batch, of a band's members
	unmet   []End   // in the order in which they were found
	unlevel []int32 // for each name: 1 if the band has no level of it
}

var errNotFinite = errors.New("a sample is not finite")

// AddLevels adds the chains of a batch to levels. Where all the targets of a band have one class, it reads only their
// stored levels. If the hold is longer than the period, it sets s.Chains and s.Ends, in no order, to at least those
// that end within the hold before the span, or reach into it. It gives up, and leaves the levels in any state, if it
// meets a wanted sample that is not finite. Afterwards s is not open.
func (s *Samples) AddLevels(batch *Batch) (ok bool, err error) {
	s.cursors.mapped = true
	l := &s.leveller
	l.Batch, l.Samples, l.unmet, s.Chains = batch, s, l.unmet[:0], s.Chains[:0]
	defer func() { l.Batch = nil }()
	for i := 0; i < len(batch.Files) && err == nil; i++ {
		var bands []*band
		bands, err = batch.Files[i].bands()
		for k := 0; k < len(bands) && err == nil; k++ {
			err = l.addBand(bands[k], batch.Files[i:i+1])
		}
	}
	for k := 0; k < len(batch.IDs) && batch.Head != nil && err == nil; k++ {
		err = l.addTarget(Stored{Head: batch.Head(k)}, int32(k))
	}
	if errors.Is(err, errNotFinite) {
		return false, nil
	}
	l.sortEnds()
	return err == nil, s.note(err)
}

func (l *leveller) holds() bool { return l.Hold > l.Period }

func (l *leveller) sortEnds() {
	l.Ends = buffers.Sized(l.Ends, len(l.unmet))
	for _, e := range l.unmet {
		l.Chains[e.chain].Ends.To++
	}
	at := 0
	for i := range l.Chains {
		ends := &l.Chains[i].Ends
		*ends, at = Stretch{at, at}, at+ends.To
	}
	for _, e := range l.unmet {
		ends := &l.Chains[e.chain].Ends
		l.Ends[ends.To] = e
		ends.To++
	}
}

// place finds a band's members in the batch. It gives -1 to any that is not wanted, and no places if none can be.
// It returns the class that they all have, or -1.
func (l *leveller) place(members []model.SourceID) (class int32) {
	k, _ := slices.BinarySearch(l.IDs, members[0])
	l.places = l.places[:0]
	if k == len(l.IDs) || l.IDs[k] > members[len(members)-1] {
		return -1
	}
	class = l.Classes[k]
	for _, id := range members {
		for k < len(l.IDs)-1 && l.IDs[k] < id {
			k++
		}
		place := int32(k)
		if l.IDs[k] != id {
			place = -1
		}
		if place < 0 || l.Classes[k] != class {
			class = -1
		}
		l.places = append(l.places, place)
	}
	return class
}

func (l *leveller) addBand(b *band, file []*File) error {
	if class := l.place(b.members); class >= 0 {
		l.cursors.nextTurn(keptCursors)
		c, err := l.cursors.of(b)
		if err != nil {
			return err
		}
		if c.chained.size > 0 && c.lists[periods].At(0) == l.Period && int64(c.chained.bridge)*l.Period <= max(l.Hold, l.Period) {
			return l.addStored(c, class, file)
		}
	}
	for m, place := range l.places {
		if err := l.addTarget(Stored{ID: b.members[m], Files: file}, place); err != nil {
			return err
		}
	}
	return nil
}

func (l *leveller) day() model.Span {
	midnight := model.Floor(l.Span.From, model.Day)
	return model.Span{From: midnight, To: midnight + model.Day}
}

// addTarget adds, lane by lane, what one file or the head has of the target at some place in the batch.
func (l *leveller) addTarget(from Stored, place int32) error {
	if place < 0 || l.Classes[place] < 0 {
		return nil
	}
	class, hold := l.Classes[place], max(l.Hold/l.Period, 1)
	span := l.day().Intersect(model.Span{From: l.Span.From - (hold-1)*l.Period, To: l.Span.To})
	if err := l.Open(from, span, func(name int32) bool { return l.To(class, name) != nil }); err != nil || len(l.Times) == 0 {
		return err
	}
	l.cut(l.Times, l.Period, l.Span.From, min(int(hold), usualStep(l.Times, l.Period)*3/2))
	first := len(l.Chains)
	for i := 0; i < len(l.chains) && l.holds(); i++ {
		l.addChain(place, l.Span.From, l.slotsOf(l.chains[i], l.chains[i]))
	}
	return l.addLanes(class, first)
}

func (l *leveller) addChain(place int32, begin int64, slots Stretch) {
	span := model.Span{From: begin + int64(slots.From)*l.Period, To: begin + int64(slots.To)*l.Period}
	l.Chains = append(l.Chains, Chain{Target: place, Span: span})
}

// addLanes adds the open ones, whose chains have been cut, and are listed from some index on.
func (l *leveller) addLanes(class int32, first int) (err error) {
	for i := range l.Lanes {
		lane := &l.Lanes[i]
		l.values, err = l.brief(l.values[:0], i)
		if err != nil || !allKnown(l.values) {
			return cmp.Or(err, errNotFinite)
		}
		l.add(l.To(class, lane.Name), lane.Present, l.values, func(chain int, value float64) {
			if first+chain < len(l.Chains) {
				l.unmet = append(l.unmet, End{lane.Name, int32(first + chain), value})
			}
		})
	}
	return nil
}

// addStored adds the levels of a band, and the lanes of those series of which it has none.
func (l *leveller) addStored(c *cursor, class int32, file []*File) error {
	first := len(l.Chains)
	if err := cmp.Or(l.turn(c), l.readChains(c)); err != nil || !c.hasMetric {
		return err
	}
	if c.names.streamed {
		for place := range c.names.numbers {
			c.names.await(place)
		}
		if err := c.numberAwaited(&l.names); err != nil {
			c.numbered = 0
			return err
		}
	}
	bytes, err := c.levels()
	r, lacks := codec.Reader{B: bytes}, false
	clear(l.unlevel)
	for place := 0; place < len(c.names.numbers) && err == nil && l.refusal == nil; place++ {
		var stored []byte
		if len(bytes) > 0 {
			stored = r.Sized()
		}
		name := c.names.number(place, &l.names)
		l.unlevel = cover(l.unlevel, name)
		switch to := l.To(class, name); {
		case to == nil:
		case len(stored) == 0:
			l.unlevel[name], lacks = 1, true
		default:
			err = c.fail(l.readLevel(to, stored, &c.chained, End{Name: name, chain: int32(first)}))
		}
	}
	err = cmp.Or(err, l.refusal, c.fail(r.Err()))
	for m, members, bridge := 0, c.members, c.chained.bridge; lacks && m < len(members) && err == nil; m++ {
		err = l.Open(Stored{ID: members[m], Files: file}, l.day(), func(name int32) bool { return l.unlevel[name] != 0 })
		if len(l.Times) > 0 && err == nil {
			l.cut(l.Times, l.Period, l.Span.From, bridge)
			err, first = l.addLanes(class, first), first+len(l.chains)
		}
	}
	return err
}

func (l *leveller) readChains(c *cursor) error {
	if !l.holds() {
		return nil
	}
	bytes, err := c.chains()
	r := codec.Reader{B: bytes}
	n, begin := r.Int(2*mostScrapes), l.day().From+int64(c.chained.slots.From)*l.Period
	members, firsts, lengths := r.List(n), r.List(n), r.List(n)
	for i := 0; i < n && r.Err() == nil; i++ {
		if m, from := members.At(i), int(firsts.At(i)); m >= 0 && m < int64(len(l.places)) {
			l.addChain(l.places[m], begin, Stretch{from, from + int(lengths.At(i))})
		} else {
			r.Fail()
		}
	}
	return cmp.Or(err, c.fail(r.Err()))
}

// readLevel adds a stored one. First has its name, and the band's first chain.
func (l *leveller) readLevel(to *Level, stored []byte, of *chained, first End) error {
	r := codec.Reader{B: stored}
	before := int(l.Span.From % model.Day / l.Period)
	shown := of.slots.Intersect(Stretch{before, before + len(to.Sum.Units)})
	for _, sums := range [...]*vector.Sums{&to.Sum, &to.Count} {
		places := r.Int(exact.MaxPlaces)
		l.values = r.Values(l.values[:0], of.slots.Len())
		if r.Err() == nil && shown.Len() > 0 {
			sums.AddUnits(shown.From-before, l.values[shown.From-of.slots.From:shown.To-of.slots.From], places)
		}
	}
	if !l.holds() {
		return r.Err()
	}
	most := len(l.Chains) - int(first.chain)
	n := r.Int(most)
	chains := r.List(n)
	l.values = r.Values(l.values[:0], n)
	for i, value := range l.values {
		if chain := chains.At(i); chain >= 0 && chain < int64(most) {
			l.unmet = append(l.unmet, End{first.Name, first.chain + int32(chain), value})
		} else {
			r.Fail()
		}
	}
	return r.Err()
}
