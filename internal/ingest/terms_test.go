package ingest

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// laggingInventory has missed a change, until it is refreshed.
type laggingInventory struct {
	Inventory
	old, fresh *inventory.Snapshot
}

const midnight = 1798761600000

func (l *laggingInventory) Current() *inventory.Snapshot { return l.old }

func (l *laggingInventory) Refresh(context.Context) (*inventory.Snapshot, error) { return l.fresh, nil }

func (l *laggingInventory) Present() (now, latest int64) {
	return midnight + model.Day, midnight + model.Day
}

func TestAFactGoesToTheTermOfItsTime(t *testing.T) {
	at := func(minutes int64) *int64 { return new(midnight + minutes*60_000) }
	declare := func(s *inventory.Snapshot, entries ...wire.Machine) *inventory.Snapshot {
		draft := s.Draft(0)
		if err := draft.Declare(&wire.Declaration{Backdate: true, Machines: entries}); err != nil {
			t.Fatal(err)
		}
		return s.Apply(s.With(draft.Change()))
	}
	nodes := []placement.Node{{Name: "n1"}, {Name: "n2"}, {Name: "n3"}}
	first := declare(
		inventory.Empty().Apply(inventory.Found("test", nodes, placement.NoHorizon)),
		wire.Machine{
			Name:    "a",
			Site:    "ayr",
			Start:   at(0),
			Streams: map[string]wire.Stream{"load": {Period: wire.Minute}},
		},
	)
	retired := declare(first, wire.Machine{Name: "a", Term: 2, Since: at(3), End: at(6)})
	returned := declare(retired, wire.Machine{
		Name: "a", Term: 3, Since: at(9), Streams: map[string]wire.Stream{"load": {Period: 30 * wire.Second}},
	})
	moved := declare(returned, wire.Machine{Name: "a", Term: 4, Since: at(20), Site: "troon"})
	run := func(seq, minute int64, step wire.Duration, n int) *wire.Write {
		return &wire.Write{Runs: []wire.Run{{
			Machine: "a", Metric: "load", Seq: seq, Time: *at(minute), Step: step, Values: make([]float64, n),
		}}}
	}
	mark := func(seq, minute int64) *wire.Write {
		return &wire.Write{Marks: []wire.Mark{{Machine: "a", Metric: "load", Seq: seq, Through: *at(minute)}}}
	}
	for name, c := range map[string]struct {
		old, fresh *inventory.Snapshot
		site       string
		write      *wire.Write
		want       string
	}{
		"a run over a seam":            {retired, retired, "ayr", run(2, 1, 0, 4), "1:2+2 2:4+2 saved 4"},
		"a run from a seam":            {retired, retired, "ayr", run(4, 3, 0, 1), "2:4+1 saved 1"},
		"a mark through a seam":        {retired, retired, "ayr", mark(3, 3), "1:3+0 saved 0"},
		"a mark past it":               {retired, retired, "ayr", mark(3, 4), "2:3+0 saved 0"},
		"a reading between terms":      {returned, returned, "ayr", run(8, 7, 0, 1), "saved 0 invalid"},
		"a run through that time":      {returned, returned, "ayr", run(1, 0, 0, 11), "1:1+3 3:10+2 saved 0 invalid"},
		"a node that missed a return":  {retired, returned, "ayr", run(7, 9, 0, 2), "3:7+2 saved 2"},
		"a node that missed a period":  {first, returned, "ayr", run(7, 9, 30*wire.Second, 2), "3:7+2 saved 2"},
		"a node that missed a move":    {returned, moved, "troon", run(1, 0, 0, 1), "1:1+1 saved 1"},
		"the site that a machine left": {moved, moved, "ayr", run(1, 0, 0, 1), "saved 0 forbidden"},
	} {
		s := &Service{inventory: &laggingInventory{old: c.old, fresh: c.fresh}}
		b, err := s.resolve(t.Context(), c.write, Request{MayWrite: func(site string) bool { return site == c.site }})
		if err != nil {
			t.Fatal(err)
		}
		var got []string
		for _, p := range b.writes {
			for _, f := range p.facts {
				got = append(
					got,
					fmt.Sprintf("%d:%d+%d", c.fresh.MachineByID(f.Source.Machine()).Term(), f.Seq, f.Len()),
				)
			}
		}
		result := b.result()
		got = append(got, fmt.Sprint("saved ", result.Saved))
		for _, refusal := range result.Refused {
			got = append(got, refusal.Code)
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %q, want %s", name, got, c.want)
		}
	}
}
