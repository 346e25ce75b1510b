package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// entry applies one entry of a declaration to the terms of its machine.
type entry struct {
	*Draft
	in *wire.Machine
	// backdate says that the entry may describe the past, and amends that it may also change what is stored of it.
	backdate, amends bool

	terms  []*Machine
	copied map[*Machine]bool // the terms that may be modified

	old    []*Machine // the terms as it found them
	listed *[]Correction
	added  []Correction
	made   int64 // the date of its own corrections, once it has one
}

func (d *Draft) entry(old []*Machine, in *wire.Machine, backdate bool) *entry {
	return &entry{Draft: d, in: in, backdate: backdate, amends: backdate && d.author.isAdmin(), old: old, terms: slices.Clone(old), copied: map[*Machine]bool{}}
}

// declareMachine returns a machine's terms as an entry of a declaration leaves them. Those that it
// does not change are the old ones.
func (d *Draft) declareMachine(old []*Machine, in *wire.Machine, backdate bool) ([]*Machine, error) {
	in = d.asFirstMeant(old, in)
	e := d.entry(old, in, backdate)
	at, isNew, err := e.findTerm()
	if err != nil {
		return nil, err
	}
	if err := e.takeBack(at); err != nil {
		return nil, err
	}
	m := e.edit(at)
	if in.Feeder != "" {
		m.Feeder = in.Feeder
	}
	e.noteHeard()
	for _, metric := range slices.Sorted(maps.Keys(in.Streams)) {
		if err := e.declareStream(at, metric, isNew); err != nil {
			return nil, aboutStream(err, in.Name, metric)
		}
	}
	if len(old) == 0 {
		m.Start = firstEpoch(m.Streams)
		if in.Start != nil {
			m.Start = *in.Start
		}
	}
	if len(m.Streams) == 0 {
		return nil, wire.Invalidf("machine %q: all its streams have ended; give the new term a stream", in.Name)
	}
	if in.End != nil && m.End == NoEnd {
		if err := e.retire(m, *in.End); err != nil {
			return nil, err
		}
	}
	prepended := one(len(old) > 0 && m.Term() < old[0].Term())
	if prepended == 1 {
		if err := e.joinLater(); err != nil {
			return nil, err
		}
	}
	if err := e.declareSpans(e.date); err != nil {
		return nil, err
	}
	spans := len(e.added)
	if err := firstError(e.addVoids(), e.addTakeIns()); err != nil {
		return nil, err
	}
	e.splitOldVoids(nil)
	voids := len(e.added) > spans
	e.applyCorrections()
	if err := firstError(e.decidePauses(at), e.keepApart(), e.checkSlotsAcrossTerms(), e.checkReplacements()); err != nil {
		return nil, err
	}
	if !voids && len(e.terms) == len(old) && slices.EqualFunc(e.terms, old, sameTerm) { // a take-back that gives all back leaves no record
		return old, nil
	}
	e.keepUnchanged()
	return e.terms, e.stamp(old)
}

func aboutStream(err *wire.Error, machine, metric string) error {
	err.Message = fmt.Sprintf("machine %q, stream %q: %s", machine, metric, err.Message)
	return err
}

// edit returns the term with some index, in a form that may be modified.
func (e *entry) edit(at int) *Machine {
	if !e.copied[e.terms[at]] {
		m := *e.terms[at]
		m.Streams = slices.Clone(m.Streams)
		e.terms[at], e.copied[&m] = &m, true
	}
	return e.terms[at]
}

func firstEpoch(streams []Stream) int64 {
	first := int64(model.Forever)
	for _, s := range streams {
		first = min(first, s.FirstEpoch)
	}
	return first
}

// sortedLabels leaves out empty values, which matchers cannot tell from absent ones.
func sortedLabels(labels map[string]string) (sorted []Label) {
	for name, value := range labels {
		if value != "" {
			sorted = append(sorted, Label{name, value})
		}
	}
	slices.SortFunc(sorted, func(a, b Label) int { return strings.Compare(a.Name, b.Name) })
	return sorted
}

