package store

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// Horizons has, by metric, the beginning of the oldest kept day of those that expire sooner than the shard's others.
// It is replaced, never changed.
type Horizons map[uint32]int64

// of returns the horizon of a source, given the shard's.
func (h Horizons) of(id model.SourceID, shards int64) int64 {
	if own, has := h[id.Metric()]; has {
		return max(own, shards)
	}
	return shards
}

func (h Horizons) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(h)))
	for _, metric := range slices.Sorted(maps.Keys(h)) {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(metric)), uint64(h[metric]))
	}
	return b
}

func readHorizons(r *codec.Reader) Horizons {
	h := Horizons{}
	for range r.Int(len(r.B)) {
		metric := uint32(r.Uvarint())
		h[metric] = int64(r.Uvarint())
	}
	return h
}

func (o *Options) horizons() (told, due Horizons) {
	if o.Horizons == nil {
		return nil, nil
	}
	return o.Horizons()
}
