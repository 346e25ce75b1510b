package spool

import (
	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

// Sum adds to the labels that a source has summed away. Its readings wait until its stream says so.
func (tx *Tx) Sum(s *Source, labels *client.Summed) {
	all, more := s.summed.With(labels)
	if !more {
		return
	}
	if s.summed = all; s.Start != 0 {
		s.quickened = true
		tx.spool.redeclare(s)
	}
}

// Plain says that a source's readings are no sums. Its stream is told so, but nothing waits for that.
func (tx *Tx) Plain(s *Source) {
	if !s.plain && s.Start != 0 {
		tx.spool.redeclare(s)
	}
	s.plain = true
}

// noSum returns the list of a source that is known to be no sum, or else nil.
func (d *declarer) noSum(s *Source) *client.Summed {
	if !s.plain || s.summed != nil {
		return nil
	}
	return &client.Summed{Complete: true}
}

// unsummed returns what a source has summed away, if one of its lives does not say all that.
func (s *Source) unsummed(l *life) *client.Summed {
	if _, more := l.Summed.With(s.summed); more {
		return s.summed
	}
	return nil
}

func appendSummed(b []byte, s *client.Summed) []byte {
	for _, names := range [][]string{s.Labels, s.Mixed} {
		b = appendTexts(appendInts(b, int64(len(names))), names...)
	}
	return b
}

func readSummed(r *codec.Reader) *client.Summed {
	s := new(client.Summed)
	for _, names := range []*[]string{&s.Labels, &s.Mixed} {
		for range min(r.Varint(), int64(len(r.B))) {
			*names = append(*names, string(r.Sized()))
		}
	}
	return s
}

// settleParts retracts the sums that a relay of an earlier release doubted, unless it was the first to feed the source.
func (s *Spool) settleParts(source *Source) {
	if len(source.mayLackParts) > 0 && !source.startIsGuess {
		s.retract(source, source.mayLackParts...)
	}
	source.mayLackParts = nil
}
