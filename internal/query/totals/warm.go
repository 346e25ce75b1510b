package totals

import (
	"context"
	"errors"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// Deriving a day takes as long as reading it for a few questions. So a question derives only a day or two, such as the one
// that has just begun. If it lacks more, it reads the sources and leaves a wish, which the keeper's owner has filled.

// mostInQuestion is the most records of a sheaf that a question derives.
const mostInQuestion = 2

// mostWishes is how many may wait. Later ones are dropped, and come again with later questions.
const mostWishes = 4096

// Wish is some records that are worth deriving.
type Wish struct {
	Sheaf
	Span model.Span
	// asked tells that a question has lacked them. Others get only memory that is to spare, and a day or two of deriving.
	asked bool
}

// Shard returns the shard of the sources.
func (w *Wish) Shard() int { return w.Roster.sources[0].Machine.Shard }

// Wishes gives what questions have lacked. Each wish must be passed to [Worker.Fill] or to [Wish.Drop].
func (k *Keeper) Wishes() <-chan Wish { return k.wishes }

// wish leaves a wish, unless the sheaf's book has one that waits.
func (k *Keeper) wish(s Sheaf, span model.Span) {
	if !s.Roster.book.wished.CompareAndSwap(false, true) {
		return
	}
	w := Wish{s, span, true}
	select {
	case k.wishes <- w:
	default:
		w.Drop()
	}
}

// Drop lets the wish's book have another.
func (w *Wish) Drop() {
	if w.asked {
		w.Roster.book.wished.Store(false)
	}
}

// HasSpareRoom tells whether there is memory for records that no question has asked for.
func (k *Keeper) HasSpareRoom() bool { return k.fits(k.Memory / 8) }

// Foresee returns a wish for the stored records of all the fit lanes of a roster, in the kept part of some days.
func (r *Roster) Foresee(days model.Span) (_ Wish, ok bool) {
	days.From = max(days.From, r.horizon+r.reach)
	return Wish{Sheaf: Sheaf{Roster: r, Lanes: r.fit}, Span: days}, count(r.fit) >= fewestLanes && !days.Empty()
}

// Fill derives the records of a wish, as far as they can be and have room.
func (w *Worker) Fill(ctx context.Context, shard view.Shard, wish *Wish, declared *inventory.Snapshot) error {
	defer wish.Drop()
	defer w.Close()
	b := wish.Roster.book
	if !b.keeper.fits(0) || !wish.asked && !b.keeper.HasSpareRoom() {
		return nil
	}
	b.used.Store(b.keeper.now())
	q := &Question{Grid: model.Grid{Span: wish.Span}, Inventory: declared, fills: wish.asked, loads: !wish.asked}
	w.state.whole = false
	err := b.read(ctx, &w.state, &w.maker, shard, &wish.Sheaf, q)
	latest := wish.Roster.latest()
	if errors.Is(err, errUnserved) && latest != wish.Roster && count(latest.fit) >= fewestLanes { // some lanes have been left out
		err = b.read(ctx, &w.state, &w.maker, shard, &Sheaf{Roster: latest, Lanes: latest.fit}, q)
	}
	if errors.Is(err, errUnserved) {
		return nil
	}
	b.missed.Store(false)
	return err
}
