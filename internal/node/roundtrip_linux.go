package node

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lacuna-archive/lacuna/internal/base/socket"
)

// roundTrip returns what the kernel measured while a connection was opened.
func roundTrip(conn net.Conn) (took time.Duration, known bool) {
	socket.Control(conn, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			took = time.Duration(info.Rtt) * time.Microsecond
		}
	})
	return took, took > 0
}
