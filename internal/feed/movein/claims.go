package movein

import (
	"cmp"
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// A relay may have a source's newest time in its spool, numbered already. If the copy got there first, those facts would
// conflict, and what its marks say would be lost. So a copy writes past a source's last fact only if a copy has written that too.
// It knows this from the source's given_up, which it sets to the end of its range before it writes. That also tells a relay
// that the time was copied, so that its own readings of it retract nothing.

// yield takes out of a source's tails what a producer may still send, and returns that time.
func (w *window) yield(ctx context.Context, h *home, held *client.SourceReadings) (theirs []model.Span, err error) {
	theirs = []model.Span{h.waits}
	wentOn, err := w.wentOn(ctx, h, held)
	if err != nil {
		return nil, err
	}
	var tails []client.Tail
	for _, tail := range held.Tails {
		switch claimed := *cmp.Or(h.GivenUp, new(int64)); {
		case tail.Retracted():
			continue
		case !h.isLast(tail) || wentOn:
		case !h.hasClaimed(tail) && h.addedTo == nil:
			tail.To = max(tail.From, h.fedFrom)
			theirs = append(theirs, model.Span{From: tail.To, To: h.span.To})
		case claimed < min(w.Options.To, h.span.To):
			h.GivenUp = &w.Options.To
			err = w.amend(ctx, h, client.Stream{GivenUp: h.GivenUp})
		}
		tails = append(tails, tail)
	}
	held.Tails = withoutTime(tails, h.waits)
	return theirs, err
}

// isLast tells whether a producer may go on in a tail.
func (h *home) isLast(tail client.Tail) bool { return tailSpan(tail).To >= h.span.To && h.End == nil }

// hasClaimed tells whether the fact before a tail is a copy's.
func (h *home) hasClaimed(tail client.Tail) bool {
	return tail.From <= model.Ceil(*cmp.Or(h.GivenUp, new(int64)), int64(h.Period))
}

func tailSpan(t client.Tail) model.Span {
	return model.Span{From: t.From, To: cmp.Or(t.To, model.Forever)}
}

// withoutTime returns what lies outside a span of some tails.
func withoutTime(all []client.Tail, span model.Span) (tails []client.Tail) {
	for _, tail := range all {
		if cut := span.Intersect(tailSpan(tail)); !cut.Empty() {
			tails, tail = append(tails, client.Tail{From: tail.From, To: cut.From, Epoch: tail.Epoch, Seq: tail.Seq}), client.Tail{From: cut.To, To: tail.To}
		}
		tails = append(tails, tail)
	}
	return tails
}

// wentOn tells whether a source's term ends in a tail, and the next begins with readings.
func (w *window) wentOn(ctx context.Context, h *home, held *client.SourceReadings) (bool, error) {
	if h.span.To >= w.Options.To || !slices.ContainsFunc(held.Tails, func(t client.Tail) bool { return t.To == h.span.To }) {
		return false, nil
	}
	next, err := w.archive.Readings(ctx, client.Selection{Metric: h.name, Match: client.MatchMachines(h.machine), From: h.span.To, To: h.span.To + excess*w.margin})
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(next.Sources, func(s client.SourceReadings) bool { return len(s.Runs) > 0 }), nil
}

// claimHoles moves given_up into each hole between a relay's facts that the window is about to fill. The relay's backlog may yet come.
func (w *window) claimHoles(ctx context.Context) error {
	for _, run := range w.facts.Runs {
		for h, held := range w.held {
			at := slices.IndexFunc(held.Tails, func(t client.Tail) bool { return t.From <= run.Times[0] && run.Times[0] < t.To })
			if h.machine != run.Machine || h.name != run.Metric || at < 0 || held.Tails[at].To <= h.fedFrom {
				continue
			}
			// A slot short, or the relay's last fact could pass for a copy's.
			until := min(held.Tails[at].To-int64(h.Period), w.Options.To)
			if until <= *cmp.Or(h.GivenUp, new(int64)) {
				continue
			}
			if err := w.amend(ctx, h, client.Stream{GivenUp: &until}); err != nil {
				return err
			}
			h.GivenUp = &until
		}
	}
	return nil
}
