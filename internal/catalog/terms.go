package catalog

import (
	"cmp"
	"math/big"
	"net/http"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A machine changes its site, labels, periods, holds or limits, or returns after its end, by beginning
// a new term. That is a retirement and a declaration in one change, so nothing stored is altered.

const (
	// defaultLead is how far ahead a term begins by default: time for the change to spread.
	defaultLead = 5 * time.Second
	// maxLead is how far ahead it may begin, and how far its periods may put it off. No other term can
	// begin before it.
	maxLead = 366 * model.Day
)

// findTerm returns the index of the term that the entry is about, and adds that term if it is new.
func (e *entry) findTerm() (at int, isNew bool, err error) {
	in := e.in
	if len(e.terms) == 0 {
		return 0, true, e.beginMachine()
	}
	first, latest := e.terms[0].Term(), e.terms[len(e.terms)-1].Term()
	at, found := termIndex(e.terms, cmp.Or(in.Term, latest))
	switch {
	case in.Term == latest+1:
		return at, true, e.beginTerm()
	case in.Term > latest || !found && at > 0:
		return 0, false, conflictf(
			"machine %q is in term %d, so the next is %d, not %d",
			in.Name,
			latest,
			latest+1,
			in.Term,
		)
	case !found && in.Term == first-1 && e.amends && in.Site != "" && len(in.Streams) > 0:
		return 0, true, e.prependTerm()
	case !found:
		return 0, false, conflictf(
			"machine %q has only terms %d to %d; leave term %d out, or have an administrator backdate it and all between",
			in.Name,
			first,
			latest,
			in.Term,
		)
	}
	if err := checkUnchanged(e.terms[at], in); err != nil {
		return 0, false, err
	}
	return at, false, e.moveSince(at)
}

func (e *entry) add(m *Machine) { e.terms, e.copied[m] = append(e.terms, m), true }

func (e *entry) beginMachine() (err error) {
	in := e.in
	if in.Site == "" || len(in.Streams) == 0 {
		return wire.Invalidf(
			"machine %q is not in the inventory; check the name, or give a site and streams to declare it",
			in.Name,
		)
	}
	m := &Machine{
		Name:        in.Name,
		Site:        in.Site,
		Labels:      sortedLabels(in.Labels),
		End:         NoEnd,
		TermsBefore: max(in.Term-1, 0),
	}
	if e.add(m); m.Term() > 1 {
		m.Since = e.askedSince()
		return e.checkTimely(m.Since)
	}
	return nil
}

// beginTerm ends the latest term, and adds the next with all that carries over.
func (e *entry) beginTerm() error {
	in, at := e.in, len(e.terms)
	last := e.edit(at - 1)
	if err := e.checkRoom(); err != nil {
		return err
	}
	m := &Machine{
		Name: in.Name, Site: cmp.Or(in.Site, last.Site), Labels: last.Labels,
		Start: last.Start, End: NoEnd, TermsBefore: last.Term(), Feeder: last.Feeder, Identities: last.Identities,
	}
	if in.Labels != nil {
		m.Labels = sortedLabels(in.Labels)
	}
	if len(e.base.Unconfirmed()) == 0 || slices.Equal(m.Labels, last.Labels) { // new labels before a vouch repeat a lost change
		m.Unheard = last.Unheard
	}
	e.add(m)
	for _, before := range last.Streams {
		if before.Ended {
			continue
		}
		metric := e.metricName(before.Metric)
		s, err := carryOver(&before, in.Streams[metric])
		if err != nil {
			return aboutStream(err, in.Name, metric)
		}
		m.Streams = append(m.Streams, s)
	}
	since, err := e.roundSince(at, e.askedSince())
	if err != nil {
		return err
	}
	if err := firstError(checkStart(last, in), checkFollows(last, since), e.checkTimely(since)); err != nil {
		return err
	}
	if last.End == NoEnd {
		if err := e.retire(last, since); err != nil {
			return err
		}
	}
	e.setSince(at, since)
	for i := range m.Streams {
		s := &m.Streams[i]
		before, _ := last.Source(s.Metric)
		e.noteFormerHold(m, s, before, s.Hold)
	}
	return nil
}

func (e *entry) checkRoom() error {
	if len(e.terms) < maxTerms {
		return nil
	}
	return wire.Invalidf(
		"machine %q has %d terms, which is the limit; wait until the oldest expires",
		e.in.Name,
		maxTerms,
	)
}

// prependTerm adds the term before the first that is kept, as when an older backup is restored.
func (e *entry) prependTerm() error {
	in, later := e.in, e.terms[0]
	m := &Machine{
		Name: in.Name, Site: in.Site, Labels: sortedLabels(in.Labels),
		Start: later.Start, End: NoEnd, TermsBefore: in.Term - 1,
	}
	if m.Term() > 1 {
		if in.Since == nil {
			return wire.Invalidf(
				`machine %q: term %d lies before those that are kept; give its "since"`,
				in.Name,
				in.Term,
			)
		}
		m.Since = *in.Since
	}
	err := firstError(e.checkRoom(), checkStart(later, in))
	e.terms, e.copied[m] = slices.Insert(e.terms, 0, m), true
	return err
}

// joinLater ends a prepended term, whose streams are declared, and hands them over to the later terms.
func (e *entry) joinLater() error {
	m, since := e.terms[0], e.terms[1].Since
	if err := checkFollows(m, since); err != nil {
		return err
	}
	if m.End == NoEnd {
		if err := e.retire(m, since); err != nil {
			return err
		}
	}
	for i := range m.Streams {
		s := &m.Streams[i]
		if _, carried := e.terms[1].Source(s.Metric); !carried {
			s.Ended = true
		}
		if err := e.handOn(0, s); err != nil {
			return err
		}
	}
	return nil
}

// handOn gives a stream that has been added to an ended term, with some index, over to the next term that has it.
func (e *entry) handOn(at int, s *Stream) *wire.Error {
	later, ok := e.sourceAfter(at, s.Metric)
	if !ok {
		return nil
	}
	if s.Resumes = later.Machine.seamOf(later.Stream); s.End > max(s.Resumes, s.Start) {
		return conflictf("machine %q, stream %q: a slot would lie in terms %d and %d; give an earlier end",
			later.Machine.Name, e.metricName(s.Metric), e.terms[at].Term(), later.Machine.Term())
	}
	at, _ = termIndex(e.terms, later.Machine.Term())
	later, _ = e.edit(at).Source(s.Metric)
	if later.Carried = !s.Ended; later.Stranded != 0 { // what waits in this term's time is no longer stranded
		later.Machine.strand(later.Stream, max(later.Stranded, model.Ceil(s.End, later.Period)))
		s.Resumes = min(s.Resumes, later.Start)
	}
	return nil
}

// carryOver returns a stream of the term before, as a new term declares it.
func carryOver(before *Stream, in wire.Stream) (Stream, *wire.Error) {
	s := *before
	s.Period, s.Hold = cmp.Or(int64(in.Period), s.Period), 0
	s.Min, s.Max = limits(in, s.Min, s.Max)
	s.End, s.Outliers, s.Carried, s.Stranded, s.Resumed, s.Vouched = NoEnd, nil, true, 0, 0, 0
	if s.Min > s.Max {
		return s, wire.Invalidf("min %v is above max %v; give both", wire.Float(s.Min), wire.Float(s.Max))
	}
	s.Corrected, s.Told, s.Target = nil, false, s.Target.inNewTerm(in.Target)
	hold := cmp.Or(int64(in.Hold), before.Hold)
	if in.NoHold {
		hold = 0
	}
	err := declareHold(&s, hold)
	return s, cmp.Or(err, carryInterval(&s, before, int64(in.Interval)))
}

func (e *entry) askedSince() int64 {
	if e.in.Since != nil {
		return *e.in.Since
	}
	return e.began + defaultLead.Milliseconds()
}

// roundSince rounds up to a time at which each stream whose period changes in a term has a slot
// boundary in both periods. No slot then lies in both terms.
func (e *entry) roundSince(at int, since int64) (int64, error) {
	periods := map[uint32]int64{}
	for metric, s := range e.in.Streams {
		if at == len(e.terms)-1 && e.terms[at].ID == 0 && s.Period != 0 { // also those that are yet to be added
			periods[e.metricID(metric)] = int64(s.Period)
		}
	}
	for _, s := range e.terms[at].Streams {
		periods[s.Metric] = s.Period
	}
	common := big.NewInt(1)
	for metric, period := range periods {
		if before, ok := e.sourceBefore(at, metric); ok && before.Period != period {
			for _, p := range []*big.Int{big.NewInt(period), big.NewInt(before.Period)} {
				common.Mul(common, p.Div(p, new(big.Int).GCD(nil, nil, common, p)))
			}
		}
	}
	if common.Cmp(big.NewInt(model.MaxTime)) > 0 || model.Ceil(since, common.Int64())-since > maxLead {
		return 0, wire.Invalidf("machine %q: its old and new periods share no slot boundary in 366 days; "+
			"choose periods with a smaller common multiple", e.in.Name)
	}
	return model.Ceil(since, common.Int64()), nil
}

// checkFollows refuses a since that does not lie after a term.
func checkFollows(before *Machine, since int64) error {
	began := before.Since
	if before.Term() == 1 {
		began = min(before.Start, before.End)
		for _, s := range before.Streams {
			if s.Origin() < max(s.FirstEpoch, model.Floor(before.Start, s.Period)) { // a history, or a stream that only a backup had
				began = min(began, s.Origin())
			}
		}
	}
	switch {
	case since < began, since == began && (before.Term() > 1 || before.End != since): // the first may have ended as it began
		return conflictf("machine %q: since %s is not after term %d began, at %s; give a later since",
			before.Name, spell(since), before.Term(), spell(began))
	case before.End != NoEnd && since < before.End:
		return conflictf("machine %q: since %s is before the end of term %d, %s; give a later since",
			before.Name, spell(since), before.Term(), spell(before.End))
	}
	return nil
}

// checkTimely refuses a since that is past, or so far ahead that it must be a mistake.
func (e *entry) checkTimely(since int64) error {
	switch in := e.in; {
	case since < e.now && in.Since == nil:
		return wire.Unavailablef(
			"machine %q: the term's beginning passed while it was declared; send the declaration again",
			in.Name,
		)
	case e.backdate, e.base.lostSinceBackup(since, 0):
	case since < e.now:
		return backdatedf("machine %q: since %s is past, which would change answers already given; leave it out, or %s",
			in.Name, spell(since), askToBackdate)
	case in.Since != nil && *in.Since > e.now+maxLead:
		return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeFuture,
			"machine %q: since %s is over 366 days ahead; correct it, or leave it out", in.Name, spell(since))
	}
	return nil
}

