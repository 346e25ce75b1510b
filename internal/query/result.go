package query

import (
	"io"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/render"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
)

// Result is an answer that is ready to be written.
type Result struct {
	*render.Text
	held *memory.Reservation
	// sender is set for the long answer to a wide question, which gives way to other work.
	sender *sched.Scheduler
}

// WriteTo writes the answer; see [render.Text.WriteTo].
func (r *Result) WriteTo(w io.Writer) (written int64, err error) {
	if r.sender == nil {
		return r.Text.WriteTo(w)
	}
	err = r.sender.Send(func() (err error) {
		written, err = r.Text.WriteTo(w)
		return err
	})
	return written, err
}

// Close gives the answer's memory back to other queries.
func (r *Result) Close() {
	r.Text.Close()
	r.held.Release()
}
