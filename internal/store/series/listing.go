package series

import (
	"cmp"

	"github.com/lacuna-archive/lacuna/model"
)

// List visits the series of which a target has a sample in a span, until that fails. It may visit one several times.
// It decodes neither times nor values, and leaves s without lanes.
func (s *Samples) List(from Stored, span model.Span, visit func(name int32) error) error {
	s.cursors.mapped = true
	s.beginTarget(from.Head, span)
	err := s.listHead(from.Head, span, visit)
	for i := len(from.Files) - 1; i >= 0 && err == nil; i-- {
		err = s.listFile(from.Files[i], from.ID, span, visit)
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

func (s *Samples) listFile(f *File, id model.SourceID, span model.Span, visit func(name int32) error) error {
	b, member, err := f.find(id)
	if b == nil {
		return err
	}
	c, err := s.cursors.of(b)
	if err == nil {
		err = s.turn(c)
	}
	if err != nil || !c.hasMetric {
		return err
	}
	k := &s.cursors.clock
	err = k.open(c, member)
	if err != nil {
		return err
	}
	p := piece{cursor: c, member: member, scrapes: k.scrapes, shown: k.within(span)}
	if p.shown.Len() <= 0 || k.err != nil {
		return k.err
	}
	return s.eachStrand(&p, nil, func(name int32, _ *strand) error {
		s.stretches = s.stretches[:0]
		return visit(name)
	})
}
