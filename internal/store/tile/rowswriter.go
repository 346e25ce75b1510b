package tile

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// rowsDraft is the memory in which a block of rows is made.
type rowsDraft struct {
	heights                     [1 + blockRows]row       // after one that is empty
	columns                     [Lanes * blockRows]int32 // the same, lane by lane
	changes                     [(1 + blockRows) * Lanes]int32
	masks                       [blockRows]uint64
	lanes                       [Lanes]laneInts
	count, sum, least, greatest row
	phases                      []int64
	reaches                     []byte
	offsets, plain              []byte
}

// laneInts is a lane's values in a block as integers: each times factor, divided by 10^places.
type laneInts struct {
	ints            []int64
	places          int
	factor          int64
	least, greatest int64
	base            int64
}

// addRows makes a block of rows of those lanes that fit one, and returns them.
func (w *Writer) addRows(lanes uint64, b codec.Beat) (taken uint64) {
	if w.rows == nil {
		w.rows = new(rowsDraft)
	}
	d := w.rows
	taken, places, factor := d.scale(w, lanes)
	if taken == 0 {
		return 0
	}
	first, last := w.spanOf(taken)
	start := b.StartOf(model.Floor(b.RowOf(first), tileRows))
	rows, readings := int((last-start)/b.Width)+1, 0
	for lane := range eachLane(taken) {
		readings += len(w.lanes[lane].values)
	}
	if 2*readings < 3*int((last-first)/b.Width+1) { // rows would take more memory than loose readings do
		return 0
	}
	d.chooseBases(taken)
	jittered := d.fill(w, taken, start, b.Width, rows)
	begin := len(w.body)
	w.body = d.appendChanges(w.body, &head{lanes: taken, shape: shape{rows: rows}})
	w.body = append(binary.AppendUvarint(codec.AppendList(w.body, d.phases), jittered), d.reaches...)
	w.body = codec.AppendCoded(w.body, d.offsets)

	w.addHead(kindRows, taken, begin)
	w.heads = binary.AppendUvarint(binary.AppendVarint(binary.AppendUvarint(w.heads, uint64(b.Width)), start-w.Day), uint64(rows))
	w.heads = binary.AppendUvarint(binary.AppendUvarint(w.heads, uint64(places)), uint64(factor))
	var bases [Lanes]int64
	for lane := range w.Len() {
		from := lane
		if taken>>lane&1 == 0 { // a copy of another lane widens no list
			from = bits.TrailingZeros64(taken)
		}
		bases[lane], d.count[lane], d.sum[lane] = d.lanes[from].base, d.count[from], d.sum[from]
		d.least[lane], d.greatest[lane] = d.least[from], d.greatest[from]
	}
	w.heads = codec.AppendList(w.heads, bases[:w.Len()])
	for _, numbers := range [...]*row{&d.count, &d.sum, &d.least, &d.greatest} {
		w.heads = appendList(w.heads, numbers[:w.Len()])
	}
	return taken
}

