package bench

import (
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

func TestAMinuteOfQuestionsIsNewAndTrueToItsClasses(t *testing.T) {
	for mix, want := range map[Mix]struct{ levels, peaks int }{OverMix: {}, LevelMix: {12000, 2400}} {
		thens := drawAMinute(t, mix)
		peaks := thens["max"] + thens["min"] + thens["p95"]
		if thens["avg"]+peaks != want.levels || peaks < want.peaks*9/10 || peaks > want.peaks*12/10 {
			t.Errorf("the %s mix has these thens: %v", mix, thens)
		}
	}
}

// drawAMinute checks a minute of questions, and counts them by their then.
func drawAMinute(t *testing.T, mix Mix) map[string]int {
	t.Helper()
	const now = 1798761600000 + 14*sim.Hour + 12345
	streams := sim.AllStreams(now/sim.Day*sim.Day - sim.Week)
	streams[0].Start -= 83 * sim.Day
	f, err := sim.New(sim.Config{Machines: 2000, Sites: 300, Streams: streams})
	if err != nil {
		t.Fatal(err)
	}
	g := newQuestioner(f, mix, 1)
	thens := map[string]int{}
	counts, seen, endNow := map[Class]int{}, map[string]bool{}, 0
	for i := range int64(12000) {
		class := g.nextClass()
		q := g.question(class, now+5*i)
		counts[class]++
		thens[q.Then]++
		seen[q.Values().Encode()] = true
		if q.To == now+5*i {
			endNow++
			if class != WeekOffset && q.Step != 0 && int64(q.Step)%sim.Period == 0 {
				t.Fatalf("%s %+v ends now with a round step", class, q)
			}
		}
		length := q.To - q.From
		weekly := length == sim.Week && q.Step == client.Hour && q.Match == ""
		fits := map[Class]bool{
			Light: length <= sim.Day, SiteWeek: length == sim.Week, Labels: q.Match != "",
			WeekHourly: weekly && q.From%sim.Hour == 0, WeekOffset: weekly, Everything: length >= 89*sim.Day && q.Match == "",
		}
		if groups, err := f.Select(q); err != nil || len(groups) == 0 || !fits[class] || q.To > now+5*i {
			t.Fatalf("%s %+v has %d groups: %v", class, q, len(groups), err)
		}
	}
	for _, c := range classes {
		if counts[c.class] != 120*c.share {
			t.Errorf("%d of class %s, want %d", counts[c.class], c.class, 120*c.share)
		}
	}
	if len(seen) != 12000 || g.repeats != 0 || endNow < 5700 || endNow > 6600 {
		t.Errorf("%d distinct, %d repeats, %d ending now", len(seen), g.repeats, endNow)
	}
	return thens
}
