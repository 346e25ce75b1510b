package dayfile

import (
	"math"
	"unique"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// flagTotals is the only one of an entry's flags.
const flagTotals = 1

// membersOf takes four bytes for each machine.
func membersOf(words []byte) Members { return Members{unique.Make(string(words))} }

// append writes the machines as stretches.
func (m Members) append(dst []byte) []byte {
	n, end := m.Len(), int64(0)
	dst = appendUvarints(dst, n)
	for i := 0; i < n; {
		first, length := int64(m.Machine(i)), int64(0)
		for ; i < n && int64(m.Machine(i)) == first+length; i++ {
			length++
		}
		dst, end = appendUvarints(dst, first-end, length-1), first+length
	}
	return dst
}

func readMembers(r *codec.Reader) Members {
	var room [4 * MaxLanes]byte
	words, machine := room[:0], 0
	for left := r.Int(MaxLanes); left > 0; {
		machine += r.Int(math.MaxUint32)
		for range 1 + r.Int(left-1) {
			words, machine, left = le.AppendUint32(words, uint32(machine)), machine+1, left-1
		}
	}
	if len(words) == 0 || machine > 1<<32 {
		r.Fail()
	}
	return membersOf(words)
}

func (e *Entry) append(dst []byte) []byte {
	var flags byte
	if e.HasTotals {
		flags |= flagTotals
	}
	dst = appendUvarints(append(dst, byte(e.Kind), flags), e.Period, e.Bridge, e.Readings, e.body.size, e.head.size)
	dst = e.Members.append(dst)
	for i := 0; i < len(e.ends) && e.Kind != Loose; i++ {
		dst = appendUvarints(dst, int(e.ends[i]))
	}
	if e.HasTotals {
		dst = e.area.Append(dst)
	}
	return dst
}

// read reads all but the entry's metric and its places in the file.
func (e *Entry) read(r *codec.Reader) {
	e.Kind = Kind(r.Int(int(Loose)))
	e.HasTotals = r.Int(flagTotals) == flagTotals
	for _, n := range [...]*int64{&e.Period, &e.Bridge, &e.Readings, &e.body.size, &e.head.size} {
		*n = int64(r.Int(model.MaxTime))
	}
	e.Members = readMembers(r)
	if r.Err() == nil {
		e.First, e.Last = e.Members.Machine(0), e.Members.Machine(e.Lanes()-1)
	}
	for i := 0; i < len(e.ends) && e.Kind != Loose; i++ {
		e.ends[i] = uint32(r.Int(math.MaxUint32))
	}
	if e.HasTotals {
		e.area = readSum(r)
	}
	if e.Period == 0 || e.HasTotals && (e.Kind == Loose || !suitsTotals(e.Period)) {
		r.Fail()
	}
}

// Area returns the area of the group's chains in the day, if it has totals.
func (e *Entry) Area() exact.Sum { return e.area }
