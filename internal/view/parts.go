package view

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// A void cuts a source into parts, which are sources of their own in [catalog.Catalog.Counted]. All but the last read the
// facts of another id, within their own lives.

// unusedIDs is beyond all that machines get. The ids of those parts come after the declared ones, so adding it keeps their order.
const unusedIDs = 1 << 31

// borrower is such a part, by its index in the reader.
type borrower struct {
	source           int
	storedAs, unused model.SourceID
}

// borrow has source i read the facts of another id. If its life lies outside the span it needs none, and slows no neighbour.
func (r *Reader) borrow(i int, storedAs model.SourceID, life, span model.Span) {
	if storedAs == r.ids[i] {
		return
	}
	r.ids[i] += unusedIDs
	r.borrowers = append(r.borrowers, borrower{i, storedAs, r.ids[i]})
	if !life.Intersect(span).Empty() {
		r.ids[i] = storedAs
	}
}

// confineBorrowers comes before anything is read. If the ids still rise, as those of one slice's parts do, the parts are
// sources like any others, and stored figures serve them. Otherwise they are read one by one.
func (r *Reader) confineBorrowers(life func(i int) model.Span) {
	if len(r.borrowers) == 0 || rise(r.ids) {
		return
	}
	for _, b := range r.borrowers {
		if r.ids[b.source] == b.storedAs {
			r.store.Relist(b.source, b.unused)
			r.store.Narrow(b.source, life(b.source), model.Always)
			r.Sources[b.source].borrows = true
		}
	}
}

func rise(ids []model.SourceID) bool {
	for i := 1; i < len(ids); i++ {
		if ids[i] <= ids[i-1] {
			return false
		}
	}
	return true
}

// Extremes returns the least and the greatest stored value of source i, at any time: +Inf and -Inf if there is none.
func (r *Reader) Extremes(i int) (least, greatest float64) {
	if len(r.borrowers) == 0 || r.ids[i]&unusedIDs == 0 {
		return r.store.Extremes(i)
	}
	return r.borrowedExtremes(i)
}

func (r *Reader) borrowedExtremes(i int) (least, greatest float64) {
	least, greatest = math.Inf(1), math.Inf(-1)
	at, _ := slices.BinarySearchFunc(r.borrowers, i, func(b borrower, i int) int { return b.source - i })
	r.shard.Extremes([]model.SourceID{r.borrowers[at].storedAs}, func(_ int, lo, hi float64) { least, greatest = lo, hi })
	return least, greatest
}
