package e2e

import (
	"net/url"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/model"
)

func TestOneWrongClockDoesNotMoveNow(t *testing.T) {
	c := startSkewed(t)
	c.setClocks(-model.Hour)
	archive := c.Client(0)
	waittest.Eventually(t, "the other clocks are followed", func() bool {
		var report client.Availability
		asked := time.Now().UnixMilli()
		err := archive.Call(t.Context(), "GET", "/v1/availability",
			url.Values{"metric": {"jobs"}, "from": {"now-1d"}, "to": {"now"}}, nil, &report)
		return err == nil && report.To > asked-model.Hour/2
	})
	present, err := archive.Evaluate(t.Context(), client.Expression{Expr: "jobs"})
	if must(t, err); present.Times[0] < time.Now().UnixMilli()-model.Hour/2 {
		t.Errorf("the present is %v", time.UnixMilli(present.Times[0]))
	}
}
