package keeper

import (
	"fmt"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestAWriteTokenCannotAskForEndlessWork(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		n, agent := withAnAgent(t)
		const terms, streams = 100, 1024
		entries := func(count int, each wire.Stream) (d wire.Declaration) {
			all := map[string]wire.Stream{}
			for i := range streams {
				all[fmt.Sprint("m", i)] = each
			}
			for term := 1; term <= count; term++ {
				d.Machines = append(d.Machines, wire.Machine{Name: "a", Site: "ayr", Term: term, Streams: all})
			}
			return d
		}
		d := entries(1, wire.Stream{Period: wire.Second})
		for term := 2; term <= terms; term++ {
			d.Machines = append(d.Machines, wire.Machine{Name: "a", Term: term, Since: new(n.now() + int64(480_000+1000*term))})
		}
		if _, err := n.Declare(agent, d); err != nil {
			t.Fatal(err)
		}
		waiting := wire.Stream{Waiting: new(n.now() - model.Hour)}
		if _, err := n.Declare(agent, entries(20, waiting)); !wire.HasCode(err, wire.CodeTooLarge) {
			t.Errorf("many entries that each go through all terms: %v", err)
		}
		if _, err := n.Declare(agent, entries(1, waiting)); err != nil {
			t.Errorf("one of them: %v", err)
		}
	})
}
