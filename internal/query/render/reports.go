package render

import (
	"encoding/binary"

	"github.com/lacuna-archive/lacuna/internal/base/digits"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
	"github.com/lacuna-archive/lacuna/wire"
)

// Reports are most of the bytes that a node sends. The usual one is of a stream that lacks few readings and has no flag set.
// This file spells that one straight from its record.

// AppendOpening appends the JSON with which each report on a term of a machine begins; see [Machines].
func AppendOpening(b []byte, name string, term int) []byte {
	b = appendString(append(b, `{"machine":`...), name)
	if term != 0 {
		b = appendInt(b, `,"term":`, int64(term))
	}
	return b
}

// lead is the text before a count, padded so that one move writes it.
type lead [16]byte

func leadOf(text string) (l lead) {
	copy(l[:], text)
	return l
}

const (
	storedText, missingText, atLeastText = `,"stored":`, `,"missing":`, `,"at_least":`
	inGapsText, inTailText               = `,"in_gaps":`, `,"in_tail":`
	gapCountText, tailCountText          = `,"gap_count":`, `,"tail_count":`
)

var (
	storedLead, missingLead, atLeastLead = leadOf(storedText), leadOf(missingText), leadOf(atLeastText)
	inGapsLead, inTailLead               = leadOf(inGapsText), leadOf(inTailText)
	gapCountLead, tailCountLead          = leadOf(gapCountText), leadOf(tailCountText)
)

// textRoom has room for a lead at any offset that a byte can hold, so no write needs a check.
type textRoom [256 + 5*len(lead{})]byte

// lead writes one of some length, and returns the end.
func (room *textRoom) lead(at uint8, l *lead, length int) uint8 {
	*(*lead)(room[at:]) = *l
	return at + uint8(length)
}

// small writes a number below [digits.Small], and returns the end.
func (room *textRoom) small(at uint8, n uint32) uint8 {
	word, length := digits.SmallWord(n)
	binary.LittleEndian.PutUint32(room[at:], word)
	return at + length
}

// four does the same with leading zeros.
func (room *textRoom) four(at uint8, n uint32) uint8 {
	binary.LittleEndian.PutUint32(room[at:], digits.FourWord(n))
	return at + 4
}

// A middling number has up to eight digits.
const middling = digits.Small * digits.Small

// halves cuts a middling number into what small and four write, and tells how many digits the second has.
func halves(n uint32) (first, second uint32, length uint8) {
	if n < digits.Small {
		return n, 0, 0
	}
	return n / digits.Small, n % digits.Small, 4
}

// appendUsualCounts appends a report's counts, of which the first must be middling and the others small.
func appendUsualCounts(b []byte, c *subanswer.ShortCounts) []byte {
	start := len(b)
	b = digits.Reserve(b, len(textRoom{}))
	room := (*textRoom)(b[start:])
	first, second, length := halves(c[subanswer.Stored])
	at := room.small(room.lead(0, &storedLead, len(storedText)), first)
	room.four(at, second)
	at = room.small(room.lead(at+length, &missingLead, len(missingText)), c[subanswer.Missing])
	at = room.small(room.lead(at, &atLeastLead, len(atLeastText)), c[subanswer.AtLeast])
	at = room.small(room.lead(at, &inGapsLead, len(inGapsText)), c[subanswer.InGaps])
	at = room.small(room.lead(at, &inTailLead, len(inTailText)), c[subanswer.InTail])
	at = room.small(room.lead(at, &gapCountLead, len(gapCountText)), c[subanswer.Gaps])
	at = room.small(room.lead(at, &tailCountLead, len(tailCountText)), c[subanswer.Tails])
	return b[:start+int(at)]
}

func isFew(c *subanswer.ShortCounts) bool {
	most := max(c[subanswer.Missing], c[subanswer.InGaps], c[subanswer.InTail], c[subanswer.AtLeast], c[subanswer.Gaps], c[subanswer.Tails])
	return most < digits.Small && c[subanswer.Stored] < middling && c[subanswer.Unusual] == 0
}

// reportForm is a report without holes, after its opening.
var reportForm = digits.NewForm(endText,
	digits.Place{Before: storedText, Number: subanswer.Stored},
	digits.Place{Before: missingText, Number: subanswer.Missing},
	digits.Place{Before: atLeastText, Number: subanswer.AtLeast},
	digits.Place{Before: inGapsText, Number: subanswer.InGaps},
	digits.Place{Before: inTailText, Number: subanswer.InTail},
	digits.Place{Before: gapCountText, Number: subanswer.Gaps},
	digits.Place{Before: tailCountText, Number: subanswer.Tails})

// appendJSONReports appends n reports from the first on.
func (a *Answer) appendJSONReports(b []byte, s *scratch, first, n int) ([]byte, error) {
	reports, openings, counts := a.Reports[first:][:n], s.openings[:n], s.counts[:n]
	clear(openings)
	if len(a.Notes.Targets) == 0 && !a.Plain {
		a.Machines.Openings(openings, reports)
	}
	a.ReadShortCounts(counts, reports)
	a.Prefetch(a.Reports[first+n:])
	if first == 0 {
		b = append(b, beforeReports...)
	} else {
		b = append(b, ',')
	}
	for i := 0; i < n; i++ {
		if !a.Head.HolesListed {
			var taken int
			b, taken = reportForm.AppendRows(b, openings[i:], counts[i:])
			i += taken
		}
		if i == n {
			break
		}
		var holes []byte
		if openings[i] != "" && isFew(&counts[i]) {
			b, holes = appendUsualCounts(append(b, openings[i]...), &counts[i]), a.ShortHoles(reports[i])
		} else {
			holes = a.readReport(&s.report, first+i)
			b = appendReport(b, &s.report)
		}
		if a.Head.HolesListed {
			if err := wire.ReadHoles(&s.listing, holes); err != nil {
				return b, err
			}
			b = s.gaps.appendHoles(b, &s.listing)
		}
		b = append(b, endText...)
	}
	return b[:len(b)-len(",")], nil
}
