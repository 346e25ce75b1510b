package codec

import (
	"math/bits"

	"github.com/lacuna-archive/lacuna/model"
)

// column has a number for each lane.
type column = [PageSources]int64

// lanes follows the sources that a scan wants through one page, side by side. Each step of the scan
// is a short loop over columns. Integers are counted from their source's base.
type lanes struct {
	n           int
	slot, place [PageSources]uint8 // in the page, and in the table
	adjacent    bool               // the slots follow each other

	step, phase, full column // see rhythm
	oneStep           bool   // all have the same
	base              column
	bias              column // an integer's rank is bias plus it, or for Min bias less it
	factor, power     [PageSources]float64

	// Where the edge in hand cuts each lane's cell: the readings before the edge and in the cell,
	// and the byte at which its chunk begins.
	before, size, at column
	// The lists of the loaded tile, as far as they have been asked for.
	rows    [rowLists]column
	hasRows uint8

	here, passed *mark // at the edge in hand, and at the one before
	marks        [2]mark
	beyond       mark // what passed becomes at a tile's last edge
	outputs      [3]*column
	ranks        column
	narrow       [PageSources]narrow
}

// mark is how far each lane has come at an edge.
type mark struct {
	count column // readings before it
	// x is the total of their integers for Sum, and the last for Last. For Min and Max it is the
	// highest rank, or 0: in here up to the edge, and in passed from the edge on.
	x    column
	time column // for Last
}

// choose gives a lane to each of some sources that a page has. They rise, from a place in the table on.
func (s *lanes) choose(p *Page, sources []model.SourceID, place int) {
	s.n = 0
	if p.Last-p.First == model.SourceID(p.n-1) {
		for i, id := range sources {
			if slot := id - p.First; slot < model.SourceID(p.n) {
				s.join(uint8(slot), uint8(place+i))
			}
		}
		return
	}
	held, list := s.ranks[:p.n], &p.dir[dirSource]
	unpack(held, list.b, 0, list.width, list.least+int64(p.First))
	for slot, i := 0, 0; slot < len(held) && i < len(sources); {
		switch id := int64(sources[i]); {
		case held[slot] < id:
			slot++
		case held[slot] == id:
			s.join(uint8(slot), uint8(place+i))
			slot++
			fallthrough
		default:
			i++
		}
	}
}

func (s *lanes) join(slot, place uint8) {
	s.slot[s.n%PageSources], s.place[s.n%PageSources] = slot, place
	s.n++
}

// count returns the number of lanes, in a form that spares loops their bounds checks.
func (s *lanes) count() uint { return min(uint(s.n), PageSources) }

// gather sets a column to each lane's number in a list.
func (s *lanes) gather(out *column, l *list) *column {
	if s.adjacent || l.width == 0 {
		unpack(out[:s.n], l.b, uint(s.slot[0])*l.width, l.width, l.least)
		return out
	}
	for i := range s.count() {
		out[i] = l.at(uint(s.slot[i]))
	}
	return out
}

// row returns one of the loaded tile's lists.
func (s *lanes) row(p *Page, k uint) *column {
	if s.hasRows>>k&1 == 0 {
		s.gather(&s.rows[k], &p.rows[k])
		s.hasRows |= 1 << k
	}
	return &s.rows[k]
}

// begin reads from a page's directory what a statistic needs. Cut tells that edges cut the page.
func (s *lanes) begin(p *Page, stat Stat, cut bool) {
	n := s.count()
	s.adjacent = int(s.slot[n-1]-s.slot[0]) == s.n-1
	s.here, s.passed = &s.marks[0], &s.marks[1]
	clear(s.passed.count[:n])
	clear(s.passed.x[:n])
	if cut {
		s.gather(&s.phase, &p.dir[dirPhase])
		s.oneStep = p.dir[dirStep].width == 0
		r := p.rhythm(0)
		for i := range n {
			if !s.oneStep {
				r = p.rhythm(uint(s.slot[i]))
			}
			s.step[i], s.full[i] = r.step, int64(r.full)
		}
	}
	if stat == Count {
		return
	}
	scale, _ := p.scale(0)
	oneScale := p.dir[dirPlaces].width == 0 && p.dir[dirFactor].width == 0
	for i := range n {
		if !oneScale {
			scale, _ = p.scale(uint(s.slot[i]))
		}
		s.factor[i], s.power[i] = scale.factor, scale.power
	}
	s.gather(&s.base, &p.dir[dirBase])
	if stat == Min || stat == Max {
		top := list{least: 1}
		if stat == Min {
			top = p.dir[dirTop]
			top.least++
		}
		s.gather(&s.bias, &top)
	}
}

// value turns a lane's integer, or a sum of them, into a value.
func (s *lanes) value(i uint, x int64) float64 {
	return scale{s.factor[i%PageSources], s.power[i%PageSources]}.apply(float64(x))
}

// locate finds where an edge cuts each lane's cell in the loaded tile, and counts the readings
// before it. With timed, it also finds the time of the last of them.
func (s *lanes) locate(p *Page, times *clock, edge int64, timed bool) {
	offsets, counts, here := s.row(p, rowOffset), s.row(p, rowCount), s.here
	into := max(edge-p.start, 0)
	// Standard cells with one step differ only in their phase, so they share a division.
	whole, part, full := into/s.step[0], into%s.step[0], s.full[0]
	var odd uint64
	for i := s.count(); i > 0; {
		i--
		j := min(whole-(s.phase[i%PageSources]-part)>>63, full)
		offset := offsets[i%PageSources]
		s.before[i%PageSources], s.size[i%PageSources], s.at[i%PageSources] = j, full, int64(uint64(offset)>>1)
		here.count[i%PageSources], odd = counts[i%PageSources]+j, 2*odd+uint64(offset&1)
	}
	if !s.oneStep {
		odd = 1<<s.count() - 1
	}
	for i := uint(0); timed && i < s.count(); i++ {
		here.time[i] = p.start + s.phase[i] + (s.before[i]-1)*s.step[i]
	}
	for ; odd != 0; odd &= odd - 1 {
		i := uint(bits.TrailingZeros64(odd)) % PageSources
		s.at[i] = int64(s.cell(p, times, i))
		j := times.before(edge)
		s.before[i], s.size[i], here.count[i] = int64(j), int64(times.n), counts[i]+int64(j)
		if timed {
			here.time[i] = times.lastOf(j)
		}
	}
}

// cell sets times to those of a lane in the loaded tile, and returns where its values are.
func (s *lanes) cell(p *Page, times *clock, i uint) uint {
	i %= PageSources
	return p.cell(times, uint(s.row(p, rowOffset)[i]), rhythm{s.step[i], s.phase[i], int(s.full[i])})
}