// moveSince compares the entry's since with that of a listed term, which backdating may move back.
func (e *entry) moveSince(at int) error {
	m := e.terms[at]
	if e.in.Since == nil || *e.in.Since == m.Since {
		return nil
	}
	since, err := e.roundSince(at, *e.in.Since)
	if err != nil || since == m.Since {
		return err
	}
	if at > 0 {
		if err := checkFollows(e.terms[at-1], since); err != nil {
			return err
		}
	}
	if since > m.Since || since >= e.now && !e.backdate {
		return conflictf("machine %q already has since %s in term %d; leave it out, or begin term %d",
			m.Name, spell(m.Since), m.Term(), e.terms[len(e.terms)-1].Term()+1)
	}
	if err := e.checkTimely(since); err != nil {
		return err
	}
	e.setSince(at, since)
	return nil
}

// setSince sets the beginning of the term with some index, and so the seams of its streams.
func (e *entry) setSince(at int, since int64) {
	m := e.edit(at)
	m.Since = since
	for i := range m.Streams {
		s := &m.Streams[i]
		m.setOrigin(s, s.Origin())
		e.handOver(at, s)
	}
}

// handOver stops the hold of the source before a stream at the seam, so that the machine never counts twice.
func (e *entry) handOver(at int, s *Stream) {
	if before, ok := e.sourceBefore(at, s.Metric); ok {
		index, _ := termIndex(e.terms, before.Machine.Term())
		before, _ = e.edit(index).Source(s.Metric)
		before.Resumes = min(e.terms[at].Seam(s.Period), s.Start)
	}
}

