package localuser

import (
	"net"
	"net/netip"
	"os"
	"testing"

	"golang.org/x/sys/unix"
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

// withFinders leaves the package only those, as a sandbox would.
func withFinders(t *testing.T, finders ...finder) {
	usual := workingFinder
	workingFinder = func() finder { return firstWorking(finders...) }
	t.Cleanup(func() { workingFinder = usual })
}

func forbidden(_, _ netip.AddrPort) (int, error) { return 0, unix.EAFNOSUPPORT }

func TestUsersAreToldApartWithoutNetlink(t *testing.T) {
	withFinders(t, forbidden, readTables)
	TestAConnectionIsItsUsersUntilThatClosesIt(t)
	if err := Check(nil); err != nil {
		t.Error(err)
	}
}

func TestWhereNothingTellsUsersApartAllMustBeAllowed(t *testing.T) {
	withFinders(t, forbidden)
	if Check(nil) == nil || Check([]string{"grafana"}) == nil || Check([]string{"all"}) != nil {
		t.Error("only --allow-user all may pass")
	}
}
