package sim

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

var errLinkDown = errors.New("the simulated link is down")

// Link is a wide-area link between clients and an archive. The zero value adds nothing.
type Link struct {
	RoundTrip time.Duration
	// The link is down from Cut until Return. No connection outlives that.
	Cut, Return time.Time
	// Dials counts the connections that were opened.
	Dials atomic.Int64
}

// Transport returns the client's own transport, with connections of its own that cross the link.
func (l *Link) Transport(archive client.Config) *http.Transport {
	t := client.NewTransport(archive.TLS)
	dial := t.DialContext
	t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if l.down(time.Now()) {
			return nil, &net.OpError{Op: "dial", Net: network, Err: errLinkDown}
		}
		if err := sleep.For(ctx, l.RoundTrip); err != nil {
			return nil, err
		}
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		l.Dials.Add(1)
		if time.Now().Before(l.Return) {
			err = conn.SetDeadline(l.Cut)
		}
		return &distant{Conn: conn, roundTrip: l.RoundTrip}, err
	}
	return t
}

func (l *Link) down(t time.Time) bool { return !t.Before(l.Cut) && t.Before(l.Return) }

// distant holds back the first bytes of every reply by a round trip.
type distant struct {
	net.Conn
	roundTrip time.Duration
	asked     atomic.Bool
}

func (d *distant) Write(p []byte) (int, error) {
	d.asked.Store(true)
	return d.Conn.Write(p)
}

func (d *distant) Read(p []byte) (int, error) {
	n, err := d.Conn.Read(p)
	if d.asked.Swap(false) {
		time.Sleep(d.roundTrip)
	}
	return n, err
}
