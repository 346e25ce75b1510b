package spool

import (
	"cmp"
	"context"
	"maps"
	"slices"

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

// recallListings stores a listing with the term that the sources recall, for each machine whose own lacks that.
func (d *declarer) recallListings() error {
	behind := map[string]*Source{}
	for i := range d.copies {
		source := &d.copies[i]
		if latest, known := d.latest(source.Machine); known && source.recalled.since != 0 && latest.Term < source.term {
			behind[source.Machine] = source
		}
	}
	if len(behind) == 0 {
		return nil
	}
	for machine, family := range d.families(func(machine string) bool { return behind[machine] != nil && d.remembered(machine) == nil }) {
		terms, source := slices.Clone(d.known[machine]), behind[machine]
		before, since := &terms[len(terms)-1], source.recalled.since
		lost := client.Machine{
			Name: machine, Term: before.Term + 1, Site: source.site, Start: before.Start, Since: &since, Labels: before.Labels,
			Streams: maps.Clone(before.Streams),
		}
		before.End = cmp.Or(before.End, &since)
		if own := d.declaredLabels(source, machine); labelSum(own) == source.recalled.labels {
			lost.Labels = own
		} else if labelSum(before.Labels) != source.recalled.labels {
			lost.Labels = map[string]string{unknownLabels: "true"}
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
