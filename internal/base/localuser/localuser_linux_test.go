package localuser

import (
	"net"
	"os"
	"testing"
)

func TestAConnectionIsItsUsersUntilThatClosesIt(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	caller, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	c, err := Listener{l}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	user := os.Geteuid()
	if got := isOtherThan(user+1, c.LocalAddr(), c.RemoteAddr()); got != (user != 0) {
		t.Errorf("to another user's node, user %d is another: %v", user, got)
	}
	if _ = caller.Close(); !IsOther(c.LocalAddr(), c.RemoteAddr()) {
		t.Error("a closed socket passes for root's")
	}
}
