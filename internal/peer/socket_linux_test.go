package peer

import (
	"errors"
	"net"
	"syscall"
	"testing"
	"time"
)

// A peer that takes no more data looks, to the sender, like one whose packets are lost.
func TestAStalledConnectionBreaks(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	err = errors.Join(limitRetransmission(socket), socket.SetDeadline(time.Now().Add(time.Minute)))
	for piece := make([]byte, 1<<20); err == nil; {
		_, err = socket.Write(piece)
	}
	if !errors.Is(err, syscall.ETIMEDOUT) {
		t.Fatalf("writing ended with %v", err)
	}
}
