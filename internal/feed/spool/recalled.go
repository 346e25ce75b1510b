package spool

import (
	"context"
	"maps"
	"slices"
	"strconv"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// A spool of an earlier release has stored neither its archive's id nor any listing. It may be upgraded after that archive
// was lost, so it goes by what its sources recall, until they are declared again.

// recalled is what such a source knew of its machine's latest term, if that is not the first.
type recalled struct {
	// born is the machine's start, and labels a checksum.
	since, born int64
	labels      uint64
}

// noteUnknownArchive finds out whether the spool has fed an archive whose id it lacks.
func (s *Spool) noteUnknownArchive() {
	if s.state.Archive != "" || s.state.FedUntil != 0 {
		return
	}
	for _, source := range s.sources {
		if source.term != 0 {
			s.state.FedUntil = max(s.state.FedUntil, source.Next)
		}
	}
}

// formerArchive returns the id of the archive that the spool has fed, unless that is the one which has told its times. An archive
// that it knows by no id is told by having any of its machines.
func (s *Spool) formerArchive(ctx context.Context, archive *client.Client, times wire.Times) (string, error) {
	s.mu.Lock()
	fed, until, declared := s.state.Archive, s.state.FedUntil, map[string]bool{}
	for _, source := range s.sources {
		if fed != "" {
			break
		}
		declared[source.Machine] = declared[source.Machine] || source.term != 0
	}
	s.mu.Unlock()
	maps.DeleteFunc(declared, func(_ string, is bool) bool { return !is })
	switch {
	case fed == times.Archive:
		return "", nil
	case len(declared) == 0 || until <= times.Horizon:
		return fed, nil
	}
	for names := range inLookUps(slices.Sorted(maps.Keys(declared))) {
		listed, err := (&declarer{archive: archive}).listTerms(ctx, client.MatchMachines(names...))
		if err != nil || len(listed) > 0 {
			return "", err
		}
	}
	return wire.UnknownArchive, nil
}

// termsBeforeLost returns a copy of the listed terms that begin before the one that a source recalls, if the listing lacks that.
func (s *Source) termsBeforeLost(listed []client.Machine) []client.Machine {
	if s.recalled.since == 0 {
		return nil
	}
	terms := slices.DeleteFunc(slices.Clone(listed), func(m client.Machine) bool { return timeOf(&m).From > s.recalled.since })
	if n := len(terms); n == 0 || terms[n-1].Term >= s.term || timeOf(&terms[n-1]).From == s.recalled.since {
		return nil
	}
	return terms
}

// recognizeLabels gives the remembered terms of which only a checksum is known the listed labels that have it.
func recognizeLabels(was, listed []client.Machine) {
	for i := range was {
		for k := 0; k < len(listed) && was[i].Labels[wire.LabelsUnknown] != ""; k++ {
			if was[i].Labels[wire.LabelsUnknown] == strconv.FormatUint(labelSum(listed[k].Labels), 16) {
				was[i].Labels = listed[k].Labels
			}
		}
	}
}

// learnListings stores the listing of each machine whose term is only recalled, also if it has nothing to send: the archive
// could be lost before it has. One whose term is lost already is declared again.
func (s *Spool) learnListings(ctx context.Context, archive *client.Client) error {
	d := &declarer{Spool: s, archive: archive}
	s.mu.Lock()
	for _, source := range s.byName {
		if source.recalled.since != 0 && s.log.Size(listingKey(source.Machine)) == 0 {
			d.copies = append(d.copies, *source)
		}
	}
	s.mu.Unlock()
	if len(d.copies) == 0 {
		return nil
	}
	if _, err := s.askTime(ctx, archive); err != nil {
		return err
	}
	if err := d.list(ctx); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := d.recallListings(); err != nil {
		return err
	}
	d.rememberListings(func(machine string) bool { return d.remembered(machine) == nil })
	for i := range d.copies {
		if source := s.sources[d.copies[i].id]; source != nil && len(source.termsBeforeLost(d.known[source.Machine])) > 0 {
			s.redeclare(source)
		}
	}
	return nil
}

// recallListings stores a listing with the term that the sources recall, for each machine whose own lacks that.
func (d *declarer) recallListings() error {
	behind := map[string]*Source{}
	for i := range d.copies {
		source := &d.copies[i]
		if len(source.termsBeforeLost(d.known[source.Machine])) > 0 {
			behind[source.Machine] = source
		}
	}
	if len(behind) == 0 {
		return nil
	}
	for machine, family := range d.families(func(machine string) bool { return behind[machine] != nil && d.remembered(machine) == nil }) {
		source := behind[machine]
		terms := source.termsBeforeLost(d.known[machine])
		before, since := &terms[len(terms)-1], source.recalled.since
		lost := client.Machine{
			Name: machine, Term: source.term, Site: source.site, Start: before.Start, Since: &since, Labels: before.Labels,
			Streams: maps.Clone(before.Streams),
		}
		before.End = new(min(timeOf(before).To, since))
		if own := d.declaredLabels(source, machine); labelSum(own) == source.recalled.labels {
			lost.Labels = own
		}
		if labelSum(lost.Labels) != source.recalled.labels || lost.Term > before.Term+1 && since > d.expired {
			lost.Labels = map[string]string{wire.LabelsUnknown: strconv.FormatUint(source.recalled.labels, 16)}
			maps.Copy(lost.Labels, before.Labels)
		}
		maps.DeleteFunc(lost.Streams, func(_ string, s client.Stream) bool { return s.End != nil })
		for i := range family {
			if s, has := lost.Streams[family[i].Metric]; has && family[i].Next > since {
				s.Period, s.Hold, s.Interval = family[i].Period, family[i].Hold, intervalFor(family[i].Pace, family[i].Period)
				lost.Streams[family[i].Metric] = s
			}
		}
		d.unsavedListings[listingKey(machine)] = encodeListing(append(terms, lost))
	}
	return d.commit(nil, nil)
}
