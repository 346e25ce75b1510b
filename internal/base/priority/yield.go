package priority

import (
	"context"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

// Time is cut into rounds, and in the first quarter of each nothing yields. Rounds go by the wall clock,
// so that work which needs several nodes finds them all open at once.
const (
	Round     = 200 * time.Millisecond
	openFor   = Round / 4
	lookEvery = 5 * time.Millisecond
)

// NextRound returns when the round after that of t begins.
func NextRound(t time.Time) time.Time { return t.Add(Round - intoRound(t)) }

func intoRound(t time.Time) time.Duration { return time.Duration(t.UnixNano() % int64(Round)) }

// Yield is for work that can wait. It waits while work of a low priority is starved, but only until the next round.
// So each has a share of the cores, however much there is of the other. It tells whether it waited.
func Yield(ctx context.Context, starved func() bool) (waited bool) {
	began := time.Now()
	if intoRound(began) < openFor {
		return false
	}
	for end := NextRound(began); starved(); waited = true {
		if left := time.Until(end); left <= 0 || sleep.For(ctx, min(left, lookEvery)) != nil {
			return true
		}
	}
	return waited
}
