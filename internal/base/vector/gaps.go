package vector

import "github.com/lacuna-archive/lacuna/model"

// AppendWithin appends the parts of some trains' gaps that lie in a window of under 2³⁰ slots, counted from its beginning.
// Each gap ends after that. The trains lose those that end within the window. Dst needs room for a [Block] more than it gets.
func AppendWithin(dst []Span, trains []model.Train, window model.Span) []Span {
	if accelerated && len(trains) > 0 {
		return dst[:len(dst)+withinKernel(&dst[:len(dst)+Block][len(dst)], &trains[0], len(trains), window.From, window.Length())]
	}
	for i := range trains {
		t := &trains[i]
		for ; len(t.Gaps) > 0 && t.Slot+t.Gaps[0].From() < window.To; t.Gaps = t.Gaps[1:] {
			from, to := t.Slot+t.Gaps[0].From()-window.From, t.Slot+t.Gaps[0].To()-window.From
			dst = append(dst, Span{int32(max(from, 0)), int32(min(to, window.Length()))})
			if to > window.Length() {
				break
			}
		}
	}
	return dst
}

// climb adds to dst the running sums of some steps, times a factor unless they are 0. It clears the steps, which are one more.
func climb(dst, steps []float64, factor float64) {
	whole, sum := len(dst)&^3, 0.0
	if whole > 0 {
		sum = climbKernel(&dst[0], &steps[0], whole, factor)
	}
	for i := whole; i < len(dst); i++ {
		if sum += steps[i]; sum != 0 {
			dst[i] += sum * factor
		}
	}
	clear(steps[whole : len(dst)+1])
}
