//go:build !linux || race

package socket

import "net"

// Quiet returns c. The race detector learns only from the ordinary calls that a write comes before its read.
func Quiet(c net.Conn) net.Conn { return c }
