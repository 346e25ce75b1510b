package query

import (
	"context"
	"fmt"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/wire"
)

// A machine may begin at any time that the cluster's has yet to reach. So a range that ends after that time is never complete,
// even if no declared source has a hole there. That also holds where the range has really passed, and the nodes' clocks are slow.

// EndPatience is how long a question waits for the end of its range, if nothing else keeps it from being complete. That hides
// the ordinary differences between clocks.
const EndPatience = time.Second

// hasEnded tells whether a plan has all the sources that will ever begin by default in a range with some end.
func (e *Service) hasEnded(ctx context.Context, p *plan, to int64) bool {
	if to <= p.reached {
		return true
	}
	now, _ := e.Inventory.Present()
	if to-now > EndPatience.Milliseconds() || sleep.For(ctx, time.Duration(to-now)*time.Millisecond) != nil || e.refresh(ctx) != nil {
		return false
	}
	later, err := p.again()
	return err == nil && later.sources == p.sources && len(later.undeclared) == 0
}

// markUnended keeps an answer from being complete before its range has ended, and says why.
func (e *Service) markUnended(ctx context.Context, p *plan, a *wire.Answer) {
	if a.Complete && !e.hasEnded(ctx, p, a.To) {
		a.Complete = false
		a.Warnings = append(a.Warnings, UnendedWarning(p.reached))
	}
}

// UnendedWarning says why an answer without a hole is not final, given the cluster's time.
func UnendedWarning(reached int64) string {
	return fmt.Sprintf("no declared source has a hole, but the range ends after the cluster's time, %s, so machines may still "+
		"begin in it: ask again later, or end the range by then", time.UnixMilli(reached).UTC().Format(time.RFC3339))
}
