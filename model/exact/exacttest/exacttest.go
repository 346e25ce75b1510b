// Package exacttest is the slow twin of package exact, on math/big, and has values that are hard to add.
package exacttest

import (
	"math"
	"math/big"
	"math/rand/v2"
	"strconv"
	"strings"
)

// Rat returns what a finite reading counts as.
func Rat(v float64) *big.Rat {
	text := strconv.FormatFloat(v, 'f', -1, 64)
	whole, fraction, _ := strings.Cut(strings.TrimPrefix(text, "-"), ".")
	if _, err := strconv.ParseUint(whole+fraction, 10, 51); err != nil || len(fraction) > 14 {
		return new(big.Rat).SetFloat64(v)
	}
	decimal, _ := new(big.Rat).SetString(text)
	return decimal
}

// Total returns the sum of some finite readings.
func Total(values ...float64) *big.Rat {
	sum := new(big.Rat)
	for _, v := range values {
		sum.Add(sum, Rat(v))
	}
	return sum
}

// Over returns the float64 that is nearest to sum / n.
func Over(sum *big.Rat, n int64) float64 {
	f, _ := new(big.Rat).Quo(sum, big.NewRat(n, 1)).Float64()
	return f + 0
}

// Kind makes readings of one kind.
type Kind struct {
	Name string
	Draw func(*rand.Rand) float64
}

// Kinds has the usual kinds of reading, the hard ones, and last a mixture of them all.
var Kinds = append(unmixed, Kind{"mixed", func(r *rand.Rand) float64 { return unmixed[r.IntN(len(unmixed))].Draw(r) }})

var unmixed = []Kind{
	{"integers", func(r *rand.Rand) float64 { return float64(r.IntN(64)) }},
	{"decimals", func(r *rand.Rand) float64 { return float64(r.IntN(6400)) / 100 }},
	{"floats", func(r *rand.Rand) float64 { return 64 * r.Float64() }},
	{"signed", func(r *rand.Rand) float64 { return float64(r.IntN(201)-100) / math.Pow10(r.IntN(4)) }},
	{"bytes", func(r *rand.Rand) float64 { return 4096 * float64(7e9+r.Int64N(1000)) }},
	{"long", func(r *rand.Rand) float64 { return float64(1<<51+r.Int64N(2001)-1000) / math.Pow10(r.IntN(16)) }},
	{"tiny", func(r *rand.Rand) float64 { return math.Ldexp(r.NormFloat64(), -r.IntN(1075)) }},
	{"huge", func(r *rand.Rand) float64 { return math.Ldexp(2*r.Float64()-1, r.IntN(1025)) }},
	{"cancelling", func(r *rand.Rand) float64 {
		return [...]float64{1e17, -1e17, 1, 0.1, math.MaxFloat64, -math.MaxFloat64, math.Copysign(0, -1)}[r.IntN(7)]
	}},
}

// Some returns n readings.
func (k Kind) Some(r *rand.Rand, n int) []float64 {
	values := make([]float64, n)
	for i := range values {
		values[i] = k.Draw(r)
	}
	return values
}
