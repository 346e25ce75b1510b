package scrape

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// Scrape is one reading of a target. A series that it lacks is certainly absent, and a value that is not finite is
// unknown. Its memory is shared, and never changed once it is made.
type Scrape struct {
	List List
	// Values has one for each series of the list.
	Values []float64
}

// Sample is the value of one series.
type Sample struct {
	Series Series
	Value  float64
}

// New makes a scrape of samples in any order. Use a [Builder] for many scrapes of one target.
func New(samples ...Sample) (Scrape, error) { return new(Builder).Build(samples) }

// Builder makes the scrapes of one target. It sorts and compresses only when the series or their order change.
// The zero value is ready.
type Builder struct {
	given  []Series
	places []int32 // of each given series in the list
	list   List
}

// Build makes a scrape of samples in any order.
func (b *Builder) Build(samples []Sample) (Scrape, error) {
	if !slices.EqualFunc(samples, b.given, func(s Sample, given Series) bool { return s.Series == given }) {
		if err := b.learn(samples); err != nil {
			return Scrape{}, err
		}
	}
	values := make([]float64, len(samples))
	for i, s := range samples {
		values[b.places[i]] = plain(s.Value)
	}
	return Scrape{b.list, values}, nil
}

func (b *Builder) learn(samples []Sample) error {
	n := len(samples)
	given, sorted, order, places := make([]Series, n), make([]Series, n), make([]int32, n), make([]int32, n)
	for i, s := range samples {
		given[i], order[i] = s.Series, int32(i)
	}
	slices.SortFunc(order, func(i, j int32) int { return cmp.Compare(given[i], given[j]) })
	for place, i := range order {
		sorted[place], places[i] = given[i], int32(place)
	}
	list, err := NewList(sorted)
	if err == nil {
		*b = Builder{given, places, list}
	}
	return err
}

// plain makes all NaNs one, since JSON cannot tell them apart.
func plain(v float64) float64 {
	if math.IsNaN(v) {
		return math.NaN()
	}
	return v
}

// Samples unpacks the scrape.
func (s Scrape) Samples() ([]Sample, error) {
	series, err := s.List.Series()
	samples := make([]Sample, len(series))
	for i := range series {
		samples[i] = Sample{series[i], s.Values[i]}
	}
	return samples, err
}

// Digest is the scrape's value as a reading: a whole number of 48 bits, which is the same for equal samples.
func (s Scrape) Digest() float64 {
	var block [8 * 128]byte
	digest := s.List.Hash()
	for values := range slices.Chunk(s.Values, len(block)/8-1) {
		b := binary.LittleEndian.AppendUint64(block[:0], digest)
		for _, v := range values {
			b = binary.LittleEndian.AppendUint64(b, math.Float64bits(plain(v)))
		}
		digest = xxh3.Hash(b)
	}
	return float64(digest >> 16)
}

// Digests returns that of each scrape.
func Digests(scrapes []Scrape) []float64 {
	digests := make([]float64, len(scrapes))
	for i, s := range scrapes {
		digests[i] = s.Digest()
	}
	return digests
}

// Weight returns how many plain readings take as much memory as some consecutive scrapes.
func Weight(scrapes []Scrape) (n int) {
	for i, s := range scrapes {
		n += 5 + len(s.Values)
		if i == 0 || s.List.Hash() != scrapes[i-1].List.Hash() {
			n += len(s.List) / 8
		}
	}
	return n
}

// Burden is [Weight] for whoever unpacks the lists. One that has shrunk far more than usual counts as if it had not.
func Burden(scrapes []Scrape) int {
	const usualShrinking = 16
	n := Weight(scrapes)
	for i, s := range scrapes {
		if i == 0 || s.List.Hash() != scrapes[i-1].List.Hash() {
			n += max(s.List.Size()/usualShrinking-len(s.List), 0) / 8
		}
	}
	return n
}
