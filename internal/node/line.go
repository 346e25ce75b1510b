package node

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/lacuna-archive/lacuna/internal/api"
)

// headerTimeout bounds the wait for a request's headers.
const headerTimeout = 10 * time.Second

// wholeBuffer is how much the HTTP server reads if it holds no part of a request.
const wholeBuffer = 4 << 10

// lines is the listener that the HTTP server has. Its connections refuse a flood's questions by themselves.
type lines struct{ net.Listener }

func (l lines) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &line{Conn: conn, counted: underlying(conn)}
	c.unshaken, _ = conn.(*tls.Conn)
	return c, nil
}

// line is a client's connection, above TLS.
type line struct {
	net.Conn
	counted *clientConn
	refuser api.Line
	// unshaken is the connection until its handshake. The HTTP server makes only that of a bare tls.Conn.
	unshaken *tls.Conn
	// idle says that the HTTP server has replied to a request, and has read nothing since.
	idle bool
}

func (c *line) Read(p []byte) (int, error) {
	if c.unshaken != nil {
		err := c.shakeHands()
		if err != nil {
			return 0, io.EOF // so that the server sends nothing
		}
	}
	if !c.idle {
		return c.Conn.Read(p)
	}
	c.idle = false
	for {
		n, err := c.Conn.Read(p)
		if err != nil || len(p) != wholeBuffer {
			return n, err
		}
		refusal := c.refuser.Refuse(p[:n])
		if refusal == nil {
			return n, nil
		}
		c.counted.head.Store(0)
		_, err = c.Write(refusal)
		if err != nil {
			return 0, io.EOF
		}
	}
}

func (c *line) shakeHands() error {
	secure := c.unshaken
	c.unshaken = nil
	_ = c.SetDeadline(time.Now().Add(handshakeTimeout)) // if the connection is closed, the handshake fails too
	err := secure.Handshake()
	plain, isPlain := errors.AsType[tls.RecordHeaderError](err)
	if isPlain && plain.Conn != nil {
		_, _ = io.WriteString(plain.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
	}
	return errors.Join(err, c.SetWriteDeadline(time.Time{}), c.SetReadDeadline(time.Now().Add(headerTimeout)))
}

// CloseWrite lets the HTTP server deliver a refusal to a client that is still sending.
func (c *line) CloseWrite() error { return c.Conn.(interface{ CloseWrite() error }).CloseWrite() }

// serveLines has a server serve the clients of a listener through lines.
func serveLines(server *http.Server, clients net.Listener) error {
	connContext, connState := server.ConnContext, server.ConnState
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		c := conn.(*line)
		return api.WithLine(connContext(ctx, c.Conn), &c.refuser)
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		c := conn.(*line)
		if state == http.StateIdle || state == http.StateActive {
			c.idle = state == http.StateIdle
		}
		connState(c.Conn, state)
	}
	return server.Serve(lines{clients})
}
