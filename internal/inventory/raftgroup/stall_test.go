package raftgroup

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

func TestAVoterThatCannotSaveATermHangs(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		reign := c.lead()
		c.commit(reign, "before")
		c.awaitMetrics("before")
		var hung *Group
		for _, g := range c.groups {
			if g != reign.group {
				hung = g
			}
		}
		hung.stores.log.writing.Lock()
		defer hung.stores.log.writing.Unlock()
		c.stop(reign.group.name) // the election comes before any entry
		c.await("the voter is found to hang", func() bool { return hung.Hangs(0) })
	})
}
