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

func TestTheFirstCallOnAHealedLinkDialsAfresh(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		var dials atomic.Int32
		dial := func(context.Context, string, string) (net.Conn, error) {
			return nil, errors.New("failure " + string('a'+dials.Add(1)))
		}
		a := nw.start(t, Config{Name: "a", Dial: dial})
		a.SetPeers(map[string]string{"b": "cut"})
		waittest.Within(t, 10*time.Second, "known down", func() bool { return a.Trouble("b") != nil })
		old := a.Trouble("b").Error()
		if _, err := a.Call(t.Context(), "b", Live, "echo", nil); !errors.Is(err, ErrUnreachable) || err.Error() == old {
			t.Errorf("the call failed with %q, and the dial before it with %q", err, old)
		}
	})
}

func TestADialThatWasLostInACutHoldsUpNoLaterOne(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		b := nw.start(t, Config{Name: "b"})
		var dials atomic.Int32
		a := nw.start(t, Config{Name: "a", Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			if dials.Add(1) == 1 {
				<-ctx.Done()
			}
			return nw.dial(ctx, address)
		}})
		socket, _, err := a.dial(t.Context(), "b", addressOf(b), purposeHeartbeat)
		if err == nil {
			err = socket.Close()
		}
		if err != nil {
			t.Error(err)
		}
	})
}

func TestANodeIsQuickerOnlyIfItAnswersAndTheOtherIsFarOrSilent(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		a, _ := nw.pair(t)
		a.gauge.Pinged("far", time.Hour)
		a.gauge.Pinged("silent", 0)
		waittest.Within(t, 10*time.Second, "b is quicker", func() bool { return a.Quicker("b", "far") })
		waittest.Within(t, 10*time.Second, "b is quicker than a silent node", func() bool { return a.Quicker("b", "silent") })
		if a.Quicker("far", "b") || a.Quicker("silent", "far") || a.Quicker("b", "b") {
			t.Error("a node that is further, silent or as near counts as quicker")
		}
	})
}

// A heartbeat finds only after its rest that the peer's process has ended.
func TestTheEndOfAProcessFailsNoCallToTheNext(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		var address atomic.Pointer[string]
		a := nw.start(t, Config{Name: "a", Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return nw.dial(ctx, *address.Load())
		}})
		first, next := nw.start(t, Config{Name: "b"}), nw.start(t, Config{Name: "b"})
		address.Store(new(addressOf(first)))
		a.SetPeers(map[string]string{"b": "b"})
		waittest.Within(t, 10*time.Second, "b answers", func() bool { return a.Healthy("b") })

		address.Store(new(addressOf(next)))
		next.Handle("outlast", func(ctx context.Context, _ string, _ []byte) ([]byte, error) {
			first.Close()
			for *(*a.links.Load())["b"].life.Load() != next.life && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			return nil, nil
		})
		if _, err := a.Call(t.Context(), "b", Query, "outlast", nil); err != nil {
			t.Error(err)
		}
	})
}
