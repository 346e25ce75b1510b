package client

import (
	"errors"
	"fmt"
	"math"
)

// ErrSlotUsed means that a source's clock has not passed its last slot, because
// it ticked twice in one slot or stepped back. No reading was taken.
var ErrSlotUsed = errors.New("the clock has not passed the source's last slot")

// MaxAhead is how far ahead of its own time an archive takes a fact, in milliseconds.
const MaxAhead = int64(10 * Minute)

// Counter numbers one source's readings. It is plain data, so that a producer
// can keep it on disk; it must be durable before the facts that it gave are sent.
type Counter struct {
	Machine string   `json:"machine"`
	Metric  string   `json:"metric"`
	Period  Duration `json:"period"`
	// Epoch is when the present numbering began.
	Epoch int64 `json:"epoch"`
	// Seq is how many readings the epoch has taken.
	Seq int64 `json:"seq"`
	// Next is the beginning of the first slot that is still free.
	Next int64 `json:"next"`
}

// Tick returns the beginning of the slot that holds time t.
func (c *Counter) Tick(t int64) int64 {
	p := int64(c.Period)
	return t - (t%p+p)%p
}

// Restart begins a new epoch at the slot of t, or at the first free slot if that
// is later. What lies between the last fact and the new epoch stays unknown.
func (c *Counter) Restart(t int64) {
	c.Epoch = max(c.Tick(t), c.Next)
	c.Seq, c.Next = 0, c.Epoch
}

// Take numbers a reading at exactly time t.
func (c *Counter) Take(t int64, value float64) (Run, error) {
	if math.IsNaN(value) || math.IsInf(value, 0) {
		return Run{}, fmt.Errorf("%s of %s is %v: a reading must be finite", c.Metric, c.Machine, value)
	}
	if err := c.advance(t); err != nil {
		return Run{}, err
	}
	return Run{Machine: c.Machine, Metric: c.Metric, Epoch: c.Epoch, Seq: c.Seq, Time: t, Values: []float64{value}}, nil
}

// Lose numbers a reading at time t whose value is not known. It shows as a gap.
func (c *Counter) Lose(t int64) (Mark, error) {
	if err := c.advance(t); err != nil {
		return Mark{}, err
	}
	return c.Mark(t), nil
}

// Mark says how many readings were taken before the slot of t, or before the
// first free slot if that is later. No reading can be taken before it afterwards.
func (c *Counter) Mark(t int64) Mark {
	c.Next = max(c.Next, c.Tick(t))
	return Mark{Machine: c.Machine, Metric: c.Metric, Epoch: c.Epoch, Seq: c.Seq, Through: c.Next}
}

func (c *Counter) advance(t int64) error {
	if t < c.Next {
		return ErrSlotUsed
	}
	c.Seq++
	c.Next = c.Tick(t) + int64(c.Period)
	return nil
}
