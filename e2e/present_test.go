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

func TestClocksThatAreSetBackCutNoRangeShort(t *testing.T) {
	c := startSkewed(t)
	archive := c.Client(0)
	c.setClocks(-model.Hour, -model.Hour, -model.Hour)
	waittest.Eventually(t, "the time is in doubt", func() bool {
		present, err := archive.Evaluate(t.Context(), client.Expression{Expr: "jobs"})
		return err == nil && present.Times[0] < time.Now().UnixMilli()-model.Hour/2
	})
	from := model.Floor(time.Now().UnixMilli(), 60_000) - model.Hour - 600_000
	result, err := archive.Evaluate(t.Context(), client.Expression{Expr: "sum(jobs)", From: from, To: from + 1_800_000, Step: client.Minute})
	if must(t, err); len(result.Times) != 31 {
		t.Errorf("got %d steps of 31", len(result.Times))
	}
}
