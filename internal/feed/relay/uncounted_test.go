package relay

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

func newPastSite(t *testing.T, flags func(*Config)) *site {
	s := &site{t: t, cluster: nodetest.Start(t, 3), dir: t.TempDir(), flags: flags}
	s.origin, s.spool.Unnamed = model.Floor(time.Now().UnixMilli(), interval)-4*interval, "unnamed"
	s.start()
	return s
}

func TestOpenTheUnnamedMachineCountsAsOne(t *testing.T) {
	t.Parallel()
	s := newPastSite(t, func(cfg *Config) { cfg.MachineLabel = "host" })
	nameless := post(s.series(0, "555", label("a", "1")), s.series(0, "555", label("a", "2")), s.series(0, "555", label("a", "3")))
	expectReply(t, s.handler, nameless, http.StatusBadRequest, "must name the machine")
	s.awaitDeclaration("unnamed")
	a, err := s.cluster.Client().Query(t.Context(), client.Query{Metric: "load", Across: "count", From: s.origin + interval, To: s.origin + 2*interval})
	if err == nil && a.Series[0].Upper[0] < 3 {
		err = fmt.Errorf("3 series count as at most %v", a.Series[0].Upper[0])
	}
	knowntest.Open(t, "count as at most 1", err)
}
