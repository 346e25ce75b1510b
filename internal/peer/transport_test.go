package peer

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestConcurrentCallsOfEverySizeGetTheirOwnReply(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		a, _ := nw.pair(t)
		var calls sync.WaitGroup
		for i, size := range []int{0, 1, 100, pieceSize - 1, pieceSize, pieceSize + 1, 2 * pieceSize, 3 << 20, 5 << 20} {
			calls.Go(func() {
				payload := make([]byte, size)
				_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(payload)
				for range 5 {
					if got, err := a.Call(t.Context(), "b", Query, "echo", payload); err != nil || !bytes.Equal(got, payload) {
						t.Errorf("%d bytes: got %d back, error %v", size, len(got), err)
					}
				}
			})
		}
		calls.Wait()
	})
}

func TestMessagesKeepTheirOrder(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		a, b := nw.pair(t)
		got := make(chan string, 1000)
		b.Receive("note", func(from string, p []byte) { got <- from + string(bytes.TrimSpace(p)) })
		for i := range cap(got) {
			padding := strings.Repeat(" ", i%100/99*2*pieceSize)
			if !a.Send("b", Live, "note", []byte(strconv.Itoa(i)+padding)) {
				t.Fatal("dropped", i)
			}
		}
		for i := range cap(got) {
			if m := <-got; m != "a"+strconv.Itoa(i) {
				t.Fatalf("message %d is %q", i, m)
			}
		}
	})
}

func TestSendDropsRatherThanQueueWithoutBound(t *testing.T) {
	a, b := loopback.pair(t)
	b.Receive("note", func(string, []byte) { <-t.Context().Done() })
	payload := make([]byte, 8<<20)
	for sent := 0; a.Send("b", Bulk, "note", payload); sent += len(payload) {
		if sent > 2*maxQueued {
			t.Fatal("the queue has no bound")
		}
	}
	if _, err := a.Call(t.Context(), "b", Live, "echo", nil); err != nil {
		t.Fatal("a blocked lane holds up another:", err)
	}
}

func TestCancellationReachesTheHandler(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		a, b := nw.pair(t)
		ended := make(chan struct{})
		b.Handle("wait", func(ctx context.Context, _ string, _ []byte) ([]byte, error) {
			<-ctx.Done()
			ended <- struct{}{}
			return nil, ctx.Err()
		})
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		for _, size := range []int{0, 10 * pieceSize} {
			if _, err := a.Call(ctx, "b", Query, "wait", make([]byte, size)); !errors.Is(err, context.Canceled) {
				t.Fatal(err)
			}
			<-ended
		}
	})
}

func TestErrorsKeepTheirMeaning(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		a, b := nw.pair(t)
		b.Handle("refuse", func(context.Context, string, []byte) ([]byte, error) {
			return nil, fmt.Errorf("wrapped: %w", &wire.Error{Status: 429, Code: "busy", Message: "wait"})
		})
		_, err := a.Call(t.Context(), "b", Live, "refuse", nil)
		if e, ok := errors.AsType[*wire.Error](err); !ok || e.Status != 429 || e.Code != "busy" || e.Message != "wait" {
			t.Errorf("got %#v", err)
		}
		for node, method := range map[string]string{"b": "unknown", "stranger": "echo"} {
			if _, err := a.Call(t.Context(), node, Live, method, nil); !errors.Is(err, ErrUnreachable) {
				t.Errorf("%s of %s: got %v", method, node, err)
			}
		}
	})
}

func TestMisconfiguredNodesRefuseEachOther(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		a, b := nw.start(t, Config{Name: "a"}), nw.start(t, Config{Name: "b"})
		a.SetCluster("red")
		b.SetCluster("blue")
		a.SetPeers(map[string]string{"b": addressOf(b), "c": addressOf(b)})
		for node, want := range map[string]string{"b": `to cluster "blue"`, "c": `belongs to node "b"`} {
			if _, err := a.Call(t.Context(), node, Live, "echo", nil); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("calling %s: got %v, want %s", node, err, want)
			}
		}
	})
}

func TestARestartedPeerIsFoundAgain(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		a, b := nw.start(t, Config{Name: "a"}), nw.start(t, Config{Name: "b"})
		a.SetPeers(map[string]string{"b": addressOf(b)})
		waittest.Within(t, 10*time.Second, "healthy", func() bool { return a.Healthy("b") })
		b.Close()
		waittest.Within(t, 10*time.Second, "known down", func() bool { return !a.Healthy("b") && a.Trouble("b") != nil })
		nw.startAt(t, Config{Name: "b"}, addressOf(b))
		waittest.Within(t, 10*time.Second, "healthy again", func() bool { return a.Healthy("b") })
		if _, err := a.Call(t.Context(), "b", Live, "echo", nil); err != nil {
			t.Fatal(err)
		}
	})
}

type muted struct {
	net.Conn
	mute *atomic.Bool
}

func (m muted) Write(p []byte) (int, error) {
	if m.mute.Load() {
		return len(p), nil
	}
	return m.Conn.Write(p)
}

