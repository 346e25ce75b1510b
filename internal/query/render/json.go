package render

import (
	"encoding/json"
	"strconv"

	"github.com/lacuna-archive/lacuna/internal/base/digits"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/wire"
)

func appendString(b []byte, s string) []byte {
	for i := range len(s) {
		if c := s[i]; c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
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

// appendNumbers follows each with a comma.
func appendNumbers(b []byte, numbers []int64) []byte {
	for _, v := range numbers {
		b = append(digits.AppendInt(b, v), ',')
	}
	return b
}

func appendFigure(b []byte, v float64) []byte {
	room := digits.Reserve(b, digits.Room)
	return room[:digits.PutFigure(room, len(b), v)]
}

// closeList ends a list in which every item was followed by a comma.
func closeList(b []byte) []byte {
	if last := len(b) - 1; b[last] == ',' {
		b = b[:last]
	}
	return append(b, ']')
}

func appendCounts(b []byte, c *wire.Counts) []byte {
	b = appendInt(b, `,"stored":`, c.Stored)
	b = appendInt(b, `,"missing":`, c.Missing)
	b = appendInt(b, `,"at_least":`, c.AtLeast)
	b = appendInt(b, `,"in_gaps":`, c.InGaps)
	return appendInt(b, `,"in_tail":`, c.InTail)
}

func appendHead(b []byte, a *wire.Answer) []byte {
	b = appendString(append(b, `{"metric":`...), a.Metric)
	b = appendInt(b, `,"from":`, a.From)
	b = appendInt(b, `,"to":`, a.To)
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
	b = appendInt(b, `,"source_count":`, a.SourceCount)
	b = strconv.AppendBool(append(b, `,"holes_listed":`...), a.HolesListed)
	return append(b, `,"series":[`...)
}

// jsonColumns has what comes before the figures of each column.
var jsonColumns = [...]string{`},"observed":[`, `,"lower":[`, `,"upper":[`, `,"stored":[`, `,"missing":[`, `,"in_tail":[`, `,"coverage":[`}

// appendJSON begins a series with the comma that parts it from the one before.
func (w *SeriesWriter) appendJSON(b []byte, shape *Shape, member *inventory.Machine, first int) []byte {
	s := &w.series
	if first == 0 {
		b = append(b, `,{"labels":{`...)
		for i, name := range shape.By {
			if i > 0 {
				b = append(b, ',')
			}
			b = appendString(append(appendString(b, name), ':'), member.Label(name))
		}
	}
	last := first+len(s.Observed) == shape.Buckets
	for i, opening := range jsonColumns[:shape.Columns()] {
		if first == 0 {
			b = append(b, opening...)
		}
		switch i {
		case 0:
			w.ends = append(w.ends[:0], len(b))
			for _, v := range s.Observed {
				b = append(appendFigure(b, v), ',')
				w.ends = append(w.ends, len(b))
			}
		case 1:
			b = w.appendBounds(b, s.Lower)
		case 2:
			b = w.appendBounds(b, s.Upper)
		case 6:
			for _, v := range s.Coverage {
				b = append(appendFigure(b, v), ',')
			}
		default:
			b = appendNumbers(b, [...][]int64{s.Stored, s.Missing, s.InTail}[i-3])
		}
		if last {
			if b = closeList(b); i == shape.Columns()-1 {
				b = append(b, '}')
			}
		}
		w.Ends[i] = len(b)
	}
	return b
}

// appendBounds copies the text of the observed figure wherever a bound equals it, as in every
// complete cell. Finding the digits of a float is the costliest step of writing an answer.
func (w *SeriesWriter) appendBounds(b []byte, column []float64) []byte {
	for i, v := range column {
		if v == w.series.Observed[i] {
			b = append(b, b[w.ends[i]:w.ends[i+1]-1]...)
		} else {
			b = appendFigure(b, v)
		}
		b = append(b, ',')
	}
	return b
}

// appendReport leaves the object open for its holes.
func appendReport(b []byte, r *wire.Report) []byte {
	b = appendString(append(b, `{"machine":`...), r.Machine)
	if r.Term != 0 {
		b = appendInt(b, `,"term":`, int64(r.Term))
	}
	b = appendCounts(b, &r.Counts)
	b = appendInt(b, `,"gap_count":`, r.GapCount)
	b = appendInt(b, `,"tail_count":`, r.TailCount)
	if r.LimitsBroken {
		b = append(b, `,"limits_broken":true`...)
	}
	if r.HoldUnknown {
		b = append(b, `,"hold_unknown":true`...)
	}
	return b
}

func appendHoles(b []byte, r *wire.Report) []byte {
	b = append(b, `,"gaps":[`...)
	var epoch []byte // its text, which is nearly always that of the gap before
	for i := range r.Gaps {
		g := &r.Gaps[i]
		if start := len(b); i == 0 || g.Epoch != r.Gaps[i-1].Epoch {
			b = appendInt(b, `{"epoch":`, g.Epoch)
			epoch = b[start:]
		} else {
			b = append(b, epoch...)
		}
		b = appendInt(b, `,"first":`, g.First)
		b = appendInt(b, `,"last":`, g.Last)
		b = appendInt(b, `,"from":`, g.From)
		b = appendInt(b, `,"to":`, g.To)
		b = append(b, "},"...)
	}
	b = append(closeList(b), `,"tails":[`...)
	for _, t := range r.Tails {
		b = appendInt(b, `{"epoch":`, t.Epoch)
		b = appendInt(b, `,"seq":`, t.Seq)
		b = appendInt(b, `,"from":`, t.From)
		if t.To != 0 {
			b = appendInt(b, `,"to":`, t.To)
		}
		b = append(b, "},"...)
	}
	return closeList(b)
}
