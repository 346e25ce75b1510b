package query

import (
	"fmt"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestPeaksOfMachinesWithTermsHoldOneMachinesLevelAtATime(t *testing.T) {
	const machines, slots = 40, 6 * model.Hour / second
	c := newCluster(t, 3)
	for i := range machines {
		name := fmt.Sprintf("n%02d", i)
		c.declare(held(name, "ayr", second, 1, 0, 64))
		c.save(c.run(name, 1, slots, float64(i)))
		c.declare(wire.Machine{Name: name, Term: 2, Since: new(start + slots*second), Labels: map[string]string{"gpu": "l4"}})
	}
	for _, n := range c.nodes {
		n.Account = memory.NewAccount(12 << 20)
	}
	r := hours(6)
	r.Over, r.Then, r.Across, r.By = "", "max", "max", []string{"machine"}
	answer, err := c.nodes[0].Answer(t.Context(), r)
	must(t, err)
	for i := range machines {
		if got := answer.Series[i].Observed[5]; got != float64(i) || !answer.Complete {
			t.Errorf("machine %d has the peak %v, complete: %v", i, got, answer.Complete)
		}
	}
}
