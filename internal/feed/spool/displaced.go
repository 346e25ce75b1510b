package spool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Nobody can give a lost term back once the archive has been told otherwise of its time. Under the machine's own name, its readings
// would then count with another term's site and labels. So they go to a stand-in that is declared as the term was, and their slots are
// retracted under the name, so that the machine never counts twice. A restore does the same with a term that no longer fits.

// LostTermLabel tells such a stand-in from those that take no readings.
const LostTermLabel = wire.LostTerm

// displacedKey has the declarations of those stand-ins. It is apart from the state, which every commit encodes.
var displacedKey = recordlog.Key{Kind: kindListing}

// displacement is the stand-in for some time of a lost term.
type displacement struct {
	// Machine has a start and an end. Its Retracted is only replaced.
	client.Machine
	// IsWhole says that it is for all its machine's sources.
	IsWhole bool `json:"whole,omitzero"`
	// admitted says that the archive is known to have all of that declaration, and to take readings for it.
	admitted bool
	// isRefused says that it may have turned that declaration down.
	isRefused bool
}

func (p *displacement) span(metric string) model.Span {
	stream, has := p.Streams[metric]
	if !has {
		return model.Span{}
	}
	return model.Span{From: *stream.Start, To: model.Ceil(*p.End, int64(stream.Period))}
}

// lostTerm returns the name, the site and the labels of the term for which it stands.
func (p *displacement) lostTerm() client.Machine {
	lost := client.Machine{Name: p.Labels[StandsForLabel], Site: p.Site, Labels: maps.Clone(p.Labels)}
	delete(lost.Labels, StandsForLabel)
	delete(lost.Labels, LostTermLabel)
	return lost
}

// TakesReadingsOf tells whether a listed machine is a stand-in for readings with the name, the site and the labels of a term.
func TakesReadingsOf(listed, term *client.Machine) bool {
	labels := new(declarer).describeStandIn(term, 0).Labels
	labels[LostTermLabel] = "true"
	return listed.Site == term.Site && maps.Equal(listed.Labels, labels)
}

// checksum is that of the lost term's life; see [life.checksum].
func (p *displacement) checksum(metric string) uint32 {
	return (&life{Stream: p.Streams[metric], of: new(p.lostTerm())}).checksum(metric)
}

// displacedAt returns the stand-in that takes a source's readings of time t, if any does. Of several, that is the latest.
func (s *Source) displacedAt(t int64) *displacement {
	for _, p := range slices.Backward(s.displaced) {
		if in := p.span(s.Metric); in.From <= t && t < in.To && p.Labels[StandsForLabel] == s.Machine {
			return p
		}
	}
	return nil
}

// fits tells whether the readings of a term would count alike in another, and have room there.
func fits(m, other *client.Machine) bool {
	for metric, s := range m.Streams {
		if o, has := other.Streams[metric]; has && (o.Period > s.Period || shapeOf(o.Target) != shapeOf(s.Target)) {
			return false
		}
	}
	return m.Site == other.Site && maps.Equal(m.Labels, other.Labels)
}

// revives tells whether a term has a stream that some other terms had ended before it, and have not brought back.
func revives(m *client.Machine, others []client.Machine) bool {
	for metric := range m.Streams {
		if lives := livesOf(others, metric); len(lives) > 0 {
			if last := lives[len(lives)-1]; last.End != nil && timeOf(last.of).From < *m.Since && *last.End <= model.Ceil(*m.Since, int64(last.Period)) {
				return true
			}
		}
	}
	return false
}

func timeOf(m *client.Machine) model.Span {
	return model.Span{From: *cmp.Or(m.Since, new(int64)), To: *cmp.Or(m.End, new(int64(model.Forever)))}
}

// beginsIn tells whether a term begins in the time of another, or with it. That may be empty; see [declarer.replacesLatest].
func beginsIn(m, other *client.Machine) bool {
	from := timeOf(m).From
	return timeOf(other).Contains(from) || timeOf(other).From == from
}

// asAdmitted returns some terms as they are once the readings that wait between them have been admitted.
func asAdmitted(terms []client.Machine) []client.Machine {
	terms = slices.Clone(terms)
	for i := 1; i < len(terms); i++ {
		for _, s := range terms[i].Streams {
			terms[i].Since = new(min(waitsFrom(s, timeOf(&terms[i-1]).To), timeOf(&terms[i]).From))
		}
	}
	return terms
}

