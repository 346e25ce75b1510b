package render

import (
	"bytes"
	"encoding/json"
	"strconv"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/digits"
	"github.com/lacuna-archive/lacuna/wire"
)

// needsEscape tells the bytes that are not written in a string as they are.
var needsEscape = func() (table [256]bool) {
	for c := range table {
		table[c] = c < ' ' || c > '~' || strings.ContainsRune(`"\<>&`, rune(c))
	}
	return table
}()

func appendString(b []byte, s string) []byte {
	for i := range len(s) {
		if needsEscape[s[i]] {
			return appendMarshaled(b, s)
		}
	}
	return append(append(append(b, '"'), s...), '"')
}

// appendMarshaled is for the rare parts of an answer. They are made of strings, so it cannot fail.
func appendMarshaled(b []byte, v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return append(b, text...)
}

func appendInt(b []byte, before string, v int64) []byte {
	return digits.AppendInt(append(b, before...), v)
}

// closeList ends a list in which every item was followed by a comma.
func closeList(b []byte) []byte {
	if last := len(b) - 1; b[last] == ',' {
		b = b[:last]
	}
	return append(b, ']')
}

func appendCounts(b []byte, c *wire.Counts) []byte {
	b = appendInt(appendInt(b, `,"stored":`, c.Stored), `,"missing":`, c.Missing)
	b = appendInt(appendInt(b, `,"at_least":`, c.AtLeast), `,"in_gaps":`, c.InGaps)
	return appendInt(b, `,"in_tail":`, c.InTail)
}

func appendHead(b []byte, a *wire.Answer) []byte {
	b = appendString(append(b, `{"metric":`...), a.Metric)
	b = appendInt(b, `,"from":`, a.From)
	b = appendInt(b, `,"to":`, a.To)
	if a.Rest != (wire.Span{}) {
		b = appendMarshaled(append(b, `,"rest":`...), a.Rest)
	}
	b = appendString(append(b, `,"step":`...), a.Step.String())
	if a.Then != "" {
		b = appendString(append(b, `,"then":`...), a.Then)
	} else {
		b = appendString(append(b, `,"over":`...), a.Over)
	}
	b = appendString(append(b, `,"across":`...), a.Across)
	b = appendInt(b, `,"inventory":`, int64(a.Inventory))
	b = strconv.AppendBool(append(b, `,"complete":`...), a.Complete)
	if len(a.Unavailable) == 0 {
		b = appendCounts(b, &a.Counts)
	} else {
		b = appendMarshaled(append(b, `,"unavailable":`...), a.Unavailable)
	}
	if a.Sites != nil {
		b = appendMarshaled(append(b, `,"sites":`...), a.Sites)
	}
	if a.Corrections != nil {
		b = wire.AppendJSONCorrections(append(b, `,"corrections":`...), a.Corrections)
	}
	if a.Warnings != nil {
		b = appendMarshaled(append(b, `,"warnings":`...), a.Warnings)
	}
	b = appendInt(b, `,"source_count":`, a.SourceCount)
	b = strconv.AppendBool(append(b, `,"holes_listed":`...), a.HolesListed)
	return append(b, `,"series":[`...)
}

// appendLabels begins a series.
func appendLabels(b []byte, by []string, label func(name string) string) []byte {
	b = append(b, `{"labels":{`...)
	for i, name := range by {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendString(append(appendString(b, name), ':'), label(name))
	}
	return append(b, '}')
}

// jsonColumns has what comes before the figures of each column.
var jsonColumns = [...]string{
	`,"observed":[`, `,"lower":[`, `,"upper":[`, `,"stored":[`, `,"missing":[`, `,"in_tail":[`, `,"coverage":[`,
}

// appendColumns appends some columns of the cells in hand, which may begin and end their series.
func (s *scratch) appendColumns(b []byte, from, to int, begins, ends bool) []byte {
	cells := &s.series
	var observed []byte // the text of those figures, if it has just been made
	for column := from; column < to; column++ {
		if begins {
			b = append(b, jsonColumns[column]...)
		}
		switch figures, start := [...][]float64{cells.Observed, cells.Lower, cells.Upper, 6: cells.Coverage}[column], len(b); {
		case column >= 3 && column < 6:
			b = digits.AppendInts(b, [...][]int64{cells.Stored, cells.Missing, cells.InTail}[column-3])
		case observed != nil && bytes.Equal(codec.FloatBytes(figures), codec.FloatBytes(cells.Observed)): // as both bounds of a complete series do
			b = append(append(b, observed...), ',')
		default:
			b = digits.AppendFigures(b, figures)
			if column == 0 && len(figures) > 0 {
				observed = b[start : len(b)-1]
			}
		}
		if ends {
			b = closeList(b)
		}
	}
	return b
}

// appendReport leaves the object open for its holes.
func appendReport(b []byte, r *wire.Report) []byte {
	b = AppendOpening(b, r.Machine, r.Term)
	if r.Target != "" {
		b = appendString(append(b, `,"target":`...), r.Target)
	}
	b = appendInt(appendInt(appendCounts(b, &r.Counts), `,"gap_count":`, r.GapCount), `,"tail_count":`, r.TailCount)
	if r.LimitsBroken {
		b = append(b, `,"limits_broken":true`...)
	}
	if r.HoldUnknown {
		b = append(b, `,"hold_unknown":true`...)
	}
	return b
}
