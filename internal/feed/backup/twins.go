package backup

import (
	"cmp"
	"context"
	"strings"
)

// An index names many objects, which nobody can use without it. So each index is stored twice, and so is each root. One
// damaged object then costs at most its own readings.

const twinSuffix = ".twin"

// twin returns the second copy of an index.
func (r ref) twin() ref {
	r.Name += twinSuffix
	return r
}

// rootTwinName is among the indexes, so that only the root itself makes a night exist.
func rootTwinName(night string) string { return indexFolder + "/" + night + "-0" + twinSuffix }

// withoutTwinSuffix returns the name of the object whose copy this may be.
func withoutTwinSuffix(name string) string { return strings.TrimSuffix(name, twinSuffix) }

// getIndex returns an index from either copy, still packed. If both are lost, it returns the damage of the first.
func (s Shelf) getIndex(ctx context.Context, r ref) ([]byte, error) {
	packed, err := s.get(ctx, r)
	if !isDamage(err) {
		return packed, err
	}
	packed, twinErr := s.get(ctx, r.twin())
	if isDamage(twinErr) {
		return nil, err
	}
	return packed, twinErr
}

// mendIndex reads both copies of an index, and writes a lost one again. If it cannot, it returns the [Damage], so that the
// night does not take the index over.
func (w *nightWriter) mendIndex(ctx context.Context, r ref) ([]byte, error) {
	packed, err := w.shelf.get(ctx, r)
	second, twinErr := w.shelf.get(ctx, r.twin())
	lost := r
	switch {
	case unlessDamage(err) != nil || unlessDamage(twinErr) != nil:
		return nil, cmp.Or(unlessDamage(err), twinErr)
	case (err == nil) == (twinErr == nil):
		return packed, err
	case err == nil:
		lost = r.twin()
	default:
		packed = second
	}
	if w.shelf.Put(ctx, lost.Name, packed) != nil {
		return nil, cmp.Or(err, twinErr)
	}
	if lost == r || w.base.Twins {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.night.Mended = append(w.night.Mended, lost.Name)
	}
	return packed, nil
}

// mendJSON is [getJSON] for an index that a night takes over.
func mendJSON[T any](ctx context.Context, w *nightWriter, r ref) (*T, error) {
	packed, err := w.mendIndex(ctx, r)
	if err != nil {
		return nil, err
	}
	v := new(T)
	return v, unpackJSON(packed, v)
}
