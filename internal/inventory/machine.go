package inventory

import "github.com/lacuna-archive/lacuna/model"

// NoEnd is the End of a machine or stream that has not been retired.
const NoEnd = model.Forever

// The labels that every machine has.
const (
	SiteLabel    = "site"
	MachineLabel = "machine"
)

// Machine is a declared machine. Times are Unix milliseconds.
type Machine struct {
	ID      uint32 // from 1, never reused
	Slice   uint32
	Shard   int
	Name    string
	Site    string
	Labels  []Label // sorted by name, without site and machine
	Start   int64   // as declared; each stream has its own, rounded
	End     int64   // as declared, or NoEnd
	Streams []Stream
}

// Label is one label of a machine.
type Label struct{ Name, Value string }

// Stream is what is declared about one metric of a machine. Times are in milliseconds.
type Stream struct {
	Metric     uint32
	Period     int64
	Hold       int64     // a whole number of periods, or 0 if none was declared
	Start      int64     // a slot boundary: FirstEpoch, or earlier if history was declared
	FirstEpoch int64     // the declared start, rounded down
	Waiting    int64     // how long before Start the producer's unsaved readings begin; mostly 0
	End        int64     // a slot boundary, or NoEnd
	Min, Max   float64   // infinite where undeclared
	Outliers   *Outliers // nil if no limit is remembered to be broken
}

// Reach returns how long a reading can stand for the source's level after the end of its own slot.
func (s *Stream) Reach() int64 { return max(s.Hold-s.Period, 0) }

// Source is one metric of one machine.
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
