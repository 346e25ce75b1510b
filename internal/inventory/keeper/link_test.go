package keeper

import (
	"context"
	"errors"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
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
