//go:build !linux

package peer

import "net"

// limitRetransmission does nothing: only Linux can bound TCP's back-off for one connection.
func limitRetransmission(net.Conn) error { return nil }

// retransmissions is known only on Linux.
func retransmissions(net.Conn) uint32 { return 0 }

// writeAtOnce leaves all to a write that may wait.
func writeAtOnce(net.Conn, []byte) int { return 0 }
