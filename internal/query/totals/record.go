package totals

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/query/totals/contour"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

const dayHours = 24

// record is the running totals of some lanes in one day. Its totals never change, so questions read it without a lock.
// A lane's rank is its place among the record's lanes.
type record struct {
	lists
	hours *[dayHours + 1]hour
	place *place // if it is stored
	// No other record in the process has the same serial.
	serial uint64
	// floors and peaks are nil until a question has needed them.
	floors, peaks atomic.Pointer[hourPeaks]
}

var serials atomic.Uint64

// identity has 128 bits, so that the sums of two sets of records do not meet by chance.
func (r *record) identity() level.Identity {
	var word [8]byte
	binary.LittleEndian.PutUint64(word[:], r.serial)
	hash := xxh3.Hash128(word[:])
	return level.Identity{High: hash.Hi, Low: hash.Lo, Inputs: 1}
}

// newRecord returns a record in the heap, whose hours are yet to be set.
func newRecord(l lists) *record {
	both := &struct {
		record
		own [dayHours + 1]hour
	}{}
	both.lists, both.hours, both.serial = l, &both.own, serials.Add(1)
	return &both.record
}

// lists is a record but for its hours.
type lists struct {
	*cast
	pieces []piece     // hour by hour
	held   []heldLevel // likewise
	codes  []byte      // likewise: each slot's sure level, less the least of its hour
	// counts has each of the dayCounts for each rank, as one row after another.
	counts   []uint16
	silences []silence // of intricate lanes, lane by lane
	// contours has the sure levels of the branches; see families.go.
	contours [tiers]contour.Day
	summary
}

// summary is the part of a record that has one size, and no pointers.
type summary struct {
	midnight int64
	// size is no less than the level, or what the doubts add to it, in any slot. The families that lie below 0 add up to no
	// more than twice the depth: once for what was derived, and once for what was patched.
	size, depth float64
	// sparse has the lanes with holes that neither pieces nor silences may count, and blind those that were [model.LevelSource.Blind].
	sparse, blind tile.Set
}

// hour has the totals from midnight to its beginning, and says where its own lists begin.
type hour struct {
	before              sums
	least               int64
	pieces, held, codes uint32
	width               uint8 // of a code: 0, 1, 2, 4 or 8 bytes
}

// cast is what a record knows of its lanes besides their facts. The records of most days share one.
type cast struct {
	lanes tile.Set
	scale
	laneOf   []uint8 // by rank
	classOf  []uint8 // by rank
	classes  []class
	families division
	// A lane's readings lie so far into their rows, by rank. Both lists are padded to whole vectors.
	earliest, latest []int32
	// simple tells that a lane in any doubt adds only its upperOf to the bounds, besides infinities that all lanes have alike.
	simple  bool
	upperOf []int32 // by rank; empty unless the cast is simple and has any
	// classUppers has the same by class.
	classUppers []int32
	// limitSize adds up each lane's largest finite limit. The others tell which bounds any doubt can have.
	limitSize                   float64
	hasLower, hasUpper          bool
	unboundedDown, unboundedTop bool
}

// scale says that a unit is 2^shift / 10^places.
type scale struct{ places, shift int }

// sum returns what some units stand for.
func (s scale) sum(units int64) exact.Sum {
	if s.shift == 0 {
		return exact.Decimal(units, s.places)
	}
	return exact.Decimal(units, s.places).Times(1 << s.shift)
}

// finest returns a scale of which both are multiples.
func (s scale) finest(o scale) scale { return scale{max(s.places, o.places), min(s.shift, o.shift)} }

// in returns how many units of a finer scale one of these has.
func (s scale) in(finer scale) float64 {
	return exact.Power(finer.places-s.places) * float64(int64(1)<<(s.shift-finer.shift))
}

// units returns a value as a whole number of units, if it is one.
func (s scale) units(v float64) (int64, bool) {
	digits, ok := exact.Digits(v, exact.Power(s.places))
	n := int64(digits)
	return n >> s.shift, ok && n&(1<<s.shift-1) == 0
}

