package peer

import (
	"context"
	"net"
	"time"
)

// DialStream opens a plain byte stream to a node, for a library that brings
// its own protocol. The other end comes out of that node's Streams.
func (t *Transport) DialStream(ctx context.Context, node string) (net.Conn, error) {
	l, err := t.linkTo(node)
	if err != nil {
		return nil, err
	}
	socket, _, err := t.dial(ctx, node, *l.current.Load(), purposeStream)
	if err != nil {
		return nil, unreachable(node, err)
	}
	return socket, nil
}

// Streams returns a listener for the streams that peers open with DialStream.
// Closing it only ends its own Accept; Streams may then be called again.
func (t *Transport) Streams() net.Listener {
	l := *t.streams
	l.ctx, l.stop = context.WithCancel(l.ctx)
	return &l
}

type streamListener struct {
	ctx      context.Context
	stop     context.CancelFunc
	address  net.Addr
	incoming chan net.Conn
}

func newStreamListener(ctx context.Context, address net.Addr) *streamListener {
	return &streamListener{ctx: ctx, address: address, incoming: make(chan net.Conn)}
}

// deliver hands a stream to Accept, or closes it if nobody accepts.
func (l *streamListener) deliver(socket net.Conn) {
	select {
	case l.incoming <- socket:
		return
	case <-l.ctx.Done():
	case <-time.After(suspectAfter):
	}
	socket.Close()
}

func (l *streamListener) Accept() (net.Conn, error) {
	select {
	case socket := <-l.incoming:
		return socket, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *streamListener) Close() error {
	l.stop()
	return nil
}

func (l *streamListener) Addr() net.Addr { return l.address }
