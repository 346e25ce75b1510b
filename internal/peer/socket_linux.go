package peer

import (
	"net"

	"golang.org/x/sys/unix"

	"github.com/lacuna-archive/lacuna/internal/base/socket"
)

// limitRetransmission has the kernel break a connection whose data goes unacknowledged for
// stalledAfter. Heartbeats have a socket of their own, so they do not notice that a lane is still
// waiting out TCP's back-off, for tens of seconds after packet loss has ended.
func limitRetransmission(c net.Conn) (err error) {
	socket.Control(c, func(fd int) {
		err = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stalledAfter.Milliseconds()))
	})
	return err
}

// retransmissions returns how many segments the kernel has sent again on a connection, or zero if it does not tell.
func retransmissions(c net.Conn) (n uint32) {
	socket.Control(beneath(c).Conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			n = info.Total_retrans
		}
	})
	return n
}

func writeAtOnce(c net.Conn, b []byte) int { return socket.WriteAtOnce(c, b) }
