package store_test

import (
	"errors"
	"runtime"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

func allocatedBy(do func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	do()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// largeAllocations counts the process's allocations of over so many bytes that its memory profile has. That misses few.
func largeAllocations(bytes int64) (n int64) {
	runtime.GC()
	runtime.GC()
	size, _ := runtime.MemProfile(nil, true)
	records := make([]runtime.MemProfileRecord, size+100)
	size, _ = runtime.MemProfile(records, true)
	for _, r := range records[:size] {
		if r.AllocBytes > bytes*r.AllocObjects {
			n += r.AllocObjects
		}
	}
	return n
}

const denseRun, denseRuns = 100_000, 30

// dense returns run i of a source with a reading in every other millisecond. Every fifth has uneven times.
func dense(i int64) model.Fact {
	f := model.Fact{Source: 1, Period: 1, Step: 2, Epoch: origin, Seq: 1 + i*denseRun, Time: origin + 2*i*denseRun}
	for j := range int64(denseRun) {
		if f.Values = append(f.Values, float64((f.Seq+j)%1013)); i%5 == 4 {
			f.Times = append(f.Times, f.Time+2*j+j%2)
		}
	}
	return f
}

func TestADenseDayIsFlushedAndMergedInPieces(t *testing.T) {
	const halfOfTheValues = 8 * denseRun * denseRuns / 2
	r, before := newReplica(t), largeAllocations(halfOfTheValues)
	for _, late := range []bool{false, true} {
		for i := range int64(denseRuns) {
			if (i%7 == 3) == late {
				r.Apply([]model.Fact{dense(i)})
			}
		}
		must(t, r.Flush())
	}
	for _, now := range []int64{1, model.Day} {
		_, err := r.Compact(now)
		must(t, err)
	}
	if n := largeAllocations(halfOfTheValues) - before; n > 0 {
		t.Errorf("%d times, most of the day was unpacked at once", n)
	}
	if files, _ := r.Usage(); files != 1 {
		t.Errorf("there are %d files", files)
	}
	r.Close()
	r.open()
	for i := range int64(denseRuns) {
		if news, err := r.Check(new(dense(i))); news || err != nil {
			t.Fatalf("run %d is not stored as it was sent: %v", i, err)
		}
	}
}

func TestAShortRunIsNotComparedWithAllThatItSpans(t *testing.T) {
	r := newReplica(t)
	for i := range int64(4) {
		r.Apply([]model.Fact{dense(i)})
	}
	must(t, r.Flush())
	f := model.Fact{Source: 1, Period: 1, Step: 8*denseRun - 2, Epoch: origin, Seq: 1, Time: origin, Values: []float64{1, 1}}
	var err error
	if bytes := allocatedBy(func() { _, err = r.Check(&f) }); bytes > 8*denseRun*2 {
		t.Errorf("the check took %d bytes", bytes)
	}
	if _, conflict := errors.AsType[*model.Conflict](err); !conflict {
		t.Errorf("got %v", err)
	}
}
