package wire

import (
	"bytes"
	"errors"
	"io"
	"iter"
	"math"
	"slices"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/digits"
)

// WriteJSON writes what a JSON library would, and a newline, in a fraction of the time. Each call of the writer has whole series.
// Those are given apart, in place of the field Series, and each may use the memory of the one before.
func (e *Evaluation) WriteJSON(to io.Writer, series iter.Seq[EvaluatedSeries]) error {
	const pieceBytes = 48 << 10
	w := evaluationWriters.Get().(*evaluationWriter)
	w.b, w.err = buffers.Get(pieceBytes+pieceBytes/3), nil
	defer w.close()
	w.text(`{"expr":`, e.Expr)
	w.list(`,"times":`, func() { w.b = digits.AppendInts(w.b, e.Times) })
	w.optional(`,"age":`, e.Age != 0, &e.Age)
	w.b = append(strconv.AppendBool(append(w.b, `,"exact":`...), e.Exact), `,"series":[`...)
	lead := `{"labels":{`
	for s := range series {
		w.b, lead = append(w.b, lead...), `,{"labels":{`
		if w.series(&s); len(w.b) >= pieceBytes {
			w.flush(to)
		}
		if w.err != nil {
			break
		}
	}
	w.b = append(w.b, ']')
	w.optional(`,"good_enough":`, e.GoodEnough != nil, e.GoodEnough)
	w.optional(`,"waited":`, e.Waited != nil, e.Waited)
	w.optional(`,"sites":`, len(e.Sites) > 0, &e.Sites)
	if len(e.Corrections) > 0 {
		w.b = AppendJSONCorrections(append(w.b, `,"corrections":`...), e.Corrections)
	}
	w.optional(`,"warnings":`, len(e.Warnings) > 0, &e.Warnings)
	w.optional(`,"infos":`, len(e.Infos) > 0, &e.Infos)
	w.b = append(w.b, "}\n"...)
	w.flush(to)
	return w.err
}

type evaluationWriter struct {
	b   []byte
	err error
	// starts has where in b the text of each value of a series begins, and then where the last one's comma ends.
	starts []int
	names  []string
}

var evaluationWriters = sync.Pool{New: func() any { return new(evaluationWriter) }}

func (w *evaluationWriter) close() {
	buffers.Put(w.b)
	w.b = nil
	evaluationWriters.Put(w)
}

func (w *evaluationWriter) flush(to io.Writer) {
	if w.err == nil {
		_, w.err = to.Write(w.b)
	}
	w.b = w.b[:0]
}

func (w *evaluationWriter) text(lead, s string) {
	w.b, _ = jsontext.AppendQuote(append(w.b, lead...), s) // it replaces invalid UTF-8, which is its only complaint
}

// optional has the library write a field that most answers lack.
func (w *evaluationWriter) optional(lead string, present bool, value any) {
	if present && w.err == nil {
		var text []byte
		text, w.err = json.Marshal(value, jsontext.AllowInvalidUTF8(true))
		w.b = append(append(w.b, lead...), text...)
	}
}

// list writes an array, given a function that appends each item with a comma.
func (w *evaluationWriter) list(lead string, items func()) {
	w.b = append(append(w.b, lead...), '[')
	items()
	w.b = append(bytes.TrimSuffix(w.b, []byte{','}), ']')
}

// series writes one from its first label on.
func (w *evaluationWriter) series(s *EvaluatedSeries) {
	w.names = w.names[:0]
	for name := range s.Labels {
		w.names = append(w.names, name)
	}
	slices.Sort(w.names)
	for _, name := range w.names {
		w.text("", name)
		w.text(":", s.Labels[name])
		w.b = append(w.b, ',')
	}
	w.b = append(bytes.TrimSuffix(w.b, []byte{','}), '}')
	w.list(`,"value":`, func() { w.values(s.Value) })
	w.list(`,"lower":`, func() { w.bounds(s.Lower, s.Value) })
	w.list(`,"upper":`, func() { w.bounds(s.Upper, s.Value) })
	w.list(`,"presence":`, func() { w.presences(s.Presence) })
	w.list(`,"missing":`, func() { w.b = digits.AppendInts(w.b, s.Missing) })
	if s.GoodEnough != nil {
		w.list(`,"good_enough":`, func() {
			for _, good := range s.GoodEnough {
				w.b = append(strconv.AppendBool(w.b, good), ',')
			}
		})
	}
	if s.Estimate != nil {
		w.list(`,"estimate":`, func() { w.b = digits.AppendFigures(w.b, s.Estimate) })
	}
	w.b = append(w.b, '}')
}

func (w *evaluationWriter) values(values Floats) {
	w.starts = append(w.starts[:0], len(w.b))
	for _, v := range values {
		at := len(w.b)
		w.b = digits.Reserve(w.b, digits.Room)
		w.b = append(w.b[:digits.PutFloat(w.b, at, v)], ',')
		w.starts = append(w.starts, len(w.b))
	}
}

