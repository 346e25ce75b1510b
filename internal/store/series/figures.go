package series

import (
	"math"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model/exact"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// Stats is a set of the figures of an hour.
type Stats uint8

// They are in the order of the file.
const (
	Sum Stats = 1 << iota
	Last
	Greatest
	Least
	allStats = 1<<iota - 1
)

// Figure is what a lane has in an hour. Stats that were not asked for may be anything.
type Figure struct {
	Hour int // its place in [Samples.Hours]
	// Count is the number of finite samples, and Unknown that of the others.
	Count, Unknown int
	// Sum, Least and Greatest are of the finite ones: 0, +Inf and -Inf if there is none.
	Sum             exact.Sum
	Least, Greatest float64
	// Last is its last sample, finite or not.
	Last float64
}

// set works out the figure of some samples. It may change them.
func (f *Figure) set(values []float64, stats Stats) {
	f.Last, f.Unknown = values[len(values)-1], 0
	if !allKnown(values) {
		known := slices.DeleteFunc(values, func(v float64) bool { return !scrape.IsKnown(v) })
		f.Unknown, values = len(values)-len(known), known
	}
	f.Count = len(values)
	if stats&Sum != 0 {
		f.Sum = exact.Total(values)
	}
	if stats&(Least|Greatest) != 0 {
		f.Least, f.Greatest = codec.Extremes(values, math.Inf(1), math.Inf(-1))
	}
}

func allKnown(values []float64) bool {
	for _, v := range values {
		if !scrape.IsKnown(v) {
			return false
		}
	}
	return true
}

// Figures appends one for each hour in which one of the Lanes has a sample. It decodes only the hours for which no file
// has them.
func (s *Samples) Figures(dst []Figure, lane int, stats Stats) ([]Figure, error) {
	cuts, hour, chunk := s.Lanes[lane].cuts, 0, 0
	fixed, each := 0.0, exact.Sum{}
	for at := 0; len(cuts) > 0; {
		first := cuts[0]
		at = max(at, first.From)
		for s.Hours[hour].To <= at {
			hour++
		}
		f, scrapes := grow(&dst), s.Hours[hour]
		f.Hour, f.Count, f.Unknown = hour, 0, 0
		for len(cuts) > 0 && cuts[0].From < scrapes.To {
			f.Count += cuts[0].Intersect(scrapes).Len()
			if cuts[0].To > scrapes.To {
				break
			}
			cuts = cuts[1:]
		}
		var err error
		switch st, entire := &s.strands[first.strand], s.target.entire[hour]; {
		case entire && st.figures.size > 0:
			chunk, err = s.stored(f, first.strand, int(first.before)+at-first.From, chunk, stats)
			err = s.note(err)
		case entire && s.isFixed(st) && scrape.IsKnown(st.value):
			if st.value != fixed {
				fixed, each = st.value, exact.Of(st.value)
			}
			f.Sum, f.Least, f.Greatest, f.Last = each.Times(int64(f.Count)), st.value, st.value, st.value
		default:
			s.values, err = s.Values(s.values[:0], lane, scrapes)
			if err == nil {
				f.set(s.values, stats)
			}
		}
		if err != nil {
			return nil, err
		}
		at = scrapes.To
	}
	return dst, nil
}

// stored sets the figure of the chunk that begins with some sample of a strand. It takes a guess at that chunk, and
// returns the next.
func (s *Samples) stored(f *Figure, k int32, sample, at int, stats Stats) (next int, _ error) {
	st := &s.strands[k]
	p := &s.target.pieces[st.piece]
	c, r := p.cursor, p.enter(k, st)
	all := &r.figures
	if err := r.readFigures(c, st, stats); err != nil {
		return 0, err
	}
	if at >= len(r.chunks) || r.chunks[at].From != sample {
		at = slices.IndexFunc(r.chunks, func(c chunk) bool { return c.From == sample })
	}
	if stats&Sum != 0 {
		f.Sum = all.sums[at]
	}
	if stats&Last != 0 {
		f.Last = all.values[0][at]
	}
	if stats&Greatest != 0 {
		f.Greatest = all.values[1][at]
	}
	if stats&Least != 0 {
		f.Least = all.values[2][at]
	}
	return at + 1, nil
}

// readFigures reads some stats of a strand that has figures, unless it has.
func (r *reading) readFigures(c *cursor, st *strand, stats Stats) error {
	if r.figures.read == stats {
		return nil
	}
	bytes, err := c.ofFigures.read(c.band, st.figures, c.headsAt)
	if err != nil {
		return err
	}
	return c.fail(r.figures.parse(bytes, len(r.chunks), stats))
}

// storedFigures is those of each chunk of a strand whose samples are all finite.
type storedFigures struct {
	read   Stats
	sums   []exact.Sum
	values [3][]float64 // of the stats after the sum
}

// of returns those of one stat after the sum.
func (all *storedFigures) of(stat Stats) []float64 {
	return all.values[bits.TrailingZeros8(uint8(stat/Last))]
}

// append appends those of some chunks, in the spare memory of room.
func (all *storedFigures) append(dst []byte, room *[]byte, values []float64, chunks []chunk) []byte {
	all.sums = buffers.Sized(all.sums, len(chunks))
	for i := range all.values {
		all.values[i] = buffers.Sized(all.values[i], len(chunks))
	}
	for i, c := range chunks {
		var f Figure
		f.set(values[c.From:c.To], allStats)
		all.sums[i], all.values[0][i], all.values[1][i], all.values[2][i] = f.Sum, f.Last, f.Greatest, f.Least
	}
	*room = dayfile.AppendSums((*room)[:0], all.sums)
	dst = codec.AppendSized(dst, *room)
	for _, values := range all.values {
		*room = codec.AppendSamples((*room)[:0], values)
		dst = codec.AppendSized(dst, *room)
	}
	return dst
}

func (all *storedFigures) parse(bytes []byte, chunks int, stats Stats) error {
	var in codec.Reader
	r := codec.Reader{B: bytes}
	all.read, in.B = 0, r.Sized()
	if stats&Sum != 0 {
		all.sums = buffers.Sized(all.sums, chunks)
		dayfile.ReadSums(&in, all.sums)
	}
	for i := range all.values {
		in.B = r.Sized()
		if stats&(Last<<i) != 0 {
			all.values[i] = in.Samples(all.values[i][:0], chunks)
		}
	}
	if in.Err() == nil {
		all.read = stats
	}
	return in.Err()
}
