package level

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
)

// Presence tells who has a reading in each slot of a day, and phases about where in the slot. A reading is
// counted in the bucket that its time lies in, so an edge inside a slot needs both.
//
// An hour's presence is a bit for each lane in its first slot. The same follows for each other slot or, if
// that is shorter, two bytes for each change: the slots since the change before, and the lane.

// A lane is a source of a cohort that is a member in some day. A set has room for a whole slice.
var _ [tile.MaxColumns - catalog.SliceSize]struct{}

// setBytes returns the bytes of one slot's lanes.
func setBytes(lanes int) int { return (lanes + 7) / 8 }

// firstLanes has a set of the lanes from 0 to n-1, for each n.
var firstLanes = func() (sets [tile.MaxColumns + 1]tile.Set) {
	for lane := range tile.MaxColumns {
		sets[lane+1] = sets[lane]
		sets[lane+1].Flip(lane)
	}
	return sets
}()

// readSet reads a set of some lanes, and looks past its end.
func readSet(s *tile.Set, b []byte, lanes int) {
	b = b[:8*len(s)]
	for i, all := range &firstLanes[lanes] {
		s[i] = binary.LittleEndian.Uint64(b[8*i:]) & all
	}
}

// roll goes forwards through an hour's presence.
type roll struct {
	present tile.Set
	rest    []byte // the changes to come, or all the hour's slots
	slot    int    // of the last change
	lanes   int
	listed  bool
}

func (r *roll) begin(d *day, hour int) {
	r.rest, r.slot, r.lanes, r.listed = d.presenceOf(hour), 0, d.lanes(), d.hours[hour].listed
	if r.listed {
		readSet(&r.present, r.rest, r.lanes)
		r.rest = r.rest[setBytes(r.lanes):]
	}
}

// advance makes the present lanes those of a slot of the hour.
func (r *roll) advance(slot int) {
	if !r.listed {
		readSet(&r.present, r.rest[slot*setBytes(r.lanes):], r.lanes)
		return
	}
	rest, at := r.rest, r.slot
	for ; len(rest) >= 2 && at+int(rest[0]) <= slot; rest = rest[2:] {
		at += int(rest[0])
		r.present[rest[1]/64] ^= 1 << (rest[1] % 64)
	}
	r.rest, r.slot = rest, at
}

// countStored adds to each lane's count its readings in the slots of the day from one to another.
func (d *day) countStored(counts *[tile.MaxColumns]int64, from, to int) {
	// A lane gains the slot at which it goes, and loses that at which it comes.
	var present tile.Set
	flip := func(lane uint8, slot int) {
		word := present[lane/64]
		counts[lane] += int64(slot) * (2*int64(word>>(lane%64)&1) - 1)
		present[lane/64] = word ^ 1<<(lane%64)
	}
	become := func(next *tile.Set, slot int) {
		for i := range next {
			for changed := next[i] ^ present[i]; changed != 0; changed &= changed - 1 {
				flip(uint8(i*64+bits.TrailingZeros64(changed)), slot)
			}
		}
	}
	var r roll
	for hour, at := from/d.slots, from; at < to; hour, at = hour+1, (hour+1)*d.slots {
		begin := hour * d.slots
		if r.begin(d, hour); !r.listed {
			become(&tile.Set{}, at)
			size := setBytes(r.lanes)
			countRows(counts, r.rest[(at-begin)*size:min(to-begin, d.slots)*size], r.lanes)
			continue
		}
		r.advance(at - begin)
		become(&r.present, at)
		for rest, slot := r.rest, begin+r.slot; len(rest) >= 2 && slot+int(rest[0]) < to; rest = rest[2:] {
			slot += int(rest[0])
			flip(rest[1], slot)
		}
	}
	become(&tile.Set{}, to)
}

