package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// ErrClosed is returned for a reading that comes after [Producer.Close].
var ErrClosed = errors.New("the producer is closed")

// ProducerConfig sets a producer's limit and its reports. The zero value is usable.
type ProducerConfig struct {
	// Buffer is how many readings may wait, at 48 bytes each; zero means a million. A scrape's samples each count as one.
	// Beyond it, a source drops its oldest for each new one, and they show as a gap.
	Buffer int
	// Trouble, if set, is told of each refusal, and of why delivery is held up.
	// It may be called from two goroutines at once.
	Trouble func(error)
	// TrustSkips makes every slot that a source skips a pause. It saves calls of [Source.Idle], and is
	// off because a program that stalls skips slots too. Set it if the program says Lose for each
	// reading that it misses. See journal/true-pauses.md.
	TrustSkips bool
}

// Producer numbers readings and delivers them in the background, the newest of
// each source first. It keeps them in memory: if the program dies, those not yet
// saved stay an unknown tail. It is safe for use by many goroutines.
type Producer struct {
	client     *Client
	trouble    func(error)
	trustSkips bool
	now        func() instant
	stop       context.CancelFunc
	stopped    chan struct{}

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
	p := &Producer{
		client: c, trouble: cfg.Trouble, trustSkips: cfg.TrustSkips, now: systemClock(),
		stop: stop, stopped: make(chan struct{}),
	}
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
		err = fmt.Errorf("%d readings are not saved: %w", p.stats.Waiting, cmp.Or(err, ErrClosed))
		return errors.Join(err, p.lastTrouble)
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
	}, Return: func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.takeBack(l)
	}}, nil
}

// settle reports a batch's refusals, and only then lets Flush return.
func (p *Producer) settle(l *loan, result WriteResult) {
	var postponed int64
	var holdUp error
	var outdated []*Source
	for _, r := range result.Refused {
		source, epoch, t, what := l.subject(r)
		if r.Code == CodeOutdated && r.Hold != 0 {
			postponed, outdated = postponed+p.shortenHold(source, l, r), append(outdated, source)
			continue
		}
		err := fmt.Errorf("%s of %s on %s: %w", what, source.metric, source.machine, Errorf(422, r.Code, "%s", r.Message))
		p.mu.Lock()
		if now := p.now(); r.Code == CodeQuota || r.Code == CodeFuture && !source.isMistimed(t, now) {
			postponed, holdUp = postponed+p.postpone(l, r), err
			p.delay(source)
		} else {
			p.lost = cmp.Or(p.lost, err)
			source.renumber(r.Code, epoch, now)
		}
		p.mu.Unlock()
		p.report(err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range outdated {
		if !s.delayed && len(s.postponed) > 0 {
			p.delays++
			p.offerAgain(s)
		}
	}
	if holdUp != nil || p.delays == 0 {
		p.lastTrouble = holdUp
	}
	p.repay(l, result.Saved, postponed)
}

// futureDelay is how long facts that were refused as future, or for a quota, wait, before they are sent again.
const futureDelay = 5 * time.Second

func (p *Producer) delay(s *Source) {
	if s.delayed {
		return
	}
	s.delayed = true
	p.delays++
	time.AfterFunc(futureDelay, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.offerAgain(s)
	})
}

// renumber begins a new epoch if a refusal shows that the present one cannot go on.
func (s *Source) renumber(code string, epoch int64, now instant) {
	switch c := &s.counter; {
	case code == CodeFuture && c.Next > now.wall+MaxAhead+int64(c.Period):
		// The clock was ahead. The present slot may have been used before it jumped.
		c.Next = 0
		c.Restart(now.wall + int64(c.Period))
		s.seen, s.stands = now, 0
	case code == CodeConflict && c.Epoch == epoch:
		// The archive holds facts that this numbering cannot be squared with, so
		// all its later readings might be refused too. A new epoch is free of them.
		c.Restart(c.Next)
	}
}
