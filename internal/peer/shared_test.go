package peer

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

func TestALiveMessageIsAnsweredOnTheConnectionThatBroughtIt(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		a, b := nw.pair(t)
		b.SetPeers(map[string]string{"a": addressOf(a)})
		waittest.Within(t, 10*time.Second, "healthy", func() bool { return b.Healthy("a") })
		answered := make(chan string)
		b.Receive("ask", func(from string, p []byte) { b.Send(from, Live, "answer", p) })
		a.Receive("answer", func(from string, p []byte) { answered <- from + string(p) })
		a.Send("b", Live, "ask", []byte("1"))
		toA := (*b.links.Load())["a"]
		if got := <-answered; got != "b1" || toA.conns[Live] != nil {
			t.Fatalf("got %q, and b has dialed %v", got, toA.conns[Live])
		}

		shared := toA.shared()
		life := toA.life.Swap(new("another process"))
		if toA.shared() != nil {
			t.Error("messages would go to a process that is not the one at the peer's address")
		}
		toA.life.Store(life)
		shared.close(errors.New("broken"))
		if b.Send("a", Live, "answer", []byte("2")); <-answered != "b2" {
			t.Error("without the shared connection, b does not use its own")
		}
	})
}

func TestMessagesFromAPeerThatCannotBeCalledDoNotMakeItHealthy(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		var mute atomic.Bool
		a := nw.start(t, Config{Name: "a"})
		b := nw.start(t, Config{Name: "b", Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			c, err := nw.dial(t.Context(), address)
			return muted{c, &mute}, err
		}})
		a.SetPeers(map[string]string{"b": addressOf(b)})
		b.SetPeers(map[string]string{"a": addressOf(a)})
		waittest.Within(t, 10*time.Second, "healthy", func() bool { return b.Healthy("a") })
		mute.Store(true)
		waittest.Within(t, 10*time.Second, "suspected", func() bool {
			a.Send("b", Live, "note", nil)
			_, err := a.Call(t.Context(), "b", Live, "echo", nil)
			return err == nil && !b.Healthy("a")
		})
	})
}
