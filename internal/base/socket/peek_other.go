//go:build !linux

package socket

import (
	"net"
	"time"
)

// Peek sees nothing on this system.
func Peek(net.Conn, []byte, time.Duration) []byte { return nil }

// Dismiss closes a connection.
func Dismiss(conn net.Conn, _, _ []byte) { _ = conn.Close() }
