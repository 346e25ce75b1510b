package peer

import (
	"net"

	"golang.org/x/sys/unix"
)

// limitRetransmission has the kernel break a connection whose data goes unacknowledged for
// stalledAfter. Heartbeats have a socket of their own, so they do not notice that a lane is still
// waiting out TCP's back-off, for tens of seconds after packet loss has ended.
func limitRetransmission(c net.Conn) error {
	socket, ok := c.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	if failure := raw.Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stalledAfter.Milliseconds()))
	}); failure != nil {
		return failure
	}
	return err
}
