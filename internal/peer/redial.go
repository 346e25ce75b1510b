package peer

import (
	"context"
	"errors"
	"net"
	"time"
)

const (
	// freshDialWait is how long a call waits to learn whether a link that was down still is.
	freshDialWait = 250 * time.Millisecond
	// leastRedial spaces the dials that calls ask for.
	leastRedial = 10 * time.Millisecond
)

// connect opens a TCP connection. While none answers, it begins another try every redialEvery: TCP
// repeats its own only after a second and more, and a healed link would stay unused for that long.
func (t *Transport) connect(ctx context.Context, node, address string) (net.Conn, error) {
	type result struct {
		socket net.Conn
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, again := make(chan result), time.NewTicker(redialEvery)
	defer again.Stop()
	for {
		go func() {
			socket, err := t.cfg.Dial(ctx, node, address)
			select {
			case results <- result{socket, err}:
			case <-ctx.Done():
				if err == nil {
					socket.Close()
				}
			}
		}()
		select {
		case r := <-results:
			return r.socket, r.err
		case <-again.C:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// awaitFreshDial keeps an old failure from refusing a call on a link that has healed since. It returns
// at once if the link is up, and otherwise when the next dial has ended, or soon.
func (l *link) awaitFreshDial(ctx context.Context) {
	if down := l.down.Load(); down == nil || errors.As(*down, new(refusal)) {
		return
	}
	l.mu.Lock()
	dialed := l.dialed
	l.mu.Unlock()
	if l.down.Load() == nil {
		return
	}
	signal(l.wanted)
	select {
	case <-dialed:
	case <-time.After(freshDialWait):
	case <-ctx.Done():
	case <-l.ctx.Done():
	}
}

// setDown records how a dial or the heartbeats ended, and wakes the calls that wait for that.
func (l *link) setDown(err *error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.down.Store(err)
	close(l.dialed)
	l.dialed = make(chan struct{})
}
