package tile

import (
	"cmp"
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// class is the lanes of a share whose readings lie in one slot of their rows.
type class struct {
	share uint8
	slot  int32
}

// AddChainLevels does for to[share] what [dayfile.Group.AddLevels] would if the group had only the lanes of that share.
func AddChainLevels(g *dayfile.Group, shares []int16, firstSlot int, to []*vector.Sums) error {
	w := chainWorks.Get().(*chainWork)
	defer chainWorks.Put(w)
	if err := w.open(g, shares); err != nil {
		return err
	}
	w.findClasses()
	add := w.addRowLevels
	if g.Entry().Kind == dayfile.Columns {
		add = w.addColumnLevels
	}
	if err := add(firstSlot, to); err != nil || len(w.unsteady) == 0 {
		return err
	}
	return addLinkLevels(g, w.unsteady, firstSlot, to)
}

func (w *chainWork) findClasses() {
	w.classes = w.classes[:0]
	for lane := range w.steady.All {
		w.classOf[lane] = uint8(indexOf(&w.classes, class{w.shareOf[lane], w.slotOf[lane]}))
	}
}

// rowsFor returns the most slots that a share wants, and the rows whose readings may stand in those.
func (w *chainWork) rowsFor(firstSlot int, to []*vector.Sums) (n int, rows stretch) {
	for _, share := range w.present {
		n = max(n, len(to[share].Units))
	}
	return n, w.sheet.rowsIn(model.Span{From: w.timeOfSlot(firstSlot + 1 - w.rowSlots), To: w.timeOfSlot(firstSlot + n)})
}

// addColumnLevels turns each block of a class into rows, since vectors add many floats at once.
func (w *chainWork) addColumnLevels(firstSlot int, to []*vector.Sums) error {
	s := &w.sheet
	_, rows := w.rowsFor(firstSlot, to)
	if rows.from == rows.to {
		return nil
	}
	s.wantValues([]stretch{rows}, &w.steady)
	err := s.fetch()
	for i, c := range w.classes {
		var lanes []int
		for lane := range w.steady.All {
			if int(w.classOf[lane]) == i {
				lanes = append(lanes, lane)
			}
		}
		for block := rows.from / s.blockRows; block*s.blockRows < rows.to && err == nil; block++ {
			err = w.addBlockLevels(to[w.present[c.share]], w.rowOrigin+int(c.slot)-firstSlot, block, lanes)
		}
	}
	return cmp.Or(err, w.eachOverhang(func(share int, over stretch, value float64) {
		sums := to[w.present[share]]
		if i, j := max(over.from-firstSlot, 0), min(over.to-firstSlot, len(sums.Units)); i < j {
			sums.Raise(i, j, -value)
		}
	}))
}

// addBlockLevels adds some lanes of a block of columns. Their readings of row 0 would begin to stand at some index.
func (w *chainWork) addBlockLevels(to *vector.Sums, origin, block int, lanes []int) error {
	s, c := &w.sheet, &w.column
	first, width := block*s.blockRows, (len(lanes)+3)&^3|4 // so that rows do not share few cache sets
	direct := w.rowSlots == 1 && len(lanes) <= fewLanes
	w.turned = w.turned[:0]
	if !direct {
		w.turned = buffers.Sized(w.turned, min(s.blockRows, s.rows-first)*width)
		clear(w.turned)
	}
	for i, lane := range lanes {
		if err := s.group.Column(c, lane, block); err != nil {
			return err
		}
		values := c.Values
		for _, filled := range c.Filled {
			if from, end := max(origin+filled.From, 0), min(origin+filled.To, len(to.Units)); direct && from < end {
				to.AddEach(from, values[from-origin-filled.From:][:end-from])
			}
			for r := filled.From; r < filled.To && !direct; r++ {
				w.turned[(r-first)*width+i] = values[r-filled.From]
			}
			values = values[filled.To-filled.From:]
		}
	}
	for rest, at := w.turned, origin+first*w.rowSlots; len(rest) > 0; rest, at = rest[width:], at+w.rowSlots {
		if from, end := max(at, 0), min(at+w.rowSlots, len(to.Units)); from < end {
			to.RaiseSum(from, end, exact.Total(rest[:width]))
		}
	}
	return nil
}

// addRowLevels decodes no row: the sum of a class moves by the changes of its lanes, and by a lane's base where that
// comes or goes.
func (w *chainWork) addRowLevels(firstSlot int, to []*vector.Sums) error {
	s := &w.sheet
	n, rows := w.rowsFor(firstSlot, to)
	if n == 0 || rows.from == rows.to {
		return nil
	}
	tile := s.head.TileOf(rows.from)
	if !s.head.HasCheckpoint(tile) {
		tile--
	}
	rows.from, _ = s.head.RowsOf(tile)
	size, err := w.findSteps(rows)
	if err != nil {
		return err
	}
	origin := w.rowOrigin + rows.from*w.rowSlots - firstSlot
	stepsOf := func(class int) []int64 { return w.steps[class*size:][:rows.to-rows.from] }
	if w.rowSlots == 1 {
		for i, c := range w.classes {
			s.addRunning(to[w.present[c.share]], origin, stepsOf(i))
		}
		return nil
	}
	first := max(origin, 0)
	n = min(n, origin+(rows.to+1-rows.from)*w.rowSlots) - first
	w.clearSums(n + 1)
	place := func(slot int) int { return min(max(slot-first, 0), n) }
	for i, c := range w.classes {
		sums := w.sumsOf(int(c.share))
		slot, level := origin+int(c.slot), int64(0)
		for _, step := range stepsOf(i) {
			sums[place(slot)] += step
			slot, level = slot+w.rowSlots, level+step
		}
		sums[place(slot)] -= level
	}
	err = w.eachOverhang(func(share int, over stretch, value float64) {
		sums, integer := w.sumsOf(share), int64(math.RoundToEven(value*exact.Power(s.places)))/s.factor
		sums[place(over.from-firstSlot)] -= integer
		sums[place(over.to-firstSlot)] += integer
	})
	for i, share := range w.present {
		s.addRunning(to[share], first, w.sumsOf(i)[:n])
	}
	return err
}

// findSteps sets, for each class and each of some rows, by how much its sum differs from the row before. The first row
// has a checkpoint, and its step is from 0. It returns how far apart the classes' steps lie.
func (w *chainWork) findSteps(rows stretch) (size int, _ error) {
	s := &w.sheet
	size = rows.to - rows.from + tileRows
	w.steps = buffers.Sized(w.steps, (len(w.classes)+1)*size)
	clear(w.steps[:len(w.classes)*size])

	s.wanted = append(s.wanted, dayfile.PresenceRecord)
	s.wantRows([]stretch{rows}, &w.steady)
	err := s.fetch()
	for page := range w.steady.pages() {
		if err == nil {
			s.turn(page)
			w.sortLanes(w.classOf[page*Lanes:], size)
			w.addChanges(rows)
			s.page.Bases.Unpack(w.allBases[page*Lanes:][:s.page.Lanes], 0)
			err = s.err
		}
	}
	if err != nil {
		return 0, err
	}
	return size, w.addBases(rows, size)
}

// sortLanes sets the sorting of the sheet's lanes, and the list of steps for each of its classes.
func (w *chainWork) sortLanes(classOf []uint8, size int) {
	lanes, sorting := w.steady[w.sheet.index], &w.sorting
	classes := make([]uint8, 0, Lanes)
	sorting.Members, w.lists = sorting.Members[:0], w.lists[:0]
	for lane := range eachLane(lanes) {
		i := indexOf(&classes, classOf[lane])
		if i == len(w.lists) {
			sorting.Members, w.lists = append(sorting.Members, [Lanes]byte{}), append(w.lists, w.steps[int(classOf[lane])*size:][:size])
		}
		sorting.Members[i][lane], sorting.Of[lane] = 1, uint8(i)
	}
	for lane := range eachLane(^lanes) {
		sorting.Of[lane] = uint8(len(w.lists))
	}
	w.lists = append(w.lists, w.steps[len(w.classes)*size:])
}

func (w *chainWork) addChanges(rows stretch) {
	s := &w.sheet
	first, last := s.head.TileOf(rows.from), s.head.TileOf(rows.to-1)
	s.checkpoint(&s.room[0], first)
	for lane, height := range &s.room[0] {
		w.lists[w.sorting.Of[lane]][0] += int64(height)
	}
	for tile := first; tile <= last && s.check(s.group.Tile(&s.tile, s.index, tile)); tile++ {
		r, _ := s.head.RowsOf(tile)
		s.tile.AddChanges(w.lists, r-rows.from, &w.sorting)
	}
}

func (w *chainWork) addBases(rows stretch, size int) error {
	presence, err := w.sheet.group.Presence()
	if err != nil {
		return err
	} else if presence.Grid != w.sheet.head.Grid {
		return codec.ErrMalformed
	}
	first := rows.from / dayfile.ChunkRows
	_, present, _ := presence.Chunk(first)
	for page := range present {
		for lane := range eachLane(present[page] & w.steady[page]) {
			w.steps[int(w.classOf[page*Lanes+lane])*size] += w.allBases[page*Lanes+lane]
		}
	}
	for chunk := first; chunk*dayfile.ChunkRows < rows.to; chunk++ {
		_, _, flips := presence.Chunk(chunk)
		w.flips = vector.AppendOfLanes(w.flips[:0], flips, (*[4]uint64)(&w.steady))
		steps, origin := w.steps, chunk*dayfile.ChunkRows-rows.from
		for _, flip := range w.flips {
			lane, row, sign := uint8(flip), int(flip>>9), int64(flip>>7&2)-1
			steps[int(w.classOf[lane])*size+min(max(origin+row, 0), size-1)] += sign * w.allBases[lane]
		}
	}
	return nil
}

// addRunning adds the running sums of some steps, which it changes, to the sums from some index on. That may be negative.
func (s *shape) addRunning(to *vector.Sums, first int, steps []int64) {
	size := vector.AddUp(steps)
	from, end := max(first, 0), min(first+len(steps), len(to.Units))
	if from >= end {
		return
	}
	levels := steps[from-first : end-first]
	scale, ok := to.Room(float64(size)*float64(s.factor), s.places)
	if !ok {
		for i, level := range levels {
			to.AddProduct(from+i, level, s.factor, s.places)
		}
		return
	}
	vector.AddMultiples(to.Units[from:], levels, scale*float64(s.factor))
}
