package node

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// roundTrip returns what the kernel measured while a connection was opened.
func roundTrip(conn net.Conn) (took time.Duration, known bool) {
	socket, ok := conn.(*net.TCPConn)
	if !ok {
		return 0, false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, false
	}
	_ = raw.Control(func(fd uintptr) { // this fails only once the connection is closed
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			took = time.Duration(info.Rtt) * time.Microsecond
		}
	})
	return took, took > 0
}
