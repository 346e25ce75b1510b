package codec

import (
	"slices"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/model"
)

// Track says which slots of a page's day hold a grid's edges. A grid whose step is a whole number
// of slots stays on one track while it slides through a slot.
type Track struct {
	Stat         Stat
	Step, Period int64
	First        int64 // where the first of those slots begins, from midnight
}

// Moved returns the track that lies one slot later or, with -1, earlier.
func (k Track) Moved(slots int64) Track {
	k.First = (k.First + k.Step + slots*k.Period) % k.Step
	return k
}

// A memo has a place for each edge of a day. With shorter steps, one would push many others out of a cache.
const leastMemoStep = 30_000

// Progress returns how far the table's grid has slid through the slots of its track, from 0 to 1.
func (t *Table) Progress(k Track) float64 { return float64(t.edges[0]%k.Period) / float64(k.Period) }

// Prepare fills the memo of the next track, for when the table's grid has slid on to it.
func (t *Table) Prepare(p *Page, memo, next *Memo) error {
	if t.ahead == nil {
		t.ahead = new(Table)
	}
	a := t.ahead
	edges := append(a.edges[:0], t.edges...)
	for i := range edges {
		edges[i] += next.track.Period
	}
	a.Reset(1, edges, t.Stat)
	a.earlier = memo
	defer func() { a.earlier = nil }()
	return a.AddPage(p, []model.SourceID{p.First}, 0, next)
}

// Track returns the table's track in a page, if a Memo would serve it.
func (t *Table) Track(p *Page) (k Track, ok bool) {
	if len(t.edges) < 3 || p.dir[dirPeriod].width > 0 || p.hasFloats() {
		return k, false
	}
	k = Track{Stat: t.Stat, Step: t.edges[1] - t.edges[0], Period: p.Period(0)}
	if k.Step%k.Period != 0 || p.width%k.Period != 0 || t.edges[0]%k.Period == 0 || k.Step < max(p.width/fewEdges, leastMemoStep) || 2*k.Step > model.Day {
		return k, false
	}
	k.First = ((model.Floor(t.edges[0], k.Period)-p.day)%k.Step + k.Step) % k.Step
	return k, true
}

// Memo remembers how far a page's sources have come at both ends of each slot of a track. A source
// has at most one reading in a slot, so wherever an edge lies in it, one of the two is the answer,
// and no tile is needed. Scans fill it as they go. It is safe for concurrent use.
type Memo struct {
	track Track
	// A record is lists: the time of each source's reading within the slot, and then for each of
	// the table's columns its numbers at the slot's beginning, and what that reading adds to them.
	records []atomic.Pointer[[]byte]
	size    atomic.Int64
}

// NewMemo returns an empty memo for one page.
func NewMemo(k Track) *Memo {
	return &Memo{track: k, records: make([]atomic.Pointer[[]byte], model.Day/k.Step+1)}
}

// Size returns the bytes that the memo holds.
func (m *Memo) Size() int { return int(m.size.Load()) + 32*len(m.records) }

// prefetch prepares for reading the records.
func (m *Memo) prefetch() {
	for i := 0; m != nil && i < len(m.records); i++ {
		if record := m.records[i].Load(); record != nil {
			model.Prefetch(*record)
		}
	}
}

// find returns the place of an edge's record, and where its slot begins. An edge off the track has none.
func (m *Memo) find(p *Page, edge int64) (record *atomic.Pointer[[]byte], slot int64) {
	if m == nil {
		return nil, 0
	}
	k := &m.track
	since := edge - p.day - k.First
	if i := since / k.Step; since >= 0 && since%k.Step < k.Period && i < int64(len(m.records)) {
		return &m.records[i], edge - since%k.Step
	}
	return nil, 0
}

// columns returns what a cut sets.
func (t *Table) columns() []*column {
	s := &t.lanes
	s.outputs = [...]*column{&s.here.count, &s.here.x, &s.beyond.x}
	switch t.Stat {
	case Count:
		return s.outputs[:1]
	case Sum:
		return s.outputs[:2]
	case Last:
		s.outputs[2] = &s.here.time
	}
	return s.outputs[:]
}

// recall does what cut would, if the memo has the edge's slot.
func (t *Table) recall(p *Page, edge int64) bool {
	place, slot := t.memo.find(p, edge)
	if place == nil || place.Load() == nil {
		return false
	}
	t.replay(p, *place.Load(), edge-slot)
	return true
}

// replay sets the columns from a slot's record, for an edge that lies so far into the slot.
func (t *Table) replay(p *Page, record []byte, into int64) {
	s, r := &t.lanes, Reader{B: record}
	next := func(out *column) *column {
		var l list
		l.read(&r, p.n)
		return s.gather(out, &l)
	}
	passed := next(&s.before)
	for i := range s.count() {
		passed[i] = (passed[i] - into) >> 63
	}
	for _, out := range t.columns() {
		next(out)
		added := next(&s.size)
		for i := range s.count() {
			out[i] += added[i] & passed[i]
		}
	}
}

// record adds an edge's slot to the memo, from the loaded tile, if it is on the track.
func (t *Table) record(p *Page, edge int64) bool {
	place, slot := t.memo.find(p, edge)
	if place == nil {
		return false
	}
	if t.recorder == nil {
		t.recorder = new(Table)
	}
	t.recorder.Stat, t.recorder.ranks = t.Stat, t.ranks
	var before *[]byte
	if place, _ := t.earlier.find(p, slot-1); place != nil {
		before = place.Load()
	}
	record := t.recorder.describe(p, slot, slot+t.memo.track.Period, before)
	if place.CompareAndSwap(nil, &record) {
		t.memo.size.Add(int64(len(record)))
	}
	return true
}

// describe returns the record of a slot, for all the sources of a page. It begins where the record
// of the slot before ends, if that is given.
func (t *Table) describe(p *Page, from, to int64, before *[]byte) []byte {
	s := &t.lanes
	s.n, s.hasRows = 0, 0
	for slot := range uint8(p.n) {
		s.join(slot, slot)
	}
	s.begin(p, t.Stat, true)
	var begins [len(s.outputs)]column
	if before != nil && from > p.start { // at a tile's beginning, the slot before is of another tile
		t.replay(p, *before, to-from)
	} else {
		t.cut(p, from, t.Stat == Last)
	}
	for k, out := range t.columns() {
		begins[k] = *out
	}
	t.cut(p, to, true)
	for i := range s.count() {
		s.before[i] = max(s.here.time[i]-from, 0) // with no reading in the slot, both ends agree
	}
	t.draft = appendList(t.draft[:0], s.before[:s.n])
	for k, out := range t.columns() {
		for i := range s.count() {
			out[i] -= begins[k][i]
		}
		t.draft = appendList(appendList(t.draft, begins[k][:s.n]), out[:s.n])
	}
	t.draft = append(t.draft, 0, 0, 0, 0, 0, 0, 0, 0) // so that the last list is read as fast as the others
	return slices.Clone(t.draft)
}
