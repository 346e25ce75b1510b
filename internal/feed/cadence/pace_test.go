package cadence

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

// series makes readings from steps in seconds. Each is late by up to jitter milliseconds.
func series(steps []int64, jitter int64, random *rand.Rand) []int64 {
	times, due := []int64{19_000 * model.Day}, int64(19_000*model.Day)
	for _, step := range steps {
		due += 1000 * step
		times = append(times, due+random.Int64N(jitter+1))
	}
	return times
}

// unknown returns what the readings leave unknown, in slots of a second.
func unknown(times []int64) (spans []model.Span) {
	s := &Series{Times: times}
	var steps []int64
	for i := range len(times) - 1 {
		steps = append(steps, s.step(i))
	}
	for _, t := range times {
		s.History.Observe(t)
	}
	s.Usual = Usual(steps)
	for i := range steps {
		if pace, silent := s.Judge(i); silent {
			spans = append(spans, s.Unknown(i, pace, 1000))
		}
	}
	return spans
}

func repeat(n int, steps ...int64) []int64 { return slices.Repeat(steps, n) }

// Whole, each history has no hole. Without any one, two or five readings in a row, each of them
// lies in a hole.
func TestLossesAreFoundAtAnyPace(t *testing.T) {
	for name, c := range map[string]struct {
		steps  []int64
		jitter int64
	}{
		"punctual":         {repeat(60, 300), 0},
		"a little late":    {repeat(60, 300), 2000},
		"much jitter":      {repeat(60, 60), 15_000},
		"faster":           {slices.Concat(repeat(60, 300), repeat(40, 60)), 0},
		"mostly faster":    {slices.Concat(repeat(30, 300), repeat(90, 60)), 0},
		"slower":           {slices.Concat(repeat(60, 60), repeat(30, 300)), 0},
		"faster and late":  {slices.Concat(repeat(60, 300), repeat(40, 60)), 2000},
		"a little faster":  {slices.Concat(repeat(60, 300), repeat(40, 210)), 0},
		"a fast spell":     {slices.Concat(repeat(40, 300), repeat(20, 70), repeat(40, 300)), 0},
		"two collectors":   {repeat(30, 22, 78), 900},
		"two, close":       {repeat(30, 5, 55), 0},
		"two that drift":   {slices.Concat(repeat(20, 1, 299), repeat(20, 2, 298)), 0},
		"three collectors": {repeat(20, 13, 22, 65), 0},
		"three paces":      {slices.Concat(repeat(30, 3600), repeat(30, 420), repeat(70, 60)), 0},
	} {
		times := series(c.steps, c.jitter, rand.New(rand.NewPCG(1, 2)))
		if holes := unknown(times); holes != nil {
			t.Errorf("%s: nothing is lost, but there are %d holes, from %d s", name, len(holes), (holes[0].From-times[0])/1000)
		}
		for _, n := range []int{1, 2, 5} {
			for i := 1; i+n < len(times); i++ {
				holes := unknown(slices.Concat(times[:i], times[i+n:]))
				for _, lost := range times[i : i+n] {
					if !slices.ContainsFunc(holes, func(h model.Span) bool { return h.From <= lost && lost < h.To }) {
						t.Errorf("%s: without %d readings from number %d, the one at %d s is in no hole", name, n, i,
							(lost-times[0])/1000)
					}
				}
			}
		}
	}
}

func TestRegularLossesAreNoSecondCollector(t *testing.T) {
	for _, steps := range [][]int64{
		repeat(20, 60, 120), repeat(20, 30, 120), repeat(10, 30, 120, 90),
		slices.Concat(repeat(50, 30), repeat(20, 30, 210)),
	} {
		if holes := unknown(series(steps, 500, rand.New(rand.NewPCG(1, 2)))); len(holes) != 20 {
			t.Errorf("%v: got %d holes, want 20", steps, len(holes))
		}
	}
}

func TestASecondCollectorThatJoinsAtAQuarterIsNoLoss(t *testing.T) {
	times := series(slices.Concat(repeat(60, 300), repeat(20, 75, 225)), 0, rand.New(rand.NewPCG(1, 2)))
	if holes := unknown(times); holes != nil {
		t.Errorf("got the holes %v", holes)
	}
}

func TestReadingsAreDueAtTheMeanStepOfCollectorsThatTakeTurns(t *testing.T) {
	steps := slices.Concat(repeat(20, 4, 296), []int64{300}, repeat(20, 4, 296))
	s := &Series{Times: series(steps, 0, rand.New(rand.NewPCG(1, 2))), Usual: 300_000}
	if pace, silent := s.Judge(40); !silent || s.Due(40, pace) != 150_000 {
		t.Errorf("silent is %v, and readings are due every %d ms", silent, s.Due(40, pace))
	}
}

func TestRegularLossesAreNoSlowerPaceIfTheFasterComesBack(t *testing.T) {
	for _, c := range []struct{ fast, slow, step, holes int }{{50, 40, 120, 40}, {9, 300, 180, 300}, {50, 40, 300, 40}} {
		steps := slices.Concat(repeat(c.fast, 60), repeat(c.slow, int64(c.step)), repeat(c.fast, 60))
		if holes := unknown(series(steps, 500, rand.New(rand.NewPCG(1, 2)))); len(holes) != c.holes {
			t.Errorf("%+v: got %d holes", c, len(holes))
		}
	}
}

func TestAStatedIntervalMakesEveryLongerStepASilence(t *testing.T) {
	for _, steps := range [][]int64{repeat(12, 30, 120), repeat(8, 30, 200, 70), repeat(20, 90), repeat(12, 10, 50)} {
		s := &Series{Times: series(steps, 500, rand.New(rand.NewPCG(1, 2))), Usual: 30_000, Stated: true}
		for i, step := range steps {
			if _, silent := s.Judge(i); step > 45 && !silent {
				t.Errorf("step %d of %v is no silence", i, steps)
			}
		}
	}
}

func TestFollower(t *testing.T) {
	var f Follower
	for _, c := range []struct {
		steps []int64
		want  int64
	}{
		{repeat(2, 100), 300}, {repeat(1, 100), 100}, {repeat(7, 200), 100}, {repeat(1, 200), 200}, {repeat(8, 900), 300},
	} {
		for _, step := range c.steps {
			f.Observe(step, 300)
		}
		if got := f.Pace(300); got != c.want {
			t.Errorf("after %v the pace is %d, want %d", c.steps, got, c.want)
		}
	}
}

func TestSingleReadingsThatGetThroughAreNoPace(t *testing.T) {
	for _, flapping := range [][]int64{repeat(4, 2400, 10_200), repeat(2, 3600, 3000, 3300, 3900, 4200, 3120, 3480, 3660)} {
		for _, after := range []int{0, 100} {
			steps := slices.Concat(repeat(100, 60), flapping, repeat(after, 60))
			if holes := unknown(series(steps, 0, rand.New(rand.NewPCG(1, 2)))); len(holes) != len(flapping) {
				t.Errorf("%v: got %d holes", flapping, len(holes))
			}
		}
	}
}