// scale turns the values of some lanes into integers of one scale, and returns the lanes that it suits.
// It has as many decimal places as all but an eighth of them need.
func (d *rowsDraft) scale(w *Writer, lanes uint64) (suited uint64, places int, factor int64) {
	var needing [codec.MaxPlaces + 1]int
	for lane := range eachLane(lanes) {
		l, values := &d.lanes[lane], w.lanes[lane].values
		l.ints = buffers.Sized(l.ints, len(values))
		if l.places, l.factor = codec.ToInts(l.ints, values); l.places > codec.MaxPlaces {
			continue
		}
		l.least, l.greatest = vector.Bounds(l.ints)
		if l.greatest-l.least < maxHeight {
			suited, needing[l.places] = suited|1<<lane, needing[l.places]+1
		}
	}
	places = codec.MaxPlaces
	for finer := needing[places]; places > 0 && 8*finer <= bits.OnesCount64(suited); finer += needing[places] {
		places--
	}
	for lane := range eachLane(suited) {
		l := &d.lanes[lane]
		power := math.Pow10(places - l.places)
		if l.places > places || float64(max(-l.least, l.greatest, 1))*float64(l.factor)*power >= 1<<51 {
			suited &^= 1 << lane
		} else if l.factor *= int64(power); l.least != 0 || l.greatest != 0 {
			factor = gcd(factor, l.factor)
		}
	}
	factor = max(factor, 1)
	for lane := range eachLane(suited) {
		l := &d.lanes[lane]
		l.factor /= factor
		if l.least, l.greatest = l.least*l.factor, l.greatest*l.factor; l.greatest-l.least >= maxHeight {
			suited &^= 1 << lane
		}
	}
	return suited, places, factor
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// chooseBases gives each lane a base just below its least integer, or all one base if a byte holds them.
func (d *rowsDraft) chooseBases(lanes uint64) {
	least, greatest := int64(math.MaxInt64), int64(math.MinInt64)
	for lane := range eachLane(lanes) {
		least, greatest = min(least, d.lanes[lane].least), max(greatest, d.lanes[lane].greatest)
	}
	if least >= 0 && greatest < math.MaxUint8 {
		least = 0 // so that blocks share their bases
	}
	for lane := range eachLane(lanes) {
		if l := &d.lanes[lane]; greatest-least < math.MaxUint8 {
			l.base = least - 1
		} else {
			l.base = l.least - 1
		}
	}
}

// fill sets the heights, and what describes each lane's heights and times. It returns the lanes that jitter.
func (d *rowsDraft) fill(w *Writer, lanes uint64, start, width int64, rows int) (jittered uint64) {
	d.phases, d.reaches, d.offsets = d.phases[:0], d.reaches[:0], d.offsets[:0]
	for lane := range Lanes {
		clear(d.columns[lane*blockRows:][:rows])
	}
	for lane := range eachLane(lanes) {
		l := &d.lanes[lane]
		d.count[lane] = int32(len(l.ints))
		d.least[lane], d.greatest[lane] = int32(l.least-l.base), int32(l.greatest-l.base)
		if phase, same := w.lanes[lane].phase(start, width); same {
			d.phases = append(d.phases, phase)
			d.fillEven(lane, w.lanes[lane].pieces, start, width)
		} else if d.fillUneven(lane, w.lanes[lane].allTimes(), start, width, rows) {
			jittered |= 1 << lane
		}
	}
	vector.Transpose(d.heights[1:][:rows], d.columns[:], blockRows, Lanes)
	return jittered
}

// fillEven sets the heights of a lane whose runs have a reading in every row.
func (d *rowsDraft) fillEven(lane int, runs []model.Fact, start, width int64) {
	l := &d.lanes[lane]
	d.sum[lane] = 0
	for i, ints := 0, l.ints; i < len(runs); i, ints = i+1, ints[runs[i].Len():] {
		d.sum[lane] += vector.Narrow(d.columns[lane*blockRows:][(runs[i].Time-start)/width:],
			ints[:runs[i].Len()], l.factor, l.base)
	}
}

// fillUneven sets the heights and the times of any lane, and tells whether it jitters.
func (d *rowsDraft) fillUneven(lane int, times []int64, start, width int64, rows int) bool {
	l := &d.lanes[lane]
	var heights, offsets [blockRows]int32
	d.sum[lane] = vector.Narrow(heights[:], l.ints, l.factor, l.base)
	earliest, latest := int64(math.MaxInt64), int64(0)
	for i, r, begins := 0, 0, start; i < len(times); i, r, begins = i+1, r+1, begins+width {
		offset := times[i] - begins
		if offset >= width {
			r, begins, offset = r+int(offset/width), begins+offset-offset%width, offset%width
		}
		d.columns[lane*blockRows:][r], offsets[r] = heights[i], int32(offset)
		earliest, latest = min(earliest, offset), max(latest, offset)
	}
	if d.phases = append(d.phases, earliest); earliest == latest {
		return false
	}
	for r := range offsets[:rows] {
		offsets[r] = max(offsets[r], int32(earliest))
	}
	reach := int32(latest - earliest)
	d.reaches = binary.AppendUvarint(d.reaches, uint64(reach-1))
	d.offsets = appendPacked(d.offsets, offsets[:rows], int32(earliest), uint8(8*offsetSize(reach)))
	return true
}

// appendChanges appends the heights, as the changes from row to row.
func (d *rowsDraft) appendChanges(dst []byte, h *head) []byte {
	n := vector.Differences(d.changes[:], d.masks[:], d.heights[:1+h.rows], 0)
	// Where nearly every height changes, the masks cost more than they save.
	masked := 100*n <= 85*h.rows*bits.OnesCount64(h.lanes)
	if !masked {
		n = vector.Differences(d.changes[:], d.masks[:], d.heights[:1+h.rows], h.lanes)
	}
	changes, masks := d.changes[:n], d.plain[:0]
	width, patches := chooseWidth(changes)
	if dst = append(dst, width, 0); masked {
		from, to := h.maskBytes()
		for _, mask := range d.masks[:h.rows] {
			masks = binary.LittleEndian.AppendUint64(masks, mask>>(8*from))[:len(masks)+to-from]
		}
		dst[len(dst)-1] = 1
		dst = codec.AppendCoded(dst, masks)
	}
	patched, last := binary.AppendUvarint(masks[:0], uint64(patches)), -1
	for i, unused := 0, 32-width; patches > 0; i++ {
		if change := changes[i]; change<<(unused&31)>>(unused&31) != change {
			patched = binary.AppendVarint(binary.AppendUvarint(patched, uint64(i-last-1)), int64(change))
			changes[i], last, patches = 0, i, patches-1
		}
	}
	d.plain = appendPacked(patched, changes, 0, width)
	return append(codec.AppendCoded(dst, d.plain[len(patched):]), d.plain[:len(patched)]...)
}

// chooseWidth returns the width at which the changes take least memory, and how many then need a patch.
func chooseWidth(changes []int32) (width uint8, patches int) {
	width, best := 32, packedSize(len(changes), 32)
	for i := range 3 {
		n := vector.Wider(changes, 4<<i)
		if size := packedSize(len(changes), 4<<i) + patchSize*n; size < best {
			width, best, patches = 4<<i, size, n
		}
	}
	return width, patches
}
