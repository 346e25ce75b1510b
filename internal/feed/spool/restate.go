package spool

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// What the archive has lost of a machine's listing is declared again as it was. If the spool's token may not date a term
// that far back, the term's past is a tail until it is admitted; see waitingterms.go.
// See lostterms.go and displaced.go for where that would not do.

// restate declares again the terms that the listing of the copies' machines has lost, and has the sources retract what it has.
func (d *declarer) restate(ctx context.Context) error {
	losses := map[string]loss{}
	d.mu.Lock()
	if err := d.recallListings(); err != nil {
		d.mu.Unlock()
		return err
	}
	for machine := range d.machines() {
		if l := d.lostOf(machine); !l.isEmpty() {
			losses[machine] = l
		}
	}
	if len(losses) == 0 {
		d.mu.Unlock()
		return nil
	}
	d.doubtArchive()
	for _, source := range d.sources {
		l := losses[source.Machine]
		if spans := l.retracted[source.Metric]; len(spans) > 0 {
			d.retractUnderName(source, spans...)
			d.unsaved[source] = true
		}
	}
	d.noteRanInLost(losses)
	d.mu.Unlock()
	refusals := map[string]loss{}
	var plain []client.Machine // these go together, as a relay may have thousands
	for _, machine := range slices.Sorted(maps.Keys(losses)) {
		switch l := losses[machine]; {
		case len(l.terms) == 0:
			plain = append(plain, l.amendments.inOrder()...)
			continue
		case len(l.terms) == 1 && l.terms[0].Since == nil:
			plain = append(plain, d.declarationOf(&l.terms[0], true))
			continue
		}
		err := d.restateTerms(ctx, machine, losses[machine])
		if _, refused := lastingRefusal(err); refused {
			refusals[machine] = losses[machine]
			d.warnTerm.Do(func() {
				d.cfg.Log.Error("the archive has lost a term of a machine, and refuses to have it again: repeat the change with "+
					"lacuna machines change", "machine", machine, "error", err)
			})
		} else if err != nil {
			return err
		}
	}
	if err := d.restateEntries(ctx, plain); err != nil {
		return err
	}
	if err := d.list(ctx); err != nil {
		return err
	}
	if err := d.tellLostVoids(ctx, losses); err != nil {
		return err
	}
	if err := d.restateWaiting(ctx, losses); err != nil {
		return err
	}
	if err := d.restateTails(ctx, losses); err != nil {
		return err
	}
	if err := d.findAliases(ctx, losses); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.noteRanInLost(refusals) // their last terms may have been ended for nothing
	settled := func(machine string) bool {
		_, waits := d.awaited[machine]
		return !losses[machine].isEmpty() && !waits
	}
	for machine, family := range d.families(settled) {
		d.displace(machine, family)
		d.standInsSeen = d.standInsSeen && len(losses[machine].tails) == 0
	}
	d.rememberListings(settled)
	return nil
}

