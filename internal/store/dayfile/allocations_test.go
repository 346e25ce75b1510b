//go:build !race

package dayfile

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/lab/sim"
)

// The race detector makes appends allocate, and empties pools.
func TestReadingAllocatesNothing(t *testing.T) {
	cohorts, _ := simulated(t, 150, wholeDay, sim.RunningJobs, sim.DiskFree, sim.Utilisation)
	must(t, eachGroup(written(t, someDay, cohorts...), someDay, func(g *Group) error {
		for name, use := range uses() {
			again := func() {
				g.Open(g.file, g.entry)
				must(t, use(g))
			}
			if testing.AllocsPerRun(20, again) > 0 {
				t.Errorf("%s of metric %d allocates", name, g.entry.Metric)
			}
		}
		return nil
	}))
}
