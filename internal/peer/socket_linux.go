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
	switch c := c.(type) {
	case *trusted:
		return retransmissions(c.Conn)
	case interface{ NetConn() net.Conn }:
		return retransmissions(c.NetConn())
	case *net.TCPConn:
		if raw, err := c.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { // this fails only once the connection is closed
				if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
					n = info.Total_retrans
				}
			})
		}
	}
	return n
}
