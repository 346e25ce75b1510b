package peer

import (
	"context"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestLargeAnswersForANodeThatTakesNoneDoNotPileUp(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		a, _ := nw.pair(t)
		a.HandleLent("scan", func(context.Context, string, []byte) ([]byte, error) { return nil, nil })
		c, large := newConn(t.Context(), a, "b"), make([]byte, 16<<20) // nothing writes its queue
		for id := range uint64(40) {
			c.reply(frame{id: id, method: "scan"}, large, nil)
		}
		if c.queued > maxQueued+2*len(large) || len(c.large)+len(c.whole) != 40 {
			t.Fatalf("%d replies of %d MiB wait", len(c.large)+len(c.whole), c.queued>>20)
		}
		if refusal := c.whole[0]; refusal.kind != kindFailure || !wire.HasCode(DecodeFailure(refusal.payload), wire.CodeOverloaded) {
			t.Errorf("a call that got no room was told %q", refusal.payload)
		}
		c.reply(frame{id: 40, method: "scan"}, large[:100], nil)
		if c.whole[len(c.whole)-1].kind != kindReply {
			t.Error("a small answer was refused too")
		}
	})
}