// bounds copies the text of the values wherever the bounds equal them, as at every complete point.
func (w *evaluationWriter) bounds(bounds, values Floats) {
	same := func(i int) bool { return i < len(values) && math.Float64bits(bounds[i]) == math.Float64bits(values[i]) }
	for first, end := 0, 0; first < len(bounds); first = end {
		copied := same(first)
		for end = first + 1; end < len(bounds) && same(end) == copied; {
			end++
		}
		if copied {
			w.b = append(append(w.b, w.b[w.starts[first]:w.starts[end]-1]...), ',') // the last comma has become a bracket
		} else {
			w.b = digits.AppendFigures(w.b, bounds[first:end])
		}
	}
}

func (w *evaluationWriter) presences(presences []string) {
	for _, presence := range presences {
		if presence == PresenceCertain {
			w.b = append(w.b, `"`+PresenceCertain+`",`...)
		} else {
			w.text("", presence)
			w.b = append(w.b, ',')
		}
	}
}

// AppendJSONCorrections appends what a JSON library would. Every answer about a corrected site has some.
func AppendJSONCorrections(b []byte, all []Correction) []byte {
	w := evaluationWriter{b: b}
	text := func(lead, s string, always bool) {
		if always || s != "" {
			w.text(lead, s)
			w.b = append(w.b, ',')
		}
	}
	number := func(lead string, n int64, always bool) {
		if always || n != 0 {
			w.b = append(strconv.AppendInt(append(w.b, lead...), n, 10), ',')
		}
	}
	w.list("", func() {
		for i := range all {
			c := &all[i]
			w.b = append(w.b, '{')
			text(`"id":`, c.ID, false)
			text(`"kind":`, string(c.Kind), true)
			text(`"of":`, string(c.Of), false)
			text(`"machine":`, c.Machine, false)
			number(`"machines":`, int64(c.Machines), false)
			text(`"metric":`, c.Metric, true)
			number(`"from":`, c.From, true)
			number(`"to":`, c.To, true)
			number(`"made":`, c.Made, false)
			text(`"reason":`, c.Reason, false)
			text(`"by":`, c.By, false)
			text(`"match":`, c.Match, false)
			text(`"token":`, c.Token, false)
			w.b = append(w.b[:len(w.b)-1], "},"...)
		}
	})
	return w.b
}

// DecodeJSONEvaluation is [DecodeJSONAnswer] for the value of an expression.
func DecodeJSONEvaluation(b []byte) (*Evaluation, error) {
	d := evaluationDecoder{answerDecoder: answerDecoder{jsonScanner: jsonScanner{b: b}}}
	e := new(Evaluation)
	for more := d.open('{', '}'); more; more = d.more('}') {
		d.field(e)
	}
	if d.peek(); d.at < len(b) {
		d.fail(errors.New("more follows the answer"))
	}
	if d.err != nil {
		return nil, d.err
	}
	return e, nil
}

type evaluationDecoder struct {
	answerDecoder
	presences lists[string]
}

func (d *evaluationDecoder) field(e *Evaluation) {
	switch string(d.name()) {
	case "expr":
		e.Expr = d.string()
	case "times":
		e.Times = d.integers()
	case "age":
		d.decode(&e.Age)
	case "exact":
		e.Exact = d.boolean()
	case "series":
		e.Series = new(lists[EvaluatedSeries]).read(&d.jsonScanner, d.evaluatedSeries)
	case "good_enough":
		d.decode(&e.GoodEnough)
	case "waited":
		d.decode(&e.Waited)
	case "sites":
		d.decode(&e.Sites)
	case "corrections":
		d.decode(&e.Corrections)
	case "warnings":
		d.decode(&e.Warnings)
	case "infos":
		d.decode(&e.Infos)
	default:
		d.skip()
	}
}

func (d *evaluationDecoder) evaluatedSeries() (s EvaluatedSeries) {
	for more := d.open('{', '}'); more; more = d.more('}') {
		switch string(d.name()) {
		case "labels":
			s.Labels = d.labels()
		case "value":
			s.Value = d.figures()
		case "lower":
			s.Lower = d.figures()
		case "upper":
			s.Upper = d.figures()
		case "presence":
			s.Presence = d.presences.read(&d.jsonScanner, d.presence)
		case "missing":
			s.Missing = d.integers()
		case "good_enough":
			s.GoodEnough = d.marks.read(&d.jsonScanner, d.boolean)
		case "estimate":
			s.Estimate = d.figures()
		default:
			d.skip()
		}
	}
	return s
}

func (d *evaluationDecoder) presence() string {
	if d.word(`"` + PresenceCertain + `"`) {
		return PresenceCertain
	}
	return d.string()
}