// sourceBefore returns the last source of a metric in the terms before some index.
func (e *entry) sourceBefore(at int, metric uint32) (Source, bool) {
	for _, m := range slices.Backward(e.terms[:at]) {
		if s, ok := m.Source(metric); ok {
			return s, true
		}
	}
	return Source{}, false
}

// sourceAfter returns the first source of a metric in the terms after some index.
func (e *entry) sourceAfter(at int, metric uint32) (Source, bool) {
	for _, m := range e.terms[at+1:] {
		if s, ok := m.Source(metric); ok {
			return s, true
		}
	}
	return Source{}, false
}

// CheckSites refuses a declaration by a token for some sites. The site of a machine's latest term
// decides for all its terms, and a new term needs its own site too.
func (d *Draft) CheckSites(declaration *wire.Declaration, sites []string) error {
	if err := firstError(checkSpool(declaration.Spool, sites), checkRefused(declaration.Refused, sites)); err != nil {
		return err
	}
	allowed := make(map[string]bool, len(sites))
	for _, site := range sites {
		allowed[site] = true
	}
	begun := map[string]bool{} // by an earlier entry
	for i := range declaration.Machines {
		in := &declaration.Machines[i]
		may := allowed[in.Site] || in.Site == "" && begun[in.Name]
		if terms := d.terms(in.Name); len(terms) > 0 {
			latest := terms[len(terms)-1]
			may = allowed[latest.Site] && (may || in.Site == "" || in.Term <= latest.Term())
		}
		if begun[in.Name] = true; !may {
			return wire.Errorf(
				http.StatusForbidden,
				wire.CodeForbidden,
				"this token may not declare machine %.100q: use a token for its site, and for any to which it moves",
				in.Name,
			)
		}
	}
	return nil
}
