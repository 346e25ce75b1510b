package series

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

func TestAClockFindsEveryTimeThroughJitterAndLeaps(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		step, jitter := []int64{50, 1000, 30_000, 32_123}[rng.IntN(4)], []int64{1, 1, 5, 100, 3000}[rng.IntN(5)]
		var times []int64
		for tick, n := model.Day+rng.Int64N(2)*rng.Int64N(model.Hour), 1+rng.IntN(200); len(times) < n; tick += step {
			times = append(times, tick+rng.Int64N(jitter))
			tick += []int64{30: step, 7 * step, rng.Int64N(9000)}[rng.IntN(33)]
		}
		slices.Sort(times)
		times = slices.Compact(times)
		k := clockOf(t, times)
		from, by, got := times[rng.IntN(len(times))]+rng.Int64N(3)-1-2*step, []int64{1, step, 3 * step, 83_000}[rng.IntN(4)], make([]int, 100)
		k.places(got, from, by)
		for i, place := range got {
			if want, _ := slices.BinarySearch(times, from+int64(i)*by); place != want || want < len(times) && k.time(want) != times[want] {
				t.Fatalf("%d has the place %d among %v, want %d", from+int64(i)*by, place, times, want)
			}
		}
		if all := k.times(nil, Stretch{0, len(times)}); !slices.Equal(all, times) || k.err != nil {
			t.Fatalf("%v came back as %v (%v)", times, all, k.err)
		}
		span := model.Span{From: from, To: from + 1 + rng.Int64N(100*step)}
		want := slices.DeleteFunc(slices.Clone(times), func(time int64) bool { return time < span.From || time >= span.To })
		some := k.within(span)
		if some.Len() != len(want) || len(want) > 0 && !slices.Equal(k.times(nil, some)[some.From:some.To], want) {
			t.Fatalf("%v has the scrapes %v of %v", span, some, times)
		}
		if hours := k.hours(nil, new([25]int)); !slices.Equal(hours, hoursOf(nil, times)) {
			t.Fatalf("%v has the hours %v", times, hours)
		}
	}
}

func clockOf(t *testing.T, times []int64) *clock {
	run := model.Fact{Period: 1, Time: times[0], Times: times, Scrapes: make([]scrape.Scrape, len(times))}
	head, _ := (*Head)(nil).With(new(Dictionary), &run)
	var file bytes.Buffer
	var b *band
	w, c, k := NewWriter(&file, model.Day, nil, nil), new(cursor), new(clock)
	err := w.AddCohort([]Stored{{Head: head}})
	if err == nil {
		b, _, err = Open(bytes.NewReader(file.Bytes()), w.Annex(), asItIs).find(0)
	}
	if err == nil {
		err = c.open(b, false)
	}
	if err == nil {
		err = k.open(c, 0)
	}
	if err != nil {
		t.Fatalf("%v: %v", times, err)
	}
	return k
}