func TestASilentPeerIsSuspectedAndItsCallsEnd(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		var mute atomic.Bool
		a := nw.start(t, Config{Name: "a", Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			c, err := nw.dial(t.Context(), address)
			return muted{c, &mute}, err
		}})
		a.SetPeers(map[string]string{"b": addressOf(nw.start(t, Config{Name: "b"}))})
		if _, err := a.Call(t.Context(), "b", Live, "echo", nil); err != nil {
			t.Fatal(err)
		}
		waittest.Within(t, 10*time.Second, "healthy", func() bool { return a.Healthy("b") })
		mute.Store(true)
		waittest.Within(t, 10*time.Second, "suspected", func() bool { return !a.Healthy("b") && a.Alone() })
		if _, err := a.Call(t.Context(), "b", Live, "echo", nil); !errors.Is(err, ErrUnreachable) {
			t.Fatal(err)
		}
	})
}

func TestStreamsShareThePort(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		a, b := nw.pair(t)
		listener := b.Streams()
		go func() {
			if c, err := listener.Accept(); err == nil {
				_, _ = io.WriteString(c, "hello")
				c.Close()
			}
		}()
		c, err := a.DialStream(t.Context(), "b")
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		if got, _ := io.ReadAll(c); string(got) != "hello" {
			t.Fatalf("got %q", got)
		}
		listener.Close()
		if _, err := listener.Accept(); !errors.Is(err, net.ErrClosed) {
			t.Fatal(err)
		}
	})
}

func FuzzWire(f *testing.F) {
	var wire bytes.Buffer
	w := bufio.NewWriter(&wire)
	split := frame{kindReply, 1, "", []byte("a split payload")}
	writePiece(w, split, 0, 4)
	writePiece(w, frame{kindCall, 2, "echo", []byte("whole")}, 0, 5)
	writePiece(w, split, 4, len(split.payload))
	w.Flush()
	f.Add(wire.Bytes())
	f.Add([]byte(magic + "\x00\x02{}"))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = readHello(bytes.NewReader(data))
		r := frameReader{r: bufio.NewReader(bytes.NewReader(data)), limit: 1 << 16}
		received := 0
		for fr, err := r.next(); err == nil; fr, err = r.next() {
			received += headerSize + len(fr.payload)
		}
		if received > len(data) {
			t.Fatalf("%d bytes came out of %d", received, len(data))
		}
	})
}

func TestAWaitingCallHurriesTheHeartbeat(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		var mute atomic.Bool
		a := nw.start(t, Config{Name: "a", Dial: func(_ context.Context, node, address string) (net.Conn, error) {
			if node != "b" {
				return nil, errors.New("absent")
			}
			c, err := nw.dial(t.Context(), address)
			return muted{c, &mute}, err
		}})
		peers := map[string]string{"b": addressOf(nw.start(t, Config{Name: "b"}))}
		for i := range 95 {
			peers[strconv.Itoa(i)] = ""
		}
		a.SetPeers(peers)
		waittest.Within(t, 10*time.Second, "healthy", func() bool { return a.Healthy("b") })
		mute.Store(true)
		b := (*a.links.Load())["b"]
		resting := b.suspectAt.Load()
		go a.Call(t.Context(), "b", Live, "echo", nil) //nolint:errcheck // it ends with the test
		waittest.Within(t, 10*time.Second, "suspected", func() bool { return !a.Healthy("b") })
		if b.suspectAt.Load() > resting-int64(longestRest/10) {
			t.Fatal("the peer was suspected only after the usual rest")
		}
	})
}

func TestACopyOfARunningNodeIsRefused(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		a, b := nw.pair(t)
		twin := nw.start(t, Config{Name: "b"})
		twin.SetPeers(map[string]string{"a": addressOf(a)})
		if _, err := twin.Call(t.Context(), "a", Live, "echo", nil); err == nil {
			t.Fatal("the copy was answered")
		}
		if err := <-twin.Twin(); !strings.Contains(err.Error(), "already running at "+addressOf(b)) {
			t.Fatal(err)
		}
		b.Close()
		waittest.Within(t, 10*time.Second, "it has taken the other's place", func() bool {
			_, err := twin.Call(t.Context(), "a", Live, "echo", nil)
			return err == nil
		})
	})
}

func TestANodeThatCannotAgreeOnFeaturesIsToldSo(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		a := nw.start(t, Config{Name: "a"})
		socket, err := nw.dial(t.Context(), addressOf(a))
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		greeting := unscreenedMagic + "\x00\x00"
		if _, err := io.WriteString(socket, greeting); err != nil {
			t.Fatal(err)
		}
		if reply, _ := io.ReadAll(socket); !bytes.HasPrefix(reply, []byte(magic)) {
			t.Errorf("got %q", reply)
		}
		if err := a.Refusal(); !errors.Is(err, errUnscreened) {
			t.Errorf("got %v", err)
		}
	})
}

func TestACopyIsPutOutWhenTheOriginalIsBackInReach(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		var mended atomic.Bool
		a := nw.start(t, Config{Name: "a", Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			if !mended.Load() {
				return nil, errors.New("the link is cut")
			}
			return nw.dial(ctx, address)
		}})
		a.SetPeers(map[string]string{"b": addressOf(nw.start(t, Config{Name: "b"}))})
		twin := nw.start(t, Config{Name: "b"})
		twin.SetPeers(map[string]string{"a": addressOf(a)})
		waittest.Within(t, 10*time.Second, "the copy is in", func() bool { return twin.Healthy("a") })
		mended.Store(true)
		waittest.Within(t, 10*time.Second, "it is told of its twin", func() bool { return len(twin.Twin()) > 0 })
	})
}
