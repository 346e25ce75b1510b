package expr

import (
	"context"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/query"
)

// EvaluateEnded is [Engine.Evaluate] for callers that say whether a result is exact. No result is exact while its last
// instant lies after the cluster's time, since machines may still begin before that instant.
func (g *Engine) EvaluateEnded(ctx context.Context, r Request) (*Result, error) {
	for hasWaited := false; ; hasWaited = true {
		reached := g.Now()
		result, err := g.Evaluate(ctx, r)
		if err != nil || !result.Exact() || result.At.Count == 0 {
			return result, err
		}
		last := time.UnixMilli(result.At.At(result.At.Count - 1))
		if !last.After(reached) {
			return result, nil
		}
		if left := last.Sub(g.Now()); hasWaited || left > query.EndPatience || sleep.For(ctx, left) != nil {
			query.NoteEnd(ctx, last.UnixMilli()) // the ranges that it reads may all end earlier
			result.ruled = true
			result.Warn("%s", query.UnendedWarning(reached.UnixMilli()))
			return result, nil
		}
	}
}
