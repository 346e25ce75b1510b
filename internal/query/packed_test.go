package query

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/model/exact/exacttest"
	"github.com/lacuna-archive/lacuna/wire"
)

// The account has room for the answer, and none for its cells while they are not packed.
func TestVeryManyCellsWaitPacked(t *testing.T) {
	const groups, buckets, checked = 7, 42_000, 9000
	c, rng := newCluster(t, 3), rand.New(rand.NewPCG(1, 2))
	for i := range 4 * groups {
		m := held(fmt.Sprint("m", i), fmt.Sprint("site", i/groups), minute, 1, 0, 64)
		m.Labels = map[string]string{"kind": fmt.Sprint(i % groups)}
		c.declare(m)
		run := c.run(m.Name, 1, int64(700-i), 0)
		run.Values = exacttest.Kinds[i%3].Some(rng, run.Len())
		c.save(run)
	}
	for _, n := range c.nodes {
		n.Account = memory.NewAccount(68 << 20)
	}
	for _, q := range []wire.Query{{Over: "avg"}, {Over: "last", Across: "max"}, {Then: "avg"}} {
		q.Metric, q.From, q.To, q.Step, q.By = "load", start, start+buckets*1000, wire.Second, []string{"kind"}
		all := c.figuresAt(rng, Request{Query: q})
		q.From = q.To - checked*1000
		for i, want := range c.figuresAt(rng, Request{Query: q}) {
			got, from := all[i], buckets-checked
			if fmt.Sprint(got.Observed[from:], got.Lower[from:], got.Upper[from:]) != fmt.Sprint(want.Observed, want.Lower, want.Upper) ||
				!slices.Equal(got.Missing[from:], want.Missing) || !slices.Equal(got.Stored[from:], want.Stored) {
				t.Errorf("%+v: the cells of %v differ from those of a shorter range", q, want.Labels)
			}
		}
	}
}
