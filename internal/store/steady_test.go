package store_test

import (
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// A short last tile whose values never change has almost no bytes, and a scan must not look beyond them.
func TestValuesThatNeverChangeAreAddedSlotBySlot(t *testing.T) {
	const period, sources = model.Day / 96, 64
	span := model.Span{From: origin, To: origin + model.Day}
	for rows := 2; rows <= 96; rows++ {
		r := openOn(t, memfs.New())
		for id := range model.SourceID(sources) {
			run := model.Fact{Source: id, Period: period, Step: period, Epoch: origin, Seq: 1, Time: origin,
				Values: slices.Repeat([]float64{1}, rows)}
			r.Apply([]model.Fact{run.Slice(int(id%2), rows)})
		}
		must(t, r.Flush())
		reader, err := r.Read(r.Sources(), span)
		must(t, err)
		var slots tile.Slots
		slots.ResetSums(span, period, make([]int, sources), 1)
		must(t, reader.AddSlots(&slots, 0, sources))
		reader.Close()
		want := slices.Concat([]float64{sources / 2}, slices.Repeat([]float64{sources}, rows-1),
			make([]float64, 96-rows))
		if !slices.Equal(slots.Sums[0].Units, want) {
			t.Errorf("with %d rows, the sums are %v", rows, slots.Sums[0].Units)
		}
	}
}

// Or else a node with a million sources would flush after each reading of theirs.
func TestAHeadCountsOnlyTheMemoryThatAFirstReadingTakes(t *testing.T) {
	const sources = 1000
	r := newReplica(t)
	apply := func(slot int64) int64 {
		for i := range uint32(sources) {
			r.Apply([]model.Fact{{
				Source: model.NewSourceID(1, i), Period: minute, Step: minute, Epoch: origin, Seq: 1 + slot, Time: origin + slot*minute, Values: []float64{1},
			}})
		}
		return r.HeadBytes() / sources
	}
	if first, afterGap := apply(0), apply(2); first > 32 || afterGap < 200 {
		t.Errorf("a source counts %d bytes with one reading, and %d with two runs", first, afterGap)
	}
}
