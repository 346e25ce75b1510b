package socket

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// Peek copies what has arrived on a TCP connection into room, and leaves it to be read. It returns nothing if nothing comes in time.
func Peek(conn net.Conn, room []byte, patience time.Duration) (arrived []byte) {
	tcp, ok := TCP(conn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	waited := false
	_ = raw.Read(func(fd uintptr) bool { // whoever reads next meets any failure again
		n, _, err := unix.Recvfrom(int(fd), room, unix.MSG_PEEK)
		if err == unix.EAGAIN && !waited {
			waited = tcp.SetReadDeadline(time.Now().Add(patience)) == nil
			return !waited
		}
		arrived = room[:max(n, 0)]
		return true
	})
	if waited {
		_ = tcp.SetReadDeadline(time.Time{})
	}
	return arrived
}

// Dismiss closes a TCP connection after a short reply, which leaves in one packet with the connection's end. The bytes that
// [Peek] has returned are taken first, or else the other side would get a reset, and might lose the reply.
func Dismiss(conn net.Conn, peeked, reply []byte) {
	defer conn.Close()
	tcp, _ := TCP(conn)
	raw, err := tcp.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Control(func(fd uintptr) { // the connection ends either way
		_, _ = unix.Read(int(fd), peeked)
		_ = unix.Send(int(fd), reply, unix.MSG_MORE|unix.MSG_NOSIGNAL)
	})
}
