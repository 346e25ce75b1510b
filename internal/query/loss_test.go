package query

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestReplicasAreAskedAgainAfterLostMessages(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("m", "ayr", minute, 0, 9))
	asked := c.nodes[0]
	asked.barrier.Store(nil)
	var losses atomic.Int32
	for _, n := range c.nodes[1:] {
		n.Transport.HandleLent(methodScan, func(ctx context.Context, from string, payload []byte) ([]byte, error) {
			if losses.Add(-1) >= 0 {
				return nil, fmt.Errorf("%w: connection timed out", peer.ErrUnreachable)
			}
			return n.serveScan(ctx, from, payload)
		})
	}
	losses.Store(6)
	if a := asked.answer(t, hours(1), Binary); a.SourceCount != 1 {
		t.Fatalf("%+v", a)
	}

	// Replicas that refuse are asked once.
	var barriers atomic.Int32
	for _, n := range c.nodes[1:] {
		n.setFault(func(context.Context, int) error { barriers.Add(1); return errStarting })
	}
	if _, err := asked.Query(t.Context(), hours(1), JSON); !wire.HasCode(err, wire.CodeUnavailable) || barriers.Load() > 4 {
		t.Errorf("after %d barriers: %v", barriers.Load(), err)
	}
}

// silenceable is a connection whose writes go nowhere once silent is set.
type silenceable struct {
	net.Conn
	silent *atomic.Bool
}

func (s silenceable) Write(b []byte) (int, error) {
	if s.silent.Load() {
		return io.Discard.Write(b)
	}
	return s.Conn.Write(b)
}

func TestReplicasThatFellSilentAreNotAskedAgain(t *testing.T) {
	var silent atomic.Bool
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return silenceable{socket, &silent}, err
	}
	cluster := newCluster(t, 3).latest().Cluster
	transports, addresses := map[string]*peer.Transport{}, map[string]string{}
	for _, name := range cluster.Shards[0].Holders() {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		transports[name] = peer.New(peer.Config{Name: name, Listener: listener, Dial: dial, Logger: slog.New(slog.DiscardHandler)})
		defer transports[name].Close()
		addresses[name] = listener.Addr().String()
	}
	for _, transport := range transports {
		transport.SetPeers(addresses)
	}
	asked := &call{service: &Service{Config: Config{Transport: transports["n0"]}}}
	got := &outcome{failed: []int{0}, unheard: []string{"n1", "n2"}}
	for !asked.worthAnotherTry(got, cluster, time.Now()) {
		time.Sleep(time.Millisecond)
	}
	silent.Store(true)
	began := time.Now()
	heard := func(node string) bool { return transports["n0"].HeardSince(node, time.Now().Add(-patience)) }
	for heard("n1") || heard("n2") {
		time.Sleep(time.Millisecond)
	}
	if asked.worthAnotherTry(got, cluster, began) {
		t.Errorf("they would be asked again after %v of silence", time.Since(began))
	}
}
