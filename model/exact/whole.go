package exact

import "math/bits"

// Whole returns a sum that is known to be a whole number from 0 to 2⁶³ − 1, such as a length of time.
func (s Sum) Whole() int64 {
	n, _ := bits.Div64(s.high, s.middle, fives[MaxPlaces]<<MaxPlaces)
	return int64(n)
}
