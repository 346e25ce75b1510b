package spool

import (
	"bytes"
	"cmp"
	"context"
	"hash/fnv"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/go-json-experiment/json"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// An archive that is restored lacks the terms and retractions that came after its backup, whoever made them. So the spool
// stores the last listing of each machine that has any, and declares what a later listing lacks as it was. If its token may not
// begin a term in the past, the present one begins now, and its earlier time is a tail until an administrator admits it.
// See lostterms.go and displaced.go for where that would not do.

func listingKey(machine string) recordlog.Key {
	sum := fnv.New64a()
	sum.Write([]byte(machine))
	return recordlog.Key{Kind: kindListing, ID: sum.Sum64()}
}

func encodeListing(terms []client.Machine) []byte {
	terms = slices.Clone(terms)
	for i := range terms { // these change often, and are not declared again
		terms[i].Feeder, terms[i].GivenUp = "", nil
		terms[i].Corrections = slices.DeleteFunc(slices.Clone(terms[i].Corrections),
			func(c wire.Correction) bool { return c.Kind != wire.TakenBack })
	}
	b, _ := json.Marshal(terms, json.Deterministic(true)) // they came as JSON
	return b
}

// remembered returns the stored listing of a machine, if there is one that can be read.
func (s *Spool) remembered(machine string) (terms []client.Machine) {
	value, err := s.log.Get(listingKey(machine))
	if err != nil || json.Unmarshal(value, &terms) != nil || len(terms) == 0 || terms[0].Name != machine {
		return nil
	}
	return terms
}

// machines yields the archive's name for each machine of the copies, once.
func (d *declarer) machines() iter.Seq[string] {
	names := map[string]bool{}
	for i := range d.copies {
		names[d.copies[i].Machine] = true
	}
	return maps.Keys(names)
}

// rememberListings stores those of some of the copies' machines with the next commit.
func (d *declarer) rememberListings(wanted func(machine string) bool) {
	for machine := range d.machines() {
		terms, key := d.known[machine], listingKey(machine)
		if len(terms) == 0 || !wanted(machine) {
			continue
		}
		var value []byte
		if len(terms) > 1 || terms[0].Term > 1 || len(terms[0].Retracted)+len(d.lostTails(terms, nil)) > 0 {
			value = encodeListing(terms)
		}
		if stored, _ := d.log.Get(key); !bytes.Equal(stored, value) { // one that cannot be read is replaced
			d.unsavedListings[key] = value
		}
	}
	if err := d.commit(nil, nil); err != nil {
		d.linkTrouble(err)
		clear(d.unsavedListings) // or nothing else might fit again
	}
}

// continues tells whether some listed terms are those of a remembered machine, and not a namesake's.
func continues(listed, remembered []client.Machine) bool {
	return len(listed) > 0 && len(remembered) > 0 && *cmp.Or(listed[0].Start, new(int64)) == *cmp.Or(remembered[0].Start, new(int64))
}

// loss is what the listing of a machine had, and has no more.
type loss struct {
	terms []client.Machine
	// end is that of the last term that is still listed, and ended has the streams which stop there or before.
	end       *int64
	ended     map[string]client.Stream
	retracted map[string][]model.Span
	// added has the targets that began in that term beside a stream of one of their metrics.
	added map[string]client.Stream
	// tails has the targets of metrics that were scraped before their term.
	tails map[string]client.Stream
	// overtaken says that other terms are listed in the time of lost ones.
	overtaken bool
}

func (l loss) isEmpty() bool { return len(l.terms)+len(l.retracted)+len(l.tails) == 0 && !l.overtaken }

func (d *declarer) lostOf(machine string) (l loss) {
	was, listed := d.remembered(machine), d.known[machine]
	if len(was) == 0 || len(listed) > 0 && !continues(listed, was) {
		return l
	}
	l.retracted, l.overtaken = map[string][]model.Span{}, len(d.overtaken(was, listed)) > 0
	l.tails = d.lostTails(was, listed)
	latest, known := d.latest(machine)
	for i := range was {
		m := &was[i]
		if known && timeOf(m).From <= timeOf(&latest).From && latest.End == nil {
			l.end, l.ended, l.added = m.End, endedStreams(m, &latest), d.addedTargets(m, &latest)
		}
		if m.Term > latest.Term && timeOf(m).To > d.expired && (!known || timeOf(m).From > timeOf(&latest).From) {
			l.terms = append(l.terms, *m)
		}
		for metric, spans := range m.Retracted {
			undone := undoneOf(was, listed, metric)
			for _, span := range spans {
				if lost := without(model.Span{From: max(span.From, d.expired), To: span.To}, undone); len(lost) > 0 {
					l.retracted[metric] = append(l.retracted[metric], lost...)
				}
			}
		}
	}
	// An archive that gives no receipts lists no take-backs either, and is not known to have lost anything.
	if d.state.Receipt == "" && d.state.Archive == d.answering {
		l.retracted = nil
	}
	return l
}

// endedStreams returns the ends that a term's streams had, and have no more.
func endedStreams(was, listed *client.Machine) map[string]client.Stream {
	ended := map[string]client.Stream{}
	for metric, s := range listed.Streams {
		if end := was.Streams[metric].End; s.End == nil && end != nil {
			ended[metric] = client.Stream{End: end}
		}
	}
	return ended
}

// addedTargets returns those that a term had, and has no more, if they left a metric out. Others come back as their start
// moves, but these would then count the metric twice.
func (d *declarer) addedTargets(was, listed *client.Machine) map[string]client.Stream {
	added := d.declarationOf(was, true).Streams
	maps.DeleteFunc(added, func(name string, s client.Stream) bool {
		_, has := listed.Streams[name]
		return has || s.Target == nil || len(s.Target.LeftOut) == 0
	})
	return added
}

// undoneOf returns the time of a metric that need not be retracted again: it is listed as retracted, or has been taken back since an earlier listing.
func undoneOf(was, listed []client.Machine, metric string) (spans []model.Span) {
	for i := range listed {
		for _, span := range listed[i].Retracted[metric] {
			spans = append(spans, model.Span(span))
		}
		for _, c := range listed[i].Corrections {
			knew := func(m client.Machine) bool { return slices.Contains(m.Corrections, c) }
			if c.Kind == wire.TakenBack && c.Of == wire.Retracted && c.Metric == metric && !slices.ContainsFunc(was, knew) {
				spans = append(spans, model.Span{From: c.From, To: c.To})
			}
		}
	}
	return model.Union(spans, math.MaxInt)
}

// without returns what is left of a span beside some others, which are in order and apart.
func without(span model.Span, others []model.Span) (left []model.Span) {
	for _, other := range append(others, model.Span{From: model.Forever, To: model.Forever}) {
		if part := span.Intersect(model.Span{From: span.From, To: other.From}); !part.Empty() {
			left = append(left, part)
		}
		span.From = max(span.From, other.To)
	}
	return left
}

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
	for _, machine := range slices.Sorted(maps.Keys(losses)) {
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
	if err := d.list(ctx); err != nil {
		return err
	}
	if err := d.restateTails(ctx, losses); err != nil {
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
	}
	d.rememberListings(settled)
	return nil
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
			d.copies[i].retracted, d.copies[i].ran = source.retracted, source.ran
		}
	}
}

