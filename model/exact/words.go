package exact

// Words returns the sum as a signed number of 2⁻⁶⁴ × 10^-MaxPlaces, lowest word first, unless [AnyWide] holds for it.
func (s Sum) Words() [3]uint64 { return [...]uint64{s.low, s.middle, s.high} }

// OfWords undoes [Sum.Words].
func OfWords(low, middle, high uint64) Sum { return Sum{low: low, middle: middle, high: high} }