// checkUnchanged refuses changes to what is fixed in a term.
func checkUnchanged(old *Machine, in *wire.Machine) error {
	var known string
	switch {
	case in.Site != "" && in.Site != old.Site:
		known = fmt.Sprintf("site %q", old.Site)
	case in.Labels != nil && !slices.Equal(sortedLabels(in.Labels), old.Labels):
		known = "labels " + spellLabels(old.Labels)
	case old.End != NoEnd && old.differs(in.End, old.End, model.Ceil):
		known = "end " + spell(old.End)
	default:
		return checkStart(old, in)
	}
	return conflictf("machine %q already has %s in term %d; leave the field out, or begin a new term",
		old.Name, known, old.Term())
}

func checkStart(old *Machine, in *wire.Machine) error {
	if old.differs(in.Start, old.Start, model.Floor) {
		return conflictf("machine %q already has start %s, which cannot change; leave the field out", old.Name, spell(old.Start))
	}
	return nil
}

// differs tells whether a declared time falls in another slot than a known one, for some stream.
func (m *Machine) differs(declared *int64, known int64, round func(t, period int64) int64) bool {
	return declared != nil && slices.ContainsFunc(m.Streams, func(s Stream) bool {
		return round(*declared, s.Period) != round(known, s.Period)
	})
}

// declareStream applies what the entry says of a metric to the term with some index.
func (e *entry) declareStream(at int, metric string, newTerm bool) *wire.Error {
	m, id, in := e.edit(at), e.metricID(metric), e.in.Streams[metric]
	source, exists := m.Source(id)
	allTail := e.isAllTail(id, in)
	if allTail || changesNoAnswer(metric, source.Stream, in) {
		defer func(backdate, amends bool) { e.backdate, e.amends = backdate, amends }(e.backdate, e.amends)
		e.backdate, e.amends = true, true
	}
	planned := !exists && e.runsUntilPlannedEnd(at, id, in)
	if !exists {
		if err := e.addStream(at, id, in, newTerm); err != nil {
			return err
		}
		if !newTerm && e.mayRepeatFirstTerm(at, id) {
			return errLaterTerm()
		}
		source, _ = m.Source(id)
	}
	s := source.Stream
	if exists && s.isLessSureBy(in) {
		if err := e.checkFiguresAreNew(at, metric, s, in); err != nil {
			return err
		}
	}
	lo, hi := limits(in, s.Min, s.Max)
	switch {
	case in.Period != 0 && int64(in.Period) != s.Period:
		return conflictf("it already has period %v; begin a new term to change it", wire.Duration(s.Period))
	case in.Start != nil && model.Floor(*in.Start, s.Period) != model.Floor(s.FirstEpoch, s.Period):
		return conflictf(`it already has start %s, which cannot change; leave it out, or reach further back with "history"`, spell(s.FirstEpoch))
	case lo > s.Min || hi < s.Max:
		return conflictf("it already has limits %v to %v; begin a new term to narrow them", wire.Float(s.Min), wire.Float(s.Max))
	}
	if err := e.declarePace(s, in, exists); err != nil {
		return err
	}
	if err := e.declareFormerHold(s, in); err != nil {
		return err
	}
	if err := e.declareSummed(s, in.Summed); err != nil {
		return err
	}
	target := s.Target
	if err := e.declareTarget(s, metric, in, !exists); err != nil {
		return err
	}
	if err := e.checkProfileIsNew(at, s, target); err != nil {
		return err
	}
	s.Min, s.Max = lo, hi
	if in.GivenUp != nil {
		s.GivenUp = max(s.GivenUp, min(*in.GivenUp, e.now))
	}
	known := s.outliers()
	s.remember(figure(in.Lowest, noOutliers.Lowest), figure(in.Highest, noOutliers.Highest))
	now := s.outliers()
	s.Told = s.Outliers != nil && (s.Told || now.Lowest < known.Lowest || now.Highest > known.Highest)
	if in.Since != nil {
		if err := e.declareResumed(at, s, *in.Since); err != nil {
			return err
		}
	}
	if in.Waiting != nil {
		if err := e.declareWaiting(at, id, *in.Waiting); err != nil {
			return err
		}
	}
	if in.History != nil || in.Waiting != nil {
		if err := e.declareHistory(id, in); err != nil {
			return err
		}
	}
	if allTail && s.Origin() < s.End || !exists && in.End != nil && *in.End < s.End { // it may end before its term has
		s.End = NoEnd
	}
	if in.End != nil {
		return endStream(s, *in.End)
	}
	if planned {
		return e.carryOn(at, id)
	}
	return nil
}