// class has what a lane with some limits adds to the bounds of a sum, by how it is in doubt.
type class [4]bound

// bound has these words.
type bound [3]int64

const (
	lowerBound = iota
	upperBound
	noBound // the [pair] of 1 if there is none below, and 1 if there is none above
)

// The ways in which a lane can be in doubt.
const (
	noDoubt = iota
	// A certain lane has some level, and an optional one may be off.
	certain
	optional
)

// pair is two counts in one word, which adds and multiplies both at once. Only the final counts must lie in 32 bits.
type pair = int64

const second pair = 1 << 32

func halves(p pair) (first, last int64) { return int64(uint32(p)), int64(uint64(p) >> 32) }

// sums adds up some slots of some lanes. The words wrap around, which does no harm to their differences.
type sums struct {
	// level adds up the lanes in no doubt. The others are the stored levels of the lanes in doubt, and their finite bounds.
	level, observed, lower, upper int64
	unbounded                     pair
	tallies
}

// tallies counts slots.
type tallies struct {
	missing pair // in full gaps, and in tails, of lanes that are not intricate
	lacking pair // in holes, and in rows without a reading
	dark    pair // for which no stored reading stands, and all slots
}

// piece is some slots of an hour in which a lane has no reading in a row, or no sure level. [vector.Cutting] knows its bits.
type piece uint32

const slotBits = 10

func newPiece(from, to, rank int, k kind) piece {
	return piece(from | to<<slotBits | int(k)<<20 | rank<<24)
}

func (p piece) from() int   { return int(p & (1<<slotBits - 1)) }
func (p piece) to() int     { return int(p >> slotBits & (1<<slotBits - 1)) }
func (p piece) kind() kind  { return kind(p >> 20 & 15) }
func (p piece) rank() uint8 { return uint8(p >> 24) }

func (p piece) covers(slot int) bool { return uint(slot-p.from()) < uint(p.to()-p.from()) }

// within returns the part of a piece that lies in some slots, and whether there is any.
func (p piece) within(from, to int) (piece, bool) {
	k := p.kind()
	if from > p.from() {
		k = k.continued()
	}
	from, to = max(from, p.from()), min(to, p.to())
	return newPiece(from, to, int(p.rank()), k), from < to
}

// heldLevel is a piece in which a stored reading stands for a lane, unless a later one was taken.
type heldLevel struct {
	piece
	value int64
}

// kind says what a piece stands for.
type kind uint8

// The first six kinds say all about a plain lane, whose readings stand for their own slots.
const (
	inGap kind = iota // a full one
	beginsGap
	inTail
	beginsTail
	inSparseGap
	isOff
	// An intricate lane has pieces for its rows, and others for its level.
	noReading
	noLevel
	mayBeOff
	isOn
	isHeld
	// holed is added to the last three within a hole.
	holed = 3
)

// continued returns the kind of the piece that follows on from one.
func (k kind) continued() kind {
	if k <= beginsTail {
		return k &^ 1
	}
	return k
}

// weight is what one slot of a kind adds.
type weight struct {
	tallies
	doubt int64
}

var weights = [16]weight{
	inGap:            {tallies{1, 1 + second, 1}, certain},
	beginsGap:        {tallies{1, 1 + second, 1}, certain},
	inTail:           {tallies{second, 1 + second, 1}, optional},
	beginsTail:       {tallies{second, 1 + second, 1}, optional},
	inSparseGap:      {tallies{0, 1 + second, 1}, optional},
	isOff:            {tallies{0, second, 1}, noDoubt},
	noReading:        {tallies{0, second, 0}, noDoubt},
	noLevel:          {tallies{0, 0, 1}, noDoubt},
	mayBeOff:         {tallies{0, 0, 1}, optional},
	isOn:             {tallies{0, 0, 1}, certain},
	isHeld:           {tallies{0, 0, 0}, certain},
	mayBeOff + holed: {tallies{0, 1, 1}, optional},
	isOn + holed:     {tallies{0, 1, 1}, certain},
	isHeld + holed:   {tallies{0, 1, 0}, certain},
}

