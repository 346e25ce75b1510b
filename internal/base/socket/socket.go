// Package socket reads and writes TCP connections without waking Go's monitor thread.
//
// An ordinary system call wakes that thread, which then looks around every 20 µs, and hands the caller's processor to
// yet another thread if the call is still running. A call on a socket of package net never waits, so all that is
// wasted. journal/fixed-cost.md has the gain.
package socket

import "net"

// TCP returns the connection that [Quiet] was given, if that is one of TCP.
func TCP(c net.Conn) (_ *net.TCPConn, ok bool) {
	if quiet, wrapped := c.(interface{ tcp() *net.TCPConn }); wrapped {
		return quiet.tcp(), true
	}
	tcp, ok := c.(*net.TCPConn)
	return tcp, ok
}