// runsUntilPlannedEnd tells whether a new stream is that of a term whose end is yet to come, so that it goes on in the later
// terms. One that is backdated with a start or a history is taken as a listing's, and is of its own term alone,
// unless its sender may not have seen the term end.
func (e *entry) runsUntilPlannedEnd(at int, metric uint32, in wire.Stream) bool {
	_, isLater := e.sourceAfter(at, metric)
	end := e.terms[at].End
	if end == NoEnd || isLater {
		return false
	}
	unseen := e.backdate && e.in.End == nil && in.End == nil && at < len(e.terms)-1 && 0 < e.seen && e.seen < e.terms[at].Amended
	return unseen || end > e.now && (!e.backdate || in.Start == nil && in.History == nil)
}

// carryOn gives a new stream of the term with some index to all the later terms, as if they began after it.
func (e *entry) carryOn(at int, metric uint32) *wire.Error {
	for at++; at < len(e.terms); at++ {
		before, _ := e.sourceBefore(at, metric)
		m := e.edit(at)
		s, err := carryOver(before.Stream, wire.Stream{})
		if err = cmp.Or(err, e.checkRoomForStream(m, metric)); err != nil {
			return err
		}
		m.setOrigin(&s, before.Origin())
		m.Streams = append(m.Streams, s)
		e.handOver(at, &s)
	}
	return nil
}

// hasRoom tells whether a term may have its streams and some more. Uncounted tails have as much room again, since a total
// would be complete without one that is refused.
func (e *entry) hasRoom(m *Machine, more ...Stream) bool {
	all, tails := len(m.Streams)+len(more), 0
	if all <= maxStreams {
		return true
	}
	for _, s := range slices.Concat(m.Streams, more) {
		name := e.metricName(s.Metric)
		if _, isTail := wire.CutUncounted(name); isTail && wire.IsTarget(name) {
			tails++
		}
	}
	return max(tails, all-tails) <= maxStreams
}

func (e *entry) checkRoomForStream(m *Machine, metric uint32) *wire.Error {
	if e.hasRoom(m, Stream{Metric: metric}) {
		return nil
	}
	return wire.Invalidf("a machine may have %d streams in a term; begin a new term, which leaves the ended "+
		"ones behind, or spread them over several machines", maxStreams)
}

// declareHistory moves a stream's history, and the time from which its readings wait, in all its terms.
func (e *entry) declareHistory(metric uint32, in wire.Stream) *wire.Error {
	var origin, earliest int64
	first := true
	for at, m := range e.terms {
		s, ok := m.Source(metric)
		if !ok {
			continue
		}
		if first {
			origin, earliest, first = s.Origin(), s.Origin()-s.Waiting, false
			if in.Waiting != nil {
				earliest = min(earliest, m.roundStart(*in.Waiting, s.Period))
			}
			if in.History != nil {
				origin = min(origin, m.roundStart(*in.History, s.Period))
			}
			if origin < s.Origin() && !e.backdate && !e.base.lostSinceBackup(origin, s.Period) {
				return backdatedf(`its history would begin earlier, which changes answers already given; %s`, askToBackdate)
			}
		}
		if waiting := max(origin-earliest, 0); origin != s.Origin() || waiting != s.Waiting {
			s, _ = e.edit(at).Source(metric)
			s.Waiting = waiting
			s.Machine.setOrigin(s.Stream, origin)
		}
	}
	return nil
}

const askToBackdate = `send "backdate": true`

