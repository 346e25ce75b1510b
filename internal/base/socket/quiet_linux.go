//go:build !race

package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Quiet returns a connection that behaves as c does. Unless c is one of TCP, that is c.
func Quiet(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return c
	}
	return &quietConn{c, raw}
}

type quietConn struct {
	net.Conn
	raw syscall.RawConn
}

func (c *quietConn) tcp() *net.TCPConn { return c.Conn.(*net.TCPConn) }

func (c *quietConn) Read(b []byte) (n int, _ error) {
	if len(b) == 0 {
		return c.Conn.Read(b)
	}
	var errno syscall.Errno
	err := c.raw.Read(func(fd uintptr) bool {
		n, errno = move(unix.SYS_READ, fd, b)
		return errno != unix.EAGAIN
	})
	if err == nil && errno == 0 && n == 0 {
		return 0, io.EOF
	}
	return n, c.failure("read", err, errno)
}

func (c *quietConn) Write(b []byte) (written int, _ error) {
	var errno syscall.Errno
	err := c.raw.Write(func(fd uintptr) bool {
		for errno = 0; errno == 0 && written < len(b); {
			var n int
			n, errno = move(unix.SYS_WRITE, fd, b[written:])
			written += n
		}
		return errno != unix.EAGAIN
	})
	return written, c.failure("write", err, errno)
}

// failure returns the error that package net would, given that of the wait for the socket and that of the last call.
func (c *quietConn) failure(op string, waiting error, errno syscall.Errno) error {
	cause := errors.Unwrap(waiting)
	switch {
	case waiting != nil:
	case errno == 0:
		return nil
	default:
		cause = os.NewSyscallError(op, errno)
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}
