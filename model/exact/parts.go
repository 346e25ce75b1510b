package exact

// parts is a whole number and a fraction: in units of the last decimal place, of 2^-partBits, and of the square of that.
// Each is a whole number, so vectors of floats add them without rounding. A quarter of all unrounded floats happen to be
// short decimals, so the kernel works out both kinds of fraction for each reading, and keeps the one that counts.
type parts struct{ whole, decimals, high, low float64 }

const (
	partBits = unitShift / 2
	// partsTogether is the most readings whose parts add up within 2⁵³.
	partsTogether = 128
)

// mostPowers is [mostPlaces] as powers of ten.
//
//nolint:unused // the assembly reads it
var mostPowers = func() (table [len(mostPlaces)]float64) {
	for exponent, places := range mostPlaces {
		table[exponent] = tens[places]
	}
	return table
}()

func (p *parts) sum() Sum {
	return sumOfParts(int64(p.whole), int64(p.decimals), int64(p.high), int64(p.low))
}

func sumOfParts(whole, decimals, high, low int64) Sum {
	decimal := Decimal(whole, 0).plus(Decimal(decimals, MaxPlaces))
	return decimal.plus(inFives(high).shiftedUp(partBits)).plus(inFives(low))
}
