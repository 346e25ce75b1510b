package client

import (
	"context"
	"errors"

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

// Queue holds numbered facts until they are saved.
type Queue interface {
	// Take waits until the lane has facts, and lends a batch of them. It is not
	// called again for that lane before the batch is done.
	Take(ctx context.Context, lane Lane) (Batch, error)
}

// Batch is facts lent by a [Queue].
type Batch struct {
	Write
	// Done is called once every fact is saved or refused. It is not called if
	// sending stops first.
	Done func(WriteResult) error
}

// Drain sends what q holds, until ctx ends or q fails, and returns that error. It
// never gives a batch up. While one cannot be delivered, trouble, unless it is
// nil, is told why now and then, perhaps from two goroutines at once.
func (c *Client) Drain(ctx context.Context, q Queue, trouble func(error)) error {
	// sendingLive is held while a live batch is on its way.
	sendingLive := make(chan struct{}, 1)
	group, ctx := errgroup.WithContext(ctx)
	for _, lane := range []Lane{Live, Backlog} {
		group.Go(func() error {
			for {
				batch, err := q.Take(ctx, lane)
				if err != nil {
					return err
				}
				done := takeLine(ctx, lane, sendingLive)
				result, err := c.deliver(ctx, &batch.Write, trouble)
				done()
				if err != nil {
					return err
				}
				if err := batch.Done(result); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

// deliver writes w, however long that takes.
func (c *Client) deliver(ctx context.Context, w *Write, trouble func(error)) (WriteResult, error) {
	for pause := firstBackoff; ; pause = min(2*pause, lastBackoff) {
		result, err := c.Write(ctx, w)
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
	}
}
