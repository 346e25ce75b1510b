package dayfile

import (
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Annex is the samples of a part's targets, which lie after all its metrics. Package series knows their bytes.
type Annex struct {
	Offset, Size int64
	// Contents is what the part's index says of it. It is empty if the part has no target.
	Contents []byte
}

// Annex returns that of the part.
func (f *File) Annex() Annex { return f.annex }

// AddAnnex follows the last group. It lets write add bytes to the writer's destination. Close returns its error.
func (w *Writer) AddAnnex(write func() (Annex, error)) {
	w.endMetric()
	w.flush(0)
	if w.err == nil {
		w.annex, w.err = write()
		w.written += w.annex.Size
	}
}

// SumsOverrun is how much capacity [ReadSums] needs beyond its bytes.
const SumsOverrun = wordBytes

// AppendSums appends sums without rounding. Their number is not recorded.
func AppendSums(dst []byte, sums []exact.Sum) []byte { return appendSums(dst, sums) }

// ReadSums fills dst with what AppendSums wrote.
func ReadSums(r *codec.Reader, dst []exact.Sum) { readSums(r, dst) }

// ReadUnits is ReadSums for short decimals, which it gives in units of some decimal place. It fails for any others.
func ReadUnits(r *codec.Reader, dst []int64) (places int, ok bool) {
	if r.Byte() != scaledSums {
		return 0, false
	}
	s, list := readScale(r), r.List(len(dst))
	list.Unpack(dst, 0)
	for i := 0; i < len(dst) && s.factor != 1; i++ {
		dst[i] *= s.factor
	}
	return s.places, true
}
