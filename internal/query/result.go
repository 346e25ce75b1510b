package query

import (
	"github.com/lacuna-archive/lacuna/internal/query/render"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
)

// Result is an answer that is ready to be written.
type Result struct {
	*render.Answer
	claim *sched.Claim
}

// Close gives the answer's memory back to other queries.
func (r *Result) Close() { r.claim.Release() }
