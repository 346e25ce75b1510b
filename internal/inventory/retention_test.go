package inventory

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
