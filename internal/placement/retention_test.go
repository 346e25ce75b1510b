package placement

import (
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

func TestFlagsOnlyLengthenTheRetentionAndOnlyWhenNew(t *testing.T) {
	const none, forever, week = NoRetentionFlag, 0, 7 * model.Day
	for name, c := range map[string]struct{ recorded, before, flag, want int64 }{
		"no flag, at founding":        {0, none, none, defaultRetention},
		"a flag, at founding":         {0, week, week, week},
		"an older cluster, no flag":   {0, forever, none, KeepForever},
		"an older cluster, a shorter": {0, 2 * week, week, 2 * week},
		"the flag is dropped":         {KeepForever, forever, none, KeepForever},
		"a shorter flag":              {2 * week, 2 * week, week, 2 * week},
		"a longer flag":               {week, week, 2 * week, 2 * week},
		"a flag that was left behind": {week, forever, forever, week},
	} {
		cluster := &Cluster{Retention: c.recorded, Nodes: []Node{{Name: "a", Retention: c.before}, {Name: "b", Retention: none}}}
		if next := cluster.NoteRetentionFlags(map[string]int64{"a": c.flag}); next != nil {
			cluster = next
		}
		if cluster.Retention != c.want {
			t.Errorf("%s: got %d, want %d", name, cluster.Retention, c.want)
		}
	}
}

func TestAgreedHorizon(t *testing.T) {
	const now, week, year = 1798761607000, 7 * model.Day, 365 * model.Day
	right := model.Floor(now, model.Day) - week - model.Day
	for name, c := range map[string]struct {
		clocks    []int64
		retention int64 // of the last member; the others keep a week
		want      int64
	}{
		"all agree":                    {[]int64{now, now, now}, week, right},
		"one is ahead":                 {[]int64{now + year, now, now}, week, right},
		"one is ahead and one is down": {[]int64{now + year, now}, week, right},
		"one is behind":                {[]int64{now - year, now, now}, week, right},
		"one keeps less":               {[]int64{now, now, now}, 1, right},
		"a silent one keeps more":      {[]int64{now, now}, 2 * week, right - week},
		"one keeps everything":         {[]int64{now, now, now}, 0, NoHorizon},
		"one is alone":                 {[]int64{now}, week, NoHorizon},
	} {
		if got := (&Cluster{Nodes: []Node{{Retention: week}, {Retention: week}, {Retention: c.retention}}}).AgreedHorizon(c.clocks); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}
