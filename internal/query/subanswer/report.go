package subanswer

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/wire"
)

// A report's record has a fixed head, so that neither node spends more than a few moves on it:
//
//	machine  4
//	flags    4   those below, plus holesUnit times the length of its holes
//	counts  24   the low halves of the six totals, and with flagWide another 24 bytes of high halves
//	holes        as in the client's binary encoding, if they are listed
//
// It has no name. The node that was asked has all names side by side, where a replica would wait for memory twice.
const (
	flagLimitsBroken = 1 << iota
	flagHoldUnknown
	flagWide
	holesUnit

	halvesSize = 24
	headSize   = 8 + halvesSize
)

// Tally is what a report says of a source, apart from its name and its holes.
type Tally struct {
	Totals
	LimitsBroken, HoldUnknown bool
}

// AppendReport appends a source's report. If listing is not nil, its gaps and tails are the holes to be listed.
func AppendReport(b []byte, machine uint32, t *Tally, listing *wire.Report) []byte {
	var flags uint32
	if t.LimitsBroken {
		flags |= flagLimitsBroken
	}
	if t.HoldUnknown {
		flags |= flagHoldUnknown
	}
	flagsAt := len(b) + 5
	b = slices.Grow(b, 1+headSize)[:len(b)+1+headSize]
	head := (*[1 + headSize]byte)(b[flagsAt-5:])
	head[0] = tagReport
	binary.LittleEndian.PutUint32(head[1:], machine)
	t.putHalves((*[halvesSize]byte)(head[9:]), 0)
	if uint64(t.Stored|t.InGaps|t.InTail|t.AtLeast|t.Gaps|t.Tails) > math.MaxUint32 {
		var high [halvesSize]byte
		t.putHalves(&high, 32)
		b, flags = append(b, high[:]...), flags|flagWide
	}
	if listing != nil {
		start := len(b)
		b = wire.AppendHoles(b, listing)
		flags += uint32(len(b)-start) * holesUnit // 512 MiB, where this would overflow, is more than nodes exchange
	}
	binary.LittleEndian.PutUint32(b[flagsAt:], flags)
	return b
}

func (t *Totals) putHalves(b *[halvesSize]byte, shift uint) {
	le := binary.LittleEndian
	le.PutUint32(b[0:], uint32(t.Stored>>shift))
	le.PutUint32(b[4:], uint32(t.InGaps>>shift))
	le.PutUint32(b[8:], uint32(t.InTail>>shift))
	le.PutUint32(b[12:], uint32(t.AtLeast>>shift))
	le.PutUint32(b[16:], uint32(t.Gaps>>shift))
	le.PutUint32(b[20:], uint32(t.Tails>>shift))
}

// addHalves adds the high halves.
func addHalves(r *wire.Report, b *[halvesSize]byte) {
	for i, count := range [...]*int64{&r.Stored, &r.InGaps, &r.InTail, &r.AtLeast, &r.GapCount, &r.TailCount} {
		*count += half(b, i) << 32
	}
}

func half(b *[halvesSize]byte, i int) int64 { return int64(binary.LittleEndian.Uint32(b[4*i:])) }

// Report has a brief report (brief.go), or says where another lies in a [Set]. It has no pointer, since an answer may have millions.
type Report struct {
	Machine uint32
	// Unless the report is brief, these are the length of its holes, and the index of its subanswer above its place there.
	first  uint32
	second uint64
}

// HoleBytes returns the length of the encoded holes. It is 0 if the replica left them out, because it expected that
// the answer would not list them.
func (r Report) HoleBytes() int {
	if r.isBrief() {
		return 0
	}
	return int(r.first)
}

// recordOf returns the bytes from the record of a report on, which is not brief.
func (s *Set) recordOf(r Report) []byte { return s.subanswers[r.second>>32][uint32(r.second):] }

// ReportLists lends the lists of a [Set]. A week of every site has two of 640 KB.
var ReportLists buffers.Of[Report]

