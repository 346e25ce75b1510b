package client

import (
	"context"
	"errors"
	"slices"
	"sync"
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
	// called again for that lane before the batch is done or returned. If ctx ends first,
	// it returns an error, and may be called again.
	Take(ctx context.Context, lane Lane) (Batch, error)
}

// Batch is facts lent by a [Queue].
type Batch struct {
	Write
	// Done is called once every fact is saved or refused. It is not called if
	// sending stops first.
	Done func(WriteResult) error
	// Return, if set, is called between tries at a live batch that has long been held up. If fresh facts wait
	// behind it, the queue takes the batch back, and reports true. Done is then not called. Facts that
	// have grown older than [LiveFor] belong in the backlog lane.
	Return func() bool
}

// Drain sends what q holds, until ctx ends or q fails, and returns that error. It
// never gives a fact up. While a batch cannot be delivered, trouble, unless it is
// nil, is told why now and then, perhaps from two goroutines at once.
func (c *Client) Drain(ctx context.Context, q Queue, trouble func(error)) error {
	d := &drain{client: c, queue: q, trouble: trouble, line: make(chan struct{}, 1), stopTaking: func() {}}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return d.sendLive(ctx) })
	group.Go(func() error { return d.sendBacklog(ctx) })
	return group.Wait()
}

const (
	// A live batch is held up once it has taken heldUpAfter.
	heldUpAfter = time.Second
	// One that has failed for renewAfter makes way for a newer one. So a single write brings a producer up
	// to date when its link is back.
	renewAfter = 10 * time.Second
	// keepLineFor is how long the live lane keeps the line for the successor of a batch that was held up.
	// A backlog that slipped in between would make that open a second connection.
	keepLineFor = 100 * time.Millisecond
)

// drain is a Drain under way.
type drain struct {
	client  *Client
	queue   Queue
	trouble func(error)
	// line is held while a live batch is on its way. A backlog waits for it, so as to follow on the same connection,
	// but never holds it.
	line chan struct{}

	mu sync.Mutex
	// backlogAt is the appointment that a node has given.
	backlogAt time.Time
	// stopTaking ends the backlog lane's wait for a batch.
	stopTaking func()
}

// liveErrand is what a drain and the calls for one of its live batches tell each other.
type liveErrand struct {
	began time.Time
	// From lateFrom on, the producer may well have a backlog, and asks when to send it.
	lateFrom     time.Time
	backlogAfter time.Duration
	// takeBack is [Batch.Return], and returned says that it has.
	takeBack func() bool
	returned bool
}

// giveBack offers the batch back to its queue if it is time to, and reports whether that has taken it.
func (e *liveErrand) giveBack(now time.Time) bool {
	if e == nil || e.takeBack == nil || now.Sub(e.began) < renewAfter {
		return false
	}
	e.returned = e.takeBack()
	return e.returned
}

func (d *drain) takeLine(ctx context.Context) error {
	select {
	case d.line <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (d *drain) freeLine() { <-d.line }

func (d *drain) sendLive(ctx context.Context) error {
	var kept *time.Timer
	// away says that no batch has been saved since the start, or since one was returned.
	away, wasHeldUp := true, false
	for {
		batch, err := d.queue.Take(ctx, Live)
		if err == nil && (kept == nil || !kept.Stop()) {
			err = d.takeLine(ctx)
		}
		if err != nil {
			return err
		}
		errand := &liveErrand{began: time.Now(), takeBack: batch.Return}
		if !away {
			errand.lateFrom = time.Now().Add(heldUpAfter)
		}
		watch := time.AfterFunc(heldUpAfter, d.holdBacklog)
		result, err := d.deliver(ctx, &batch.Write, errand)
		heldUp := !watch.Stop()
		if err != nil {
			return err
		}
		away = errand.returned
		if away {
			kept, wasHeldUp = time.AfterFunc(heldUpAfter, d.freeLine), false
			continue
		}
		d.appoint(errand.backlogAfter)
		if heldUp && !wasHeldUp { // only once, or on a thin link the backlog would never have a turn
			err, kept = batch.Done(result), time.AfterFunc(keepLineFor, d.freeLine)
		} else {
			d.freeLine()
			err, kept = batch.Done(result), nil
		}
		if err != nil {
			return err
		}
		wasHeldUp = heldUp
	}
}

// holdBacklog leaves a backlog in the queue while it grows, so that it goes in one piece.
func (d *drain) holdBacklog() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stopTaking()
}

// appoint notes an appointment, unless there is one to come.
func (d *drain) appoint(after time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now := time.Now(); d.backlogAt.Before(now) {
		d.backlogAt = now.Add(after)
	}
}

func (d *drain) sendBacklog(ctx context.Context) error {
	for {
		if err := d.sendBacklogBatch(ctx); err != nil {
			return err
		}
	}
}

// sendBacklogBatch sends one, unless a live batch is held up before the queue has lent it.
func (d *drain) sendBacklogBatch(ctx context.Context) error {
	taking, stop := context.WithCancel(ctx)
	defer stop() // not sooner, since Done may use it
	d.onHoldUp(stop)
	batch, err := d.queue.Take(taking, Backlog)
	d.onHoldUp(func() {})
	if err != nil && taking.Err() != nil {
		return d.awaitLine(ctx)
	}
	if err == nil {
		err = d.awaitTurn(ctx)
	}
	if err != nil {
		return err
	}
	result, err := d.deliver(ctx, &batch.Write, nil)
	if err != nil {
		return err
	}
	return batch.Done(result)
}

func (d *drain) onHoldUp(stopTaking func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stopTaking = stopTaking
}

func (d *drain) awaitLine(ctx context.Context) error {
	if d.takeLine(ctx) == nil {
		d.freeLine()
	}
	return ctx.Err()
}

// awaitTurn waits for the live batch that is on its way, and for the appointment that it may bring.
func (d *drain) awaitTurn(ctx context.Context) error {
	err := d.awaitLine(ctx)
	d.mu.Lock()
	wait := time.Until(d.backlogAt)
	d.mu.Unlock()
	if err != nil || wait <= 0 {
		return err
	}
	if err := sleep.For(ctx, wait); err != nil {
		return err
	}
	return d.awaitLine(ctx)
}

// deliver makes a write, however long that takes, unless it is live and its queue takes it back.
func (d *drain) deliver(ctx context.Context, w *Write, live *liveErrand) (WriteResult, error) {
	for pause := firstBackoff; ; pause = min(2*pause, lastBackoff) {
		result, err := d.client.write(ctx, w, live)
		if err == nil {
			return result, nil
		}
		if ctx.Err() != nil {
			return result, ctx.Err()
		}
		if d.trouble != nil {
			d.trouble(err)
		}
		if live != nil && live.returned {
			return result, nil
		}
		wait := pause
		if e := (*Error)(nil); errors.As(err, &e) {
			wait = max(wait, e.RetryAfter)
		}
		if sleep.For(ctx, jitter(wait)) != nil {
			return result, ctx.Err()
		}
		if live.giveBack(time.Now()) {
			return result, nil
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
