package main

import (
	"math"
	"slices"
	"unsafe"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// binned is exact.Total for unrounded floats. It adds each reading as an integer, to the bin of its binary exponent or its decimal
// places, and has no branch that depends on which. It leaves out the care that subnormal and huge values would need.
func binned(values []float64) (total exact.Sum) {
	for some := range slices.Chunk(values, 1024) {
		least, greatest := uint64(2047), uint64(0)
		for _, v := range some {
			word := math.Float64bits(v)
			exponent := word >> 52 & 2047
			places, fewer := mostPlaces[exponent], uint64(0)
			if math.Abs(v)*powers[places&15] >= 1<<51-0.5 {
				fewer = 1
			}
			places -= min(places, fewer)
			digits := math.RoundToEven(v * powers[places&15])
			sign := int64(word) >> 63
			var short uint64
			if math.Float64bits(digits/powers[places&15]) == word {
				short = 1
			}
			mask := -short
			bins[(exponent&^mask|(2048+places)&mask)&4095] += (int64(word&(1<<52-1)|1<<52)^sign-sign)&^int64(mask) | int64(digits)&int64(mask)
			least, greatest = min(least, exponent|mask&2047), max(greatest, exponent)
		}
		for e := least; e <= greatest; e++ {
			if x := bins[e]; x != 0 {
				total = total.Add(exact.Binary(math.Ldexp(float64(x>>32), int(e)-1075+32))).Add(exact.Binary(math.Ldexp(float64(uint32(x)), int(e)-1075)))
				bins[e] = 0
			}
		}
		for places, x := range bins[2048:][:exact.MaxPlaces+1] {
			if x != 0 {
				total, bins[2048+places] = total.Add(exact.Decimal(x, places)), 0
			}
		}
	}
	return total
}

var (
	bins       [4096]int64
	powers     [16]float64
	mostPlaces [2048]uint64
)

func init() {
	for places := range exact.MaxPlaces + 1 {
		powers[places] = exact.Power(places)
		for e := range mostPlaces {
			if math.Ldexp(powers[places], max(e-1023, 0)) <= 1<<51 {
				mostPlaces[e] = uint64(places)
			}
		}
	}
}

// words is a sum that needs no memory beyond its struct. The package would have to export this form.
type words [3]uint64

func wordsOf(s exact.Sum) words {
	if (*[4]uint64)(unsafe.Pointer(&s))[3] != 0 {
		panic("a wide sum")
	}
	return *(*words)(unsafe.Pointer(&s))
}

func (w words) sum() (s exact.Sum) {
	*(*words)(unsafe.Pointer(&s)) = w
	return s
}
