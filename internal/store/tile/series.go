package tile

import (
	"cmp"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// Series gathers, from pages and runs in any order, the readings of some sources, each by itself. A block's
// rows are decoded once for all of them. It reuses its memory.
type Series struct {
	runs   [MaxColumns][]model.Fact
	wanted Set
	span   model.Span
	cursor *cursor
	// The runs lie in these, or in earlier ones that were too small.
	values []float64
	times  []int64
}

// Reset prepares for the readings of some columns in a span.
func (s *Series) Reset(span model.Span, wanted Set) {
	s.Forget()
	s.span, s.wanted, s.values, s.times = span, wanted, s.values[:0], s.times[:0]
}

// Forget lets go of the store's memory.
func (s *Series) Forget() {
	for i, lanes := range s.wanted {
		for lane := range eachLane(lanes) {
			runs := &s.runs[i*Lanes+lane]
			clear(*runs)
			*runs = (*runs)[:0]
		}
	}
	s.wanted = Set{}
}

// Runs returns a column's readings, as runs that have only times and values and stay valid until the next
// Reset. They are in the order of their beginnings. Since they go by rows and not by numbers, one may pass
// over a hole, or over the late readings that have filled it.
func (s *Series) Runs(column int) []model.Fact {
	runs := s.runs[column]
	for i := 1; i < len(runs); i++ {
		if runs[i].Time < runs[i-1].Time {
			slices.SortFunc(runs, func(a, b model.Fact) int { return cmp.Compare(a.Time, b.Time) })
			break
		}
	}
	return runs
}

// Span returns the time that is wanted.
func (s *Series) Span() model.Span { return s.span }

// Cuts tells whether the readings of a span are needed one by one, as all are.
func (s *Series) Cuts(model.Span) bool { return true }

// AddRun adds a run of the source of some column. It copies what it keeps.
func (s *Series) AddRun(column int, f *model.Fact) {
	own, ok := f.Within(s.span)
	if !ok || !s.wanted.Has(column) {
		return
	}
	if own.Values = append(take(&s.values, own.Len())[:0], own.Values...); own.Times != nil {
		own.Times = append(take(&s.times, own.Len())[:0], own.Times...)
	}
	s.runs[column] = append(s.runs[column], own)
}

// keep is AddRun for a run of a wanted column whose memory stays as it is.
func (s *Series) keep(column int, f *model.Fact) {
	if runs := &s.runs[column]; f.Time >= s.span.From && f.Last() < s.span.To {
		*runs = append(*runs, *f)
	} else if within, ok := f.Within(s.span); ok {
		*runs = append(*runs, within)
	}
}

// AddPage adds the wanted lanes of a page.
func (s *Series) AddPage(p *Page, blocks Blocks, columns *Columns) error {
	if s.cursor == nil {
		s.cursor = new(cursor)
	}
	wanted := columns.among(&s.wanted)
	return p.eachBlock(blocks, wanted, s.span, func(h *head, b *Block) {
		if h.loose == nil {
			s.cursor.head, s.cursor.block = h, b
			s.addRows(h.lanes&wanted, columns)
			s.cursor.head, s.cursor.block = nil, nil
			return
		}
		for lane := range eachLane(h.lanes & wanted) {
			for runs := b.runs[h.rank(lane)]; len(runs) > 0; runs = runs[1:] {
				s.keep(int(columns.of[lane]), &runs[0])
			}
		}
	})
}

// among returns the lanes whose columns are in a set.
func (c *Columns) among(set *Set) (lanes uint64) {
	for lane := range eachLane(c.lanes) {
		if set.Has(int(c.of[lane])) {
			lanes |= 1 << lane
		}
	}
	return lanes
}

// eachBlock visits the blocks that have some lanes in a span.
func (p *Page) eachBlock(blocks Blocks, lanes uint64, span model.Span, visit func(*head, *Block)) error {
	needed := func(h *head) bool { return h.lanes&lanes != 0 && !h.span().Intersect(span).Empty() }
	for i := range p.blocks {
		if b := blocks.Held(i); b != nil && needed(&p.blocks[i]) {
			vector.Prefetch(unsafe.Slice(b, 1))
		}
	}
	for i := range p.blocks {
		if h := &p.blocks[i]; needed(h) {
			b, err := blocks.Block(i)
			if err != nil {
				return err
			}
			visit(h, b)
		}
	}
	return nil
}

// take returns room for n more in a buffer. It leaves a full one to its users.
func take[T any](buffer *[]T, n int) []T {
	if cap(*buffer)-len(*buffer) < n {
		*buffer = make([]T, 0, max(n, 2*cap(*buffer)))
	}
	at := len(*buffer)
	*buffer = (*buffer)[:at+n]
	return (*buffer)[at : at+n : at+n]
}

// addRows adds some lanes of the cursor's block.
func (s *Series) addRows(lanes uint64, columns *Columns) {
	c := s.cursor
	first, last := c.tilesOf(s.span)
	origin, size := first*tileRows, (last+1-first)*tileRows
	values := take(&s.values, size*bits.OnesCount64(lanes))
	var since [Lanes]int // the row at which each lane's open run began
	var open uint64
	end := func(lane, to int) {
		own := values[size*bits.OnesCount64(lanes&(1<<lane-1)):]
		s.addRun(int(columns.of[lane]), lane, since[lane], own[since[lane]-origin:to-origin:to-origin])
	}
	for tile := first; tile <= last; tile++ {
		begin, rows := tile*tileRows, c.rowsOf(tile)
		c.prefetch(tile+1, tileRows-1)
		c.decode(&c.block.tiles[tile], rows)
		own := values[begin-origin:]
		for rest := lanes; rest != 0; rest, own = rest&(rest-1), own[min(size, len(own)):] {
			lane := bits.TrailingZeros64(rest) % Lanes
			present := laneValues((*[tileRows]float64)(own), (*[tileRows]row)(c.rows[1:]), lane, &c.head.scale)
			for flips := (present ^ (present<<1 | open>>lane&1)) & (1<<rows - 1); flips != 0; flips &= flips - 1 {
				at := begin + bits.TrailingZeros64(flips)
				if open ^= 1 << lane; open>>lane&1 == 0 {
					end(lane, at)
				}
				since[lane] = at
			}
		}
	}
	for lane := range eachLane(open) {
		end(lane, last*tileRows+c.rowsOf(last))
	}
}

// addRun adds the values that a lane of the cursor's block has from some row on.
func (s *Series) addRun(column, lane, row int, values []float64) {
	h, b := s.cursor.head, s.cursor.block
	f := model.Fact{Time: h.start + int64(row)*h.width + int64(b.phases[lane]), Step: h.width, Values: values}
	if jitter := b.jitterOf(lane); jitter != nil {
		f.Times = take(&s.times, len(values))
		for i := range f.Times {
			f.Times[i] = f.Time + int64(i)*h.width + int64(b.offset(jitter, row+i))
		}
		f.Time = f.Times[0]
	}
	s.keep(column, &f)
}
