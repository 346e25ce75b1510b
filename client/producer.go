package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
)

// ErrClosed is returned for a reading that comes after [Producer.Close].
var ErrClosed = errors.New("the producer is closed")

// ProducerConfig sets a producer's limit and its reports. The zero value is usable.
type ProducerConfig struct {
	// Buffer is how many readings may wait, at 32 bytes each; zero means a million.
	// Beyond it, a source drops its oldest for each new one, and they show as a gap.
	Buffer int
	// Trouble, if set, is told of each refusal, and of why delivery is held up.
	// It may be called from two goroutines at once.
	Trouble func(error)
}

// Producer numbers readings and delivers them in the background, the newest of
// each source first. It keeps them in memory: if the program dies, those not yet
// saved stay an unknown tail. It is safe for use by many goroutines.
type Producer struct {
	trouble func(error)
	stop    context.CancelFunc
	stopped chan struct{}

	mu sync.Mutex
	outbox
	closed bool
	// lastTrouble is why delivery is held up, if it is.
	lastTrouble error
	// lost is the first refusal or drop since the last Flush.
	lost error
}

// ProducerStats counts what became of a producer's readings.
type ProducerStats struct {
	Saved, Refused, Dropped int64
	// Waiting readings are buffered or on their way.
	Waiting int64
}

// NewProducer starts a producer. Close it to deliver the rest and stop it.
func (c *Client) NewProducer(cfg ProducerConfig) *Producer {
	ctx, stop := context.WithCancel(context.Background())
	p := &Producer{trouble: cfg.Trouble, stop: stop, stopped: make(chan struct{})}
	p.limit = cmp.Or(cfg.Buffer, 1_000_000)
	go func() {
		defer close(p.stopped)
		// The queue never fails, so Drain ends only when it is stopped.
		_ = c.Drain(ctx, producerQueue{p}, func(err error) {
			p.mu.Lock()
			p.lastTrouble = err
			p.mu.Unlock()
			p.report(err)
		})
	}()
	return p
}

// Stats counts the producer's readings.
func (p *Producer) Stats() ProducerStats {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.stats
}

// Flush waits until nothing is left to send. It returns an error if ctx ends
// first, or if anything was refused or dropped since the last Flush.
func (p *Producer) Flush(ctx context.Context) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := p.await(ctx, func() bool { return p.idle() || p.closed }); err != nil || !p.idle() {
		return errors.Join(fmt.Errorf("%d readings are not saved: %w", p.stats.Waiting, cmp.Or(err, ErrClosed)), p.lastTrouble)
	}
	lost := p.lost
	p.lost = nil
	return lost
}

// Close flushes, for as long as ctx allows, and stops the producer.
func (p *Producer) Close(ctx context.Context) error {
	p.mu.Lock()
	p.sealed = true
	p.mu.Unlock()
	err := p.Flush(ctx)
	p.stop()
	<-p.stopped
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	p.notify()
	return err
}

// await waits until ready reports true. p.mu is held, except while it waits.
func (p *Producer) await(ctx context.Context, ready func() bool) error {
	for !ready() {
		if err := ctx.Err(); err != nil {
			return err
		}
		changed := p.changes()
		p.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		p.mu.Lock()
	}
	return nil
}

func (p *Producer) report(err error) {
	if p.trouble != nil {
		p.trouble(err)
	}
}

// producerQueue offers a producer's outbox to Drain.
type producerQueue struct{ *Producer }

func (p producerQueue) Take(ctx context.Context, lane Lane) (Batch, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var l *loan
	if err := p.await(ctx, func() bool { l = p.lend(lane); return l != nil }); err != nil {
		return Batch{}, err
	}
	return Batch{Write: l.Write, Done: func(result WriteResult) error {
		p.settle(l, result)
		return nil
	}}, nil
}

// settle reports a batch's refusals, and only then lets Flush return.
func (p *Producer) settle(l *loan, result WriteResult) {
	for _, r := range result.Refused {
		source, epoch, what := l.subject(r)
		err := fmt.Errorf("%s of %s on %s: %w", what, source.metric, source.machine, Errorf(422, r.Code, "%s", r.Message))
		p.mu.Lock()
		p.lost = cmp.Or(p.lost, err)
		// The archive holds facts that this numbering cannot be squared with, so
		// all its later readings might be refused too. A new epoch is free of them.
		if r.Code == CodeConflict && source.counter.Epoch == epoch {
			source.counter.Restart(source.counter.Next)
		}
		p.mu.Unlock()
		p.report(err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastTrouble = nil
	p.repay(l, result.Saved)
}
