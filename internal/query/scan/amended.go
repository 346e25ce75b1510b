package scan

import (
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// The holes of a source that is not [view.Rules.Plain] are gone through one by one.

// readings sums up some stored readings of a source.
type readings struct {
	count  int64
	figure exact.Sum
	time   int64 // of the last, for [tile.Last]
}

// storedAt returns what some buckets have at an index.
func storedAt(b *tile.Buckets, at int) (r readings) {
	if r.count = int64(b.Count[at]); r.count > 0 {
		r.figure = b.Figure(at)
	}
	if b.Stat == tile.Last {
		r.time = b.Time[at]
	}
	return r
}

// then adds later readings.
func (r readings) then(later readings, stat tile.Stat) readings {
	switch {
	case later.count == 0:
		return r
	case r.count == 0:
	case stat == tile.Sum:
		later.figure = later.figure.Add(r.figure)
	case stat == tile.Min:
		later.figure = exact.Min(later.figure, r.figure)
	case stat == tile.Max:
		later.figure = exact.Max(later.figure, r.figure)
	}
	later.count += r.count
	return later
}

// known is what is known of a source in one bucket, or of several terms of a machine.
type known struct {
	standing readings
	absent   model.Bucket // has all but the standing readings
	lastHole int64        // where it begins
}

func (k *known) bucket() model.Bucket {
	b := k.absent
	b.Stored, b.Value, b.OpenEnd = k.standing.count, k.standing.figure, k.lastHole > k.standing.time
	return b
}

// holeList is a source's holes, for windows that begin and end in order.
type holeList []model.Hole

// touching returns the holes that touch the next window.
func (l *holeList) touching(window model.Span) []model.Hole {
	for len(*l) > 0 && (*l)[0].To <= window.From {
		*l = (*l)[1:]
	}
	n := 0
	for n < len(*l) && (*l)[n].From < window.To {
		n++
	}
	return (*l)[:n]
}

// learn adds open source i to what is known of a window, given the holes that touch it and all its stored readings.
func (f *snapshot) learn(
	k *known, i int, window model.Span, holes []model.Hole, stored readings, stat tile.Stat,
) (err error) {
	standing := stored
	if len(holes) > 0 {
		s := &f.sources[i]
		s.AddAbsent(&k.absent, holes, window)
		k.lastHole = max(k.lastHole, holes[len(holes)-1].From)
		if stored.count > 0 && !s.AllStandIn(window) {
			standing, err = f.foldStanding(i, window, stat)
			k.absent.Retracted += stored.count - standing.count
		}
	}
	if standing.time < k.standing.time {
		k.standing = standing.then(k.standing, stat)
	} else {
		k.standing = k.standing.then(standing, stat)
	}
	return err
}

// foldStanding sums up those readings of open source i in a window that are not retracted.
func (f *snapshot) foldStanding(i int, window model.Span, stat tile.Stat) (standing readings, _ error) {
	stand, err := f.reader.FoldStanding(&f.parts, i, window, stat)
	if err != nil {
		return standing, err
	}
	for _, pane := range stand {
		standing = standing.then(storedAt(&f.parts.Buckets, pane*f.parts.Stride), stat)
	}
	return standing, nil
}

// addAmended is [folder.addHoled] for an amended source.
func (f *folder) addAmended(index, column int, row uint8, b *tile.Buckets, first, end int) error {
	s, g := &f.sources[index], &f.grid
	f.irregular[first].Flip(column)
	f.irregular[end].Flip(column)
	f.holes = s.Holes(f.holes[:0], g.Span)
	if f.counting && g.Span == f.span {
		s.counts, s.counted, s.recounted = s.Absent(f.holes, f.span), true, true
	}
	list, allStand := holeList(f.holes), s.AllStandIn(g.Span)
	for i := first; len(list) > 0; i++ {
		if list[0].From >= g.Bucket(i).To {
			i = g.FirstAfter(list[0].From)
		}
		if i >= end {
			break
		}
		window := g.Bucket(i)
		holes := list.touching(window)
		switch {
		case len(holes) == 0:
		case allStand:
			var absent model.Bucket
			s.AddAbsent(&absent, holes, window)
			f.addAbsent(column, row, b, i, &absent, holes[len(holes)-1].From)
		default:
			var k known
			err := f.learn(&k, index, window, holes, storedAt(b, i*b.Stride+column), stats[f.Over])
			if err != nil {
				return err
			}
			f.Add(f.cell(row, i), new(k.bucket()), s.limits)
			f.holed[i].Flip(column)
		}
		if len(holes) > 0 && g.Partitions() && holes[len(holes)-1].To <= window.To {
			list = list[len(holes):]
		}
	}
	return nil
}

// recountAmended corrects the counts of the worker's amended sources, for the whole range.
func (s *scan) recountAmended(w *worker) {
	for i := range w.sources {
		src := &w.sources[i]
		if s.Level || src.Plain() || src.recounted {
			continue
		}
		w.holes = src.Holes(w.holes[:0], s.Span)
		src.counts, src.counted = src.Absent(w.holes, s.Span), true
	}
}
