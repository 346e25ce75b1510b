package node

import (
	"cmp"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lacuna-archive/lacuna/internal/base/socket"
)

// roundTrip returns the least that the kernel has measured on a connection. Others include waits for busy machines.
func roundTrip(conn net.Conn) (took time.Duration, known bool) {
	socket.Control(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			took = time.Duration(min(cmp.Or(info.Min_rtt, info.Rtt), info.Rtt)) * time.Microsecond
		}
	})
	return took, took > 0
}
