package inventory_test

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
)

func TestTheHorizonOfOneNameHasTheGuardsOfTheClusters(t *testing.T) {
	const today, ahead = 20_000 * model.Day, 20_030 * model.Day
	s := inventory.Empty()
	apply := func(c *inventory.Change) {
		if c != nil {
			s = s.Apply(c)
		}
	}
	apply(inventory.Found("id", []placement.Node{{Name: "n1"}, {Name: "n2"}, {Name: "n3"}}, placement.NoHorizon))
	c := s.Next()
	c.Metrics = []string{"load"}
	apply(c)
	c, err := s.SetRetentionOf("load", 2*model.Day, true, nil)
	if err != nil {
		t.Fatal(err)
	}
	apply(c)
	expect := func(after string, want int64) {
		t.Helper()
		if got := s.HorizonOf(1); got != want {
			t.Errorf("after %s, the horizon is day %d, want %d", after, got/model.Day, want/model.Day)
		}
	}
	apply(s.With(s.ExpireAt([]int64{today, today, ahead})))
	expect("one clock has jumped", today-3*model.Day)
	apply(s.With(s.ExpireAt([]int64{today, ahead, ahead})))
	apply(s.With(s.ExpireAt([]int64{today, today, today})))
	expect("most have, and come back", ahead-3*model.Day)
	others := s.Horizon
	apply(s.With(s.RecallHorizon(today + model.Hour)))
	if expect("a recall", today); s.Horizon != others {
		t.Error("the recall has moved the cluster's horizon, which was in the past")
	}
}
