package ingest

import (
	"bytes"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/priority"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

// idleListener has no sockets, so that a test can run on a virtual clock.
type idleListener struct {
	net.Listener
	closed chan struct{}
}

func (l idleListener) Accept() (net.Conn, error) { <-l.closed; return nil, net.ErrClosed }
func (l idleListener) Addr() net.Addr            { return &net.TCPAddr{} }
func (l idleListener) Close() error              { close(l.closed); return nil }

func TestBacklogYieldsToStarvedQuestionsOnItsReplicas(t *testing.T) {
	for _, c := range []struct {
		starved string
		at      int64
		waits   bool
	}{{"n1", oldTime, true}, {"n0", oldTime, true}, {"n1", liveTime, false}, {"n9", oldTime, false}} {
		synctest.Test(t, func(t *testing.T) {
			transport := peer.New(peer.Config{Name: "n0", Listener: idleListener{closed: make(chan struct{})}})
			defer transport.Close()
			s := New(Config{Transport: transport, Cores: 1, Now: func() time.Time { return time.UnixMilli(midnight) }})
			snapshot := founded(t)
			s.SetInventory(&laggingInventory{old: snapshot, fresh: snapshot})
			s.SetReplica(&fakeReplica{verdict: saves})

			time.Sleep(priority.Round / 2)
			if c.starved == "n0" {
				s.NoteStarved()
			} else {
				s.hearStarved(c.starved, nil)
			}
			began, body := time.Now(), jsonWrite(jsonRun(c.at, 1))
			result, err := s.Write(t.Context(), Request{Body: bytes.NewReader(body), Size: -1, MayWrite: func(string) bool { return true }})
			if took := time.Since(began); err != nil || result.Saved != 1 || (took > 0) != c.waits || took > priority.Round/2 {
				t.Errorf("%+v: %+v after %v: %v", c, result, took, err)
			}
			time.Sleep(2 * steerFor)
		})
	}
}

func TestAStarvedNodeTellsItsPeers(t *testing.T) {
	s, _ := services(t, nil)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	other := New(Config{Transport: peer.New(peer.Config{Name: "n1", Listener: listener}), Cores: 1})
	defer other.transport.Close()
	s.transport.SetPeers(map[string]string{"n1": listener.Addr().String()})
	snapshot := founded(t)
	snapshot.Features = placement.CheckedFeatures
	s.SetInventory(&laggingInventory{old: snapshot})
	for end := time.Now().Add(time.Minute); !other.starvation.holds(func(node string) bool { return node == "n0" }); time.Sleep(time.Millisecond) {
		if s.NoteStarved(); time.Now().After(end) {
			t.Fatal("the peer never heard")
		}
	}
}
