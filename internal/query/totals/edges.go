package totals

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
)

// Question is a sum of levels, of at most MostBuckets. Its tasks share it.
type Question struct {
	model.Grid
	Then      model.Then
	Inventory *inventory.Snapshot
	// Reports asks for the counts of each source.
	Reports bool
	// fills tells that it stands for a [Wish], and may derive any number of records. One that only loads leaves no wish.
	fills, loads bool
	// tick is a moment after its barrier, once it has used a record.
	tick atomic.Uint64

	mu    sync.Mutex
	plans []*plan
}

// MostBuckets keeps the number of an edge within 16 bits.
const MostBuckets = 1 << 14

func (q *Question) additive() bool {
	return model.LevelReduction{Across: model.AcrossSum, Then: q.Then}.Additive()
}

// plan says where the edges of a question's buckets lie among the slots of one pace.
type plan struct {
	pace
	origin  int64 // the first midnight
	edges   []edge
	buckets []bucket
	// stops has the hours that have edges, and days the first stop of each day and of the day after the last.
	stops []stop
	days  []int
	// phases is the number of different offsets in a row, and bucketSlots the most slots that a bucket touches.
	phases      int
	bucketSlots int64
	// hasInner tells whether any stop is inner.
	hasInner bool
}

type edge struct {
	slot        int32 // in its hour
	offset      int32 // in its slot
	inRow       int32 // its offset in its row
	slotInRow   uint16
	phase, hour uint16
}

// bucket names edges. The last is that of its last millisecond, and only a question for the last level has it.
type bucket struct{ from, to, last uint16 }

// stop is an hour that has the edges from first to end-1.
type stop struct {
	hour       int // in its day
	first, end int
	// inner is false if the only edge is the hour's beginning.
	inner bool
	slot  int32 // of the first edge
	// next has, for each slot of the hour and for its end, how many of several edges lie in earlier slots. It is nil for one edge.
	next []uint16
}

// planFor returns the question's plan for a pace.
func (q *Question) planFor(p pace) *plan {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, known := range q.plans {
		if known.pace == p {
			return known
		}
	}
	made := &plan{pace: p, origin: model.Floor(q.From, model.Day), bucketSlots: min(q.Width, q.Length())/p.period + 2}
	made.findEdges(q)
	made.findStops(int((q.To-1-made.origin)/model.Day) + 1)
	q.plans = append(q.plans, made)
	return made
}

func (p *plan) findEdges(q *Question) {
	p.buckets, p.edges = make([]bucket, q.Buckets), make([]edge, 0, q.Buckets+1)
	// An offset in a row mostly comes again soon, or never.
	const remembered = 64
	var offsets []int32
	last := int64(-1)
	add := func(t int64) uint16 {
		if t > last {
			since := t - p.origin
			e := edge{slot: int32(since % model.Hour / p.period), inRow: int32(since % p.width), hour: uint16(since / model.Hour)}
			e.offset, e.slotInRow = e.inRow%int32(p.period), uint16(e.inRow/int32(p.period))
			phase := slices.Index(offsets, e.inRow)
			if phase < 0 && len(offsets) < remembered {
				phase, offsets = len(offsets), append(offsets, e.inRow)
			} else if phase < 0 {
				phase = remembered
			}
			e.phase, p.phases = uint16(phase), max(p.phases, phase+1)
			p.edges, last = append(p.edges, e), t
		}
		return uint16(len(p.edges) - 1)
	}
	for begun, ended := 0, 0; ended < q.Buckets; ended++ {
		to := q.Bucket(ended).To
		for ; begun < q.Buckets && q.Bucket(begun).From < to; begun++ {
			p.buckets[begun].from = add(q.Bucket(begun).From)
		}
		b := &p.buckets[ended]
		if q.Then == model.ThenLast && to == last { // buckets that are cut short end together
			b.last = p.buckets[ended-1].last
			for p.timeOf(&p.edges[b.last]) < to-1 {
				b.last++
			}
		} else if q.Then == model.ThenLast {
			b.last = add(to - 1)
		}
		b.to = add(to)
	}
}

func (p *plan) timeOf(e *edge) int64 {
	return p.origin + int64(e.hour)*model.Hour + int64(e.slot)*p.period + int64(e.offset)
}

func (p *plan) findStops(days int) {
	hourSlots := p.hourSlots()
	var before stop
	p.stops, p.days = make([]stop, 0, min(len(p.edges), days*dayHours+1)), make([]int, 0, days+1)
	for first, end := 0, 0; first < len(p.edges); first = end {
		h := int(p.edges[first].hour)
		for end < len(p.edges) && int(p.edges[end].hour) == h {
			end++
		}
		for len(p.days) <= h/dayHours {
			p.days = append(p.days, len(p.stops))
		}
		s, edges := stop{hour: h % dayHours, first: first, end: end}, p.edges[first:end]
		s.inner, s.slot = len(edges) > 1 || edges[0].slot > 0 || edges[0].offset > 0, edges[0].slot
		p.hasInner = p.hasInner || s.inner
		switch {
		case len(edges) == 1:
		case before.next != nil && slices.EqualFunc(edges, p.edges[before.first:before.end], func(a, b edge) bool { return a.slot == b.slot }):
			s.next = before.next
		default:
			s.next = make([]uint16, hourSlots+1)
			slot := 0
			for i := range len(edges) + 1 {
				until := hourSlots
				if i < len(edges) {
					until = int(edges[i].slot)
				}
				for ; slot <= until; slot++ {
					s.next[slot] = uint16(i)
				}
			}
		}
		p.stops, before = append(p.stops, s), s
	}
	for len(p.days) <= days {
		p.days = append(p.days, len(p.stops))
	}
}

func (p *plan) stopsOf(day int) []stop { return p.stops[p.days[day]:p.days[day+1]] }

func (p *plan) hasInnerIn(day int) bool {
	return slices.ContainsFunc(p.stopsOf(day), func(s stop) bool { return s.inner })
}

// isWhole tells whether a day has no edge, but perhaps at its beginning.
func (p *plan) isWhole(day int) bool {
	stops := p.stopsOf(day)
	return len(stops) == 0 || len(stops) == 1 && stops[0].hour == 0 && !stops[0].inner
}
