//go:build !linux

package node

import (
	"net"
	"time"
)

func roundTrip(net.Conn) (took time.Duration, known bool) { return 0, false }
