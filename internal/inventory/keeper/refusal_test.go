package keeper

import (
	"fmt"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/wire"
)

// A producer that gets a conflict, and then does not find the machine at its site, takes another name.
func TestTheCauseOfAConflictIsThereToBeSeen(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		n := c.node(c.others(c.leader())[0])
		var all sync.WaitGroup
		for i := range 200 {
			all.Go(func() {
				d := declaration(fmt.Sprint("m", i/4))
				d.Machines[0].Labels = map[string]string{"by": fmt.Sprint(i)}
				if _, err := n.Declare(t.Context(), d); !wire.HasCode(err, wire.CodeConflict) {
					return
				}
				if s, err := n.Refresh(t.Context()); err != nil || s.Machine(d.Machines[0].Name) == nil {
					t.Errorf("%s conflicts with a machine that is not declared (%v)", d.Machines[0].Name, err)
				}
			})
		}
		all.Wait()
	})
}
