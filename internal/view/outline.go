package view

import "github.com/lacuna-archive/lacuna/model"

// Outline returns the holes of source i that end in the reader's span or later, as they are stored. It also returns the
// digest of the earlier ones that end after some time.
func (r *Reader) Outline(i int, from int64) (digest uint64, holes []model.Hole, _ error) {
	t, listed := r.Timeline(i), r.Span().From
	digest, err := r.store.Digest(i, from, min(listed, t.Tail().From)) // the store has any that lie beyond the source's life too
	return digest, t.Stretch(nil, listed, model.Forever), err
}
