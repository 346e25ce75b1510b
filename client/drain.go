package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

// Lane tells fresh facts from old ones. Each lane has a request of its own in
// flight, so a backlog never delays a live reading.
type Lane int

// The lanes.
const (
	Live Lane = iota
	Backlog
)

// LiveFor is the age up to which a fact belongs in the live lane. A node takes it as live
// for half a minute longer, which leaves time to deliver it.
const LiveFor = 90 * time.Second

// Queue holds numbered facts until they are saved.
type Queue interface {
	// Take waits until the lane has facts, and lends a batch of them. It is not
	// called again for that lane before the batch is done or returned.
	Take(ctx context.Context, lane Lane) (Batch, error)
}

// Batch is facts lent by a [Queue].
type Batch struct {
	Write
	// Done is called once every fact is saved or refused. It is not called if
	// sending stops first.
	Done func(WriteResult) error
	// Return, if set, is called between tries at a live batch that has grown older than [LiveFor]. A node
	// would queue it as backlog, and fresh facts would wait behind it. If there are such, the queue takes
	// the batch back for the backlog lane, and reports true. Done is then not called.
	Return func() bool
}

// Drain sends what q holds, until ctx ends or q fails, and returns that error. It
// never gives a fact up. While a batch cannot be delivered, trouble, unless it is
// nil, is told why now and then, perhaps from two goroutines at once.
func (c *Client) Drain(ctx context.Context, q Queue, trouble func(error)) error {
	// sendingLive is held while a live batch is on its way.
	sendingLive := make(chan struct{}, 1)
	group, ctx := errgroup.WithContext(ctx)
	for _, lane := range []Lane{Live, Backlog} {
		group.Go(func() error { return c.drainLane(ctx, q, lane, sendingLive, trouble) })
	}
	return group.Wait()
}

// keepLineFor is how long the live lane keeps the line for the successor of a batch that it has returned.
// A backlog that slipped in between would open a second connection as soon as the link is back.
const keepLineFor = time.Second

func (c *Client) drainLane(ctx context.Context, q Queue, lane Lane, sendingLive chan struct{}, trouble func(error)) error {
	var done func()
	var kept *time.Timer
	for {
		batch, err := q.Take(ctx, lane)
		if err != nil {
			return err
		}
		if kept == nil || !kept.Stop() {
			done = takeLine(ctx, lane, sendingLive)
		}
		if kept = nil; lane != Live {
			batch.Return = nil
		}
		result, err := c.deliver(ctx, &batch, trouble)
		if errors.Is(err, errReturned) {
			kept = time.AfterFunc(keepLineFor, done)
			continue
		}
		if done(); err != nil {
			return err
		}
		if err := batch.Done(result); err != nil {
			return err
		}
	}
}

var errReturned = errors.New("the queue took the batch back")

// deliver writes a batch, however long that takes, unless its queue takes it back.
func (c *Client) deliver(ctx context.Context, b *Batch, trouble func(error)) (WriteResult, error) {
	for pause := firstBackoff; ; pause = min(2*pause, lastBackoff) {
		result, err := c.Write(ctx, &b.Write)
		if err == nil {
			return result, nil
		}
		if ctx.Err() != nil {
			return result, ctx.Err()
		}
		if trouble != nil {
			trouble(err)
		}
		wait := pause
		if e := (*Error)(nil); errors.As(err, &e) {
			wait = max(wait, e.RetryAfter)
		}
		if sleep.For(ctx, jitter(wait)) != nil {
			return result, ctx.Err()
		}
		if b.Return != nil && hasOlder(&b.Write, time.Now().Add(-LiveFor)) && b.Return() {
			return result, errReturned
		}
	}
}

// hasOlder reports whether any fact of w begins before t.
func hasOlder(w *Write, t time.Time) bool {
	since := t.UnixMilli()
	oldRun := func(r Run) bool { return r.Time < since && (len(r.Times) == 0 || r.Times[0] < since) }
	oldMark := func(m Mark) bool { return m.Through < since }
	return slices.ContainsFunc(w.Runs, oldRun) || slices.ContainsFunc(w.Marks, oldMark)
}
