package series

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Head is the scrapes of one target that are in no file yet, in the order in which they came. It never changes, and
// nil is empty. Only the newest may be added to.
type Head struct {
	rows   []row
	period int64
}

// row is a scrape, as its differences from an earlier one with the same list. Most series seldom change.
type row struct {
	time   int64
	layout *layout
	base   []float64
	// words has, for each 64 series, a mask of those that differ, and where in words their bits begin. Then come those
	// bits. It is nil if the base is its own.
	words []uint64
}

const rowBytes = 96 // with slack for a growing slice

// Len returns the number of its scrapes.
func (h *Head) Len() int { return len(h.all()) }

func (h *Head) all() []row {
	if h == nil {
		return nil
	}
	return h.rows
}

// With returns the head with the scrapes of a run, whose lists must be sound, and about how much memory they take.
func (h *Head) With(d *Dictionary, run *model.Fact) (_ *Head, bytes int) {
	rows := h.all()
	for i, s := range run.Scrapes {
		r := row{time: run.At(i), base: s.Values}
		if n := len(rows) - 1; n >= 0 && rows[n].layout.in == d && rows[n].layout.list == s.List {
			r.layout = rows[n].layout
			r.restOn(rows[n].base)
		} else {
			r.layout = d.layoutOf(s.List)
		}
		// A sample counts as at least a byte, since it takes eight while it is read.
		rows, bytes = append(rows, r), bytes+rowBytes+max(8*cmp.Or(len(r.words), len(r.base)), len(r.base))
	}
	return &Head{rows, run.Period}, bytes
}

// restOn keeps only the row's differences from another base, unless they are too many.
func (r *row) restOn(base []float64) {
	var room [64]uint64
	masks, differ := room[:0], 0
	for from := 0; from < len(base); from += 64 {
		var mask uint64
		some := base[from:min(from+64, len(base))]
		for i, v := range r.base[from:][:len(some)] {
			x := math.Float64bits(v) ^ math.Float64bits(some[i])
			mask |= (x | -x) >> 63 << (i & 63)
		}
		masks, differ = append(masks, mask), differ+bits.OnesCount64(mask)
	}
	if 2*len(masks)+differ >= len(base)*3/4 {
		return
	}
	words := make([]uint64, 2*len(masks), 2*len(masks)+differ)
	for i, mask := range masks {
		words[2*i], words[2*i+1] = mask, uint64(len(words))
		for ; mask != 0; mask &= mask - 1 {
			words = append(words, math.Float64bits(r.base[64*i+bits.TrailingZeros64(mask)]))
		}
	}
	r.base, r.words = base, words
}

// value returns that of the series at a place in the list.
func (r *row) value(place int) float64 {
	if r.words != nil {
		at, bit := place>>6<<1, uint64(1)<<(place&63)
		if mask := r.words[at]; mask&bit != 0 {
			return math.Float64frombits(r.words[int(r.words[at+1])+bits.OnesCount64(mask&(bit-1))])
		}
	}
	return r.base[place]
}

func (r *row) scrape() scrape.Scrape {
	values := r.base
	if r.words != nil {
		values = make([]float64, len(r.base))
		for i := range values {
			values[i] = r.value(i)
		}
	}
	return scrape.Scrape{List: r.layout.list, Values: values}
}

// After returns the head without the scrapes of an earlier state of it.
func (h *Head) After(earlier *Head) *Head {
	if h.Len() == earlier.Len() {
		return nil
	}
	return &Head{slices.Clone(h.rows[earlier.Len():]), h.period}
}

// Restorer returns a function that gives the runs that were added their scrapes back.
func (h *Head) Restorer() func(*model.Fact) {
	rows := h.within(nil, model.Always)
	return func(f *model.Fact) {
		i, found := slices.BinarySearchFunc(rows, f.Time, func(r *row, time int64) int { return cmp.Compare(r.time, time) })
		if found && f.Kind == model.Run {
			f.Scrapes = scrapesOf(rows[i:][:f.Len()])
		}
	}
}

func scrapesOf(rows []*row) []scrape.Scrape {
	scrapes := make([]scrape.Scrape, len(rows))
	for i, r := range rows {
		scrapes[i] = r.scrape()
	}
	return scrapes
}

// within returns the rows in a span, in time order, in the memory of dst.
func (h *Head) within(dst []*row, span model.Span) []*row {
	dst = dst[:0]
	for i := range h.all() {
		if r := &h.rows[i]; span.From <= r.time && r.time < span.To {
			dst = append(dst, r)
		}
	}
	slices.SortFunc(dst, func(a, b *row) int { return cmp.Compare(a.time, b.time) })
	return dst
}
