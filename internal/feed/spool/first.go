package spool

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// The parts of a sum come apart, and a spool that was lost may have taken some. So a relay must know whether it is the
// first to feed such a source. It is if it declares the source, or if the archive has neither a reading of it nor a
// feeder for its machine. It then names a feeder, since a spool can be lost before its first reading is saved.

// relayFeeder is what a relay says of itself, as [client.Machine.Feeder].
const relayFeeder = "relay"

// IsFirst tells whether the archive is known to have heard of no other spool that fed a source which is Summed.
func (s *Source) IsFirst() bool { return s.startIsGuess || s.unfed }

// RetractUnlessFirst is [Tx.Retract] for what is false only if the source is not [Source.IsFirst]. Until the archive has
// answered, that is not known, and nothing of the source is sent.
func (tx *Tx) RetractUnlessFirst(s *Source, wrong model.Span) {
	if s.mayLackParts = model.Union(append(slices.Clone(s.mayLackParts), wrong), 1); s.Start != 0 {
		tx.spool.settleParts(s)
	}
}

func (s *Spool) settleParts(source *Source) {
	if len(source.mayLackParts) > 0 && !source.IsFirst() {
		s.retract(source, source.mayLackParts...)
	}
	source.mayLackParts = nil
}

// newSums returns the copies that are Summed and meet the archive for the first time, if no other has named a feeder.
func (d *declarer) newSums() (sums []Source) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range d.copies {
		source := &d.copies[i]
		latest, known := d.latest(source.Machine)
		if source.Summed && source.Start == 0 && known && (latest.Feeder == "" || latest.Feeder == d.feeders[source.Machine]) {
			sums = append(sums, *source)
		}
	}
	return sums
}

// noteUnfed saves which of those somebody else has declared, and nobody has fed.
func (d *declarer) noteUnfed(ctx context.Context) error {
	byMetric := map[string][]Source{}
	for _, source := range d.newSums() {
		if !source.IsFirst() && len(livesOf(d.known[source.Machine], source.Metric)) > 0 {
			byMetric[source.Metric] = append(byMetric[source.Metric], source)
		}
	}
	var unfed []Source
	for _, sources := range byMetric {
		for some := range slices.Chunk(sources, machinesPerInquiry) {
			found, err := d.withoutReadings(ctx, some)
			if err != nil {
				return err
			}
			unfed = append(unfed, found...)
		}
	}
	if len(unfed) > 0 {
		d.change(unfed, func(source *Source) { source.unfed = true })
	}
	return nil
}

// withoutReadings returns those sources of one metric of which the archive is known to have no reading.
func (d *declarer) withoutReadings(ctx context.Context, sources []Source) ([]Source, error) {
	q := client.Query{Metric: sources[0].Metric, From: d.now, Over: "count", By: []string{"machine"}, Detail: client.DetailSummary}
	var machines []string
	for i := range sources {
		machines = append(machines, sources[i].Machine)
		first := livesOf(d.known[sources[i].Machine], q.Metric)[0]
		q.From = min(q.From, *cmp.Or(first.History, first.Start, new(int64)))
	}
	q.Match, q.From, q.To = client.MatchMachines(machines...), max(q.From, d.expired), d.now+1
	answer, err := d.archive.Query(ctx, q)
	if _, refused := lastingRefusal(err); refused {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(sources, func(source Source) bool {
		return slices.ContainsFunc(answer.Series,
			func(s client.Series) bool { return s.Labels["machine"] == source.Machine && s.Stored[0] > 0 })
	}), nil
}

// nameRelay gives the machines of those sources a feeder.
func (d *declarer) nameRelay(ctx context.Context) error {
	unnamed := map[string]client.Machine{}
	for _, source := range d.newSums() {
		if latest, _ := d.latest(source.Machine); latest.Feeder == "" {
			unnamed[source.Machine] = client.Machine{Name: source.Machine, Feeder: relayFeeder}
		}
	}
	if len(unnamed) == 0 {
		return nil
	}
	d.mu.Lock()
	for machine := range unnamed { // before it is sent, since the reply may be lost
		d.feeders[machine] = relayFeeder
	}
	d.mu.Unlock()
	// An archive of an earlier release refuses it.
	_, err := d.archive.Declare(ctx, client.Declaration{Machines: slices.Collect(maps.Values(unnamed))})
	if _, refused := lastingRefusal(err); refused {
		return nil
	}
	return err
}
