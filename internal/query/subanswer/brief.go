package subanswer

import (
	"encoding/binary"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

// Most reports of a wide answer list no holes, have no flag, and have small counts. The brief record of such a report is the
// [Report] itself, so the node that was asked never goes back to the subanswer for it. From their lowest bits on, its words have:
//
//	machine  32
//	first    23 for stored, 8 for in_gaps less at_least, and a 1
//	second   18 each for in_gaps and in_tail, and 14 each for the numbers of gaps and of tails
const (
	storedBits, unsureBits, absentBits, holeBits = 23, 8, 18, 14

	briefBit  = 1 << (storedBits + unsureBits)
	briefSize = 1 + 16
)

func (r Report) isBrief() bool { return r.first >= briefBit }

// Brief returns the report of a source that has no flag and lists no holes, unless its counts are too large.
func Brief(machine uint32, t *Totals) (_ Report, ok bool) {
	unsure := t.InGaps - t.AtLeast
	return Report{machine, uint32(t.Stored | unsure<<storedBits | briefBit), uint64(t.InGaps | t.InTail<<absentBits | (t.Gaps|t.Tails<<holeBits)<<(2*absentBits))},
		t.Stored>>storedBits|unsure>>unsureBits|(t.InGaps|t.InTail)>>absentBits|(t.Gaps|t.Tails)>>holeBits == 0
}

// AppendBriefs appends some brief reports. Only a cluster with placement.DatedFeatures can read them.
func AppendBriefs(b []byte, reports ...Report) []byte {
	at := len(b)
	b = slices.Grow(b, briefSize*len(reports))[:at+briefSize*len(reports)]
	for _, r := range reports {
		record := (*[briefSize]byte)(b[at:])
		record[0], at = tagBrief, at+briefSize
		binary.LittleEndian.PutUint64(record[1:], uint64(r.Machine)|uint64(r.first)<<32)
		binary.LittleEndian.PutUint64(record[9:], r.second)
	}
	return b
}

func (r Report) readBrief(c *ShortCounts) {
	const absent, holes = 1<<absentBits - 1, 1<<holeBits - 1
	inGaps, inTail := uint32(r.second)&absent, uint32(r.second>>absentBits)&absent
	c[Missing], c[Unusual], c[Stored], c[InGaps], c[InTail] = inGaps+inTail, 0, r.first&(1<<storedBits-1), inGaps, inTail
	c[AtLeast], c[Gaps], c[Tails] = inGaps-uint32(uint8(r.first>>storedBits)), uint32(r.second>>(2*absentBits))&holes, uint32(r.second>>(2*absentBits+holeBits))
}

// takeBriefs takes the brief records that come next. The tag of the first has been read.
func (s *Set) takeBriefs(r *codec.Reader) {
	reports := s.Reports
	for b := r.B; len(b) >= briefSize-1; b = b[briefSize:] {
		own := Report{binary.LittleEndian.Uint32(b), binary.LittleEndian.Uint32(b[4:]), binary.LittleEndian.Uint64(b[8:])}
		if !own.isBrief() {
			break
		}
		reports = append(reports, own)
		if len(b) < briefSize || b[briefSize-1] != tagBrief {
			s.Reports, r.B = reports, b[briefSize-1:]
			return
		}
	}
	r.Fail()
}
