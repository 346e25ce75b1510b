package peer

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

// lossyPeer is the far end of a link.
type lossyPeer struct {
	resent int // of the last 32 heartbeats
	sound  bool
	silent time.Duration
}

func withLosses(peers []lossyPeer) *Transport {
	transport, links := &Transport{began: time.Now().Add(-time.Hour)}, map[string]*link{}
	for i, p := range peers {
		l := &link{t: transport, node: string(rune('a' + i))}
		for beat := range 64 {
			l.losses.note(beat >= 32 && beat-32 < p.resent)
		}
		l.sound.Store(p.sound)
		l.echoed.Store(transport.uptime() - int64(p.silent))
		if links[l.node] = l; p.silent == 0 {
			l.suspectAt.Store(math.MaxInt64 / 2)
		}
	}
	transport.links.Store(&links)
	return transport
}

func TestANodeIsLossyOnlyIfAllItsLinksAre(t *testing.T) {
	dead := lossyPeer{0, true, time.Minute}
	for _, c := range []struct {
		peers []lossyPeer
		want  bool
	}{
		{[]lossyPeer{{15, true, 0}, {12, true, 0}}, true},
		{[]lossyPeer{{15, true, 5 * time.Second}, {12, false, 0}, dead}, true},
		{[]lossyPeer{{15, true, 0}, {12, true, 0}, {0, true, 0}}, false},
		{[]lossyPeer{{15, false, 0}, dead}, false},
		{[]lossyPeer{{15, true, 0}, dead}, true},
		{[]lossyPeer{{1, true, 0}, {2, true, 0}}, false},
	} {
		if withLosses(c.peers).Lossy() != c.want {
			t.Errorf("%+v", c)
		}
	}
}

func TestLossesCountForThirtyTwoHeartbeats(t *testing.T) {
	var l losses
	for beat := range 64 {
		if l.note(beat < 32); beat == 32 && !l.many() {
			t.Error("recent losses do not count")
		}
	}
	if l.many() || l.few() {
		t.Errorf("after 32 clean ones, many is %v and few is %v", l.many(), l.few())
	}
}

func TestNoNodeIsBlamedWhenAllLinksLosePackets(t *testing.T) {
	for _, peers := range [][]lossyPeer{{{15, false, 0}, {12, false, 0}}, {{15, false, 0}, {12, true, time.Minute}}, {{15, false, 0}, {0, true, time.Minute}}} {
		transport := withLosses(peers)
		if transport.SayReady(true); transport.Lossy() || transport.echoByte() == echoSound {
			t.Errorf("%+v: lossy %v, echo %d", peers, transport.Lossy(), transport.echoByte())
		}
	}
}

func TestAnEchoTellsWhetherThePeerIsSound(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		a, b := nw.pair(t)
		b.SetPeers(map[string]string{a.cfg.Name: addressOf(a)})
		l := (*a.links.Load())[b.cfg.Name]
		for _, ready := range []bool{true, false} {
			for began := time.Now(); l.sound.Load() != ready; time.Sleep(time.Millisecond) {
				if b.SayReady(ready); time.Since(began) > time.Minute {
					t.Fatalf("no echo says %v", ready)
				}
			}
		}
	})
}

func TestAResentHeartbeatLeavesNoNodeAloneOnALossyNetwork(t *testing.T) {
	for _, c := range []struct {
		peer lossyPeer
		want bool
	}{
		{lossyPeer{12, false, time.Second / 2}, false},
		{lossyPeer{12, false, 3 * time.Second}, true},
		{lossyPeer{12, true, time.Second / 2}, true},
		{lossyPeer{0, false, time.Second / 2}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			transport := withLosses([]lossyPeer{c.peer})
			l := (*transport.links.Load())["a"]
			if l.suspectAt.Store(l.echoed.Load()); transport.Alone() != c.want {
				t.Errorf("%+v", c)
			}
		})
	}
}

func TestALateHeartbeatOfTheLastPeerLeavesNoNodeAlone(t *testing.T) {
	for silent, want := range map[time.Duration]bool{time.Second: false, 2 * time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			transport := withLosses([]lossyPeer{{0, true, silent}, {0, true, time.Minute}})
			busy, dead := (*transport.links.Load())["a"], (*transport.links.Load())["b"]
			dead.down.Store(new(ErrUnreachable))
			if busy.suspectAt.Store(busy.echoed.Load()); transport.Alone() != want {
				t.Errorf("after %v, alone is not %v", silent, want)
			}
		})
	}
}

func TestEachProcessOfAPeerIsStartingUntilItHasBeenReady(t *testing.T) {
	inMemory(t, func(t *testing.T, nw network) {
		a := nw.start(t, Config{Name: "a"})
		a.SetPeers(map[string]string{"b": "b:1"})
		for range 2 {
			b := nw.startAt(t, Config{Name: "b"}, "b:1")
			b.SetPeers(map[string]string{"a": addressOf(a)})
			waittest.Within(t, time.Minute, "it is starting", func() bool { return a.Healthy("b") && a.Starting("b") && b.Starting("b") })
			waittest.Within(t, time.Minute, "it has started", func() bool { b.SayReady(true); return !a.Starting("b") && !b.Starting("b") })
			b.Close()
		}
	})
}
