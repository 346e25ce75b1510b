package codec

import (
	"encoding/binary"
	"math/bits"
)

// smallChanges spares a loop from decoding a narrow change.
var smallChanges = func() (table [256]int16) {
	for size := range table {
		table[size] = int16(unzigzag(uint64(size) + 1))
	}
	return table
}()

// scanTotals serves Count, Sum and Last, from the tiles that hold an edge alone.
func (t *Table) scanTotals(p *Page, from, to int) error {
	for e := from; e < to; {
		if t.recall(p, t.edges[e]) {
			t.reach(e)
			e++
			continue
		}
		tile := p.tileAfter(t.edges[e])
		if err := t.load(p, tile, e, to); err != nil {
			return err
		}
		next := t.pastTile(p, tile, e, to)
		if next-e > fewEdges {
			t.scanFine(p, e, next)
			e = next
		}
		for ; e < next; e++ {
			t.serve(p, e)
		}
	}
	return nil
}

// narrow is the changes on the nearer side of an edge, in a chunk whose sizes there fit a word.
type narrow struct {
	positions, sizes uint64
	width            uint
}

// cellRoom is more bytes than a chunk with sizes of up to eight bits takes, with a word to spare.
const cellRoom = 256 + 8

// sumFronts works out the totals at an edge that is nearer to the beginning of most cells.
func (s *lanes) sumFronts(p *Page) {
	b, out := p.cells[:cap(p.cells)], &s.here.x
	s.row(p, rowTotal)
	s.row(p, rowPrev)
	var rest uint64
	for i := range s.count() {
		j, at := uint(s.before[i]), uint(s.at[i])
		if s.narrow[i].positions = 0; j >= 64 || at+cellRoom > uint(len(b)) {
			rest |= 1 << i
			continue
		}
		cell := (*[cellRoom]byte)(b[at : at+cellRoom])
		form := uint(cell[0])
		// A change of d at position p adds d to each of the j-p integers from there on.
		m := binary.LittleEndian.Uint64(cell[1:]) << 1 << (63 - j) & -uint64(form/formSparse&1)
		width := form &^ formSparse
		if width > 8 || uint(bits.OnesCount64(m))*width > maxWidth {
			rest |= 1 << i
			continue
		}
		n := &s.narrow[i]
		n.positions, n.sizes, n.width = m, binary.LittleEndian.Uint64(cell[1+uint8(s.size[i]+7)/8:]), width
		out[i] = s.rows[rowTotal][i] + s.rows[rowPrev][i]*int64(j)
	}
	s.addChanges(&smallChanges, 64, -1)
	s.sumOthers(p, rest)
}

// sumBacks is sumFronts for an edge that is nearer to their end.
func (s *lanes) sumBacks(p *Page) {
	b, out := p.cells[:cap(p.cells)], &s.here.x
	s.row(p, rowTotal)
	s.row(p, rowSum)
	s.row(p, rowLast)
	var rest uint64
	for i := range s.count() {
		j, at := uint(s.before[i])-64, uint(s.at[i])
		after := uint(s.size[i] - s.before[i])
		if s.narrow[i].positions = 0; j|after >= 64 || at+cellRoom > uint(len(b)) {
			rest |= 1 << i
			continue
		}
		out[i] = s.rows[rowTotal][i] + s.rows[rowSum][i] - s.rows[rowLast][i]*int64(after)
		cell := (*[cellRoom]byte)(b[at : at+cellRoom])
		form, high := uint(cell[0]), binary.LittleEndian.Uint64(cell[9:])
		m, width := high>>(j&63)&lowBits(after)&-uint64(form/formSparse&1), form&^formSparse
		if width > 8 || uint(bits.OnesCount64(m))*width > maxWidth {
			rest |= 1 << i
			continue
		}
		n := &s.narrow[i]
		n.positions, n.width = m, width
		passed := uint(bits.OnesCount64(high&lowBits(j)) + bits.OnesCount64(binary.LittleEndian.Uint64(cell[1:])))
		bit := passed*width + (uint(s.size[i])+15)&^7
		n.sizes = binary.LittleEndian.Uint64(cell[uint8(bit/8):]) >> (bit % 8)
	}
	s.addChanges(&smallChanges, 0, 1)
	s.sumOthers(p, rest)
}

// addChanges adds to each total its narrow changes, times their distance from an origin and a sign.
// It is kept out of line, and given its table, so that the inner loop has the registers that it needs.
//
//go:noinline
func (s *lanes) addChanges(changes *[256]int16, origin int, sign int64) {
	for i := range s.count() {
		var sum int64
		m, sizes, width := s.narrow[i].positions, s.narrow[i].sizes, s.narrow[i].width&63
		for mask := lowBits(width); m != 0; m, sizes = m&(m-1), sizes>>width {
			sum += int64(changes[uint8(sizes&mask)]) * int64(bits.TrailingZeros64(m)-origin)
		}
		s.here.x[i] += sign * sum
	}
}

// sumOthers works out the totals of some lanes, whatever the form of their chunks.
func (s *lanes) sumOthers(p *Page, some uint64) {
	var c chunk
	for ; some != 0; some &= some - 1 {
		i := uint(bits.TrailingZeros64(some)) % PageSources
		j, n, total := uint(s.before[i]), uint(s.size[i]), s.row(p, rowTotal)[i]
		if j > 0 {
			c.parse(p.cells, uint(s.at[i]), int(n), s.row(p, rowPrev)[i])
			if j < 64 {
				total += c.sumBefore(j)
			} else {
				total += s.row(p, rowSum)[i] - c.sumFrom(j, s.row(p, rowLast)[i])
			}
		}
		s.here.x[i] = total
	}
}

// lasts finds the last integer before the edge.
func (s *lanes) lasts(p *Page, c *chunk) {
	prevs, out := s.row(p, rowPrev), &s.here.x
	for i := range s.count() {
		if out[i] = prevs[i]; s.before[i] > 0 {
			c.parse(p.cells, uint(s.at[i]), int(s.size[i]), prevs[i])
			out[i] = c.lastBefore(uint(s.before[i]))
		}
	}
}
