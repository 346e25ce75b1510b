package scan

import "golang.org/x/sys/cpu"

var accelerated = cpu.X86.HasAVX2

// holedKernel combines lanes that have readings both stored and missing. With widenToLimits, low and high have
// those whose bound is the limit.
//
//go:noescape
func holedKernel(b *bucketLanes, lanes, low, high uint64, way, by int) (stored, missing, observed, lower, upper float64)
