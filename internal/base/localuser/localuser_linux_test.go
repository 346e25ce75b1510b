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
	if got := callerOn(c); got != os.Geteuid() {
		t.Errorf("the caller is user %d", got)
	}
	_ = caller.Close()
	if _, refused := (Guests{}).Refuse(WithCaller(t.Context(), c)); !refused {
		t.Error("a closed socket passes for root's")
	}
}