func (d *declarer) restateTerms(ctx context.Context, machine string, l loss) error {
	if len(l.terms) == 0 {
		return nil
	}
	if l.terms[0].Labels[wire.LabelsUnknown] != "" {
		return d.awaitTerms(ctx, machine, l, nil)
	}
	latest, known := d.latest(machine)
	var exact []client.Machine
	if len(l.ended)+len(l.added) > 0 { // or the first would carry over
		streams := maps.Clone(l.ended)
		maps.Copy(streams, l.added)
		exact = append(exact, client.Machine{Name: machine, Term: latest.Term, Streams: streams})
	}
	if l.end != nil && *l.end < *l.terms[0].Since {
		exact = append(exact, client.Machine{Name: machine, Term: latest.Term, End: l.end})
	}
	for i := range l.terms {
		entry := d.declarationOf(&l.terms[i], !known && i == 0)
		if known {
			entry.Term = latest.Term + 1 + i
		}
		exact = append(exact, entry)
	}
	err := d.tell(ctx, d.archive, client.Declaration{Machines: exact})
	if client.HasCode(err, client.CodeBackdated) || client.HasCode(err, client.CodeFuture) {
		err = d.tell(ctx, d.archive, client.Declaration{Machines: exact, Backdate: true})
	}
	if _, refused := lastingRefusal(err); !refused {
		return err
	}
	if known && (client.HasCode(err, client.CodeBackdated) || client.HasCode(err, client.CodeForbidden)) && d.needsAdministrator(l) {
		free, err := d.freeFrom(ctx, &latest)
		if err != nil {
			return err
		}
		if free <= *cmp.Or(l.end, l.terms[0].Since) {
			return d.awaitTerms(ctx, machine, l, exact)
		}
	}
	return d.beginAnew(ctx, machine, l)
}

