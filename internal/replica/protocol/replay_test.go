package protocol

import (
	"runtime"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

func liveBytes() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// A few bytes of the log may stand for megabytes of readings.
func TestAReplayHoldsTheReadingsOfOneBatchAtATime(t *testing.T) {
	const batches, readings = 40, 100_000
	var records [][]byte
	for i := range int64(batches) {
		run := model.Fact{Period: 1, Step: 1, Seq: 1 + i*readings, Time: i * readings, Values: make([]float64, readings)}
		b := &batch{id: id{n: uint64(i)}, settled: firstFacts(1), confirmed: firstFacts(1)}
		records = append(records, codec.AppendFacts(b.appendRecord(nil), []model.Fact{run}))
	}
	before, applied := liveBytes(), 0
	_, err := readHistory(records, func([]model.Fact) {
		if applied++; applied == batches {
			if held := liveBytes() - before; held > batches/4*8*readings {
				t.Errorf("%d bytes are held", held)
			}
		}
	})
	if err != nil || applied != batches {
		t.Errorf("%d batches were applied: %v", applied, err)
	}
}
