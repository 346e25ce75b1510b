package scan

import (
	"sort"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// The holes of a source with an interval or a retraction count otherwise than its timeline says: see
// [model.Amendments]. They are gone through one by one.

// levelAmendments returns those that bear on a level. Without a hold every slot counts, whatever the interval.
func levelAmendments(s *catalog.Source) model.Amendments {
	a := s.Amendments()
	if s.Hold == 0 {
		a.Interval = 0
	}
	return a
}

// mixAmendments adds a source's amendments, and the time before which its readings wait, to a checksum.
func mixAmendments(sum uint64, s *catalog.Source) uint64 {
	a := s.Amendments()
	sum = mix(mix(sum, uint64(a.Interval)), uint64(s.Admitted()))
	for _, span := range a.Retracted {
		sum = mix(mix(sum, uint64(span.From)), uint64(span.To))
	}
	return sum
}

// known is what is known of a source in one bucket, or of several terms of a machine.
type known struct {
	standing reading
	absent   model.Bucket // has all but the standing readings
	lastHole int64        // where it begins
}

func (k *known) bucket() model.Bucket {
	b := k.absent
	b.Stored, b.Value, b.OpenEnd = k.standing.count, k.standing.value, k.lastHole > k.standing.time
	return b
}

// holeList is a source's holes, for windows that begin and end in order.
type holeList []model.Hole

// touching returns the holes that touch the next window.
func (l *holeList) touching(window model.Span) []model.Hole {
	for len(*l) > 0 && (*l)[0].To <= window.From {
		*l = (*l)[1:]
	}
	if len(*l) == 0 || (*l)[0].From >= window.To {
		return nil
	}
	return (*l)[:sort.Search(len(*l), func(i int) bool { return (*l)[i].From >= window.To })]
}

func (s *source) holesIn(window model.Span) holeList {
	a := s.Amendments()
	return a.Holes(nil, s.timeline, s.Period, s.life(), window)
}

// learn adds open source i to what is known of a window, given the holes that touch it and all its stored readings.
func (f *snapshot) learn(
	k *known, i int, window model.Span, holes []model.Hole, stored reading, stat tile.Stat,
) (err error) {
	standing := stored
	if len(holes) > 0 {
		s, a := &f.sources[i], f.sources[i].Amendments()
		a.AddAbsent(&k.absent, holes, s.Period, window)
		k.lastHole = max(k.lastHole, holes[len(holes)-1].From)
		if stored.count > 0 && len(a.RetractedIn(window)) > 0 {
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
func (f *snapshot) foldStanding(i int, window model.Span, stat tile.Stat) (standing reading, _ error) {
	a, edges := f.sources[i].Amendments(), []int64{window.From}
	var stand []int // the panes between the edges that do
	for part, retracted := range a.Cut(window) {
		if edges = append(edges, part.To); !retracted {
			stand = append(stand, len(edges)-2)
		}
	}
	if len(stand) == 0 {
		return standing, nil
	}
	if err := f.reader.Fold(&f.parts, i, i+1, edges, stat); err != nil {
		return standing, err
	}
	for _, pane := range stand {
		standing = standing.then(readingAt(&f.parts.Buckets, pane*f.parts.Stride), stat)
	}
	return standing, nil
}

// addAmended is [folder.addHoled] for all the buckets of an amended source.
func (f *folder) addAmended(index, column int, row uint8, b *tile.Buckets) error {
	s, g, lane := &f.sources[index], &f.grid, uint64(1)<<(column%tile.Lanes)
	f.irregular[0] ^= lane
	f.irregular[g.Buckets] ^= lane
	list := s.holesIn(g.Span)
	for i := 0; i < g.Buckets && (len(list) > 0 || s.huge); i++ {
		window, at := g.Bucket(i), i*b.Stride+column
		holes := list.touching(window)
		if len(holes) == 0 && (!s.huge || b.Count[at] == 0) {
			continue
		}
		var k known
		if err := f.learn(&k, index, window, holes, readingAt(b, at), stats[f.over]); err != nil {
			return err
		}
		bucket := k.bucket()
		if err := f.addBucket(index, row, i, &bucket); err != nil {
			return err
		}
		f.holed[i] |= lane
		f.shared[f.offset+i] = true
	}
	return nil
}

// recountAmended corrects the counts of the worker's amended sources, for the whole range.
func (s *scan) recountAmended(w *worker) {
	for i := range w.sources {
		src := &w.sources[i]
		if !src.Amended() && !src.HoldShortened() {
			continue
		}
		a, window := s.amendments(w, i), s.Span
		var unseen int64
		if s.Level {
			level := &w.levels.Sources[i]
			window = level.Window(window)
			unseen = level.Unseen().Counts(src.Period, window).InTail
		}
		w.holes = a.Holes(w.holes[:0], src.timeline, src.Period, src.life(), window)
		counts := a.Counts(w.holes, src.Period, window)
		if s.Level && src.Hold == 0 { // every slot without a standing reading is counted already
			w.count(src).Tails = counts.Tails
			continue
		}
		counts.InTail += unseen
		src.counts, src.counted = counts, true
	}
}

// countRetracted returns the retracted readings of source i in some whole slots.
func (f *snapshot) countRetracted(i int, slots model.Span) (total int64, _ error) {
	a := f.sources[i].Amendments()
	for _, span := range a.RetractedIn(slots) {
		n, err := f.reader.Count(i, span.Intersect(slots))
		if total += n; err != nil {
			return 0, err
		}
	}
	return total, nil
}