// restateWaiting gives the terms that have come back the tails that they had before their seams.
func (d *declarer) restateWaiting(ctx context.Context, losses map[string]loss) error {
	wanted := entries{}
	for machine, l := range losses {
		for _, m := range l.terms {
			at := slices.IndexFunc(d.known[machine], func(listed client.Machine) bool { return timeOf(&listed).From == timeOf(&m).From })
			for metric, s := range m.Streams {
				if at < 0 || s.Waiting == nil || isUncounted(metric, s) {
					continue
				}
				// Every term lists those that wait before the stream's start, whether or not it has a tail for them.
				if terms := d.known[machine]; terms[at].Streams[metric].Waiting == nil || at > 0 && *s.Waiting >= *terms[at-1].End {
					wanted.of(machine, d.known[machine][at].Term).Streams[metric] = client.Stream{Waiting: d.unexpired(s.Waiting)}
				}
			}
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	if err := d.restateEntries(ctx, wanted.inOrder()); err != nil {
		return err
	}
	return d.list(ctx)
}

// noteRanInLost is for the machines that the archive does not count in their lost terms. Should those be refused, it must be
// told that they ran.
func (d *declarer) noteRanInLost(losses map[string]loss) {
	for _, source := range d.sources {
		l := losses[source.Machine]
		if latest, known := d.latest(source.Machine); len(l.terms) > 0 && (!known || latest.End != nil) {
			since := max(*cmp.Or(l.terms[0].Since, l.terms[0].Start), source.first, d.expired)
			if since < source.Next {
				d.noteRan(source, source.slotAt(model.Ceil(since, int64(source.Period))))
				d.unsaved[source] = true
			}
		}
	}
	for i := range d.copies {
		if source := d.sources[d.copies[i].id]; source != nil {
			d.copies[i].retracted, d.copies[i].seen = source.retracted, source.seen
		}
	}
}

// restateTerms declares a machine's lost terms again, with what the listed ones lack. If that is refused, the listed
// ones get what they can first, apart from their ends.
func (d *declarer) restateTerms(ctx context.Context, machine string, l loss) error {
	if len(l.terms) == 0 {
		return nil
	}
	if l.terms[0].Labels[wire.LabelsUnknown] != "" {
		return d.awaitTerms(ctx, machine, l, nil)
	}
	latest, known := d.latest(machine)
	exact := l.amendments.inOrder()
	if last := l.amendment(&latest); last.End != nil && *last.End >= *l.terms[0].Since { // the next term gives it that end
		exact[len(exact)-1].End = nil
	}
	for i := range l.terms {
		entry := d.declarationOf(&l.terms[i], !known && i == 0)
		if known {
			entry.Term = latest.Term + 1 + i
		}
		for metric, s := range entry.Streams { // one that was added within a term, or before it, would begin with that
			was := l.terms[i].Streams[metric]
			beginsApart := was.Since != nil || *cmp.Or(was.History, was.Start) > timeOf(&entry).From
			if s.Start == nil && beginsApart && !isUncounted(metric, s) && len(livesOf(d.known[machine], metric)) == 0 {
				s.Start, s.History = was.Start, was.History
			}
			if !isUncounted(metric, s) {
				s.Waiting = d.unexpired(was.Waiting)
			}
			entry.Streams[metric] = s
		}
		exact = append(exact, entry)
	}
	err := d.tell(ctx, d.archive, client.Declaration{Machines: exact})
	if client.HasCode(err, client.CodeBackdated) || client.HasCode(err, client.CodeFuture) || client.HasCode(err, client.CodeConflict) && len(l.amendments) > 1 {
		err = d.tell(ctx, d.archive, client.Declaration{Machines: exact, Backdate: true})
	}
	if _, refused := lastingRefusal(err); !refused {
		return err
	}
	if ends, rest := l.amendments.splitEnds(); len(rest) > 0 {
		if err := errors.Join(d.restateEntries(ctx, rest.inOrder()), d.list(ctx)); err != nil {
			return err
		}
		l.amendments = ends
		latest, _ = d.latest(machine)
		for key, m := range ends { // what was refused must not keep the terms out
			maps.DeleteFunc(m.Streams, func(metric string, _ client.Stream) bool { return latest.Streams[metric].Period == 0 })
			if key.term != latest.Term {
				delete(ends, key)
			}
		}
		return d.restateTerms(ctx, machine, l)
	}
	if client.HasCode(err, client.CodeForbidden) {
		if isTaken, err := d.restateAsWaiting(ctx, exact[len(exact)-len(l.terms):], l); isTaken || err != nil {
			return err
		}
	}
	if known && client.HasCode(err, client.CodeForbidden) && d.needsAdministrator(l) {
		free, err := d.freeFrom(ctx, &latest)
		if err != nil {
			return err
		}
		if free <= *cmp.Or(l.amendment(&latest).End, l.terms[0].Since) {
			return d.awaitTerms(ctx, machine, l, exact)
		}
	}
	err = d.beginAnew(ctx, machine, l)
	isUnlike := func(m client.Machine) bool { return timeOf(&m).Contains(d.now) && !fits(&m, &latest) }
	if _, refused := lastingRefusal(err); refused && known && slices.ContainsFunc(l.terms, isUnlike) {
		return d.awaitTerms(ctx, machine, l, exact)
	}
	return err
}

// restateEntries declares as much as the archive takes of some entries, which begin no later term. What cannot begin in the past
// begins now, and its past waits for an administrator.
func (d *declarer) restateEntries(ctx context.Context, machines []client.Machine) error {
	if len(machines) == 0 {
		return nil
	}
	err := d.declareFromFirst(ctx, machines)
	if _, refused := lastingRefusal(err); !refused {
		return err
	}
	m, half := machines[0], len(machines)/2
	parts := [][]client.Machine{machines[:half], machines[half:]}
	switch {
	case half > 0:
	case m.Site == "" && len(m.Streams)+int(flag(m.End != nil)) > 1:
		parts = nil
		for _, metric := range slices.Sorted(maps.Keys(m.Streams)) {
			parts = append(parts, []client.Machine{{Name: m.Name, Term: m.Term, Streams: map[string]client.Stream{metric: m.Streams[metric]}}})
		}
		if m.End != nil {
			parts = append(parts, []client.Machine{{Name: m.Name, Term: m.Term, End: m.End}})
		}
	default:
		d.warnRefused.Do(func() {
			d.cfg.Log.Error("the archive has lost some of a machine's declaration, and refuses to have it again: "+
				"declare it with lacuna machines apply --backdate", "machine", m.Name, "error", err)
		})
		return nil
	}
	for _, part := range parts {
		if err := d.restateEntries(ctx, part); err != nil {
			return err
		}
	}
	return nil
}

// beginAnew declares what any token may of a machine's lost terms. None of their time must count under an earlier one's labels.
func (d *declarer) beginAnew(ctx context.Context, machine string, l loss) error {
	latest, known := d.latest(machine)
	if end := l.amendment(&latest).End; end != nil && *end <= d.now { // it must not end later if the next is refused
		if err := d.restateEntries(ctx, l.amendments.inOrder()); err != nil {
			return err
		}
	}
	var rest []client.Machine
	var first int // the term from which the present one's site and labels have held
	for i := range slices.Backward(l.terms) {
		switch m := &l.terms[i]; {
		case m.End == nil || *m.End > d.now:
			isFirst := !known && (i == 0 || *l.terms[i-1].End <= d.now)
			rest, first = slices.Insert(rest, 0, d.declarationOf(m, isFirst)), i
		case !known: // an older backup may yet bring it
		case len(rest) > 0 && fits(m, &rest[0]):
			first = i
		}
	}
	if len(rest) == 0 {
		return nil
	}
	for i := range rest {
		if known {
			rest[i].Term = latest.Term + 1 + i
		}
	}
	present := &rest[0]
	if len(rest) > 1 && *present.End == *rest[1].Since { // it must not end if the next is refused
		present.End = nil
	}
	maps.DeleteFunc(present.Streams, func(_ string, s client.Stream) bool { return s.End != nil && *s.End <= d.now })
	if known && *present.Since <= d.now {
		since, ended := l.terms[first].Since, cmp.Or(l.amendment(&latest).End, latest.End)
		if first > 0 {
			ended = l.terms[first-1].End
		}
		for metric, s := range present.Streams {
			s.Waiting, s.Since = new(min(*since, *cmp.Or(s.Since, since), waitsFrom(l.terms[first].Streams[metric], *cmp.Or(ended, since)))), nil
			present.Streams[metric] = s
		}
		present.Since = nil
	}
	var err error
	if known {
		err = d.tell(ctx, d.archive, client.Declaration{Machines: rest[:1]})
	} else {
		err = d.declareFromFirst(ctx, []client.Machine{fromItsSince(*present)})
	}
	if err != nil || len(rest) == 1 {
		return err
	}
	return d.tell(ctx, d.archive, client.Declaration{Machines: rest[1:]})
}

// declarationOf returns the entry that begins a term as it was listed, with nothing carried over.
func (d *declarer) declarationOf(listed *client.Machine, isFirst bool) client.Machine {
	m := client.Machine{
		Name: listed.Name, Term: listed.Term, Site: listed.Site, Since: listed.Since,
		Labels: map[string]string{}, Streams: map[string]client.Stream{}, End: listed.End,
	}
	maps.Copy(m.Labels, listed.Labels)
	if isFirst {
		m.Start, m.Since = d.unexpired(listed.Start), d.unexpired(listed.Since)
	}
	latest, _ := d.latest(listed.Name)
	for metric, s := range listed.Streams {
		if !isUncounted(metric, s) || isOpenTail(metric, latest.Streams[metric]) { // see restateTails
			m.Streams[metric] = d.streamAsListed(listed, s, isFirst)
		}
	}
	return m
}

func (d *declarer) unexpired(t *int64) *int64 {
	if t == nil {
		return nil
	}
	return new(max(*t, d.expired))
}

// streamAsListed returns the declaration of a term's stream. Only its first has a start.
func (d *declarer) streamAsListed(term *client.Machine, s client.Stream, isFirst bool) client.Stream {
	s.Start, s.History, s.Waiting, s.GivenUp = d.unexpired(cmp.Or(s.Start, term.Start)), d.unexpired(s.History), d.unexpired(s.Waiting), nil
	if !isFirst {
		s.Start, s.History, s.Waiting = nil, nil, nil
	}
	s.Min, s.Max = new(client.Float(figure(s.Min, -1))), new(client.Float(figure(s.Max, +1)))
	s.NoHold, s.Interval = s.Hold == 0 && !isFirst, cmp.Or(s.Interval, s.Period)
	if listed := s.Target; listed != nil {
		s.Min, s.Max, s.Target = nil, nil, bare(listed)
		if isFirst || s.Since != nil && s.End != nil { // a later term finds them itself, but only from its own seam on
			s.Target.LeftOut = listed.LeftOut
		}
	}
	return s
}

// fromItsSince returns the entry for a later term as its machine's first.
func fromItsSince(m client.Machine) client.Machine {
	if m.Since == nil {
		return m
	}
	m.Start = m.Since
	for metric, s := range m.Streams {
		s.Start, s.History, s.Waiting = new(max(*cmp.Or(s.History, s.Start), *m.Since)), nil, nil
		m.Streams[metric] = s
	}
	return m
}
