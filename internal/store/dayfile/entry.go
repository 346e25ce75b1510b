package dayfile

import (
	"sort"
	"unique"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Kind tells how a group keeps its readings.
type Kind uint8

// The kinds.
const (
	Rows    Kind = iota // small integers on a beat, in tiles
	Columns             // any values on a beat, lane by lane
	Loose               // any values at any times, or only marks
)

// Entry is a group in the contents. It never changes.
type Entry struct {
	Members                  Members
	First, Last              uint32 // of the members
	Period, Bridge, Readings int64  // the bridge is in slots
	Metric                   uint32
	Kind                     Kind
	HasTotals                bool

	body, head extent
	ends       [levelRecords]uint32 // in the body, of the records that need no head
	area       exact.Sum
}

// extent is some bytes of a file.
type extent struct{ at, size int64 }

func (x extent) end() int64 { return x.at + x.size }

// Lanes returns the number of the group's sources.
func (e *Entry) Lanes() int { return e.Members.Len() }

// Source returns the source of a lane.
func (e *Entry) Source(lane int) model.SourceID {
	return model.NewSourceID(e.Metric, e.Members.Machine(lane))
}

// Lane returns the lane of a source, if the group has it.
func (e *Entry) Lane(id model.SourceID) (lane int, found bool) {
	lane = e.Members.Search(id.Machine())
	return lane, lane < e.Lanes() && e.Source(lane) == id
}

// Body returns where the group's records lie in its file.
func (e *Entry) Body() (offset, size int64) { return e.body.at, e.body.size }

// Levels returns where the records that need no head lie in the file.
func (e *Entry) Levels() (offset, size int64) { return e.body.at, int64(e.ends[levelRecords-1]) }

// Members is the rising machines of a group's lanes. Equal lists share their memory, and compare equal with ==,
// whatever their metric or file.
type Members struct{ words unique.Handle[string] }

// Len returns the number of machines.
func (m Members) Len() int { return len(m.words.Value()) / 4 }

// Machine returns the machine of a lane.
func (m Members) Machine(lane int) uint32 { return le.Uint32([]byte(m.words.Value()[4*lane:][:4])) }

// Search returns how many of the machines lie below one.
func (m Members) Search(machine uint32) int {
	return sort.Search(m.Len(), func(lane int) bool { return m.Machine(lane) >= machine })
}
