//go:build !linux

package ports

import "net"

// hold only finds out that a port is free, since a socket that kept it would keep listeners out too.
func hold(port int) (release func() error, err error) {
	l, err := net.Listen("tcp", address(port))
	if err != nil {
		return nil, err
	}
	return func() error { return nil }, l.Close()
}
