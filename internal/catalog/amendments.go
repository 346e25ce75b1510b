package catalog

import (
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A producer of data without numbers may learn that its source is faster than it declared, or that what
// it has written is false. It then shortens the interval, or retracts some time. Like a wider limit,
// both only make answers less sure, so they need no term and no administrator.

// Amended tells whether the stream's holes count otherwise than its facts alone say.
func (s *Stream) Amended() bool { return s.hasInterval() || len(s.retracted()) > 0 }

// Amendments returns how they count.
func (s *Stream) Amendments() model.Amendments {
	return model.Amendments{Interval: s.Interval, Retracted: s.retracted()}
}

// declareInterval gives a stream its interval, or shortens it.
func declareInterval(s *Stream, interval int64) *wire.Error {
	switch {
	case interval%s.Period != 0:
		return wire.Invalidf("interval %v is no whole number of periods of %v; use a multiple, such as %v",
			wire.Duration(interval), wire.Duration(s.Period),
			wire.Duration(max(model.Floor(interval, s.Period), s.Period)))
	case interval == 0, s.Interval != 0 && interval >= s.Interval:
		return nil
	}
	s.Interval = interval
	return nil
}

// hasInterval tells whether the stream has one that makes a difference. One of a single period does not.
func (s *Stream) hasInterval() bool { return s.Interval > s.Period }

// carryInterval gives the stream of a new term its interval, by default that of the term before.
func carryInterval(s, before *Stream, declared int64) *wire.Error {
	if declared == 0 && before.hasInterval() {
		declared = max(model.Floor(before.Interval, s.Period), s.Period)
	}
	s.Interval = 0
	return declareInterval(s, declared)
}
