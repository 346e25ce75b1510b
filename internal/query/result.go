package query

import (
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/render"
)

// Result is an answer that is ready to be written.
type Result struct {
	*render.Answer
	held *memory.Reservation
	// decoded is the memory that the answer takes as a wire.Answer, without its reports.
	decoded int64
}

// Close gives the answer's memory back to other queries.
func (r *Result) Close() { r.held.Release() }
