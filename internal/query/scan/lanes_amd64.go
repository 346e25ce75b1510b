package scan

import "github.com/lacuna-archive/lacuna/internal/base/vector"

var wide = vector.Wide

// completeKernel is findHoled and [vector.Combine] in one pass. Seen has every lane with a stored reading.
//
//go:noescape
func completeKernel(b *bucketLanes, lanes uint64, by int, mean bool) (figure, stored float64, holed, seen uint64)

// holedKernel combines lanes that have readings both stored and missing. With widenToLimits, low and high have
// those whose bound is the limit.
//
//go:noescape
func holedKernel(b *bucketLanes, lanes, low, high uint64, way, by int) (stored, missing, observed, lower, upper float64)