func (k kind) lacksReading() bool { return k <= noReading }

// add adds n slots of a piece, with a bound.
func (s *sums) add(w *weight, b *bound, n int64) {
	s.lower, s.upper, s.unbounded = s.lower+b[lowerBound]*n, s.upper+b[upperBound]*n, s.unbounded+b[noBound]*n
	s.missing, s.lacking, s.dark = s.missing+w.missing*n, s.lacking+w.lacking*n, s.dark+w.dark*n
}

// addAfter adds some sums, and others whose units each have so many of its own.
func (s *sums) addAfter(o, later *sums, each int64) {
	s.level, s.observed = s.level+o.level+later.level*each, s.observed+o.observed+later.observed*each
	s.lower, s.upper = s.lower+o.lower+later.lower*each, s.upper+o.upper+later.upper*each
	s.unbounded, s.missing = s.unbounded+o.unbounded+later.unbounded, s.missing+o.missing+later.missing
	s.lacking, s.dark = s.lacking+o.lacking+later.lacking, s.dark+o.dark+later.dark
}

// addTimes adds other sums n times.
func (s *sums) addTimes(o *sums, n int64) {
	s.level, s.observed, s.lower, s.upper = s.level+o.level*n, s.observed+o.observed*n, s.lower+o.lower*n, s.upper+o.upper*n
	s.unbounded, s.missing, s.lacking, s.dark = s.unbounded+o.unbounded*n, s.missing+o.missing*n, s.lacking+o.lacking*n, s.dark+o.dark*n
}

// What a record counts for each lane. The first three are slots.
const (
	unreadSlots = iota
	gapSlots
	tailSlots
	gapsBegun
	tailsBegun
	dayCounts
)

func (r *record) piecesOf(h int) []piece   { return r.pieces[r.hours[h].pieces:r.hours[h+1].pieces] }
func (r *record) heldOf(h int) []heldLevel { return r.held[r.hours[h].held:r.hours[h+1].held] }
func (r *record) codesOf(h int) []byte     { return r.codes[r.hours[h].codes:r.hours[h+1].codes] }

func (r *record) day() model.Span { return model.Span{From: r.midnight, To: r.midnight + model.Day} }

// code returns code i of some with a width.
func code(codes []byte, width uint8, i int) int64 {
	switch width {
	case 0:
		return 0
	case 8:
		return int64(binary.LittleEndian.Uint64(codes[8*i:]))
	}
	return int64(vector.Code(codes, int(width), i))
}

// sumCodes adds up the codes from i to j-1.
func sumCodes(codes []byte, width uint8, i, j int) (sum int64) {
	const few = 3
	if width == 0 {
		return 0
	}
	if j-i > few && width < 8 {
		return int64(vector.SumCodes(codes[i*int(width):j*int(width)], int(width)))
	}
	for ; i < j; i++ {
		sum += code(codes, width, i)
	}
	return sum
}

// bytes returns the memory of a record, which may be nil. It counts the cast as if a few records shared it, and likewise
// the peaks, which most never get.
func (r *record) bytes() int64 {
	const sharing = 4
	if r == nil {
		return 0
	}
	own := 4*cap(r.pieces) + int(unsafe.Sizeof(heldLevel{}))*cap(r.held) + cap(r.codes) + 2*cap(r.counts) + 6*cap(r.silences)
	own += cap(r.contours[coarse].Table) + cap(r.contours[fine].Table) + int(unsafe.Sizeof(*r.hours))
	if r.place != nil {
		own = int(unsafe.Sizeof(*r.place))
	}
	return int64(int(unsafe.Sizeof(*r)) + own + r.bundleBytes() + (14*len(r.laneOf)+int(unsafe.Sizeof(class{}))*len(r.classes)+2*sizeOf[hourPeaks]())/sharing)
}

