package view

import (
	"encoding/binary"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

// Derived is a shard's files of running totals, each for DerivedDays.
type Derived = store.Derived

// DerivedDays is [store.DerivedDays].
const DerivedDays = store.DerivedDays

// DerivedOf returns those files, and the time before which the shard leaves holes on disk.
func DerivedOf(shard Shard) (_ *Derived, sealedTo int64, _ error) {
	r, err := shard.Read(nil, model.Span{From: model.MaxTime, To: model.MaxTime})
	if err != nil {
		return nil, 0, err
	}
	defer r.Close()
	return r.Derived(), r.SealedTo(), nil
}

// Derived returns the files of running totals of the reader's shard.
func (r *Reader) Derived() *Derived { return r.store.Derived() }

// DigestOfDay is [store.Reader.DigestOfDay].
func (r *Reader) DigestOfDay(metric uint32, midnight int64) (digest uint64, ok bool, _ error) {
	return r.store.DigestOfDay(metric, midnight)
}

// ExpectDigests asks the disk for what that will read of some days.
func (r *Reader) ExpectDigests(metric uint32, days model.Span) { r.store.ExpectDigests(metric, days) }

// Unfiled tells whether the head may have facts of any of the sources in a day.
func (r *Reader) Unfiled(midnight int64) bool { return r.store.Unfiled(midnight) }

// AppendDeclared appends which facts are a source's, its start, and all that [CountAlike] compares.
func AppendDeclared(b []byte, s *catalog.Source) []byte {
	for _, n := range [...]int64{int64(s.StoredAs()), s.Start, s.Period, s.Hold, s.Interval, s.Admitted()} {
		b = binary.LittleEndian.AppendUint64(b, uint64(n))
	}
	for _, span := range s.Amendments().Retracted {
		b = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, uint64(span.From)), uint64(span.To))
	}
	return b
}

// SealedTo returns the time before which the reader's shard leaves holes on disk.
func (r *Reader) SealedTo() int64 { return r.store.SealedTo() }
