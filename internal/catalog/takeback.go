package catalog

import (
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// What a write token says against stored readings only makes answers less sure, and deletes no fact. So an administrator can
// undo it. Unlike other declarations, that is harmful when it comes late, so it names the version that its sender saw.

// SeenAll is the [wire.Declaration.Seen] of one that counts as made when it arrives.
const SeenAll = 1 << 52

// takeBack cancels the corrections of some metrics, in the term that the entry names, or else in all. In the term with some
// index, it lets the entry's streams replace what otherwise moves only one way.
func (e *entry) takeBack(named int) error {
	for _, metric := range e.in.TakeBack {
		if !e.backdate || e.seen == 0 {
			return wire.Invalidf(`machine %q: "take_back" changes the past; give "backdate" too, `+
				`and as "seen" the "inventory" of a listing`, e.in.Name)
		}
		if !e.amends {
			return e.needAdmin(fmt.Sprintf(`machine %q: "take_back" changes the past`, e.in.Name))
		}
		if e.seen > e.base.Version {
			return conflictf("version %d of the inventory is yet to come, so nothing is taken back; list machine %q, and make a new request",
				e.seen, e.in.Name)
		}
		id := e.metricID(metric)
		if _, known := e.sourceBefore(len(e.terms), id); !known {
			return wire.Invalidf("machine %q has no stream %.60q to take back from; check the name", e.in.Name, metric)
		}
		_, undoubts := e.in.Unaware[metric]
		for _, s := range timesOf(e.terms, id) {
			if e.in.Term == 0 || e.in.Term == s.Machine.Term() {
				e.cancel(s.Source, wire.Retracted)
				e.cancel(s.Source, wire.GivenUp)
				if undoubts {
					e.cancel(s.Source, wire.Doubted)
				}
			}
		}
		if source, ok := e.edit(named).Source(id); ok {
			in := e.in.Streams[metric]
			if life := source.life().Intersect(model.Span{To: model.MaxTime}); source.isSurerBy(in) && !life.Empty() {
				e.correct(Correction{Kind: wire.TakenBack, Of: wire.Figures, Metric: metric, Span: life, Made: e.date()})
			}
			if err := source.replace(in); err != nil {
				return aboutStream(err, e.in.Name, metric)
			}
			if in.FormerHold != 0 && int64(in.FormerHold) <= max(source.Hold, source.Period) {
				e.cancel(source, wire.Doubted)
			}
		}
	}
	return nil
}

// cancel takes back all that a source shows of one kind.
func (e *entry) cancel(s Source, kind wire.CorrectionKind) {
	if shown := *s.corrected().of(kind); len(shown) > 0 {
		all := model.Span{From: shown[0].From, To: shown[len(shown)-1].To}
		e.correct(Correction{Kind: wire.TakenBack, Of: kind, Metric: e.metricName(s.Metric), Span: all, Made: e.date()})
	}
}

// isSurerBy tells whether replacing the stream's figures moves one the way that only a take-back can.
func (s *Stream) isSurerBy(in wire.Stream) bool {
	lo, hi := limits(in, s.Min, s.Max)
	known := s.outliers()
	return lo > s.Min || hi < s.Max || figure(in.Lowest, known.Lowest) > known.Lowest || figure(in.Highest, known.Highest) < known.Highest ||
		s.hasInterval() && int64(in.Interval) > s.Interval || in.GivenUp != nil && *in.GivenUp < s.GivenUp ||
		in.FormerHold != 0 && int64(in.FormerHold) < s.FormerHold
}

// replace forgets what is declared of each field that is given, or takes the given value.
func (s *Stream) replace(in wire.Stream) *wire.Error {
	known := s.outliers()
	if s.Min, s.Max = limits(in, s.Min, s.Max); s.Min > s.Max {
		return wire.Invalidf("min %v is above max %v; give both", wire.Float(s.Min), wire.Float(s.Max))
	}
	s.Outliers = nil
	s.remember(figure(in.Lowest, known.Lowest), figure(in.Highest, known.Highest))
	s.Told = s.Outliers != nil && (s.Told || s.outliers() != known)
	if in.Interval != 0 {
		s.Interval = 0
	}
	if in.Summed != nil {
		s.Summed = ""
	}
	if in.GivenUp != nil {
		s.GivenUp = 0
	}
	if in.FormerHold != 0 {
		s.FormerHold = 0
	}
	return nil
}

// stamp notes in the terms which an entry has changed the version that will hold them. It refuses to take anything
// back from a machine that has been amended since the sender looked.
func (e *entry) stamp(old []*Machine) error {
	if len(old) == 0 || slices.Equal(old, e.terms) {
		return nil
	}
	if len(e.in.TakeBack) > 0 && e.isLate() {
		return conflictf("machine %q has been changed since version %d, so nothing is taken back; list it, and make a new request",
			e.in.Name, e.seen)
	}
	for _, before := range old {
		if at, kept := termIndex(e.terms, before.Term()); kept && e.terms[at] != before {
			e.terms[at].Amended = e.base.Version + 1
		}
	}
	return nil
}

// checkNotTakenBack refuses a correction that says again what has been taken back, unless its sender has seen that. It may be a late copy.
func (e *entry) checkNotTakenBack(c Correction) *wire.Error {
	undoes := func(back Correction) bool {
		within := back.Intersect(c.Span)
		return back.Kind == wire.TakenBack && back.Of == c.Kind && back.Metric == c.Metric && (within == c.Span || (e.seen != 0 || c.Kind == wire.Figures) && !within.Empty())
	}
	isNodes := c.Kind == wire.Doubted && e.seen == 0 // which doubts pauses by itself, for a write at hand
	if e.restoring || isNodes || slices.Contains(e.in.TakeBack, c.Metric) || !e.isLate() || !slices.ContainsFunc(e.corrections(), undoes) {
		return nil
	}
	return conflictf("an administrator has taken that back, %s", wire.MayBeOlder)
}

// checkFiguresAreNew refuses those that would make a stream less sure, if they may be a late copy: from before a take-back, or meant
// for an earlier term. An agent speaks for the present.
func (e *entry) checkFiguresAreNew(at int, metric string, s *Stream, in wire.Stream) *wire.Error {
	if e.restoring || e.seen == 0 && (e.in.Feeder != "" || !s.isLessSureBy(wire.Stream{Min: in.Min, Max: in.Max, Interval: in.Interval})) {
		return nil
	}
	saidSo := func(m *Machine) bool {
		former, had := m.Source(s.Metric)
		if !had {
			return false
		}
		lo, hi := limits(in, former.Min, former.Max)
		return lo == former.Min && hi == former.Max && (in.Interval == 0 || int64(in.Interval) == former.Interval)
	}
	if e.in.Term == 0 && e.seen == 0 && slices.ContainsFunc(e.terms[:at], saidSo) {
		return errLaterTerm()
	}
	return e.checkNotTakenBack(Correction{Kind: wire.Figures, Metric: metric, Span: s.life()})
}

// checkProfileIsNew is checkFiguresAreNew for the wider limits of a target.
func (e *entry) checkProfileIsNew(at int, s *Stream, was *Target) *wire.Error {
	if was == nil || was.Profile == s.Target.Profile || !e.mayMeanEarlierTerm() {
		return nil
	}
	for _, m := range e.terms[:at] {
		if former, had := m.Source(s.Metric); had && former.Target != nil && former.Target.Profile == s.Target.Profile {
			return errLaterTerm()
		}
	}
	return nil
}

func (e *entry) mayMeanEarlierTerm() bool {
	return !e.restoring && e.seen == 0 && e.in.Term == 0 && e.in.Feeder == ""
}

// mayRepeatFirstTerm tells whether an entry that adds a stream to a later term may be a copy of the one that began the machine.
func (e *entry) mayRepeatFirstTerm(at int, metric uint32) bool {
	_, had := e.terms[0].Source(metric)
	return at > 0 && had && e.in.Start != nil && e.mayMeanEarlierTerm()
}

func errLaterTerm() *wire.Error {
	return conflictf("a later term has changed that, %s", wire.MayBeOlder)
}

// isLate tells whether the machine has been amended since the sender looked. Only the declaration's own entries are exempt,
// not the others of its change.
func (e *entry) isLate() bool {
	return slices.ContainsFunc(e.Draft.terms(e.in.Name), func(m *Machine) bool { return m.Amended > e.seen })
}

// isLessSureBy tells whether declaring some figures moves one the way that a take-back undoes.
func (s *Stream) isLessSureBy(in wire.Stream) bool {
	lo, hi := limits(in, s.Min, s.Max)
	known := s.outliers()
	return lo < s.Min || hi > s.Max || figure(in.Lowest, s.Min) < min(known.Lowest, s.Min) || figure(in.Highest, s.Max) > max(known.Highest, s.Max) ||
		in.Interval != 0 && int64(in.Interval) < s.Interval || in.GivenUp != nil && *in.GivenUp > s.GivenUp || int64(in.FormerHold) > max(s.FormerHold, s.Hold)
}

// sameStream tells whether two streams say the same.
func sameStream(a, b Stream) bool {
	same := a.outliers() == b.outliers() && a.Corrected.equals(b.Corrected) && a.Target.equals(b.Target)
	a.Outliers, a.Corrected, a.Target = b.Outliers, b.Corrected, b.Target
	return same && a == b
}
