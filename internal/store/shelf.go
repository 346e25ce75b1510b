package store

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/invariant"
	"github.com/lacuna-archive/lacuna/model"
)

// shelf is the sealed volumes: those whose inner holes the timelines in memory leave out. A timeline, and the inner holes of
// the volumes that its source names, are together all the source's holes. No fact is applied before those that it may change
// are loaded, and the sources and the shelf are replaced only together.
type shelf struct {
	*folder
	volumes []volumeName // by their days
	users   atomic.Int32 // the sweep leaves its files alone while it has any
}

// newShelf returns nil if there are no volumes.
func newShelf(f *folder, volumes []volumeName) *shelf {
	if len(volumes) == 0 {
		return nil
	}
	return &shelf{folder: f, volumes: volumes}
}

func (sh *shelf) names() []volumeName {
	if sh == nil {
		return nil
	}
	return sh.volumes
}

// end returns the time from which no hole is sealed.
func (sh *shelf) end() int64 {
	if sh == nil {
		return 0
	}
	return sh.volumes[len(sh.volumes)-1].span().To
}

// touching returns the places of the volumes that have any time from first to last.
func (sh *shelf) touching(first, last int64) (from, to int) {
	from = sort.Search(len(sh.volumes), func(i int) bool { return sh.volumes[i].span().To > first })
	return from, sort.Search(len(sh.volumes), func(i int) bool { return sh.volumes[i].span().From > max(first, last) })
}

func (z *sealed) lacks(place int) bool { return z.volumes.Bit(place) == 1 }

// lastBefore returns the place of the last volume before one whose holes are lacking, or -1.
func (z *sealed) lastBefore(place int) int {
	for place = min(place, z.volumes.BitLen()) - 1; place >= 0 && !z.lacks(place); {
		place--
	}
	return place
}

// firstFrom is the same for the first from one on.
func (z *sealed) firstFrom(place int) int {
	for ; place < z.volumes.BitLen(); place++ {
		if z.lacks(place) {
			return place
		}
	}
	return -1
}

// loader reads sealed holes, for one goroutine. It is quickest when sources rise. Its methods change the source that they
// are given, which no reader may share. The zero loader serves sources that have none.
type loader struct {
	*shelf
	open   []*volumeReader // by place
	pieces [][]byte
	room   *model.HoleRoom // of loadAround
	// coming are sources that will need much the same volumes.
	coming []model.SourceID
	// loaded, if set, keeps all that has been read, or has failed.
	loaded map[innerName]loadedInner
}

var holeRooms = sync.Pool{New: func() any { return new(model.HoleRoom) }}

type innerName struct {
	id    model.SourceID
	place int
}

type loadedInner struct {
	packed []byte
	err    error
}

// loader returns one that must be closed. The shelf may be nil. If it is the shard's, the caller holds mu.
func (sh *shelf) loader() loader {
	if sh != nil {
		sh.users.Add(1)
	}
	return loader{shelf: sh}
}

func (l *loader) close() {
	for _, v := range l.open {
		v.close()
	}
	if l.room != nil {
		l.room.Reset()
		holeRooms.Put(l.room)
	}
	if l.shelf != nil {
		l.users.Add(-1)
	}
	*l = loader{}
}

func (l *loader) inner(name innerName) ([]byte, error) {
	if l.loaded == nil {
		return l.read(name)
	}
	got, known := l.loaded[name]
	if !known {
		packed, err := l.read(name)
		got = loadedInner{slices.Clone(packed), err}
		l.loaded[name] = got
	}
	return got.packed, got.err
}

func (l *loader) read(name innerName) (_ []byte, err error) {
	if l.open == nil {
		l.open = make([]*volumeReader, len(l.volumes))
	}
	if l.open[name.place] == nil {
		if l.open[name.place], err = l.openVolume(l.volumes[name.place]); err != nil {
			return nil, err
		}
		l.open[name.place].expect(l.coming)
	}
	return l.open[name.place].inner(name.id)
}

