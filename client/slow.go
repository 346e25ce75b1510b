package client

import (
	"bytes"
	"context"
	"math/bits"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/gauge"
)

const (
	// wideReply is the size from which an answer depends on a node's link and cores more than on its distance.
	wideReply = 32 << 10
	// A node is passed by while it has over twice the calls in flight of the idlest one, and spareCalls
	// more. That works before any of them has ended.
	spareCalls = 3
)

// speeds finds the nodes that are ready, and near, and yet slow over real work. It is for askers and
// busy writers; a quiet producer makes too few calls to compare, and has its home instead.
type speeds struct {
	gauge gauge.Gauge
	// writes has the times of small live writes, and answers those of questions by the size of their reply.
	writes  gauge.Usual
	answers [bits.UintSize/2 + 1]gauge.Usual
}

// measure takes in a call that a node has served, and repeats it at any shunned node that is due for a trial.
func (c *Client) measure(req *request, r *reply, took time.Duration) {
	kind, usual := gauge.LiveWrite, &c.speeds.writes
	switch {
	case req.question:
		kind, usual = gauge.SmallQuestion, &c.speeds.answers[bits.Len(uint(r.body.Len()))/2]
		if r.body.Len() >= wideReply {
			kind = gauge.WideQuestion
		}
	case !req.prompt:
		return
	}
	if others, known := usual.Add(r.node.base, took); known {
		c.speeds.gauge.Report(r.node.base, kind, gauge.Reply{Took: took, Usual: others})
	}
	for _, n := range c.nodes {
		if n == r.node {
			continue
		}
		if trial := c.speeds.gauge.Trial(n.base, kind); trial != nil {
			again := *req
			again.body = bytes.Clone(req.body)
			trial.Start(func(ctx context.Context) bool { return c.serves(ctx, n, &again) })
			trial.Compare(took)
		}
	}
}

// serves makes one attempt, and drops its reply.
func (c *Client) serves(ctx context.Context, n *node, req *request) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.life, cancel)()
	r, err := c.exchange(ctx, n, req)
	if err == nil {
		r.cancel = cancel
		r.close()
	}
	return err == nil
}

// slow reports whether calls should pass a node by, beside one with the fewest calls in flight.
func (n *node) slow(fewest int64) bool {
	_, shunned := n.client.speeds.gauge.Shuns(n.base)
	return shunned || n.flying.Load() > 2*fewest+spareCalls
}