// declarePace gives a stream its hold and its interval. A first hold or interval changes what its stored readings mean.
func (e *entry) declarePace(s *Stream, in wire.Stream, exists bool) *wire.Error {
	was := *s
	switch err := cmp.Or(declareHold(s, int64(in.Hold)), declareInterval(s, int64(in.Interval))); {
	case err != nil || !exists:
		return err
	case s.Hold != was.Hold:
		return e.needAdmin("it has no hold, and one would change answers already given, unless it comes with a new term")
	case was.Interval == 0 && s.hasInterval():
		return e.needAdmin("it has no interval, and one would change answers already given, unless it comes with a new term")
	}
	return nil
}

// declareHold gives a stream its hold.
func declareHold(s *Stream, hold int64) *wire.Error {
	switch {
	case hold == 0 || hold == s.Hold:
		return nil
	case hold%s.Period != 0:
		return wire.Invalidf("hold %v is no whole number of periods of %v; use a multiple, such as %v",
			wire.Duration(hold), wire.Duration(s.Period), wire.Duration(model.Ceil(hold, s.Period)))
	case s.Hold != 0:
		return conflictf("it already has hold %v; begin a new term to change it", wire.Duration(s.Hold))
	}
	s.Hold = hold
	return nil
}

// addStream adds a stream to the term with some index. If another term has it, it keeps its
// start, so that its producer's numbers may carry on.
func (e *entry) addStream(at int, metric uint32, in wire.Stream, newTerm bool) *wire.Error {
	m, period := e.edit(at), int64(in.Period)
	// An ended term takes a stream only for readings of that time: its history, or those that wait in a later term.
	later, isLater := e.sourceAfter(at, metric)
	isHistory := m.End != NoEnd && (in.History != nil || in.Start != nil && !isLater)
	admitted := e.backdate && m.End != NoEnd && (isHistory || isLater && later.Waits() && later.Start < m.End)
	planned := e.runsUntilPlannedEnd(at, metric, in)
	switch {
	case period == 0:
		return wire.Invalidf(`a new stream needs a period, such as "30s"`)
	case m.End != NoEnd && !admitted && !planned:
		return conflictf("term %d has ended and takes no new streams, unless with a start or a history, and backdated; "+
			"add it to the latest term, or begin a new one", m.Term())
	case isHistory && isLater && model.Ceil(m.End, period) > later.Machine.Seam(later.Period):
		return conflictf("a slot would lie in terms %d and %d; give a finer period", m.Term(), later.Machine.Term())
	}
	if err := e.checkRoomForStream(m, metric); err != nil {
		return err
	}
	s := Stream{Metric: metric, Period: period, End: NoEnd}
	s.Min, s.Max = limits(in, math.Inf(-1), math.Inf(1))
	if in.Start == nil && newTerm && len(e.terms) == 1 {
		in.Start = e.in.Start
	}
	before, resumed := e.sourceBefore(at, metric)
	other, shared := before, resumed
	if !shared {
		other, shared = e.sourceAfter(at, metric)
	}
	switch {
	case shared:
		s.FirstEpoch, s.Waiting = other.FirstEpoch, other.Waiting
	case in.Start != nil:
		s.FirstEpoch = m.roundStart(*in.Start, period)
	case newTerm && m.Term() > 1:
		s.FirstEpoch = m.Seam(period)
	default:
		s.FirstEpoch = max(model.Floor(e.now, period)+period, m.Seam(period))
	}
	if m.setOrigin(&s, s.FirstEpoch); shared {
		m.setOrigin(&s, other.Origin())
	}
	// A name that begins with a later term, as in a restore, had earlier ones.
	s.Carried = at == 0 && s.FirstEpoch < m.Seam(period)
	switch {
	case planned && s.Start >= s.End:
		return conflictf("term %d ends at %s, before the stream's first slot; add it to a later term", m.Term(), spell(m.End))
	case resumed && (m.Seam(period) < before.End && before.End > before.Start):
		return conflictf("it ends at %s in term %d, after this term begins; begin a new term", spell(before.End), before.Machine.Term())
	case s.Start >= e.now || e.backdate, !resumed && e.base.lostSinceBackup(s.Start, period), resumed && e.base.lostSinceBackup(before.End, period):
	case resumed:
		return backdatedf("it would return at the beginning of term %d, in the past; begin a new term, or %s", m.Term(), askToBackdate)
	default:
		return backdatedf(`its first slot begins at %s, in the past, which would falsify answers already given; leave start out, or %s`, spell(s.Start), askToBackdate)
	}
	if resumed {
		e.noteFormerHold(m, &s, before, int64(in.Hold))
	}
	if s.Carried = s.Carried || resumed && !before.Ended; admitted {
		if err := e.handOn(at, &s); err != nil {
			return err
		}
	}
	m.Streams = append(m.Streams, s)
	e.handOver(at, &s)
	return nil
}