// skipReports passes over the records of reports that come next in the subanswer that was added last. The tag of
// the first has been read.
func (s *Set) skipReports(r *codec.Reader) {
	last := len(s.subanswers) - 1
	b, reports := s.subanswers[last], s.Reports
	for at := len(b) - len(r.B); at+headSize <= len(b); at++ {
		head := binary.LittleEndian.Uint64(b[at:])
		flags := uint32(head >> 32)
		reports = append(reports, Report{})
		own := &reports[len(reports)-1]
		own.Machine, own.first, own.second = uint32(head), flags/holesUnit, uint64(last)<<32|uint64(at)
		at += headSize
		if flags >= flagWide { // as a branch, this lets the next record be read before this one has come from memory
			at += int(flags / holesUnit)
			if flags&flagWide != 0 {
				at += halvesSize
			}
		}
		if at == len(b) || at < len(b) && b[at] != tagReport {
			s.Reports, r.B = reports, b[at:]
			return
		}
	}
	r.Fail()
}

// AppendReports appends the records of the set's totals and reports.
func (s *Set) AppendReports(b []byte) []byte {
	for _, r := range s.Reports {
		if r.isBrief() {
			b = AppendBriefs(b, r)
			continue
		}
		record, size := s.recordOf(r), headSize+r.first
		if binary.LittleEndian.Uint32(record[4:])&flagWide != 0 {
			size += halvesSize
		}
		b = append(append(b, tagReport), record[:size]...)
	}
	return AppendTotals(b, s.Totals)
}

// Prefetched is how many reports [Set.Prefetch] asks for.
const Prefetched = 32

// Prefetch asks memory for the first of some reports. In the order of names they lie all over the subanswers.
func (s *Set) Prefetch(reports []Report) {
	var heads [Prefetched]*byte
	n := 0
	for _, r := range reports[:min(len(reports), Prefetched)] {
		if !r.isBrief() {
			heads[n], n = &s.recordOf(r)[0], n+1
		}
	}
	vector.PrefetchEach(heads[:n], headSize-1)
}

// ReadReport sets the counts and the flags of r, and returns its encoded holes.
func (s *Set) ReadReport(r *wire.Report, from Report) (holes []byte) {
	if from.isBrief() {
		var c ShortCounts
		from.readBrief(&c)
		r.Stored, r.Missing, r.InGaps, r.InTail = int64(c[Stored]), int64(c[Missing]), int64(c[InGaps]), int64(c[InTail])
		r.AtLeast, r.GapCount, r.TailCount, r.LimitsBroken, r.HoldUnknown = int64(c[AtLeast]), int64(c[Gaps]), int64(c[Tails]), false, false
		return nil
	}
	b := s.recordOf(from)
	flags := binary.LittleEndian.Uint32(b[4:])
	low := (*[halvesSize]byte)(b[8:])
	r.Stored, r.InGaps, r.InTail, r.AtLeast = half(low, 0), half(low, 1), half(low, 2), half(low, 3)
	r.GapCount, r.TailCount = half(low, 4), half(low, 5)
	if b = b[headSize:]; flags&flagWide != 0 {
		addHalves(r, (*[halvesSize]byte)(b))
		b = b[halvesSize:]
	}
	r.Missing = r.InGaps + r.InTail
	r.LimitsBroken, r.HoldUnknown = flags&flagLimitsBroken != 0, flags&flagHoldUnknown != 0
	return b[:from.first]
}

// ShortCounts has the low halves of a report's counts, at these indexes.
type ShortCounts = [8]uint32

// Unusual is 0 unless a count needs over 32 bits or a flag is set.
const (
	Missing = iota
	Unusual
	Stored
	InGaps
	InTail
	AtLeast
	Gaps
	Tails
)

// ReadShortCounts sets the counts of some reports.
func (s *Set) ReadShortCounts(counts []ShortCounts, of []Report) {
	counts, le := counts[:len(of)], binary.LittleEndian
	for i, r := range of {
		c := &counts[i]
		if r.isBrief() {
			r.readBrief(c)
			continue
		}
		head := (*[headSize]byte)(s.recordOf(r))
		inGaps, inTail := le.Uint32(head[12:]), le.Uint32(head[16:])
		c[Missing], c[Unusual], c[Stored], c[InGaps], c[InTail] = inGaps+inTail, le.Uint32(head[4:])%holesUnit, le.Uint32(head[8:]), inGaps, inTail
		c[AtLeast], c[Gaps], c[Tails] = le.Uint32(head[20:]), le.Uint32(head[24:]), le.Uint32(head[28:])
	}
}

// ShortHoles returns the encoded holes of a report that is not [Unusual].
func (s *Set) ShortHoles(of Report) []byte {
	if of.isBrief() {
		return nil
	}
	return s.recordOf(of)[headSize:][:of.first]
}
