package store_test

import (
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

// The reading beyond the end has come after a mark through 50,000, of which the timeline keeps no trace.
func TestAPauseThatAResetFoundStaysBesideAHiddenReading(t *testing.T) {
	r := newReplica(t)
	r.Apply([]model.Fact{{Source: 1, Period: 1000, Epoch: 10_000, Seq: 1, Time: 10_000, Times: []int64{10_000, 90_000}, Values: []float64{1, 2}}})
	for vouched, want := range map[int64]int64{0: 11_000, 50_000: 50_000, 60_000: 60_000, 70_000: 60_000} {
		reader, err := r.Read([]model.SourceID{1}, model.Always)
		must(t, err)
		must(t, reader.Confine(0, model.Span{From: 10_000, To: 60_000}, vouched))
		if tail := reader.Timeline(0).Tail(); tail.From != want || tail.Before != 1 {
			t.Errorf("vouched up to %d: got %+v", vouched, tail)
		}
		reader.Close()
	}
}
