package ingest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lacuna-archive/lacuna/internal/base/arena"
	"github.com/lacuna-archive/lacuna/wire"
)

// The fields of the objects in a JSON write.
var (
	writeFields = []string{"runs", "marks", "archive", "first_sent", "no_quota"}
	runFields   = []string{"machine", "metric", "seq", "values", "time", "times", "step", "epoch", "term", "hold", "scrapes"}
	markFields  = []string{"machine", "metric", "seq", "through", "epoch", "term", "hold"}
)

// requiredFields is how many of the first fields of a run or a mark must be given.
const requiredFields = 4

// jsonDecoder reads a JSON write. The library checks the syntax; walking its
// tokens rather than unmarshaling allocates nothing for each run or reading.
type jsonDecoder struct {
	in     *jsontext.Decoder
	write  wire.Write
	values arena.Of[float64]
	times  arena.Of[int64]
	// Consecutive facts mostly repeat these.
	machine  string
	metrics  []string
	stepText string
	step     wire.Duration
}

func newJSONDecoder(body []byte) *jsonDecoder {
	// object finds repeated names more cheaply than the library does.
	return &jsonDecoder{in: jsontext.NewDecoder(bytes.NewBuffer(body), jsontext.AllowDuplicateNames(true))}
}

// decodeJSON returns a write that shares no memory with the body.
func decodeJSON(body []byte) (*wire.Write, error) {
	d := newJSONDecoder(body)
	d.write.Runs = make([]wire.Run, 0, min(bytes.Count(body, []byte("{")), len(body)/minFactBytes))
	if err := d.document(); err != nil {
		return nil, d.explain(err, body)
	}
	return &d.write, nil
}

// minFactBytes is the size of the shortest run or mark in JSON, rounded down.
const minFactBytes = 48

func (d *jsonDecoder) document() error {
	_, err := d.object(writeFields, func(name string) error {
		switch name {
		case "runs":
			return d.list(d.run)
		case "marks":
			return d.list(d.mark)
		case "no_quota":
			return json.UnmarshalDecode(d.in, &d.write.NoQuota)
		}
		v, err := d.in.ReadValue()
		if err != nil {
			return err
		}
		if name == "first_sent" {
			d.write.FirstSent, err = parseInteger(v)
			return err
		}
		v, err = text(v)
		d.write.Archive = string(v)
		return err
	})
	if err != nil {
		return err
	}
	if _, err := d.in.ReadToken(); !errors.Is(err, io.EOF) {
		return errors.New("more follows the document: send one JSON object a request")
	}
	return nil
}

func (d *jsonDecoder) run() error {
	d.write.Runs = append(d.write.Runs, wire.Run{})
	r := &d.write.Runs[len(d.write.Runs)-1]
	given, err := d.object(runFields, func(name string) error {
		v, err := d.in.ReadValue()
		if err != nil {
			return err
		}
		switch name {
		case "machine":
			r.Machine, err = d.machineName(v)
		case "metric":
			r.Metric, err = d.metricName(v)
		case "seq":
			r.Seq, err = parseInteger(v)
		case "values":
			r.Values, err = parseArray(v, &d.values, parseValue)
		case "scrapes":
			err = r.Scrapes.UnmarshalJSON(v)
		case "time":
			r.Time, err = parseInteger(v)
		case "times":
			r.Times, err = parseArray(v, &d.times, parseInteger)
		case "step":
			r.Step, err = d.duration(v)
		case "epoch":
			r.Epoch, err = parseInteger(v)
		default:
			err = d.belief(&r.Belief, name, v)
		}
		return err
	})
	if err != nil {
		return err
	}
	if given>>requiredFields&0b11 == 0 {
		return errors.New(`the run has neither "time" nor "times": give one of them, in Unix milliseconds`)
	}
	if r.Scrapes != nil {
		given |= 1 << slices.Index(runFields, "values")
	}
	return require(runFields, given)
}

func (d *jsonDecoder) mark() error {
	var m wire.Mark
	given, err := d.object(markFields, func(name string) error {
		v, err := d.in.ReadValue()
		if err != nil {
			return err
		}
		switch name {
		case "machine":
			m.Machine, err = d.machineName(v)
		case "metric":
			m.Metric, err = d.metricName(v)
		case "seq":
			m.Seq, err = parseInteger(v)
		case "through":
			m.Through, err = parseInteger(v)
		case "epoch":
			m.Epoch, err = parseInteger(v)
		default:
			err = d.belief(&m.Belief, name, v)
		}
		return err
	})
	if err != nil {
		return err
	}
	d.write.Marks = append(d.write.Marks, m)
	return require(markFields, given)
}