// newCast returns the cast of some lanes, and the lanes whose limits are no whole numbers of units.
func newCast(lanes tile.Set, s scale, limits []model.Limits) (_ *cast, unfit tile.Set) {
	c := &cast{lanes: lanes, scale: s}
	var known []model.Limits
	for lane := range lanes.All {
		at := slices.Index(known, limits[lane])
		if at < 0 {
			at, known = len(known), append(known, limits[lane])
			c.classes = append(c.classes, class{})
		}
		if !c.setClass(&c.classes[at], limits[lane]) {
			unfit.Flip(lane)
		}
		c.laneOf, c.classOf = append(c.laneOf, uint8(lane)), append(c.classOf, uint8(at))
	}
	c.simple = !slices.ContainsFunc(c.classes, func(k class) bool {
		return k[certain] != k[optional] || k[certain][lowerBound] != 0 || k[certain][upperBound] > math.MaxInt32 || k[certain][noBound] != c.classes[0][certain][noBound]
	})
	for i := 0; i < len(c.classOf) && c.simple && c.hasUpper; i++ {
		c.upperOf = append(c.upperOf, int32(c.classes[c.classOf[i]][certain][upperBound]))
	}
	for i := 0; i < len(c.classes) && len(c.upperOf) > 0; i++ {
		c.classUppers = append(c.classUppers, int32(c.classes[i][certain][upperBound]))
	}
	padded := (len(c.laneOf) + vector.Block - 1) &^ (vector.Block - 1)
	c.earliest, c.latest = slices.Repeat([]int32{noPhase}, padded), slices.Repeat([]int32{noPhase}, padded)
	return c, unfit
}

// noPhase is the phase of a lane without readings.
const noPhase = math.MaxInt32

// setClass counts a lane with some limits, and tells whether those fit the scale.
func (c *cast) setClass(k *class, limits model.Limits) (fits bool) {
	var lower, upper int64
	var unbounded pair
	lowerFits, upperFits := true, true
	if math.IsInf(limits.Min, 0) {
		unbounded, c.unboundedDown = 1, true
	} else {
		lower, lowerFits = c.units(limits.Min)
	}
	if math.IsInf(limits.Max, 0) {
		unbounded, c.unboundedTop = unbounded+second, true
	} else {
		upper, upperFits = c.units(limits.Max)
	}
	k[certain], k[optional] = bound{lower, upper, unbounded}, bound{min(lower, 0), max(upper, 0), unbounded}
	c.hasLower, c.hasUpper = c.hasLower || lower != 0, c.hasUpper || upper != 0
	c.limitSize += float64(max(upper, -upper, lower, -lower))
	return lowerFits && upperFits
}

// rankOf returns the rank of a lane that the cast has.
func (c *cast) rankOf(lane int) (rank int) {
	for _, word := range c.lanes[:lane/64] {
		rank += bits.OnesCount64(word)
	}
	return rank + bits.OnesCount64(c.lanes[lane/64]&(1<<(lane%64)-1))
}

// covers tells whether a rank's phases include some.
func (c *cast) covers(rank int, p phases) bool {
	return p.none() || c.earliest[rank] <= p.earliest && p.latest <= c.latest[rank] && c.latest[rank] != noPhase
}

// widen makes them do so.
func (c *cast) widen(rank int, p phases) {
	if p.none() {
		return
	}
	if c.latest[rank] != noPhase {
		p.add(c.earliest[rank], c.latest[rank])
	}
	c.earliest[rank], c.latest[rank] = p.earliest, p.latest
}

// phases is how far into their rows the earliest and the latest of some readings lie.
type phases struct{ earliest, latest int32 }

var noPhases = phases{noPhase, -1}

func (p phases) none() bool { return p.latest < 0 }

// padded leaves a little room if the readings jitter, since those of the next day may stray further.
func (p phases) padded() phases {
	if p.latest <= p.earliest {
		return p
	}
	room := min((p.latest-p.earliest)/16, 16) + 1
	return phases{max(p.earliest-room, 0), p.latest + room}
}

func (p *phases) add(earliest, latest int32) {
	p.earliest, p.latest = min(p.earliest, earliest), max(p.latest, latest)
}
