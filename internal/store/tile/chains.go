package tile

import (
	"cmp"
	"slices"
	"sort"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// This file gives the level of the chains of some of a group's lanes. It takes each reading to stand for a
// row's width, and then takes from the last of each chain all but its own slot. That holds for steady lanes, whose
// readings all lie in the same slot of their rows. The others go reading by reading.

// chainWork is the memory for one group.
type chainWork struct {
	sheet groupSheet
	// A row has so many slots, and row 0 begins with some slot of the day.
	rowSlots, rowOrigin int
	// The steady lanes have a slot in the row, and a share, as an index of present.
	steady   Set
	slotOf   [dayfile.MaxLanes]int32
	shareOf  [dayfile.MaxLanes]uint8
	present  []int16
	unsteady []int16 // the shares of the other lanes, or empty
	// sums has some integers for each share that is present, and areas as many exact sums.
	sums  []int64
	areas []exact.Sum
	width int

	phase, reach row
	edges        []int64
	table        Table

	classes  []class
	steps    []int64
	sorting  vector.Sorting
	lists    [][]int64
	classOf  [dayfile.MaxLanes]uint8
	flips    []uint16
	allBases [dayfile.MaxLanes]int64
	column   dayfile.Column
	turned   []float64
}

var chainWorks = sync.Pool{New: func() any { return new(chainWork) }}

// open sorts the lanes of a group.
func (w *chainWork) open(g *dayfile.Group, shares []int16) error {
	s := &w.sheet
	if err := s.open(g); err != nil {
		return err
	}
	w.rowSlots, w.rowOrigin = int(s.width/s.period), int((s.start-model.Floor(g.Day(), s.period))/s.period)
	w.steady, w.present, w.unsteady = lanesOf(shares), w.present[:0], w.unsteady[:0]
	clear(w.slotOf[:len(shares)])
	for page := range w.steady.pages() {
		if w.rowSlots > 1 {
			w.findSlots(page, shares)
		}
	}
	last := 0
	for lane, share := range shares {
		if share < 0 {
			continue
		}
		if last >= len(w.present) || w.present[last] != share {
			last = indexOf(&w.present, share)
		}
		w.shareOf[lane] = uint8(last)
	}
	return nil
}

// indexOf returns the place of an item in a list, to which it is added if need be.
func indexOf[T comparable](list *[]T, item T) int {
	i := slices.Index(*list, item)
	if i < 0 {
		i, *list = len(*list), append(*list, item)
	}
	return i
}

func (w *chainWork) findSlots(page int, shares []int16) {
	period := int32(w.sheet.period)
	w.sheet.turn(page)
	w.sheet.times(&w.phase, &w.reach)
	for i := range eachLane(w.steady[page]) {
		lane := page*Lanes + i
		if w.slotOf[lane] = w.phase[i] / period; w.phase[i]%period+w.reach[i] < period {
			continue
		}
		for len(w.unsteady) < len(shares) {
			w.unsteady = append(w.unsteady, -1)
		}
		w.steady.Flip(lane)
		w.unsteady[lane] = shares[lane]
	}
}

func (w *chainWork) clearSums(width int) {
	w.sums, w.width = buffers.Sized(w.sums, len(w.present)*width), width
	clear(w.sums)
}

func (w *chainWork) sumsOf(share int) []int64 { return w.sums[share*w.width:][:w.width] }

// eachOverhang visits the slots of the day in which the last reading of a chain would stand, but does not.
func (w *chainWork) eachOverhang(visit func(share int, slots stretch, value float64)) error {
	if w.rowSlots == 1 {
		return nil
	}
	s := &w.sheet
	first := s.group.Day() / s.period
	return s.group.Chains(func(lane int, chains []model.Chain) {
		for i := 0; i < len(chains) && w.steady.Has(lane); i++ {
			end := int(chains[i].To/s.period - first)
			visit(int(w.shareOf[lane]), stretch{end, end + w.rowSlots - 1}, chains[i].Last)
		}
	})
}

const (
	// widestRow is the most slots in a row for which an area takes an edge at each.
	widestRow = 64
	// mostAreas bounds the memory for those edges, over all shares.
	mostAreas = 1 << 19
)

// AddChainAreas adds to before[share] what [dayfile.Group.AreasBefore] would give if the group had only the lanes of that
// share. A lane's share may be -1, for none.
func AddChainAreas(g *dayfile.Group, shares []int16, slots []int, before [][]exact.Sum) error {
	w := chainWorks.Get().(*chainWork)
	defer chainWorks.Put(w)
	if err := w.open(g, shares); err != nil {
		return err
	}
	switch {
	case len(w.present) == 0 || len(slots) == 0 || slots[len(slots)-1] == 0:
		return nil
	case w.rowSlots > widestRow || (w.rowSlots-1)*len(slots)*len(w.present) > mostAreas:
		return addLinkAreas(g, shares, slots, before)
	}
	if err := w.addSteadyAreas(slots, before); err != nil || len(w.unsteady) == 0 {
		return err
	}
	return addLinkAreas(g, w.unsteady, slots, before)
}

// setEdges makes an edge of each slot, and of those before it, as many as a row has. The readings before each of these add
// up to the area before that slot. The first edge lies before all rows.
func (w *chainWork) setEdges(slots []int) {
	w.edges = append(w.edges[:0], min(w.sheet.start, w.timeOfSlot(0)))
	next := 1
	for _, slot := range slots {
		for next = max(next, slot-w.rowSlots+1); next <= slot; next++ {
			w.edges = append(w.edges, w.timeOfSlot(next))
		}
	}
}

func (w *chainWork) timeOfSlot(slot int) int64 {
	return w.sheet.start + int64(slot-w.rowOrigin)*w.sheet.period
}

// addSteadyAreas keeps, for each share, the sum of each bucket, and then the overhang between each slot and the one before.
func (w *chainWork) addSteadyAreas(slots []int, before [][]exact.Sum) error {
	w.setEdges(slots)
	buckets, sum := len(w.edges)-1, w.sumRows
	if w.sheet.group.Entry().Kind == dayfile.Columns {
		sum = w.sumColumns
	}
	w.width = buckets + len(slots)
	w.areas = buffers.Sized(w.areas, len(w.present)*w.width)
	clear(w.areas)
	err := cmp.Or(sum(), w.eachOverhang(func(share int, over stretch, value float64) {
		for i := sort.SearchInts(slots, over.from+1); i < len(slots) && over.from < over.to; i++ {
			area, end := &w.areas[share*w.width+buckets+i], min(over.to, slots[i])
			*area, over.from = area.Add(exact.Of(-value).Times(int64(end-over.from))), end
		}
	}))
	for i := 0; i < len(w.present) && err == nil; i++ {
		own := w.areas[i*w.width:]
		w.addAreas(before[w.present[i]], slots, own[:buckets], own[buckets:])
	}
	return err
}

func (w *chainWork) sumRows() error {
	members := make([]Member, len(w.present))
	for lane := range w.steady.All {
		members[w.shareOf[lane]].Lanes.Flip(lane)
	}
	return SumMembers(w.sheet.group, members, w.edges, func(sums *MemberSums) {
		for i := range members {
			for bucket := range sums.buckets {
				_, w.areas[i*w.width+bucket] = sums.At(i, bucket)
			}
		}
	})
}

func (w *chainWork) addAreas(before []exact.Sum, slots []int, buckets, overhangs []exact.Sum) {
	for i := 1; i < len(buckets); i++ {
		grow(&buckets[i], &buckets[i-1])
	}
	edge := 0
	for i, slot := range slots {
		for slot > 0 && w.edges[edge] < w.timeOfSlot(slot) {
			edge++
		}
		if w.rowSlots > 1 && i > 0 {
			grow(&overhangs[i], &overhangs[i-1])
		}
		grow(&before[i], &overhangs[i])
		for j := max(edge-w.rowSlots, 0); j < edge; j++ {
			grow(&before[i], &buckets[j])
		}
	}
}

func grow(sum, by *exact.Sum) {
	if !sum.Grow(by) {
		*sum = sum.Add(*by)
	}
}

// sumColumns goes through a table, for some buckets at a time.
func (w *chainWork) sumColumns() error {
	const mostFigures = 1 << 16
	t, columns := &w.table, make([]int16, w.sheet.head.Lanes)
	var shares []uint8
	for lane := range columns {
		if columns[lane] = -1; w.steady.Has(lane) {
			columns[lane], shares = int16(len(shares)), append(shares, w.shareOf[lane])
		}
	}
	for first := 0; first+1 < len(w.edges) && len(shares) > 0; first += len(t.edges) - 1 {
		t.Reset(len(shares), w.edges[first:min(first+mostFigures/len(shares), len(w.edges))], Sum, 0)
		if err := t.AddGroup(w.sheet.group, columns); err != nil {
			return err
		}
		for bucket := range len(t.edges) - 1 {
			for column, share := range shares {
				if at := bucket*t.Stride + column; t.Count[at] > 0 {
					grow(&w.areas[int(share)*w.width+first+bucket], new(t.Sums.At(at)))
				}
			}
		}
	}
	return nil
}
