package memnet

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// connect returns both ends of a connection from host a to host b, and a's process.
func connect(t *testing.T, n *Network) (a *Process, near, far net.Conn) {
	a = n.Start("a")
	l, err := n.Start("b").Listen("b:1")
	if err != nil {
		t.Fatal(err)
	}
	near, dialErr := a.Dial(t.Context(), "b:1")
	far, acceptErr := l.Accept()
	if err := errors.Join(dialErr, acceptErr); err != nil {
		t.Fatal(err)
	}
	return a, near, far
}

func send(t *testing.T, c net.Conn, text string) {
	if _, err := io.WriteString(c, text); err != nil {
		t.Fatal(err)
	}
}

func TestBytesArriveWholeAndInOrderAfterEveryFault(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*Network)
		takes time.Duration
	}{
		"none":    {func(*Network) {}, time.Millisecond},
		"one way": {func(n *Network) { n.SetLink("b", "a", Link{Cut: true}) }, time.Millisecond},
		"delay":   {func(n *Network) { n.SetLink("a", "b", Link{Delay: time.Second}) }, 1001 * time.Millisecond},
		"hold":    {func(n *Network) { n.Hold("b", time.Second) }, time.Second},
		"cut": {func(n *Network) {
			n.SetLink("a", "b", Link{Cut: true})
			time.AfterFunc(time.Hour, n.Heal)
		}, time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			n, began := New(time.Millisecond), time.Now()
			_, near, far := connect(t, n)
			c.fault(n)
			send(t, near, "one ")
			send(t, near, "two")
			near.Close()
			if got, err := io.ReadAll(far); string(got) != "one two" || err != nil || time.Since(began) != c.takes {
				t.Errorf("%s: read %q, %v after %v", name, got, err, time.Since(began))
			}
		})
	}
}

func TestAKilledProcessLosesWhatIsOnItsWayAndSpeaksNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, near, far := connect(t, New(time.Millisecond))
		send(t, near, "arrived")
		time.Sleep(time.Millisecond)
		send(t, near, "lost")
		a.Kill()
		if got, err := io.ReadAll(far); string(got) != "arrived" || err != nil {
			t.Errorf("read %q, %v", got, err)
		}
		if _, err := a.Dial(t.Context(), "b:1"); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("dialing gave %v", err)
		}
	})
}

func TestADeadlineEndsAReadThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, near, _ := connect(t, New(time.Millisecond))
		time.AfterFunc(time.Second, func() { _ = near.SetDeadline(time.Now().Add(time.Second)) })
		if _, err := near.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("reading gave %v", err)
		}
	})
}