// roundStart rounds a start or a history down. One before the term belongs to a period of an earlier
// term, and stays as it is.
func (m *Machine) roundStart(t, period int64) int64 {
	if t < m.Seam(period) {
		return t
	}
	return model.Floor(t, period)
}

// setOrigin sets the origin of one of the term's streams, and all that follows from it.
func (m *Machine) setOrigin(s *Stream, origin int64) {
	seam := m.seamOf(s)
	s.Start = max(model.Floor(origin-s.Waiting, s.Period), min(seam, cmp.Or(s.Stranded, seam)))
	s.Age = s.Start - origin
	if m.End != NoEnd && !s.Ended {
		s.End = max(model.Ceil(m.End, s.Period), s.Start)
	}
}

// An end is saved with the replicas, where a failed attempt to move it would remove it. So it never moves.

func endStream(s *Stream, end int64) *wire.Error {
	switch end = model.Ceil(end, s.Period); {
	case s.End != NoEnd && end != s.End:
		return conflictf("it already has end %s, which cannot change; leave it out", spell(s.End))
	case end < s.Start:
		return wire.Invalidf("end %s is before its start %s; give a later end", spell(end), spell(s.Start))
	}
	s.End, s.Ended = end, true
	return nil
}

func (e *entry) retire(m *Machine, end int64) error {
	lived, start := false, int64(model.Forever)
	for i := range m.Streams {
		s := &m.Streams[i]
		rounded := model.Ceil(end, s.Period)
		lived, start = lived || rounded >= s.Start, min(start, s.Start)
		switch {
		case !s.Ended:
			s.End = max(rounded, s.Start)
		case s.End > max(rounded, s.Start) && !e.countsNowhere(s):
			return conflictf("machine %q: %s is before the end of one of its streams, %s; give a later time",
				m.Name, spell(end), spell(s.End))
		}
	}
	if !lived {
		return wire.Invalidf("machine %q: end %s is before its start %s; give a later end", m.Name, spell(end), spell(start))
	}
	if m.End = end; end <= m.Unheard {
		m.Unheard = 0
	}
	return nil
}

func spell(t int64) string {
	return fmt.Sprintf("%d (%s)", t, time.UnixMilli(t).UTC().Format(time.RFC3339Nano))
}

func spellLabels(labels []Label) string {
	pairs := make([]string, len(labels))
	for i, l := range labels {
		pairs[i] = fmt.Sprintf("%s=%q", l.Name, l.Value)
	}
	return "{" + strings.Join(pairs, ",") + "}"
}

func conflictf(format string, args ...any) *wire.Error {
	return wire.Errorf(http.StatusConflict, wire.CodeConflict, format, args...)
}

func backdatedf(format string, args ...any) *wire.Error {
	return wire.Errorf(http.StatusConflict, wire.CodeBackdated, format, args...)
}

// keepUnchanged puts the old terms back in the place of their equal copies.
func (e *entry) keepUnchanged() {
	for _, before := range e.old {
		at, _ := termIndex(e.terms, before.Term())
		if m := e.terms[at]; sameTerm(m, before) && slices.Equal(m.Corrections, before.Corrections) {
			e.terms[at] = before
		}
	}
}

// sameTerm tells whether a copy of a term shows what the original does.
func sameTerm(m, was *Machine) bool {
	return m == was || m.End == was.End && m.Since == was.Since && m.Feeder == was.Feeder && m.Identities == was.Identities &&
		m.Unheard == was.Unheard && slices.Equal(m.Late, was.Late) &&
		slices.Equal(m.Labels, was.Labels) && slices.EqualFunc(m.Streams, was.Streams, sameStream)
}
