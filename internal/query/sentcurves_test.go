package query

import (
	"fmt"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Each node has some of the sites, so each sends curves for the asked one to add up. The second of two questions finds those of the first.
func TestCurvesThatAreSentAgainFollowEveryChange(t *testing.T) {
	const sites, days, period = 45, 4, 30 * minute
	const daySlots = model.Day / period
	w := newTwoWays(t, 1)
	var machines []wire.Machine
	for i := range 4 * sites {
		m := held(fmt.Sprint("m", i), fmt.Sprint("s", i/4), period, 1, 0, 999)
		m.Labels = map[string]string{"gpu": fmt.Sprint("g", i%2), "region": fmt.Sprint("r", i/4%2)}
		machines = append(machines, m)
	}
	w.declare(machines...)
	for i, m := range machines {
		for day := range int64(days) {
			w.save(w.run(m.Name, day*daySlots+2, (day+1)*daySlots, float64(int64(i)+day)))
		}
	}
	w.flushUnsealed()
	for _, n := range w.nodes {
		n.Now = func() time.Time { return time.UnixMilli(start + 30*model.Day) }
	}
	ask := func() {
		t.Helper()
		// Two of the four sites that are left out in turn share a node, which then sends two sums of as many slices.
		for _, match := range []string{"", `{region="r1"}`, `{gpu="g0"}`, `{gpu="g1"}`, `{site!="s6"}`, `{site!="s7"}`, `{site!="s8"}`, `{site!="s9"}`} {
			for _, then := range []string{pick(w.rng, "max", "min"), "p95"} {
				r := levelHours(days*24, then)
				r.From, r.To = r.From+pick(w.rng, 0, 7*minute), r.To-pick[int64](w.rng, 0, 5*model.Hour)
				r.Match, r.Step = match, pick(w.rng, 0, wire.Day, 5*wire.Hour)
				w.compare(r)
			}
		}
	}
	for _, change := range []func(){
		func() {},
		func() { w.save(w.run("m9", daySlots+1, daySlots+1, 500)) },
		func() { w.save(w.run("m70", 2*daySlots+1, 2*daySlots+1, 0.25)) },
		func() { w.flushUnsealed(); w.settle(); w.restart() },
		func() { w.declare(wire.Machine{Name: "m30", End: new(start + model.Day + model.Hour)}) },
		func() { w.retract("m100", start+model.Day, start+2*model.Day) },
		func() { // a source that no record can have is read beside them
			w.declare(held("odd", "s3", 7*minute, 1, 0, 999))
			w.save(w.run("odd", 1, 700, 40))
		},
	} {
		change()
		ask()
	}
	var found int64
	for _, n := range w.nodes {
		found += n.scanner.Sent.Found()
	}
	if found == 0 {
		t.Error("no curve was sent again")
	}
}
