package placement

import (
	"cmp"

	"github.com/lacuna-archive/lacuna/wire"
)

// defaultBackdating is long enough for a link that fails over a holiday.
const defaultBackdating = int64(7 * wire.Day)

// noBackdating is how [Cluster.Backdating] stores a span of zero.
const noBackdating = -1

// BackdatingSpan returns how many milliseconds back a write token may date its sites' starts, terms and streams.
func (c *Cluster) BackdatingSpan() int64 {
	if c.Features < DatedFeatures {
		return 0
	}
	return max(cmp.Or(c.Backdating, defaultBackdating), 0)
}

// SetBackdating returns the cluster with another [Cluster.BackdatingSpan], or nil if it has that span.
func (c *Cluster) SetBackdating(span int64) (*Cluster, error) {
	if err := c.Require(DatedFeatures, "a span for backdating"); err != nil || span == c.BackdatingSpan() {
		return nil, err
	}
	next := c.Clone()
	next.Backdating = cmp.Or(span, noBackdating)
	return next, nil
}
