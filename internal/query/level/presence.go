package level

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sort"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/store/tile"

	"github.com/lacuna-archive/lacuna/internal/inventory"
)

// A lane is a source of a cohort that is a member in some day. A set has room for a whole slice.
var _ [tile.MaxColumns - inventory.SliceSize]struct{}

// presence tells who has a reading in each slot of a day, and about where in the slot. A reading is
// counted in the bucket that its time lies in, so an edge inside a slot needs both.
type presence struct {
	// An hour is the lanes of its first slot, then either those of each other slot or, if that is
	// shorter, slot × 256 + lane for each change.
	words  []uint32
	ends   [dayHours]uint32
	listed uint32 // a bit for each hour that lists changes
	width  int    // the words of one slot's lanes

	// phases has every lane, by latest. passed[i] has the first i × phaseStride of them.
	phases   []phase
	passed   []tile.Set
	jittered []phase // those whose earliest is not their latest
}

// phase is the earliest and the latest that a lane's readings lie in their slots.
type phase struct {
	earliest, latest int32
	lane             uint8
}

const phaseStride = 16

// noPhase is that of a lane without readings.
var noPhase = phase{earliest: math.MaxInt32, latest: -1}

func (p *presence) bytes() int {
	return 4*cap(p.words) + int(unsafe.Sizeof(phase{}))*(cap(p.phases)+cap(p.jittered)) + int(unsafe.Sizeof(tile.Set{}))*cap(p.passed)
}

func (p *presence) hour(hour int) []uint32 {
	if hour == 0 {
		return p.words[:p.ends[0]]
	}
	return p.words[p.ends[hour-1]:p.ends[hour]]
}

// at returns the lanes that have a reading in a slot of an hour.
func (p *presence) at(hour, slot int) (l tile.Set) {
	words, listed := p.hour(hour), p.listed>>hour&1 != 0
	if !listed {
		words = words[slot*p.width:]
	}
	for i, word := range words[:p.width] {
		l[i/2%len(l)] |= uint64(word) << (i % 2 * 32)
	}
	if listed {
		for _, change := range words[p.width:] {
			if int(change>>8) > slot {
				break
			}
			l.Flip(int(change & 0xff))
		}
	}
	return l
}

// count adds to each lane's count its readings in the slots of the day from one to another.
func (p *presence) count(counts []int64, from, to, slots int) {
	// A lane gains the slot at which it goes, and loses that at which it comes.
	var present tile.Set
	flip := func(lane, slot int) {
		counts[lane] += int64(slot) * (2*int64(present[lane/64%len(present)]>>(lane%64)&1) - 1)
		present.Flip(lane)
	}
	become := func(next tile.Set, slot int) {
		for i := range next {
			for changed := next[i] ^ present[i]; changed != 0; changed &= changed - 1 {
				flip(i*64+bits.TrailingZeros64(changed), slot)
			}
		}
	}
	for at := from; at < to; at += slots - at%slots {
		hour, begin := at/slots, at-at%slots
		if p.listed>>hour&1 == 0 {
			become(tile.Set{}, at)
			p.countRows(counts, p.hour(hour)[(at-begin)*p.width:min(to-begin, slots)*p.width])
			continue
		}
		become(p.at(hour, at-begin), at)
		for _, change := range p.hour(hour)[p.width:] {
			if slot := begin + int(change>>8); slot > at && slot < to {
				flip(int(change&0xff), slot)
			}
		}
	}
	become(tile.Set{}, to)
}

// countRows is count for the lanes of each of up to 1,023 slots. It counts 32 lanes side by side, with a
// word for each binary digit.
func (p *presence) countRows(counts []int64, rows []uint32) {
	for word := range p.width {
		var digits [10]uint32
		for i := word; i < len(rows); i += p.width {
			for digit, carry := 0, rows[i]; carry != 0; digit++ {
				digits[digit], carry = digits[digit]^carry, digits[digit]&carry
			}
		}
		for digit, set := range digits {
			for ; set != 0; set &= set - 1 {
				counts[32*word+bits.TrailingZeros32(set)] += 1 << digit
			}
		}
	}
}

// before returns the lanes whose readings surely lie before an offset in their slots, and those whose
// readings may lie on either side.
func (p *presence) before(offset int32) (surely, maybe tile.Set) {
	n := sort.Search(len(p.phases), func(i int) bool { return p.phases[i].latest >= offset })
	surely = p.passed[n/phaseStride]
	for _, ph := range p.phases[n/phaseStride*phaseStride : n] {
		surely.Flip(int(ph.lane))
	}
	for _, ph := range p.jittered {
		if ph.earliest < offset && offset <= ph.latest {
			maybe.Flip(int(ph.lane))
		}
	}
	return surely, maybe
}

// countBoth returns how many lanes are in both of two sets.
func countBoth(l, o *tile.Set) (n int) {
	for i := range l {
		n += bits.OnesCount64(l[i] & o[i])
	}
	return n
}

// withHours returns a presence that has other hours from some on, given the lanes that come or go in each
// of their slots, and the phases of their readings by lane.
func (p *presence) withHours(first int, flips []tile.Set, slots int, phases []phase, room *[]uint32) presence {
	next := presence{width: (len(phases) + 31) / 32, listed: p.listed}
	words := (*room)[:0]
	var present tile.Set
	for hour := range dayHours {
		if i := (hour - first) * slots; i >= 0 && i < len(flips) {
			words = next.appendHour(words, hour, &present, flips[i:i+slots])
		} else {
			words = append(words, p.hour(hour)...)
		}
		next.ends[hour] = uint32(len(words))
	}
	*room, next.words = words, slices.Clone(words)
	widened := len(p.phases) != len(phases)
	for _, old := range p.phases {
		ph := &phases[old.lane]
		widened = widened || ph.earliest < old.earliest || ph.latest > old.latest
		ph.earliest, ph.latest = min(ph.earliest, old.earliest), max(ph.latest, old.latest)
	}
	if next.phases, next.passed, next.jittered = p.phases, p.passed, p.jittered; widened || p.passed == nil {
		next.order(phases)
	}
	return next
}

func (p *presence) appendHour(words []uint32, hour int, present *tile.Set, flips []tile.Set) []uint32 {
	changes := 0
	for i := range flips[1:] {
		changes += countBoth(&flips[1+i], &flips[1+i])
	}
	listed := changes < (len(flips)-1)*p.width
	if p.listed &^= 1 << hour; listed {
		p.listed |= 1 << hour
	}
	for slot := range flips {
		for i, word := range &flips[slot] {
			for present[i] ^= word; listed && slot > 0 && word != 0; word &= word - 1 {
				words = append(words, uint32(slot<<8|i*64+bits.TrailingZeros64(word)))
			}
		}
		for i := 0; i < p.width && (slot == 0 || !listed); i++ {
			words = append(words, uint32(present[i/2]>>(i%2*32)))
		}
	}
	return words
}

func (p *presence) order(byLane []phase) {
	p.phases, p.passed, p.jittered = slices.Clone(byLane), make([]tile.Set, len(byLane)/phaseStride+1), nil
	for lane := range p.phases {
		p.phases[lane].lane = uint8(lane)
	}
	slices.SortFunc(p.phases, func(a, b phase) int { return cmp.Compare(a.latest, b.latest) })
	var passed tile.Set
	for i, ph := range p.phases {
		if passed.Flip(int(ph.lane)); (i+1)%phaseStride == 0 {
			p.passed[(i+1)/phaseStride] = passed
		}
		if ph.earliest < ph.latest {
			p.jittered = append(p.jittered, ph)
		}
	}
}
