package bounds

import (
	"encoding/binary"
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// This file keeps the usual points of the aggregations that need each: a quantile, a variance and a deviation.

// sheet has a row of bytes for each of some series: the bits of a value for each step, which is NaN if it has no usual point. If the
// sheet is rounded, two bytes for each step follow. They say how many floats the widest bounds lie from the value.
type sheet struct {
	bytes   []byte
	rounded bool
	// A row has so many steps, and the first that counts has some index.
	steps, first int
}

func (s *sheet) rowBytes() int { return s.steps * (8 + 2*int(oneIf(s.rounded))) }

// sheets has all the rows of a group.
type sheets struct {
	all []sheet
	// open has one more than the index of the sheet to which plain rows are added, and the same for rounded ones.
	open [2]int
	// reach is the most floats that lie between any widest bounds.
	reach int
}

// newRow returns the memory for one more row.
func (s *sheets) newRow(steps int, rounded bool) []byte {
	const mostBytes = 1 << 20
	open, like := &s.open[oneIf(rounded)], sheet{rounded: rounded, steps: steps}
	size, had := like.rowBytes(), 0
	if *open > 0 {
		had = cap(s.all[*open-1].bytes)
	}
	if *open == 0 || len(s.all[*open-1].bytes)+size > had {
		like.bytes = make([]byte, 0, size*max(min(2*had, mostBytes)/size, 1))
		s.all = append(s.all, like)
		*open = len(s.all)
	}
	own := &s.all[*open-1]
	own.bytes = own.bytes[:len(own.bytes)+size]
	return own.bytes[len(own.bytes)-size:]
}

// add adds a row. It leaves out the points that have lost too many floats, and passes their steps to leave.
func (s *sheets) add(f exact.Figures, lost bool, leave func(step int)) {
	row := s.newRow(len(f.Values), lost)
	for step, v := range f.Values {
		binary.LittleEndian.PutUint64(row[8*step:], math.Float64bits(v))
	}
	if !lost {
		return
	}
	ways, reach := row[8*len(f.Values):], uint64(0)
	for step, v := range f.Values {
		word := math.Float64bits(v)
		below, above := int64(math.Float64bits(f.Least[step])-word), int64(math.Float64bits(f.Most[step])-word)
		switch {
		case v != v:
		case uint64(below+128)|uint64(above+128) < 256:
			ways[2*step], ways[2*step+1], reach = byte(below), byte(above), max(reach, uint64(max(above-below, below-above)))
		default:
			binary.LittleEndian.PutUint64(row[8*step:], absentBits)
			leave(step)
		}
	}
	s.reach = max(s.reach, int(reach))
}

// join shares the memory of the other sheets.
func (s *sheets) join(o *sheets) { s.all, s.reach = append(s.all, o.all...), max(s.reach, o.reach) }

func (s *sheets) size() (bytes int) {
	for i := range s.all {
		bytes += len(s.all[i].bytes)
	}
	return bytes
}

func (s *sheets) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(s.reach))
	for _, rounded := range [...]bool{false, true} {
		size := 0
		for i := range s.all {
			size += len(s.all[i].bytes) * int(oneIf(s.all[i].rounded == rounded))
		}
		b = binary.AppendUvarint(b, uint64(size))
		for i := range s.all {
			if s.all[i].rounded == rounded {
				b = append(b, s.all[i].bytes...)
			}
		}
	}
	return b
}

// receive joins what append has written for so many steps, from one of those on. It shares the reader's bytes.
func (s *sheets) receive(r *codec.Reader, steps, first int) {
	s.reach = max(s.reach, r.Int(256))
	for _, rounded := range [...]bool{false, true} {
		own := sheet{r.Sized(), rounded, steps, first}
		switch {
		case len(own.bytes)%own.rowBytes() != 0:
			r.Fail()
		case len(own.bytes) > 0:
			s.all = append(s.all, own)
		}
	}
}

// usualPoints is the usual points that a group has at one step.
type usualPoints struct {
	values []float64
	// ways is empty if nothing was lost. Otherwise it has the two bytes of a sheet for each value.
	ways [][2]int8
	// reach is as in the sheets.
	reach int
}

// stepsTogether is how many values of a row fill a line of the processor's cache.
const stepsTogether = 8

// gather sets the points of some steps from one on, given how many each has at most.
func (s *sheets) gather(all []usualPoints, first int, counts []int32) {
	var taken [stepsTogether]int
	for k := range all {
		u := &all[k]
		*u = usualPoints{buffers.Sized(u.values, int(counts[first+k])+1), u.ways[:0], s.reach}
		if s.reach > 0 {
			u.ways = buffers.Sized(u.ways, len(u.values))
			clear(u.ways)
		}
	}
	for i := range s.all {
		own := &s.all[i]
		size, at, hasWays := own.rowBytes(), own.first+first, own.rounded && s.reach > 0
		for row := own.bytes; len(row) > 0; row = row[size:] {
			for k := range all {
				u, v := &all[k], math.Float64frombits(binary.LittleEndian.Uint64(row[8*(at+k):]))
				n := min(taken[k], len(u.values)-1)
				if hasWays {
					ways := row[8*own.steps+2*(at+k):]
					u.ways[n] = [2]int8{int8(ways[0]), int8(ways[1])}
				}
				u.values[n], taken[k] = v, n+int(oneIf(v == v))
			}
		}
	}
	for k := range all {
		all[k].values = all[k].values[:taken[k]]
	}
}

func (u *usualPoints) widest(i int) (least, most float64) {
	if u.reach == 0 {
		return u.values[i], u.values[i]
	}
	word := math.Float64bits(u.values[i])
	return math.Float64frombits(word + uint64(u.ways[i][0])), math.Float64frombits(word + uint64(u.ways[i][1]))
}

func (u *usualPoints) at(i int) (p Point) {
	least, most := u.widest(i)
	p.setUsual(u.values[i], least, most)
	return p
}

// appendAll appends each point.
func (u *usualPoints) appendAll(points []Point) []Point {
	for i := range u.values {
		points = append(points, u.at(i))
	}
	return points
}

// loss returns at least the most that any point has lost, given the greatest size of a value.
func (u *usualPoints) loss(size float64) float64 { return size * float64(u.reach) * 0x1p-51 }

// hull is [hullWithLosses], for at least one point.
func (u *usualPoints) hull() Point {
	lower, upper := vector.Extremes(u.values)
	least, most := lower, upper
	loss := u.loss(max(-lower, upper))
	for i := 0; i < len(u.values) && loss > 0; i++ {
		if u.values[i] <= lower+loss || u.values[i] >= upper-loss {
			below, above := u.widest(i)
			least, most = min(least, below), max(most, above)
		}
	}
	return sure.within(lower, upper, false).between(least, most)
}
