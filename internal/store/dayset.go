package store

// daySet is some days. It is exact if they lie within 64 of each other, and otherwise may have more between them.
type daySet struct {
	first, last int32
	remainders  uint64
}

func (s *daySet) add(day int64) { s.join(daySet{int32(day), int32(day), 1 << (day & 63)}) }

func (s *daySet) join(other daySet) {
	switch {
	case s.remainders == 0:
		*s = other
	case other.remainders != 0:
		*s = daySet{min(s.first, other.first), max(s.last, other.last), s.remainders | other.remainders}
	}
}

func (s *daySet) mayHave(day int64) bool {
	return int64(s.first) <= day && day <= int64(s.last) && s.remainders>>(day&63)&1 != 0
}
