package spool

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// Samples that cannot count, even in a substitute, are not dropped. They go, with all their labels, to a target that no question matches: see [wire.AsideOf].

// asideAtOnce is so many samples as always fit one scrape.
const asideAtOnce = scrape.MaxListBytes / (scrape.MaxSeriesBytes + 1)

var asideTarget = newTarget(wire.AsideTarget())

func (s *Source) isAside() bool { return s.target != nil && s.target.Aside || s.isSubstitute() }

// SetAside keeps some samples of a source, which need not exist, for /v1/readings alone. Those that lack some labels get them.
func (tx *Tx) SetAside(machine, metric string, t int64, labels map[string]string, samples []scrape.Sample) {
	source := cmp.Or(tx.spool.byName[name{machine, metric}], &Source{Counter: client.Counter{Machine: machine, Metric: metric}, local: machine})
	tx.touch(tx.spool.asideOf(source))
	tx.entries = append(tx.entries, tx.spool.setAside(source, t, labels, samples)...)
}

func (s *Spool) asideOf(source *Source) *Source {
	metric := wire.AsideOf(source.Metric)
	aside := s.byName[name{source.local, metric}]
	if aside == nil {
		aside = s.newSource(source.local, metric, client.Millisecond)
		aside.target = asideTarget
	}
	aside.Labels = source.Labels
	return aside
}

func (s *Spool) setAside(source *Source, t int64, labels map[string]string, samples []scrape.Sample) (entries []entry) {
	if len(samples) == 0 {
		return nil
	}
	aside := s.asideOf(source)
	s.warnAside.Do(func() {
		s.cfg.Log.Warn("some samples cannot count, and are kept for lacuna readings alone",
			"machine", source.Machine, "under", aside.Metric, "at", time.UnixMilli(t).UTC())
	})
	aside.first = earliest(aside.first, t)
	if t < aside.Start { // no sweep may come to these entries before that has moved
		s.redeclare(aside)
	}
	for rest := withLabels(samples, labels); len(rest) > 0; t++ {
		var part scrape.Scrape
		part, rest = firstScrape(rest)
		entries = append(entries, entry{
			source: aside.id, epoch: t, seq: 1, time: t, value: part.Digest(), attempt: inOwnEpoch, ownEpoch: t,
			scrape: aside.pack(asideTarget, part),
		})
	}
	aside.Restart(t)
	s.unsaved[aside], s.unsettled[aside] = true, true
	return entries
}

// addAside declares such a target in each term from its first reading on that lacks it, and tells whether any does.
func (d *declarer) addAside(wanted entries, source *Source) (added bool) {
	terms, stream := d.known[source.Machine], d.newStream(source)
	stream.History = new(max(source.first, d.expired))
	from := *stream.History
	if source.isSubstitute() {
		from, stream.Start = max(from, source.Epoch), stream.History
	}
	if len(livesOf(terms, source.Metric)) > 0 {
		stream.Start = nil
	}
	for i := range terms {
		if _, has := terms[i].Streams[source.Metric]; !has && timeOf(&terms[i]).To > from {
			wanted.of(source.Machine, terms[i].Term).Streams[source.Metric] = stream
			stream.Start, added = nil, true
		}
	}
	return added
}

// withLabels gives each sample those that it lacks, if it has room for them.
func withLabels(samples []scrape.Sample, labels map[string]string) []scrape.Sample {
	samples = slices.Clone(samples)
	for i, sample := range samples {
		merged, all := map[string]string{}, []scrape.Label{}
		maps.Copy(merged, wire.WithOwnLabels(labels))
		maps.Insert(merged, sample.Series.Labels())
		for name, value := range merged {
			all = append(all, scrape.Label{Name: name, Value: value})
		}
		if series, err := scrape.NewSeries(sample.Series.Metric(), all...); err == nil {
			samples[i].Series = series
		}
	}
	return samples
}

// firstScrape makes one of as many samples as it can take, and returns the others.
func firstScrape(samples []scrape.Sample) (_ scrape.Scrape, rest []scrape.Sample) {
	var part []scrape.Sample
	has := map[scrape.Series]bool{}
	for i, sample := range samples {
		if len(part) == asideAtOnce {
			rest = append(rest, samples[i:]...)
			break
		}
		if has[sample.Series] {
			rest = append(rest, sample)
		} else {
			part, has[sample.Series] = append(part, sample), true
		}
	}
	first, _ := scrape.New(part...) // they differ, and are few enough
	return first, rest
}

// setEntryAside returns the entries that take the place of one, whose list has been read.
func (s *Spool) setEntryAside(source *Source, e entry) []entry {
	if moved, ok := s.substitute(source, e); ok {
		return []entry{moved}
	}
	if e.isInquiry() { // it may have more of a reading that has passed for whole
		s.retractSubstitutes(source, source.slotAt(e.time))
	}
	if e.scrape != nil {
		return s.setAside(source, e.time, e.scrape.list.target.Labels, e.scrape.samples())
	}
	if e.isMark() || e.isInquiry() {
		return nil
	}
	series, _ := scrape.NewSeries(source.Metric) // a stream's name is that of a metric
	return s.setAside(source, e.time, nil, []scrape.Sample{{Series: series, Value: e.value}})
}

// moveOn gives the entries that have met others of their time the next millisecond.
func (s *Source) moveOn(entries []lentEntry) {
	for i := range entries {
		e := &entries[i]
		e.time++
		e.epoch, e.ownEpoch = e.time, e.time
		s.Restart(e.time + 1)
	}
}