// waitsFrom returns when a stream's readings begin to wait after the end of the term before, or Forever.
func waitsFrom(s client.Stream, ended int64) int64 {
	if s.Waiting == nil || *s.Waiting <= ended-int64(s.Period) {
		return model.Forever
	}
	return max(*s.Waiting, ended)
}

// overtaken returns the parts of some remembered terms whose readings would now go to a term that they do not fit. A listed term
// also takes those that are admitted from the stretch before it. What was declared since the remembered listing stands.
func (d *declarer) overtaken(was, listed []client.Machine) (parts []client.Machine) {
	if isDeclaredOtherwise(listed, was) {
		return d.lostBefore(&listed[0], was)
	}
	was, listed = asAdmitted(was), asAdmitted(listed)
	among := func(terms []client.Machine, m *client.Machine) bool {
		return slices.ContainsFunc(terms, func(other client.Machine) bool { return beginsIn(m, &other) && fits(m, &other) })
	}
	for i := range was {
		if was[i].Since == nil {
			continue
		}
		isLost := !among(listed, &was[i])
		for k := range listed {
			other, taken := &listed[k], timeOf(&listed[k])
			switch {
			case other.Term >= was[0].Term && !among(was, other):
				taken.To = taken.From
			case k == len(listed)-1:
				taken.To = model.Forever
			}
			if k > 0 {
				taken.From = timeOf(&listed[k-1]).To
			}
			taken = taken.Intersect(timeOf(&was[i]))
			taken.From = max(taken.From, d.expired)
			if taken.Empty() || taken.From > d.now || taken.To == model.Forever {
				continue
			}
			if part := was[i]; isLost && !fits(&part, other) || revives(&part, listed[:k+1]) {
				part.Since, part.End = &taken.From, &taken.To
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// displace gives a stand-in to each overtaken part of a machine's remembered terms. They are stored with the next commit.
func (d *declarer) displace(machine string, family []Source) {
	was, listed := d.remembered(machine), d.known[machine]
	recognizeLabels(was, listed)
	for _, part := range d.overtaken(was, listed) {
		d.displaceTerm(&part, family, false)
	}
}

// isDisplaced tells whether all the time of a term has a stand-in with its site and labels.
func (s *Spool) isDisplaced(part *client.Machine) bool {
	return slices.ContainsFunc(s.displaced[part.Name], func(p *displacement) bool {
		return p.IsWhole && fits(new(p.lostTerm()), part) && *p.Start <= *part.Since && *p.End >= *part.End
	})
}

// displaceTerm gives a stand-in to the time of a term, which has a since and an end. One that overrides has that time retracted
// wherever else it counts. Otherwise nothing is done if the term has one already.
func (d *declarer) displaceTerm(part *client.Machine, family []Source, overrides bool) {
	d.displaceTermAs(fmt.Sprintf("%s-%d", siteName(part.Name, part.Site), *part.Since), part, family, overrides)
}

func (d *declarer) displaceTermAs(name string, part *client.Machine, family []Source, overrides bool) {
	machine := part.Name
	p := &displacement{Machine: d.describeStandIn(part, *part.Since)}
	p.Name, p.End, p.IsWhole = name, part.End, !overrides
	p.Labels[LostTermLabel], p.isRefused = "true", slices.ContainsFunc(family, func(s Source) bool { return s.has(refused) })
	for metric, s := range p.Streams {
		s.Start = new(model.Ceil(*part.Since, int64(s.Period)))
		p.Streams[metric] = s
	}
	maps.DeleteFunc(p.Streams, func(metric string, _ client.Stream) bool { return p.span(metric).Empty() })
	isTaken := slices.ContainsFunc(d.displaced[machine], func(old *displacement) bool { return old.Name == p.Name })
	if len(p.Streams) == 0 || isTaken && !overrides {
		return
	} else if isTaken {
		p.Name += fmt.Sprint("-", len(d.displaced[machine]))
	}
	for metric, s := range p.Streams { // or its last readings would be held into time in which the name counts
		end := p.span(metric).To
		p.retract(metric, model.Span{From: end - int64(max(s.Hold-s.Period, 0)), To: end})
	}
	for metric, spans := range part.Retracted {
		for _, wrong := range spans {
			p.retract(metric, model.Span(wrong))
		}
	}
	d.displaced[machine] = append(slices.Clip(d.displaced[machine]), p)
	for i := range family {
		p.retract(family[i].Metric, slices.Concat(family[i].told, family[i].retracted)...)
		if source := d.sources[family[i].id]; source != nil {
			if span := p.span(source.Metric); overrides && !span.Empty() {
				span.From -= int64(max(source.Hold-source.Period, 0)) // or an earlier reading would be held into it
				d.retract(source, span)
			}
			source.displaced = d.displaced[machine]
		}
	}
	d.cfg.Log.Warn("the archive has another site or other labels for some of a machine's time, and cannot change that, so its readings go to a stand-in",
		"machine", machine, "stand_in", p.Name)
	d.displacedChanged, d.standInsSeen = true, false
}

// retract adds the stand-in's part of some spans to its declaration, and tells whether it has any.
func (p *displacement) retract(metric string, wrong ...model.Span) bool {
	var spans []model.Span
	for _, span := range wrong {
		if part := span.Intersect(p.span(metric)); !part.Empty() {
			spans = append(spans, part.Whole(int64(p.Streams[metric].Period)))
		}
	}
	if len(spans) == 0 {
		return false
	}
	for _, span := range p.Retracted[metric] {
		spans = append(spans, model.Span(span))
	}
	all := map[string][]client.Span{}
	maps.Copy(all, p.Retracted)
	all[metric] = nil
	for _, span := range model.Union(spans, wire.MaxRetracted) {
		all[metric] = append(all[metric], client.Span(span))
	}
	p.Retracted, p.admitted = all, false
	return true
}

// divert readies an entry for a stand-in, and tells whether it is to be sent. Only readings are, each in an epoch of its own.
func (s *Spool) divert(source *Source, p *displacement, e *entry) bool {
	stream := p.Streams[source.Metric]
	slot := model.Floor(e.time, int64(stream.Period))
	switch {
	case e.isMark():
		return false
	case e.isInquiry(): // what the name has says nothing of the stand-in
		s.retract(source, model.Span{From: slot, To: e.time + 1})
		s.unsaved[source] = true
		return false
	}
	e.attempt, e.ownEpoch = inOwnEpoch, slot
	before := termAt(source.holds, slot-1) // whose readings would be held into the slot
	stands := model.Span{From: min(max(slot-int64(before.hold-before.period), before.seam), slot), To: p.span(source.Metric).To}
	now, lead := s.presentOfArchive(), mostLead.Milliseconds()
	if slot < now-lead || stands.To < now+lead { // or else each live reading would need a declaration, until a planned term begins
		stands.To = min(stands.To, slot+int64(max(stream.Hold, stream.Period)))
	}
	stands.To = min(stands.To, model.Ceil(max(now, slot)+model.Hour, model.Hour)) // the archive takes none that reaches days ahead
	if p.admitted && !source.nameHasRetracted(stands) {
		s.retractUnderName(source, stands)
		s.unsaved[source] = true
	}
	return true
}

// displacedChanges returns the record of the stand-ins, unless that is stored as it is.
func (s *Spool) displacedChanges() []recordlog.Change {
	if !s.displacedChanged {
		return nil
	}
	var all []*displacement
	for _, machine := range slices.Sorted(maps.Keys(s.displaced)) {
		for _, p := range s.displaced[machine] {
			if *p.End > s.horizon {
				all = append(all, p)
			}
		}
	}
	value, _ := json.Marshal(all, json.Deterministic(true)) // they came as JSON
	return []recordlog.Change{{Key: displacedKey, Value: value}}
}

func (s *Spool) loadDisplaced() error {
	if s.log.Size(displacedKey) == 0 {
		return nil
	}
	var all []*displacement
	value, err := s.log.Get(displacedKey)
	if err == nil {
		err = json.Unmarshal(value, &all)
	}
	for _, p := range all {
		machine := p.Labels[StandsForLabel]
		s.displaced[machine] = append(s.displaced[machine], p)
	}
	return err
}

// doubtDisplaced has every stand-in looked up again.
func (s *Spool) doubtDisplaced() {
	for _, all := range s.displaced {
		for _, p := range all {
			p.admitted, s.standInsSeen = false, false
		}
	}
}

// awaitsDisplaced tells whether any stand-in is not known to be admitted.
func (s *Spool) awaitsDisplaced() bool {
	for _, all := range s.displaced {
		if slices.ContainsFunc(all, func(p *displacement) bool { return !p.admitted && *p.End > s.horizon }) {
			return true
		}
	}
	return false
}

// settleDisplaced declares the stand-ins that are not known to be admitted, and frees the readings of those that are.
func (s *Spool) settleDisplaced(ctx context.Context, archive *client.Client) error {
	due := map[string]client.Machine{}
	s.mu.Lock()
	for _, all := range s.displaced {
		for _, p := range all {
			if !p.admitted && *p.End > s.horizon {
				due[p.Name] = p.Machine
			}
		}
	}
	s.mu.Unlock()
	mends := map[string]bool{}
	for names := range inLookUps(slices.Sorted(maps.Keys(due))) {
		if err := (&declarer{Spool: s, archive: archive}).offerDisplaced(ctx, due, names, mends); err != nil {
			return err
		}
	}
	if len(mends) > 0 {
		s.warnDisplaced.Do(func() {
			for mend := range mends {
				s.cfg.Log.Error("the unsaved readings of a lost term wait in the spool until an administrator " + mend)
			}
		})
	}
	return nil
}

// offerDisplaced settles some of the stand-ins that are due, and adds what an administrator must do for them to mends. One that the
// archive refuses does not hold up the others.
func (d *declarer) offerDisplaced(ctx context.Context, due map[string]client.Machine, names []string, mends map[string]bool) error {
	listed, err := d.declareDisplaced(ctx, due, names)
	switch refusal, refused := lastingRefusal(err); {
	case refused && len(names) > 1:
		half := len(names) / 2
		return errors.Join(d.offerDisplaced(ctx, due, names[:half], mends), d.offerDisplaced(ctx, due, names[half:], mends))
	case refused:
		d.noteDisplaced(due[names[0]], true)
		mends[fmt.Sprintf("lets this program declare a stand-in at site %s: %v", due[names[0]].Site, refusal)] = true
		return nil
	case err != nil:
		return err
	}
	for _, name := range names {
		d.noteDisplaced(due[name], false)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, name := range names {
		m := due[name]
		if !isAdmitted(&m, listed[name]) {
			mends["runs lacuna machines admit --yes"] = true
			continue
		}
		for _, p := range d.displaced[m.Labels[StandsForLabel]] {
			if p.Name == name && maps.EqualFunc(p.Retracted, m.Retracted, slices.Equal) {
				p.admitted = true
				d.doubtArchive() // it may lack kept readings
				d.resweep()
			}
		}
	}
	return nil
}

// noteDisplaced takes note of the archive's reply to the declaration of a stand-in.
func (s *Spool) noteDisplaced(m client.Machine, isRefused bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range s.displaced[m.Labels[StandsForLabel]] {
		if p.Name == m.Name && p.isRefused != isRefused {
			p.isRefused, s.tellRefusedAt = isRefused, time.Time{}
		}
	}
}

func isAdmitted(m *client.Machine, listed []client.Machine) bool {
	for metric, s := range m.Streams {
		if lives := livesOf(listed, metric); len(lives) == 0 || originOf(lives) > *s.Start {
			return false
		}
	}
	return true
}

// declareDisplaced declares what the archive lacks of some stand-ins, and returns their listing.
func (d *declarer) declareDisplaced(
	ctx context.Context, due map[string]client.Machine, names []string,
) (map[string][]client.Machine, error) {
	if _, err := d.askTime(ctx, d.archive); err != nil {
		return nil, err
	}
	listed, err := d.listTerms(ctx, client.MatchMachines(names...))
	if err != nil {
		return nil, err
	}
	var lacking []client.Machine
	for _, name := range names {
		if m := due[name]; listed[name] == nil {
			lacking = append(lacking, m)
		} else if wider := widerLimits(&m, &listed[name][0]); len(m.Retracted)+len(wider) > 0 {
			lacking = append(lacking, client.Machine{Name: name, Retracted: m.Retracted, Streams: wider})
		}
	}
	if len(lacking) == 0 {
		return listed, nil
	}
	if err := d.declareFromFirst(ctx, lacking); err != nil {
		return nil, err
	}
	return d.listTerms(ctx, client.MatchMachines(names...))
}
