package model

// Ending is the End fact that counts for a source. The zero Ending is none.
//
// Retiring a machine is all or nothing, but its sources' End facts race with writes one by one. So
// an End fact can be lifted. Its Seq numbers the attempt, and is even; the same fact with the next
// Seq lifts it. The highest Seq counts, whatever the order of arrival.
type Ending struct {
	Seq   int64
	time1 int64 // the time plus one
}

// NewEnding returns the Ending of an End fact with that Seq and Time. A negative time means none.
func NewEnding(seq, time int64) Ending { return Ending{seq, max(time+1, 0)} }

// Time returns the fact's time, even if it is lifted, or -1.
func (e Ending) Time() int64 { return e.time1 - 1 }

// End returns the time from which the source takes nothing, or Forever.
func (e Ending) End() int64 {
	if e.time1 == 0 || e.Seq%2 == 1 {
		return Forever
	}
	return e.Time()
}

// Supersedes reports whether e counts instead of another.
func (e Ending) Supersedes(o Ending) bool {
	return e.time1 > 0 && (o.time1 == 0 || e.Seq > o.Seq || e.Seq == o.Seq && e.time1 < o.time1)
}

// Ending returns what an End fact says.
func (f *Fact) Ending() Ending { return NewEnding(f.Seq, f.Time) }

// Lift returns the fact that lifts an End fact.
func (f *Fact) Lift() Fact {
	lift := *f
	lift.Seq |= 1
	return lift
}

// ReasonEnded is the reason of a Conflict with an End fact, which may yet be lifted.
const ReasonEnded = "the source has ended"