// beginAnew declares what any token may of a machine's lost terms. None of their time must count under an earlier one's labels.
func (d *declarer) beginAnew(ctx context.Context, machine string, l loss) error {
	latest, known := d.latest(machine)
	if known && l.end != nil && *l.end <= d.now {
		last := client.Machine{Name: machine, Term: latest.Term, End: l.end, Streams: l.ended}
		err := d.tell(ctx, d.archive, client.Declaration{Machines: []client.Machine{last}})
		if _, refused := lastingRefusal(err); err != nil && !refused { // somebody else may have fed it since
			return err
		}
	}
	var rest []client.Machine
	var waiting *int64 // from when the present term's site and labels have held
	for i := range slices.Backward(l.terms) {
		switch m := &l.terms[i]; {
		case m.End == nil || *m.End > d.now:
			isFirst := !known && (i == 0 || *l.terms[i-1].End <= d.now)
			rest, waiting = slices.Insert(rest, 0, d.declarationOf(m, isFirst)), m.Since
		case !known: // an older backup may yet bring it
		case len(rest) > 0 && fits(m, &rest[0]):
			waiting = m.Since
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
		for metric, s := range present.Streams {
			s.Waiting = waiting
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
	kept := func(t *int64) *int64 {
		if t == nil || !isFirst {
			return nil
		}
		return new(max(*t, d.expired))
	}
	if m.Start = kept(listed.Start); isFirst {
		m.Since = kept(listed.Since)
	}
	latest, _ := d.latest(listed.Name)
	for metric, s := range listed.Streams {
		if isUncounted(metric, s) && !isOpenTail(metric, latest.Streams[metric]) { // see restateTails
			continue
		}
		s.Start, s.History, s.Waiting, s.GivenUp = kept(cmp.Or(s.History, s.Start, listed.Start)), nil, kept(s.Waiting), nil
		s.Min, s.Max = new(client.Float(figure(s.Min, -1))), new(client.Float(figure(s.Max, +1)))
		s.NoHold, s.Interval = s.Hold == 0 && !isFirst, cmp.Or(s.Interval, s.Period)
		if listed := s.Target; listed != nil {
			s.Min, s.Max, s.Target = nil, nil, bare(listed)
			if isFirst { // a later term finds them itself
				s.Target.LeftOut = listed.LeftOut
			}
		}
		m.Streams[metric] = s
	}
	return m
}

// fromItsSince returns the entry for a later term as its machine's first.
func fromItsSince(m client.Machine) client.Machine {
	if m.Since == nil {
		return m
	}
	m.Start = m.Since
	for metric, s := range m.Streams {
		s.Start, s.Waiting = new(max(*s.Start, *m.Since)), nil
		m.Streams[metric] = s
	}
	return m
}
