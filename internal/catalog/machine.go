package catalog

import (
	"cmp"

	"github.com/lacuna-archive/lacuna/model"
)

// NoEnd is the End of a machine or stream that has not been retired.
const NoEnd = model.Forever

// The labels that every machine has.
const (
	SiteLabel    = "site"
	MachineLabel = "machine"
)

// Machine is one term of a declared machine. Each term has an ID of its own, so to the replicas its
// streams are sources like any other. All terms of a name are on one shard. Times are Unix milliseconds.
type Machine struct {
	ID      uint32 // from 1, never reused
	Slice   uint32
	Shard   int
	Name    string
	Site    string
	Labels  []Label // sorted by name, without site and machine
	Start   int64   // as declared; each stream has its own, rounded
	End     int64   // as declared, or NoEnd; never that if a later term follows
	Streams []Stream

	TermsBefore int   // its number less one
	Since       int64 // when it begins; 0 in term 1

	Amended uint64 // the version in which a declaration last changed it; mostly 0

	Identities string // see [Catalog.Identities]; separated by spaces, and mostly empty

	Feeder  string // see [wire.Machine.Feeder]
	Unheard int64  // see [wire.Machine.Unheard]; mostly 0

	Corrections []Correction // those of all its terms, if it is the latest; mostly nil
	Late        []Correction // the late descriptions of this term; see late.go

	storedAs map[uint32]model.SourceID // by metric, in a term that only [Catalog.Counted] has
}

// Term returns the term's number, from 1.
func (m *Machine) Term() int { return m.TermsBefore + 1 }

// ReportedTerm returns the term as reports give it: only from 2 on, and otherwise 0.
func (m *Machine) ReportedTerm() int { return m.Term() * min(m.TermsBefore, 1) }

// Seam returns the first slot boundary of a period in the term.
func (m *Machine) Seam(period int64) int64 { return model.Ceil(m.Since, period) }

// Label is one label of a machine.
type Label struct{ Name, Value string }

// Stream is what is declared about one metric of a machine. Times are in milliseconds.
type Stream struct {
	// These share a word, which keeps a stream within what [Machine.size] counts for it.
	Metric  uint32
	Carried bool // over from the term before
	Ended   bool // by an end of its own, so it does not carry over
	Told    bool // of its Outliers by a declaration or a reset, so they need not be among its readings
	isPart  bool // see [Stream.IsPart]

	Period     int64
	Hold       int64     // a whole number of periods, or 0 if none was declared
	FormerHold int64     // a longer one, of an earlier term; mostly 0
	Start      int64     // the first slot in which it can have taken a reading; see waiting.go
	FirstEpoch int64     // the declared start, rounded down to the period that it had then
	Waiting    int64     // how long before Origin the producer's unsaved readings begin; mostly 0
	End        int64     // a slot boundary, or NoEnd
	Min, Max   float64   // infinite where undeclared
	Outliers   *Outliers // nil if no limit is remembered to be broken

	Age      int64 // at Start, since Origin; negative if readings wait before that
	Resumes  int64 // the seam at which a later term takes the metric up, or 0
	Stranded int64 // when unsaved readings begin that lie before the seam and in no term; mostly 0
	Resumed  int64 // its own seam, if that lies before the term's; mostly 0

	Interval  int64      // a whole number of periods, or 0 if none was declared; see [model.Amendments]
	Corrected *Corrected // mostly nil
	GivenUp   int64      // the producer will send nothing more from before this time; mostly 0

	Summed Summed  // mostly empty
	Target *Target // nil unless its readings are scrapes

	Vouched int64 // the [Extent.Kept] of the reset that ended it: no pause before this rests on a fact beyond End; mostly 0

	StartSaid, EndSaid uint32 // the Unix second in which each was declared, if it had passed by then; mostly 0
}

// Origin returns the beginning of the stream's history, or else its start. All its terms share that.
func (s *Stream) Origin() int64 { return s.Start - s.Age }

// Until returns the time past which no reading of this source is held.
func (s *Stream) Until() int64 { return cmp.Or(s.Resumes, model.Forever) }

// HeldTo returns the time from which the source has no level.
func (s *Stream) HeldTo() int64 {
	if s.End == NoEnd {
		return NoEnd
	}
	return min(s.End+s.Reach(), s.Until())
}

// Reach returns how long a reading can stand for the source's level after the end of its own slot.
func (s *Stream) Reach() int64 { return max(s.Hold-s.Period, 0) }

// Source is one metric of one machine, in one of its terms.
type Source struct {
	ID      model.SourceID
	Machine *Machine
	*Stream
}

// Label returns the value of a label, site and machine included. An absent label is empty.
func (m *Machine) Label(name string) string {
	switch name {
	case SiteLabel:
		return m.Site
	case MachineLabel:
		return m.Name
	}
	for _, l := range m.Labels {
		if l.Name == name {
			return l.Value
		}
	}
	return ""
}

// Source returns the machine's source of the metric with that id.
func (m *Machine) Source(metric uint32) (Source, bool) {
	for i := range m.Streams {
		if m.Streams[i].Metric == metric {
			id := model.NewSourceID(metric, m.ID)
			return Source{ID: id, Machine: m, Stream: &m.Streams[i]}, true
		}
	}
	return Source{}, false
}
