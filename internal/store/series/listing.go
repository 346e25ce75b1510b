package series

import (
	"cmp"
	"errors"

	"github.com/lacuna-archive/lacuna/model"
)

// List visits the series of which a target has a sample in a span, until that fails. It may visit one several times.
// It decodes neither times nor values, and leaves s without lanes.
func (s *Samples) List(from Stored, span model.Span, visit func(name int32) error) error {
	return s.list(from, span, visit, func(p *piece) error {
		err := s.turn(p.cursor)
		if err != nil {
			return err
		}
		return s.eachStrand(p, nil, func(name int32, _ *strand) error {
			s.stretches = s.stretches[:0]
			return visit(name)
		})
	})
}

// Has tells whether List would visit any series. Of files, it does not even read the names.
func (s *Samples) Has(from Stored, span model.Span) (bool, error) {
	err := s.list(from, span, func(int32) error { return errFound }, func(p *piece) error {
		err := p.cursor.turnTo(s.names.prefix)
		if err != nil {
			return err
		}
		return s.eachShown(p, func(int) (bool, error) { return false, errFound })
	})
	if errors.Is(err, errFound) {
		return true, nil
	}
	return false, err
}

// list visits the series in a target's head, and then each of its pieces in files that has a scrape in a span. Those have no times.
func (s *Samples) list(from Stored, span model.Span, inHead func(name int32) error, inFile func(*piece) error) error {
	s.cursors.mapped = true
	s.beginTarget(from.Head, span)
	err := s.listHead(from.Head, span, inHead)
	for i := len(from.Files) - 1; i >= 0 && err == nil; i-- {
		s.listed, err = s.barePiece(from.Files[i], from.ID, span)
		if err == nil && s.listed.shown.Len() > 0 {
			err = inFile(&s.listed)
		}
	}
	return err
}

func (s *Samples) listHead(head *Head, span model.Span, visit func(name int32) error) error {
	rows, all := s.own.rows[:0], head.all()
	for i := range all {
		r := &all[i]
		if span.From <= r.time && r.time < span.To && (len(rows) == 0 || rows[len(rows)-1].layout != r.layout) {
			rows = append(rows, r)
		}
	}
	s.own.rows = rows
	err := s.unpacked.open(rows, &s.meter)
	for i := 0; i < len(rows) && err == nil; i++ {
		l := rows[i].layout
		names := l.names()
		for place, end := l.family(s.names.prefix); place < end && err == nil; place++ {
			err = visit(s.names.of(names[l.ids[place]]))
			err = cmp.Or(s.refusal, err)
		}
	}
	return err
}

// barePiece returns a target's piece in a file, which shows no scrape if there is none.
func (s *Samples) barePiece(f *File, id model.SourceID, span model.Span) (piece, error) {
	b, member, err := f.find(id)
	if b == nil {
		return piece{}, err
	}
	c, err := s.cursors.of(b)
	k := &s.cursors.clock
	if err == nil {
		err = k.open(c, member)
	}
	if err != nil {
		return piece{}, err
	}
	shown := k.within(span)
	return piece{cursor: c, member: member, scrapes: k.scrapes, shown: shown}, k.err
}
