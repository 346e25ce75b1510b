package ports

import (
	"errors"
	"net"
	"syscall"
	"testing"
)

func TestAPortStaysReservedWhileItsServerIsAway(t *testing.T) {
	b, err := Reserve(2)
	if err != nil {
		t.Fatal(err)
	}
	defer b.Close()
	for range 3 {
		if _, err := reserveFrom(b.First+1, 1); !errors.Is(err, syscall.EADDRINUSE) {
			t.Fatalf("reserving it again: got %v", err)
		}
		if _, err := net.Dial("tcp", b.Address(1)); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Fatalf("calling it: got %v", err)
		}
		l, err := net.Listen("tcp", b.Address(1))
		if err != nil {
			t.Fatal(err)
		}
		l.Close()
	}
}
