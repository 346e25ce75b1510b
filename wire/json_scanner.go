package wire

import (
	"bytes"
	"fmt"
	"math"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lacuna-archive/lacuna/internal/base/arena"
	"github.com/lacuna-archive/lacuna/internal/base/decimal"
)

// jsonScanner walks a JSON document. It reads punctuation, plain strings and common numbers itself,
// since a large answer is made of little else, and hands every other value to the JSON library.
// After an error it is at the end of the document.
type jsonScanner struct {
	b   []byte
	at  int
	err error
}

func (s *jsonScanner) fail(err error) {
	if s.err == nil {
		s.err = fmt.Errorf("at byte %d: %w", s.at, err)
	}
	s.at = len(s.b)
}

// peek skips white space and returns the next byte, or 0 at the end.
func (s *jsonScanner) peek() byte {
	for ; s.at < len(s.b); s.at++ {
		if c := s.b[s.at]; c > ' ' || c != ' ' && c != '\n' && c != '\t' && c != '\r' {
			return c
		}
	}
	return 0
}

func (s *jsonScanner) expect(c byte) {
	if s.peek() != c {
		s.unexpected(c)
		return
	}
	s.at++
}

func (s *jsonScanner) unexpected(want byte) {
	s.fail(fmt.Errorf("found %.20q where %q belongs", s.b[s.at:], want))
}

// word passes over a text if that comes next, and reports whether it did.
func (s *jsonScanner) word(text string) bool {
	if s.peek(); !bytes.HasPrefix(s.b[s.at:], []byte(text)) {
		return false
	}
	s.at += len(text)
	return true
}

// open reads the opening bracket of an array or object, and reports whether it has a first item.
func (s *jsonScanner) open(bracket, closing byte) bool {
	if s.expect(bracket); s.peek() == closing {
		s.at++
		return false
	}
	return s.err == nil
}

// more reads what follows an item, and reports whether another comes.
func (s *jsonScanner) more(closing byte) bool {
	if s.peek() == ',' {
		s.at++
		return true
	}
	s.expect(closing)
	return false
}

// decode has the library read the next value into out.
func (s *jsonScanner) decode(out any) {
	d := jsontext.NewDecoder(bytes.NewBuffer(s.b[s.at:]))
	if err := json.UnmarshalDecode(d, out); err != nil {
		s.fail(err)
		return
	}
	s.at += int(d.InputOffset())
}

// skip passes over a field that a later version has added.
func (s *jsonScanner) skip() { s.decode(new(jsontext.Value)) }

// text reads a string. The result may be part of the document.
func (s *jsonScanner) text() []byte {
	if s.peek() != '"' {
		s.unexpected('"')
		return nil
	}
	rest := s.b[s.at+1:]
	for i, c := range rest {
		if c == '"' {
			s.at += i + 2
			return rest[:i]
		}
		if c < ' ' || c > '~' || c == '\\' {
			break
		}
	}
	var text string
	s.decode(&text)
	return []byte(text)
}

// name reads a field's name and its colon.
func (s *jsonScanner) name() []byte {
	name := s.text()
	s.expect(':')
	return name
}

func (s *jsonScanner) integer() int64 {
	s.peek()
	if n, length := decimal.Scan(s.b[s.at:]); length > 0 && n.IsInt64() {
		s.at += length
		return int64(n.Digits)
	}
	var v int64
	s.decode(&v)
	return v
}

// ifNext reads a whole number if the text that leads up to it comes next. This is a short cut through
// the fields that a node writes in a row: any other order or spacing is read field by field.
func (s *jsonScanner) ifNext(lead string, v *int64) {
	rest := s.b[s.at:]
	if len(rest) < len(lead) || string(rest[:len(lead)]) != lead {
		return
	}
	if n, length := decimal.Scan(rest[len(lead):]); length > 0 && n.IsInt64() {
		s.at, *v = s.at+len(lead)+length, int64(n.Digits)
	}
}

// spelledFloats are the figures that JSON has as strings.
var spelledFloats = [...]struct {
	text  string
	value float64
}{{`"Infinity"`, math.Inf(1)}, {`"NaN"`, math.NaN()}, {`"-Infinity"`, math.Inf(-1)}}

// float reads a [Float].
func (s *jsonScanner) float() float64 {
	sign, digits := 1.0, 0
	switch s.peek() {
	case '-':
		sign, digits = -1, 1
	case '"':
		for _, spelled := range spelledFloats {
			if s.word(spelled.text) {
				return spelled.value
			}
		}
	}
	if n, length := decimal.Scan(s.b[s.at+digits:]); length > 0 {
		s.at += digits + length
		return sign * n.Float()
	}
	var v Float
	s.decode(&v)
	return float64(v)
}

func (s *jsonScanner) boolean() bool {
	if s.word("true") {
		return true
	}
	var v bool
	s.decode(&v)
	return v
}

// lists reads arrays, whose lengths JSON does not announce, into an arena.
type lists[T any] struct {
	arena.Of[T]
	scratch []T
}

func (l *lists[T]) read(s *jsonScanner, item func() T) []T {
	if s.word("null") {
		return nil
	}
	items := l.scratch[:0]
	for more := s.open('[', ']'); more; more = s.more(']') {
		items = append(items, item())
	}
	l.scratch = items
	kept := l.Take(len(items))
	copy(kept, items)
	return listed(kept)
}
