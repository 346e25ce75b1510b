package points

import (
	"hash/fnv"
	"io"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/catalog"
)

// Widths remembers how many series a target has had for recent selectors. The inventory does not know that, and it ranges from none
// to thousands. A width only decides how work is shared among nodes and cores, so no answer depends on it. The zero Widths knows none.
type Widths struct{ slots [4096]atomic.Uint64 }

// Width is the entry of one selector in [Widths]. The zero Width is unknown, and learns nothing.
type Width struct {
	slot *atomic.Uint64
	// tag is the upper half of the slot while the slot is this selector's. The lower half has the width.
	tag uint64
}

// usualSeries is the width of a selector that has not been evaluated lately.
const usualSeries = 16

// Of returns the entry of a question's selector. Selectors share one if they differ only in the machines that they choose.
func (w *Widths) Of(q *Question) Width {
	hash := fnv.New64a()
	for _, matchers := range [...]catalog.Matchers{q.Metrics, q.Matchers} {
		for _, m := range matchers {
			if m.Name != catalog.SiteLabel && m.Name != catalog.MachineLabel && m.Name != catalog.InstanceLabel {
				_, _ = io.WriteString(hash, m.Name+m.Type.String()+m.Value+"\xff")
			}
		}
	}
	sum := hash.Sum64()
	return Width{&w.slots[sum%uint64(len(w.slots))], sum>>32 | 1}
}

// Known returns the width, if it has been learned.
func (w Width) Known() (series int, isKnown bool) {
	if w.slot == nil {
		return usualSeries, false
	}
	word := w.slot.Load()
	if word>>32 != w.tag {
		return usualSeries, false
	}
	return int(uint32(word)), true
}

// learn notes what some targets had together. A width rises at once and falls slowly, since heavy work that passes for light holds others up.
func (w Width) learn(series, targets int) {
	if w.slot == nil || targets == 0 {
		return
	}
	found := min((series+targets-1)/targets, 1<<20)
	before, isKnown := w.Known()
	if isKnown {
		found = max(found, (7*before+found)/8)
	}
	if !isKnown || found != before {
		w.slot.Store(w.tag<<32 | uint64(found))
	}
}
