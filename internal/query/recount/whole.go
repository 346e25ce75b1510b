package recount

import "math"

// Kind is what all of some readings are.
type Kind byte

// The kinds. No readings are of every kind.
const (
	Whole Kind = 1 << iota
	NotPositive
	EveryKind = Whole | NotPositive
)

// With returns the kind once some values have been added.
func (k Kind) With(values ...float64) Kind {
	for _, v := range values {
		if v != math.Trunc(v) {
			k &^= Whole
		}
		if v > 0 {
			k &^= NotPositive
		}
	}
	return k
}

// Append appends a replica's word on the kind of some readings.
func (k Kind) Append(b []byte) []byte { return append(b, byte(k)) }

// ReadKind reads what [Kind.Append] wrote.
func ReadKind(data []byte) Kind {
	if len(data) != 1 {
		return 0
	}
	return Kind(data[0])
}
