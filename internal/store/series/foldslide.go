package series

import (
	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// samplesInSlidBucket is the most samples for each bucket at which decoding them all is quicker than finding each bucket in the bytes.
const samplesInSlidBucket = 16

// slide adds a strand to buckets that follow each other closely, as the windows of a panel do. It decodes their samples once.
func (f *folder) slide(row *Row, st *strand, first int, begins, tos []int) (done bool, err error) {
	if f.stat == 0 || f.stat == Last || len(tos) < 4 || st.values.size == 0 {
		return false, nil
	}
	wanted, r := Stretch{begins[0], tos[len(tos)-1]}, &f.piece.reading
	if wanted.Len() <= 0 || wanted.Len() > samplesInSlidBucket*len(tos) {
		return false, nil
	}
	f.values = f.values[:0]
	for i := 0; i < len(r.chunks) && err == nil; i++ {
		own := r.chunks[i].Intersect(wanted)
		if own.Len() > 0 {
			f.values, err = r.appendChunk(f.values, f.piece.cursor, st, i, own)
		}
	}
	switch {
	case err != nil || vector.FirstUnusual(f.values) < len(f.values):
		return false, err
	case f.stat == Sum:
		return f.slideSums(row, first, begins, tos), nil
	}
	f.peak.Begin(f.values, f.stat == Least)
	for i, to := range tos {
		if begins[i] < to {
			row.pick(f.stat, first+i, f.peak.Of(begins[i]-wanted.From, to-wanted.From), 0)
		}
	}
	return true, nil
}

// slideSums takes the decoded values, unless they have no digits in common or a sum could be too large.
func (f *folder) slideSums(row *Row, first int, begins, tos []int) (done bool) {
	f.units = buffers.Sized(f.units, len(f.values)+1)
	digits, places := f.units[1:], row.Places
	for taken := vector.ScaleAll(digits, f.values, exact.Power(places)); taken < len(digits); taken = vector.ScaleAll(digits, f.values, exact.Power(places)) {
		more, isShort := exact.Places(f.values[taken])
		if !isShort || more <= places {
			return false
		}
		places = more
	}
	least, most := vector.Bounds(digits)
	had, hadMost := vector.Bounds(row.Units)
	size := float64(max(-least, most))
	if size >= 0x1p51 || size*float64(len(digits))+float64(max(-had, hadMost))*exact.Power(places-row.Places) >= mostUnits/2 || !row.refine(places) {
		return false
	}
	f.units[0] = 0
	vector.Accumulate(f.units, 0, false)
	units := row.Units[first:]
	for i, to := range tos {
		units[i] += f.units[to-begins[0]] - f.units[begins[i]-begins[0]]
	}
	return true
}
