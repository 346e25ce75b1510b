package view

import (
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

// This file serves only what questions cache in memory. Such figures hold while the store's stamps and the sources'
// digests stay the same.

// Caching is the part of [store.Reader] that is about caches.
type Caching interface {
	Stamp(t int64) uint64
	LatestStamp(span model.Span) uint64
	Changed(i int) uint64
	SpareCache()
	PrefetchNewest(span model.Span)
}

// Caching returns that of the snapshot.
func (r *Reader) Caching() Caching { return r.store }

// LastStamp is [store.LastStamp].
func LastStamp() uint64 { return store.LastStamp() }

// BeingConverted tells whether a shard has files of an old format in a span.
func BeingConverted(shard Shard, span model.Span) bool {
	reader, err := shard.Read(nil, span)
	if err != nil {
		return false
	}
	defer reader.Close()
	return reader.HasOldFiles()
}

// Digest returns a checksum of a source's corrections. It is 0 if there are none.
func Digest(s *catalog.Source) (sum uint64) {
	mix := func(v int64) {
		sum = (sum ^ uint64(v)) * 0x9e3779b97f4a7c15
		sum ^= sum >> 29
	}
	a := s.Amendments()
	mix(a.Interval)
	mix(s.Admitted())
	for _, span := range a.Retracted {
		mix(span.From)
		mix(span.To)
	}
	return sum
}

// TimelineDigest is [Digest] for figures that rest only on [Facts.Timeline] and the readings.
func TimelineDigest(s *catalog.Source) uint64 { return uint64(s.Admitted()) }
