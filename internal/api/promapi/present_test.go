package promapi_test

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/wire"
)

// The machine reads the number of each minute, and it is minute 9, which has not settled.
func TestStartAndEndAreTheInstantThatIsAnswered(t *testing.T) {
	t.Parallel()
	now := time.UnixMilli(*minuteAt(9) + 10_000)
	cluster := nodetest.Start(t, 3, func(cfg *node.Config) {
		behind := time.Since(now)
		cfg.Now = func() time.Time { return time.Now().Add(-behind) }
	})
	a := &archive{native: cluster.Client()}
	a.declare(t, wire.Machine{Name: "m", Site: "ayr", Start: minuteAt(0), Streams: everyMinute("jobs")})
	a.send(t, "m", "jobs", 0, wire.Minute, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
	for _, edge := range []string{"start", "end"} {
		answer, err := a.native.Evaluate(t.Context(), wire.Expression{Expr: "jobs - jobs @ " + edge + "()"})
		if err != nil || len(answer.Series) != 1 || answer.Series[0].Value[0] != 0 {
			t.Errorf("%s: got %+v, %v", edge, answer, err)
		}
	}
}
