package contour

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
)

// wander returns a day of levels that drift, stand still, drop to 0 and leap.
func wander(rng *rand.Rand, s Shape) []int64 {
	levels := make([]int64, dayHours*int(s))
	var level, reach, drift int64
	for i := range levels {
		if i == 0 || rng.IntN(3*int(s)) == 0 {
			reach = int64(1)<<rng.IntN(1+rng.IntN(53)) - 1
			drift, level = reach*rng.Int64N(3)/2, level*rng.Int64N(2)
		}
		level += rng.Int64N(reach+1) - drift
		if rng.IntN(100) == 0 && reach > 0 {
			level = rng.Int64N(2*Most) - Most>>rng.IntN(2)
		}
		level = min(max(level, 1-Most), Most-1)
		levels[i] = level
	}
	return levels
}

func write(w *Writer, s Shape, levels ...[]int64) Day {
	w.Begin(len(levels))
	for _, own := range levels {
		for hour := range dayHours {
			w.Add(own[hour*int(s):][:s])
		}
	}
	return w.Finish()
}

func TestADayGivesBackEverySumOfLevelsAndItsArea(t *testing.T) {
	var w Writer
	rng := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		s := []Shape{1, 2, 12, 60, 120, 720}[rng.IntN(6)]
		levels := make([][]int64, 1+rng.IntN(5))
		for i := range levels {
			levels[i] = wander(rng, s)
		}
		d, set, factor := write(&w, s, levels...), rng.Uint64N(1<<len(levels)), rng.Int64N(21)-10
		var area int64
		for hour := range dayHours {
			want, slots := make([]int64, s), 1+rng.IntN(int(s))
			for i, own := range levels {
				for slot, level := range own[hour*int(s):][:int(s)*int(set>>i&1)] {
					want[slot], area = want[slot]+level*factor, area+level
				}
			}
			sum := Sum{Shape: s, Wanted: []Hour{{Hour: rng.IntN(dayHours), Slots: 1}, {Hour: hour, Slots: slots}}}
			sum.Begin()
			sum.Add(&d, set, factor)
			sum.Finish()
			got := sum.Levels(1)
			if !slices.Equal(got[:slots], want[:slots]) || d.Before(set, 0, hour+1) != area || d.Before(0, set, hour+1) != -area {
				t.Fatalf("hour %d has %v and ends with the area %d, and not %v and %d", hour, got[:slots], d.Before(set, 0, hour+1), want[:slots], area)
			}
			if vector.SumsChanges() {
				checkNarrow(t, &sum, &d, set, factor, 1+rng.IntN(100))
			}
		}
		w.Begin(len(levels))
		for _, own := range levels {
			hour := rng.IntN(dayHours)
			copy(own[hour*int(s):][:s], wander(rng, s))
			w.Copy(&d, hour)
			w.Add(own[hour*int(s):][:s])
			w.Copy(&d, dayHours-1-hour)
		}
		if !reflect.DeepEqual(w.Finish(), write(&w, s, levels...)) {
			t.Fatal("a copy with a new hour has other bytes")
		}
	}
}

// checkNarrow adds the levels of a finished sum some times in 32 bits.
func checkNarrow(t *testing.T, wide *Sum, d *Day, set uint64, factor int64, times int) {
	var sum NarrowSum
	sum.Begin(wide.Shape, wide.Wanted)
	for range times {
		sum.Add(d, set, factor)
	}
	sum.Finish()
	for i, own := range wide.Wanted {
		got := make([]int32, own.Slots)
		sum.AddTo(got, i)
		if !slices.EqualFunc(got, wide.Levels(i)[:own.Slots], func(n int32, level int64) bool { return n == int32(level*int64(times)) }) {
			t.Fatalf("%d times %v gave %v", times, wide.Levels(i)[:own.Slots], got)
		}
	}
}

func TestSmallStepsTakeFewBits(t *testing.T) {
	const s = 120
	rng, levels := rand.New(rand.NewPCG(5, 6)), make([]int64, dayHours*s)
	level := int64(1000)
	for i := range levels {
		level += rng.Int64N(15) - 7
		levels[i] = level - int64(i/50%2*300)
	}
	d := write(new(Writer), s, levels)
	bits := 8 * float64(len(d.Table)+len(d.Hours)) / float64(len(levels))
	if bits > 5.2 {
		t.Errorf("a slot takes %.2f bits", bits)
	}
}
