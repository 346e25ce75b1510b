package store

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/model"
)

func TestAMarkTakesNoMemoryForTheDaysThatItCovers(t *testing.T) {
	s, err := Open(vfs.OS, t.TempDir(), Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	marks := make([]model.Fact, 1000)
	for i := range marks {
		marks[i] = model.Fact{
			Source: model.NewSourceID(uint32(i+1), 1), Kind: model.Mark, Period: 30_000,
			Epoch: 20_000 * model.Day, Time: 20_399 * model.Day,
		}
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	s.Apply(marks)
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / uint64(len(marks)); each > 4096 {
		t.Errorf("each mark took %d bytes", each)
	}
}

func TestStampsAreExactUntilTheyAreTooMany(t *testing.T) {
	const hours = 500
	rng := rand.New(rand.NewPCG(1, 1))
	var s stamps
	s.reset()
	var want [hours]uint64
	var view stampView
	check := func(exact bool) {
		t.Helper()
		view.copyFrom(&s, 1, model.Span{To: hours * model.Hour})
		for hour := range int64(hours) {
			got := view.latestIn(model.Span{From: hour * model.Hour, To: hour*model.Hour + 1})
			if least := max(want[hour], s.loaded); got < least || exact && got != least {
				t.Fatalf("hour %d has stamp %d, and changed at %d", hour, got, least)
			}
		}
	}
	for range 2000 {
		from, stamp := rng.Int64N(hours*model.Hour), newStamp()
		to := min(from+1+rng.Int64N(model.Hour<<rng.IntN(7)), hours*model.Hour)
		s.touch(1, model.Span{From: from, To: to}, stamp)
		for hour := from / model.Hour; hour*model.Hour < to; hour++ {
			want[hour] = stamp
		}
		check(true)
	}
	for hour := range int64(spareSteps) {
		s.touch(2, model.Span{From: 2 * hour * model.Hour, To: 2*hour*model.Hour + 1}, newStamp())
	}
	check(false)
	if n := len(*s.metrics[1]) + len(*s.metrics[2]); n != s.total || n > spareSteps+2*stepsPerMetric {
		t.Errorf("there are %d steps, counted as %d", n, s.total)
	}
}
