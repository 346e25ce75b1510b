package query

import (
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/render"
)

// Result is an answer that is ready to be written.
type Result struct {
	*render.Text
	held *memory.Reservation
}

// Close gives the answer's memory back to other queries.
func (r *Result) Close() {
	r.Text.Close()
	r.held.Release()
}
