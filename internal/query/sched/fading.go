package sched

import (
	"math"
	"time"
)

// lately is about how far back a [fading] sum reaches.
const lately = 3 * time.Second

// fading is a sum whose terms fade as they age. At a steady rate it comes to what is added in [lately].
type fading struct {
	sum float64
	as  time.Time
}

func (f fading) at(now time.Time) float64 {
	return f.sum * math.Exp(-float64(now.Sub(f.as))/float64(lately))
}

func (f fading) plus(term float64, now time.Time) fading { return fading{f.at(now) + term, now} }
