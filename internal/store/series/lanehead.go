package series

import (
	"cmp"
	"encoding/binary"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

// A lane's entry begins with the change of its name, above these flags.
const (
	lanePartial = 1 << iota // some scrapes lack it
	laneVaries              // it has bytes of values
	laneFigured             // it has bytes of figures too
	laneFlags   = iota
)

// entry is what the head of a target's metric says of a lane.
type entry struct {
	nameChange      int
	present         []Stretch
	value           float64
	values, figures int // their sizes
}

// append takes the number of the target's scrapes.
func (e *entry) append(dst []byte, scrapes int) []byte {
	code := int64(e.nameChange) << laneFlags
	for flag, set := range [laneFlags]bool{e.present[0].Len() < scrapes, e.values > 0, e.figures > 0} {
		if set {
			code |= 1 << flag
		}
	}
	dst = binary.AppendVarint(dst, code)
	if code&lanePartial != 0 {
		dst = appendUvarints(dst, len(e.present))
		end := 0
		for _, s := range e.present {
			dst, end = appendUvarints(dst, s.From-end, s.Len()-1), s.To
		}
	}
	switch {
	case e.values == 0:
		return codec.AppendValues(dst, []float64{e.value})
	case e.figures == 0:
		return appendUvarints(dst, e.values)
	}
	return appendUvarints(dst, e.values, e.figures)
}

// turn makes a cursor read the metric, unless it does.
func (s *Samples) turn(c *cursor) error {
	if c.numbered == s.generation {
		return nil
	}
	err := c.turnTo(s.names.prefix)
	if err == nil && c.hasMetric {
		err = s.cursors.readNames(c, cmp.Or(s.mostTexts, usualTexts), &s.meter)
	}
	if err == nil {
		c.numbered = s.generation
	}
	return err
}

// gatherBand adds the strands of a piece that is in a file.
func (s *Samples) gatherBand(i int, want func(name int32) bool) error {
	p := &s.target.pieces[i]
	if err := s.turn(p.cursor); err != nil {
		return err
	}
	return s.eachStrand(p, want, func(name int32, st *strand) error {
		st.piece = int32(i)
		if all := len(st.present); all > 2 && p.shown.Len() < p.scrapes {
			st.present = p.condense(st.present)
			s.stretches = s.stretches[:len(s.stretches)-all+len(st.present)]
		}
		return s.addStrand(name, st)
	})
}

// eachStrand visits the wanted strands of a piece in a file that have a sample in the span.
func (s *Samples) eachStrand(p *piece, want func(name int32) bool, visit func(name int32, _ *strand) error) error {
	c := p.cursor
	if c.hasMetric && c.names.streamed {
		err := s.eachShown(p, func(place int) (bool, error) {
			c.names.await(place)
			return false, nil
		})
		if err := cmp.Or(err, c.numberAwaited(&s.names)); err != nil {
			c.numbered = 0
			return err
		}
	}
	return s.eachShown(p, func(place int) (bool, error) {
		name := c.names.number(place, &s.names)
		if s.refusal != nil || want != nil && !want(name) {
			return false, s.refusal
		}
		return true, visit(name, &s.strand)
	})
}

// eachShown sets s.strand to each of them, wanted or not, and needs no names. Visit tells whether it keeps the strand.
func (s *Samples) eachShown(p *piece, visit func(place int) (kept bool, _ error)) error {
	c, st := p.cursor, &s.strand
	head, err := c.head(p.member)
	if len(head) == 0 {
		return err
	}
	r := codec.Reader{B: head}
	st.values = extent{at: c.valuesAt + int64(r.Int(int(c.size)))}
	st.figures = extent{at: c.figuresAt + int64(r.Int(int(c.size)))}
	for place := 0; len(r.B) > 0 && err == nil; {
		code, first := r.Varint(), len(s.stretches)
		place += int(code >> laneFlags)
		shown := s.readPresence(&r, code&lanePartial != 0, p)
		st.present, st.values, st.figures = s.stretches[first:], extent{at: st.values.end()}, extent{at: st.figures.end()}
		if code&laneVaries != 0 {
			st.values.size = int64(r.Int(int(c.size)))
		} else {
			s.values = append(r.Values(s.values[:0], 1), 0)
			st.value = s.values[0]
		}
		if code&laneFigured != 0 {
			st.figures.size = int64(r.Int(int(c.size)))
		}
		if r.Err() != nil || place < 0 || c.numbered != 0 && place >= len(c.names.numbers) {
			return c.fail(codec.ErrMalformed)
		}
		kept := false
		if shown {
			kept, err = visit(place)
		}
		if !kept {
			s.stretches = s.stretches[:first]
		}
	}
	return cmp.Or(err, c.fail(r.Err()))
}

// readPresence adds a lane's stretches, and tells whether any is in the span.
func (s *Samples) readPresence(r *codec.Reader, partial bool, p *piece) (shown bool) {
	scrapes := p.scrapes
	if !partial {
		s.stretches = append(s.stretches, Stretch{0, scrapes})
		return true
	}
	var own Stretch
	for range r.Int(len(r.B)) {
		own.From = own.To + r.Int(scrapes)
		own.To = own.From + 1 + r.Int(scrapes)
		s.stretches, shown = append(s.stretches, own), shown || own.Intersect(p.shown).Len() > 0
	}
	if own.To > scrapes {
		r.Fail()
	}
	return shown
}