func (d *jsonDecoder) belief(b *wire.Belief, name string, v jsontext.Value) (err error) {
	if name == "hold" {
		b.Hold, err = d.duration(v)
		return err
	}
	term, err := parseInteger(v)
	b.Term = int(term)
	return err
}

func require(fields []string, given uint) error {
	for i, name := range fields[:requiredFields] {
		if given&(1<<i) == 0 {
			return fmt.Errorf("%q is missing or null: it is required", name)
		}
	}
	return nil
}

// object calls field to read each member that is not null, and returns a bit
// for each of those, by its place in fields.
func (d *jsonDecoder) object(fields []string, field func(name string) error) (given uint, err error) {
	if err := d.open('{', "an object"); err != nil {
		return 0, err
	}
	for seen := uint(0); d.in.PeekKind() != '}'; {
		quoted, err := d.in.ReadValue()
		if err != nil {
			return 0, err
		}
		name, _ := text(quoted) // the library lets only strings be names
		i := slices.IndexFunc(fields, func(f string) bool { return f == string(name) })
		if i < 0 {
			return 0, fmt.Errorf("unknown field %.60q: the fields are %s", name, strings.Join(fields, ", "))
		}
		if seen&(1<<i) != 0 {
			return 0, fmt.Errorf("field %q is given twice: give it once", name)
		}
		seen |= 1 << i
		if d.in.PeekKind() == 'n' {
			err = d.in.SkipValue()
		} else {
			given |= 1 << i
			err = field(fields[i])
		}
		if err != nil {
			return 0, err
		}
	}
	_, err = d.in.ReadToken()
	return given, err
}

func (d *jsonDecoder) list(item func() error) error {
	if err := d.open('[', "an array"); err != nil {
		return err
	}
	for d.in.PeekKind() != ']' {
		if err := item(); err != nil {
			return err
		}
	}
	_, err := d.in.ReadToken()
	return err
}

func (d *jsonDecoder) open(kind jsontext.Kind, what string) error {
	token, err := d.in.ReadToken()
	if err == nil && token.Kind() != kind {
		return fmt.Errorf("expected %s, found %.60q", what, token.String())
	}
	return err
}

func (d *jsonDecoder) machineName(v jsontext.Value) (string, error) {
	name, err := text(v)
	if string(name) != d.machine {
		d.machine = string(name)
	}
	return d.machine, err
}

func (d *jsonDecoder) metricName(v jsontext.Value) (string, error) {
	name, err := text(v)
	for _, known := range d.metrics {
		if known == string(name) {
			return known, err
		}
	}
	metric := string(name)
	if len(d.metrics) < 16 {
		d.metrics = append(d.metrics, metric)
	}
	return metric, err
}

func (d *jsonDecoder) duration(v jsontext.Value) (wire.Duration, error) {
	if string(v) != d.stepText {
		spelled, err := text(v)
		if err != nil {
			return 0, fmt.Errorf(`%w, such as "30s"`, err)
		}
		if d.step, err = wire.ParseDuration(string(spelled)); err != nil {
			return 0, err
		}
		if d.step == 0 {
			return 0, errors.New("a step or a hold is at least 1ms: leave it out to use the declared one")
		}
		d.stepText = string(v)
	}
	return d.step, nil
}

// explain turns a decoding error into one for the producer.
func (d *jsonDecoder) explain(err error, body []byte) error {
	syntax, malformed := errors.AsType[*jsontext.SyntacticError](err)
	switch {
	case errors.Is(err, io.EOF):
		return wire.Invalidf(`the body is empty: send JSON such as {"runs": […], "marks": […]}`)
	case !malformed:
		return wire.Invalidf("at %.200q: %v", d.in.StackPointer(), err)
	}
	remedy := "correct the document and send it again"
	rest := bytes.TrimPrefix(body[min(syntax.ByteOffset, int64(len(body))):], []byte("-"))
	if bytes.HasPrefix(rest, []byte("NaN")) || bytes.HasPrefix(rest, []byte("Inf")) {
		remedy = "NaN and Infinity are no readings: " + leaveOut
	}
	return wire.Invalidf("malformed JSON at byte %d: %v; %s", syntax.ByteOffset, syntax.Err, remedy)
}

const leaveOut = "send only finite numbers, and end the run before a reading that has no value"
