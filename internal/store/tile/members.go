package tile

import (
	"math"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Member is the lanes that a group has of one share.
type Member struct {
	Lanes Set
	Share int16
}

// MemberSums has the number and the sum of the readings of each member of a group of rows, in each bucket.
type MemberSums struct {
	sheet groupSheet
	walk
	halves  vector.Bases
	members []Member
	cells   []memberCell
}

type memberCell struct{ readings, sum int64 }

var memberSums = sync.Pool{New: func() any { return new(MemberSums) }}

// SumMembers gives use the sums between some edges. They last until it returns.
func SumMembers(g *dayfile.Group, members []Member, edges []int64, use func(*MemberSums)) error {
	m := memberSums.Get().(*MemberSums)
	defer memberSums.Put(m)
	s := &m.sheet
	if err := s.open(g); err != nil || !m.begin(&s.shape, edges, Sum) {
		return err
	}
	m.members, m.cells = members, buffers.Sized(m.cells, len(members)*m.buckets)
	clear(m.cells)
	var lanes Set
	for i := range members {
		for page, own := range &members[i].Lanes {
			lanes[page] |= own
		}
	}
	walked := lanes
	for page := range lanes.pages() {
		if m.isQuickerAlone(lanes[page]) {
			walked[page] = 0
		}
	}
	if err := m.fetch(s, &walked); err != nil {
		return err
	}
	for page := range lanes.pages() {
		s.turn(page)
		s.scale(&m.bases, &m.greatest)
		m.take(s, lanes[page])
		var err error
		if walked[page] == 0 {
			err = m.addAlone()
		} else {
			m.halves.Set(m.bases[:s.page.Lanes])
			err = m.run(m)
		}
		if err != nil {
			return err
		}
	}
	use(m)
	return nil
}

// At returns what a member has in a bucket.
func (m *MemberSums) At(member, bucket int) (readings int64, sum exact.Sum) {
	c := m.cells[member*m.buckets+bucket]
	if math.Abs(float64(c.sum))*float64(m.factor) < 1<<62 {
		return c.readings, exact.Decimal(c.sum*m.factor, m.places)
	}
	return c.readings, exact.Decimal(c.sum, m.places).Times(m.factor)
}

func (m *MemberSums) pourBlocks(int, stretch) bool { return false }

func (m *MemberSums) split(int, uint64, uint64) {}

func (m *MemberSums) pour(bucket int, t *total, _ cut) {
	for i := range m.members {
		lanes := m.members[i].Lanes[m.sheet.index]
		if lanes == 0 {
			continue
		}
		c := &m.cells[i*m.buckets+bucket]
		readings, sum := t.Total(lanes, &m.halves)
		c.readings, c.sum = c.readings+readings, c.sum+sum
		if t.carries {
			for lane := range eachLane(lanes) {
				c.sum += t.carried[lane]
			}
		}
	}
}
