package ingest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/replica"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// fakeReplica gives each fact the verdict that a function picks.
type fakeReplica struct {
	Replica
	verdict func(ctx context.Context, f model.Fact) error
	lag     time.Duration
	// revision is that of its inventory.
	revision uint64
	// hung makes its barriers wait.
	hung bool

	calls, lagChecks atomic.Int32
}

func (r *fakeReplica) Serving(int) bool { return true }

func (r *fakeReplica) Lags() (quicker, slower time.Duration) {
	r.lagChecks.Add(1)
	return r.lag, r.lag
}

func (r *fakeReplica) Write(ctx context.Context, _ peer.Lane, writes []replica.ShardFacts) ([][]error, uint64) {
	r.calls.Add(1)
	verdicts := make([][]error, len(writes))
	for i, p := range writes {
		for _, f := range p.Facts {
			verdicts[i] = append(verdicts[i], r.verdict(ctx, f))
		}
	}
	return verdicts, r.revision
}

func saves(context.Context, model.Fact) error { return nil }
func fails(context.Context, model.Fact) error { return replica.ErrUnavailable }

func hangs(ctx context.Context, _ model.Fact) error {
	<-ctx.Done()
	return ctx.Err()
}

// services starts n0, n1 and n2, which hold two shards, and returns n0.
func services(t *testing.T, replicas ...*fakeReplica) (*Service, *inventory.Snapshot) {
	t.Helper()
	addresses := map[string]string{}
	var services []*Service
	var seats [3]placement.Seat
	for i, r := range replicas {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		seats[i].Node = fmt.Sprint("n", i)
		addresses[seats[i].Node] = listener.Addr().String()
		transport := peer.New(peer.Config{Name: seats[i].Node, Listener: listener})
		t.Cleanup(func() { transport.Close() })
		services = append(services, New(Config{Transport: transport, Cores: 1}))
		if r != nil {
			services[i].SetReplica(r)
		}
	}
	s := services[0]
	s.transport.SetPeers(addresses)
	snapshot := &inventory.Snapshot{Cluster: &placement.Cluster{Shards: []placement.Shard{{ID: 0, Seats: seats}, {ID: 1, Seats: seats}}}}
	return s, snapshot
}

// send has node n0 dispatch three marks for each of two shards.
func send(t *testing.T, backlog bool, replicas ...*fakeReplica) ([]shardWrite, error) {
	t.Helper()
	s, snapshot := services(t, replicas...)
	split := newSplitter(2, 6, func(i int) int { return i % 2 })
	for i := range 6 {
		split.add(i%2, i, &model.Fact{Kind: model.Mark, Period: 10, Seq: int64(i), Time: 100})
	}
	writes, lane := split.writes, s.live
	if backlog {
		lane = s.backlog
	}
	return writes, s.dispatch(t.Context(), opSave, lane, func() *inventory.Snapshot { return snapshot }, writes)
}

func TestOneWorkingOriginIsEnough(t *testing.T) {
	for name, replicas := range map[string][]*fakeReplica{
		"this node is starting": {nil, {verdict: saves}, {verdict: saves}},
		"this node hangs":       {{verdict: hangs}, {verdict: saves}, {verdict: saves}},
		"two hang":              {{verdict: hangs}, {verdict: hangs}, {verdict: saves}},
		"one fails, one hangs":  {{verdict: fails}, {verdict: saves}, {verdict: hangs}},
	} {
		if _, err := send(t, false, replicas...); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAFailedOriginIsTriedAgainWhileAnotherHangs(t *testing.T) {
	recovers := &fakeReplica{}
	recovers.verdict = func(context.Context, model.Fact) error {
		if recovers.calls.Load() == 1 {
			return replica.ErrUnavailable
		}
		return nil
	}
	if _, err := send(t, false, recovers, &fakeReplica{verdict: hangs}, nil); err != nil {
		t.Fatal(err)
	}
}

func TestConflictsComeBackFromAnotherNodeByIndex(t *testing.T) {
	picky := func(_ context.Context, f model.Fact) error {
		if f.Seq == 3 {
			return &model.Conflict{Reason: "three is taken"}
		}
		return nil
	}
	writes, err := send(t, false, nil, &fakeReplica{verdict: picky}, &fakeReplica{verdict: picky})
	if err != nil {
		t.Fatal(err)
	}
	b := resolvedWrite{write: &wire.Write{Marks: make([]wire.Mark, 6)}, writes: writes}
	if r := b.result().Refused; len(r) != 1 || *r[0].Mark != 3 || r[0].Code != wire.CodeConflict || !strings.HasPrefix(r[0].Message, "three is taken") {
		t.Fatalf("refused: %+v", r)
	}
}

func TestWithNoOriginNothingIsPromised(t *testing.T) {
	_, err := send(t, false, &fakeReplica{verdict: fails}, &fakeReplica{verdict: fails}, nil)
	if e, ok := errors.AsType[*wire.Error](err); !ok || e.Status != 503 || !strings.Contains(e.Message, replica.ErrUnavailable.Error()) {
		t.Fatal(err)
	}
}

// A frozen peer looks like lag until the replica gives up on it. That must not refuse a write.
func TestLagSlowsBacklogAloneAndRefusesNothing(t *testing.T) {
	for _, backlog := range []bool{false, true} {
		lagging := &fakeReplica{verdict: saves, lag: time.Second}
		if _, err := send(t, backlog, lagging, nil, nil); err != nil {
			t.Errorf("backlog %v: %v", backlog, err)
		}
		if waited := lagging.lagChecks.Load() > 1; waited != backlog {
			t.Errorf("backlog %v: waited %v", backlog, waited)
		}
	}
}

func TestABusyOriginPushesBackWithoutLoadingOthers(t *testing.T) {
	busy := &fakeReplica{verdict: func(context.Context, model.Fact) error { return replica.ErrBusy }}
	other := &fakeReplica{verdict: saves}
	if _, err := send(t, true, busy, other, other); !wire.HasCode(err, wire.CodeOverloaded) || other.calls.Load() != 0 {
		t.Errorf("%d calls of others, error %v", other.calls.Load(), err)
	}
}

func FuzzWire(f *testing.F) {
	writes := []replica.ShardFacts{{Shard: 7, Facts: []model.Fact{{Period: 10, Seq: 1, Time: 100, Step: 10, Values: []float64{1, 2}}}}, {}}
	f.Add(encodeForward(opSave, peer.Bulk, writes))
	f.Add(encodeOutcomes([]outcome{{verdicts: []error{&model.Conflict{Reason: "no"}}}, {err: overloaded("busy")}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		if op, lane, got, err := decodeForward(b); err == nil {
			if _, _, again, err := decodeForward(encodeForward(op, lane, got)); err != nil || fmt.Sprint(again) != fmt.Sprint(got) {
				t.Fatalf("%v became %v, error %v", got, again, err)
			}
		}
		if outcomes, err := decodeOutcomes(b, writes); err == nil && len(outcomes) != len(writes) {
			t.Fatalf("%d outcomes for %d parts", len(outcomes), len(writes))
		}
	})
}
