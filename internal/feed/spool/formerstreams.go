package spool

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
)

// A relay takes a while to conclude that a machine's first samples of a stream were lost. If its flags drop that stream meanwhile,
// or give its metric to a target, the stream can no longer be declared for that time. So the time gets a tail with an end, like a
// silence; see pastsilence.go.

// FormerStream is a plain metric of the spool whose flags have changed.
type FormerStream struct {
	Metric string
	// Until is when they did. IsDropped says that the caller no longer has the stream.
	Until     int64
	IsDropped bool
}

// findStreams notes since when the spool has had each plain metric, of any machine.
func (s *Spool) findStreams() {
	s.streamsSince = map[string]int64{}
	for _, source := range s.byName {
		start := cmp.Or(source.Start, source.first)
		if start != 0 && source.target == nil && !source.isAside() {
			s.streamsSince[source.Metric] = earliest(s.streamsSince[source.Metric], start)
		}
	}
}

// FormerStreams returns the plain metrics that some machine had by time t, and whose flags have changed since a time of the caller's clock.
func (tx *Tx) FormerStreams(t, arrived int64) (former []FormerStream) {
	s := tx.spool
	given := s.rulesGivenAfter(arrived)
	for _, metric := range slices.Sorted(maps.Keys(s.streamsSince)) {
		one := FormerStream{Metric: metric}
		for since, rules := range given {
			if listings.Allows(rules...)(metric) {
				one.Until = earliest(one.Until, since)
			}
		}
		for _, unwanted := range s.state.Unwanted[metric] {
			if unwanted.From > arrived {
				one.Until, one.IsDropped = earliest(one.Until, unwanted.From), true
			}
		}
		if one.Until != 0 && s.streamsSince[metric] <= t {
			former = append(former, one)
		}
	}
	return former
}

// MayLack gives a machine a tail for a metric in some span. It tells whether it could, which takes a source of that machine.
func (tx *Tx) MayLack(machine, metric string, span model.Span) bool {
	carrier := tx.oldestSourceOf(machine)
	if carrier == nil {
		return false
	}
	span = model.Span{From: carrier.Tick(span.From), To: carrier.Tick(span.To)}
	if cmp.Or(carrier.Start, carrier.first, model.Forever) >= span.To { // a tail needs its machine to have begun
		tx.Due(carrier, span.From)
	}
	carrier.see(sighting{span, unheard, newTarget(&client.Target{Profile: []client.Rule{{Metric: metric, MaxSeries: 1}}})})
	tx.spool.redeclare(carrier)
	tx.spool.unsaved[carrier] = true
	return true
}

// oldestSourceOf returns nil for a machine that had no source when the transaction first asked.
func (tx *Tx) oldestSourceOf(machine string) *Source {
	if tx.oldest == nil {
		tx.oldest = map[string]*Source{}
		for _, source := range tx.spool.byName {
			known := tx.oldest[source.local]
			if !source.isAside() && (known == nil || source.id < known.id) {
				tx.oldest[source.local] = source
			}
		}
	}
	return tx.oldest[machine]
}
