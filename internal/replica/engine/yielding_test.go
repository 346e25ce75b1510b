package engine

import "testing"

func TestMergesWaitForQuestionsButNotForEver(t *testing.T) {
	const round = 100
	for name, test := range map[string]struct{ starved, merged int }{
		"until they have cores": {round, 2 * round},
		"or for some rounds":    {10 * round, starvedRounds*round + 10},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			e, ticks := c.engines["n01"], 0
			e.cfg.HousekeepEvery, e.cfg.Starved = round, func() bool { ticks++; return ticks <= test.starved }
			c.pass(2 * tick)
			c.holdOnTwo(t, 1, true)
			c.holdOnTwo(t, 2, true)
			e.housekeeping.kick()
			for _, want := range []struct{ at, files int }{{test.merged - round/2, 2}, {test.merged, 1}} {
				for ticks < want.at {
					c.pass(tick)
				}
				if files, _ := e.Store(3).Usage(); files != want.files {
					t.Errorf("%d files after %d ticks, want %d", files, ticks, want.files)
				}
			}
		})
	}
}
