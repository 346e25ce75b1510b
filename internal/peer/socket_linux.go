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

// retransmissions returns how many segments the kernel has sent again on a connection, or zero if it does not tell.
func retransmissions(c net.Conn) (n uint32) {
	withDescriptor(beneath(c).Conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			n = info.Total_retrans
		}
	})
	return n
}

// writeAtOnce writes what the kernel takes without a wait. An error is left for the next write to find.
func writeAtOnce(c net.Conn, b []byte) (n int) {
	withDescriptor(c, func(fd int) { n, _ = unix.Write(fd, b) })
	return max(n, 0)
}

// withDescriptor calls use if the connection is an open socket.
func withDescriptor(c net.Conn, use func(fd int)) {
	socket, ok := c.(*net.TCPConn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}
