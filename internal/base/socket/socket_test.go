package socket_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/socket"
)

func pair(t *testing.T) (dialed, accepted net.Conn) {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	dialed, errDial := net.Dial("tcp", l.Addr().String())
	accepted, errAccept := l.Accept()
	if err := errors.Join(errDial, errAccept); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialed.Close(); accepted.Close() })
	return socket.Quiet(dialed), socket.Quiet(accepted)
}

func TestMoreThanTheBuffersHoldArrivesWhole(t *testing.T) {
	from, to := pair(t)
	sent := make([]byte, 32<<20)
	rand.Read(sent)
	go func() {
		defer from.Close()
		if n, err := from.Write(sent); n != len(sent) || err != nil {
			t.Errorf("wrote %d bytes: %v", n, err)
		}
	}()
	got, err := io.ReadAll(to)
	if err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("read %d bytes of %d: %v", len(got), len(sent), err)
	}
}

func TestErrorsAreThoseOfPackageNet(t *testing.T) {
	c, other := pair(t)
	check := func(err error, op string, cause error) {
		t.Helper()
		if e, ok := errors.AsType[*net.OpError](err); !ok || e.Op != op || !errors.Is(err, cause) {
			t.Errorf("got %v, want %s: %v", err, op, cause)
		}
	}
	_ = c.SetDeadline(time.Now().Add(10 * time.Millisecond))
	_, err := c.Read(make([]byte, 1))
	check(err, "read", os.ErrDeadlineExceeded)
	_, err = c.Write(make([]byte, 1))
	check(err, "write", os.ErrDeadlineExceeded)

	_ = c.SetDeadline(time.Time{})
	tcp, _ := socket.TCP(other)
	_ = errors.Join(tcp.SetLinger(0), other.Close())
	_, err = c.Read(make([]byte, 1))
	check(err, "read", syscall.ECONNRESET)
	_, err = c.Write(make([]byte, 1))
	check(err, "write", syscall.EPIPE)

	c.Close()
	_, err = c.Read(make([]byte, 1))
	check(err, "read", net.ErrClosed)
}
