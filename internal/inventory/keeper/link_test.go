package keeper

import (
	"context"
	"errors"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/wire"
)

// Without pulls and pushes, only what a probe or its reply carries can cross.
func TestASmallChangeCrossesWithTheProbe(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 5, nil)
		c.declare(c.leader(), "a")
		for _, name := range c.running() {
			c.knows(name, "a")
		}
		for _, name := range c.running() {
			for _, method := range []string{methodPull, methodPush} {
				c.node(name).transport.Handle(method, func(context.Context, string, []byte) ([]byte, error) {
					return nil, errors.New("a second round trip")
				})
			}
		}
		c.declare(c.leader(), "b")
		for _, name := range c.running() {
			c.knows(name, "a", "b")
		}
	})
}

// Each barrier is a round trip to every member, and renews the node's lease.
func TestADeclarationPassesABarrierOnlyIfItsNodeDecidesIt(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		c.declare(c.leader(), "a")
		via := c.node(c.others(c.leader())[0])
		c.knows(via.cfg.Name, "a")
		rival := declaration("b")
		rival.Machines[0].Site = "bute"
		for _, step := range []struct {
			what             string
			declaration      wire.Declaration
			refused, barrier bool
		}{
			{"a new machine", declaration("b"), false, false},
			{"the same again", declaration("b"), false, true},
			{"a rival", rival, true, true},
		} {
			before := via.lease.began.Load()
			_, err := via.Declare(t.Context(), step.declaration)
			if passed := via.lease.began.Load() != before; (err != nil) != step.refused || passed != step.barrier {
				t.Errorf("%s: a barrier was passed: %t; the error is %v", step.what, passed, err)
			}
		}
		for _, name := range c.running() {
			c.knows(name, "a", "b")
		}
	})
}
