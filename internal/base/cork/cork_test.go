package cork

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

type counting struct {
	net.Conn
	writes atomic.Int64
}

func (c *counting) Write(b []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(b)
}

// connect returns a TLS connection that lies on a cork, the socket under that, and the other end.
func connect(t testing.TB) (near *tls.Conn, socket *counting, far net.Conn) {
	server := httptest.NewTLSServer(nil) // for its certificate
	defer server.Close()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server.TLS)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket = new(counting)
	if socket.Conn, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if far, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close(); far.Close() })
	config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName = "127.0.0.1"
	near = tls.Client(&Conn{Conn: socket}, config)
	go func() { _ = far.(*tls.Conn).Handshake() }()
	if err := near.Handshake(); err != nil {
		t.Fatal(err)
	}
	return near, socket, far
}

func TestRecordsArriveWholeInFewWrites(t *testing.T) {
	near, socket, far := connect(t)
	want, before := make([]byte, 4*gatherBytes+10), socket.writes.Load()
	_, _ = rand.Read(want)
	go func() {
		w := Writer(near, near)
		for _, b := range [][]byte{want[:10], want[10:]} {
			if n, err := w.Write(b); n != len(b) || err != nil {
				t.Errorf("wrote %d bytes of %d: %v", n, len(b), err)
			}
		}
		near.Close()
	}()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, want) {
		t.Errorf("read %d other bytes: %v", len(got), err)
	}
	if writes := socket.writes.Load() - before; writes != 6 { // the last is the farewell
		t.Errorf("%d writes", writes)
	}
}

func TestClosingEndsAWriteThatNobodyReads(t *testing.T) {
	near, _, far := connect(t)
	ended := make(chan error)
	go func() {
		_, err := Writer(near, near).Write(make([]byte, 64<<20))
		ended <- err
	}()
	if _, err := far.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	if near.Close(); <-ended == nil {
		t.Error("the write succeeded")
	}
}

func BenchmarkWeeklyAnswer(b *testing.B) {
	for _, name := range []string{"records", "gathered"} {
		b.Run(name, func(b *testing.B) {
			near, _, far := connect(b)
			go func() { _, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, &Conn{Conn: far.(*tls.Conn).NetConn()}, make([]byte, 1<<20)) }()
			w, piece := io.Writer(near), make([]byte, 384<<10)
			if name == "gathered" {
				w = Writer(near, near)
			}
			for b.Loop() {
				for range 24 {
					if _, err := w.Write(piece); err != nil {
						b.Fatal(err)
					}
				}
			}
		})
	}
}