// countRows is countStored for the lanes of each of up to 1,023 slots. It counts 64 lanes side by side, with a
// word for each binary digit.
func countRows(counts *[tile.MaxColumns]int64, rows []byte, lanes int) {
	for word, size := 0, setBytes(lanes); 8*word < size; word++ {
		var digits [10]uint64
		for i := 8 * word; i < len(rows); i += size {
			carry := binary.LittleEndian.Uint64(rows[i:i+8]) & firstLanes[lanes][word]
			for digit := 0; carry != 0; digit++ {
				digits[digit], carry = digits[digit]^carry, digits[digit]&carry
			}
		}
		for digit, set := range digits {
			for ; set != 0; set &= set - 1 {
				counts[64*word+bits.TrailingZeros64(set)] += 1 << digit
			}
		}
	}
}

// countBoth returns how many lanes are in both of two sets.
func countBoth(l, o *tile.Set) int {
	return bits.OnesCount64(l[0]&o[0]) + bits.OnesCount64(l[1]&o[1]) +
		bits.OnesCount64(l[2]&o[2]) + bits.OnesCount64(l[3]&o[3])
}

// appendPresence appends an hour, given the lanes that come or go in each of its slots. It moves the present
// lanes on to the hour's end.
func appendPresence(b []byte, present *tile.Set, flips []tile.Set, lanes int) (_ []byte, listed bool) {
	changes, size := 0, setBytes(lanes)
	for i := range flips[1:] {
		changes += countBoth(&flips[1+i], &flips[1+i])
	}
	listed = 2*changes <= (len(flips)-1)*size
	for slot, last := 0, 0; slot < len(flips); slot++ {
		for i, word := range &flips[slot] {
			for present[i] ^= word; listed && slot > 0 && word != 0; word &= word - 1 {
				for ; slot-last > math.MaxUint8; last += math.MaxUint8 {
					b = append(b, math.MaxUint8, 0, 0, 0) // lane 0 changes twice, which only passes time
				}
				b, last = append(b, byte(slot-last), byte(i*64+bits.TrailingZeros64(word))), slot
			}
		}
		if slot == 0 || !listed {
			end := len(b) + size
			for _, word := range present {
				b = binary.LittleEndian.AppendUint64(b, word)
			}
			b = b[:end]
		}
	}
	return b, listed
}

// phase is the earliest and the latest that a lane's readings lie in their slots.
type phase struct {
	earliest, latest int32
	lane             uint8
}

// noPhase is that of a lane without readings.
var noPhase = phase{earliest: math.MaxInt32, latest: -1}

// phases is those of all lanes.
type phases struct {
	latest   []int32
	jittered []phase // those whose earliest is not their latest
}

// before sets the lanes whose readings surely lie before an offset in their slots, and those whose
// readings may lie on either side.
func (p *phases) before(offset int32, surely, maybe *tile.Set) {
	*maybe = tile.Set{}
	vector.Below(surely[:], p.latest, offset)
	for i := range p.jittered {
		if ph := &p.jittered[i]; uint32(offset-ph.earliest-1) < uint32(ph.latest-ph.earliest) {
			maybe.Flip(int(ph.lane))
		}
	}
}

// widen sets the phases to those of each lane, widened by what others have, if they have any.
func (p *phases) widen(byLane []phase, old *phases) {
	for _, ph := range old.jittered {
		byLane[ph.lane].earliest = min(byLane[ph.lane].earliest, ph.earliest)
	}
	for lane, latest := range old.latest {
		if ph := &byLane[lane]; latest != noPhase.latest {
			ph.earliest, ph.latest = min(ph.earliest, latest), max(ph.latest, latest)
		}
	}
	p.latest, p.jittered = p.latest[:0], p.jittered[:0]
	for lane, ph := range byLane {
		if p.latest = append(p.latest, ph.latest); ph.earliest < ph.latest {
			p.jittered = append(p.jittered, phase{ph.earliest, ph.latest, uint8(lane)})
		}
	}
}