// load gives a source the holes of the volumes at some places, in a room or else in fresh memory. After an error the source is as it was.
func (l *loader) load(src *source, from, to int, room *model.HoleRoom) (bytes int64, _ error) {
	z := src.sealed
	if z == nil || z.lastBefore(to) < from {
		return 0, nil
	}
	z, l.pieces = z.clone(), l.pieces[:0]
	z.keepsLast = z.keepsLast && to < z.volumes.BitLen()
	for place := z.firstFrom(from); place >= 0 && place < to; place = z.firstFrom(place) {
		packed, err := l.inner(innerName{src.id, place})
		if err != nil {
			return 0, err
		}
		l.pieces, bytes = append(l.pieces, packed), bytes+int64(len(packed))
		z.volumes.SetBit(&z.volumes, place, 0)
	}
	digest, ok := src.timeline.Insert(cmp.Or(room, new(model.HoleRoom)), l.pieces)
	if !ok {
		return 0, l.open[src.sealed.firstFrom(from)].fail(codec.ErrMalformed)
	}
	z.digest -= digest
	if z.volumes.BitLen() == 0 {
		invariant.Check(z.digest == 0, "the volumes have just the holes that a timeline lacks")
		z = nil
	}
	src.sealed = z
	return bytes, nil
}

// through returns the places that a source needs for every hole that touches the time from first to last, edges
// included, and for the first hole that ends after that.
func (l *loader) through(src *source, first, last int64) (from, to int) {
	from, to = l.touching(first, last)
	if next := src.sealed.firstFrom(to); next >= 0 && src.timeline.After(max(first, last)).From >= l.volumes[next].span().From {
		to = next + 1
	}
	return from, to
}

// mayNeed tells whether sealed holes may bear on a fact of a source.
func (src *source) mayNeed(f *model.Fact) bool {
	return src.sealed != nil && f.Kind != model.End && f.Time <= src.sealed.span.To
}

// loadFor loads what it takes to check or add some facts of a source.
func (l *loader) loadFor(src *source, facts []model.Fact) (bytes int64, _ error) {
	for i := range facts {
		if f := &facts[i]; src.mayNeed(f) {
			from, to := l.through(src, f.Time, f.Last())
			n, err := l.load(src, from, to, nil)
			if err != nil {
				return 0, err
			}
			bytes += n
		}
	}
	return bytes, nil
}

// hasAround tells, with no look at other memory, that a source needs nothing for [loader.loadAround].
func (src *source) hasAround(span model.Span) bool {
	return src.sealed == nil || src.endsWhole && span.From > src.timeline.Whole().From
}

// loadAround loads the holes that touch a span's slots, and the nearest on either side. They last until the loader is
// closed. It returns the time that they tell about.
func (l *loader) loadAround(src *source, span model.Span) (whole model.Span, _ error) {
	z, period := src.sealed, src.timeline.Period()
	span = model.Span{From: max(span.From, 0), To: max(min(span.To, model.MaxTime), span.From, 0)}.Whole(period)
	from, to := l.through(src, span.From, span.To)
	before := z.lastBefore(from)
	if kept := z.keepsLast && before == z.volumes.BitLen()-1; before >= 0 && !kept && src.timeline.After(l.volumes[before].span().To-1).To > span.From {
		from = before
	}
	if l.room == nil {
		l.room = holeRooms.Get().(*model.HoleRoom)
	}
	if _, err := l.load(src, from, to, l.room); err != nil || src.sealed == nil {
		return model.Always, err
	}
	whole = model.Always
	if before := src.sealed.lastBefore(from); before >= 0 {
		whole.From = min(z.span.To, model.Floor(l.volumes[before].span().To, period))
	}
	if src.sealed.firstFrom(to) >= 0 {
		whole.To = src.timeline.After(span.To).To - 1 // a count of readings rests on the hole after its window
	}
	return whole, nil
}

// digest is [model.Timeline.Digest] of all a source's holes. It loads the volumes that do not lie wholly within those times.
func (l *loader) digest(src source, from, to int64) (uint64, error) {
	if z := src.sealed; z != nil && z.span.From <= from {
		_, end := l.touching(from, from)
		if _, err := l.load(&src, 0, end, nil); err != nil {
			return 0, err
		}
	}
	if z := src.sealed; z != nil && z.span.To > to {
		first, _ := l.touching(to, to)
		if _, err := l.load(&src, first, len(l.volumes), nil); err != nil {
			return 0, err
		}
	}
	sum := src.timeline.Digest(from, to)
	if src.sealed != nil {
		sum += src.sealed.digest
	}
	return sum, nil
}
