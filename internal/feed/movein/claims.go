package movein

import (
	"cmp"
	"context"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// A relay may have a source's newest time in its spool, numbered already. If the copy got there first, those facts would
// conflict, and the relay would retract slots. So a copy writes past a source's last fact only if a copy has written that too.
// It knows this from the source's given_up, which it sets to the end of its range before it writes.

// yield takes out of a source's tails what a producer may still send, and returns that time.
func (w *window) yield(ctx context.Context, machine string, h *home, held *client.SourceReadings) (theirs []model.Span, err error) {
	theirs = []model.Span{h.waits}
	var tails []client.Tail
	for _, tail := range held.Tails {
		switch claimed := *cmp.Or(h.GivenUp, new(int64)); {
		case tail.Retracted():
			continue
		case cmp.Or(tail.To, model.Forever) < h.span.To || h.End != nil:
		case tail.From > model.Ceil(claimed, int64(h.Period)):
			tail.To = max(tail.From, h.fedFrom)
			theirs = append(theirs, model.Span{From: tail.To, To: h.span.To})
		case claimed < min(w.Options.To, h.span.To):
			h.GivenUp = &w.Options.To
			err = w.amend(ctx, machine, h, client.Stream{GivenUp: h.GivenUp})
		}
		if waits := h.waits.Intersect(model.Span{From: tail.From, To: cmp.Or(tail.To, model.Forever)}); !waits.Empty() {
			tails, tail = append(tails, client.Tail{From: tail.From, To: waits.From, Epoch: tail.Epoch, Seq: tail.Seq}), client.Tail{From: waits.To, To: tail.To}
		}
		tails = append(tails, tail)
	}
	held.Tails = tails
	return theirs, err
}
