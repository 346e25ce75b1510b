package keeper

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestUnawareSpansAreDeclaredWhileTheTimeIsInDoubt(t *testing.T) {
	t.Parallel()
	c, ahead := withClocks(t)
	n := c.node("n1")
	c.await("all features are on", func() bool { return n.Current().Features >= inventory.CheckedFeatures })
	c.declare("n1", "m")
	for i := range ahead {
		ahead[i].Store(int64(24 * time.Hour))
	}
	for _, name := range c.running() {
		c.await("the time is in doubt", func() bool { return c.node(name).doubt() != nil })
	}
	s := n.Current().Machine("m").Streams[0]
	spans := map[string][]wire.Span{n.Current().MetricName(s.Metric): {{From: s.Start, To: s.Start + s.Period}}}
	if err := n.Amend(t.Context(), []wire.Machine{{Name: "m", Unaware: spans}}); err != nil {
		t.Error(err)
	}
	if err := n.Amend(t.Context(), []wire.Machine{{Name: "m", Unaware: spans, Retracted: spans}}); !wire.HasCode(err, wire.CodeUnavailable) {
		t.Errorf("with a retraction: got %v", err)
	}
}
