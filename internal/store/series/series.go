// Package series keeps the samples of targets: in a [Head], as rows, and in the annex of a part, which is a [File] of
// lanes. The store keeps a target's numbers and digests as those of any source, and its samples always in the same part.
//
// [Samples] joins all that a target has of one metric. Questions read it, a [Writer] makes files of it, and whole
// scrapes are put together from it. docs/internals/format-3.md describes the bytes.
package series

import (
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// Stored is where the scrapes of a target may be.
type Stored struct {
	ID    model.SourceID
	Files []*File
	Head  *Head
}

// Stretch is some consecutive scrapes of a target, by their places.
type Stretch struct{ From, To int }

// Len returns their number.
func (s Stretch) Len() int { return s.To - s.From }

// Intersect returns the scrapes that are in both. If there are none, its Len is not above 0.
func (s Stretch) Intersect(o Stretch) Stretch { return Stretch{max(s.From, o.From), min(s.To, o.To)} }

// extend adds a stretch to those from some index on, joined to the last if it follows on.
func extend(stretches []Stretch, first int, s Stretch) []Stretch {
	if last := len(stretches) - 1; last >= first && stretches[last].To == s.From {
		stretches[last].To = s.To
		return stretches
	}
	return append(stretches, s)
}

// A prefix is how each series of a metric begins: with its name and this byte. Prefixes sort as the series do.
const prefixEnd = "\xff"

// grow adds an element and returns it. It may be an earlier one, whose memory can so be used again.
func grow[T any](s *[]T) *T {
	*s = slices.Grow(*s, 1)[:len(*s)+1]
	return &(*s)[len(*s)-1]
}
