package ingest

import (
	"context"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/replica"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestAWriteWithoutAHoldIsSavedForSeveralStreamsAndTerms(t *testing.T) {
	s := founded(t)
	s.Features = placement.CheckedFeatures
	both := func(hold wire.Duration) map[string]wire.Stream {
		return map[string]wire.Stream{"jobs": {Period: wire.Minute, Hold: hold}, "load": {Period: wire.Minute, Hold: hold}}
	}
	s = declared(t, s, wire.Machine{Name: "b", Site: "ayr", Start: minute(0), Streams: both(wire.Hour)})
	s = declared(t, s, wire.Machine{Name: "b", Term: 2, Since: minute(5), Streams: both(wire.Minute)})
	s = declared(t, s, wire.Machine{Name: "b", Term: 3, Since: minute(10), Labels: map[string]string{"rack": "7"}})
	var w wire.Write
	for metric := range both(0) {
		w.Runs = append(w.Runs, wire.Run{Machine: "b", Metric: metric, Seq: 1, Time: *minute(6), Step: 6 * wire.Minute, Values: []float64{8, 8}})
	}
	written := writeThrough(t, s, s, true, &w)
	if len(written.facts) != 4 || written.Err() != nil {
		t.Errorf("got %+v", written)
	}
	for _, term := range written.inventory.Terms("b")[1:] {
		for _, stream := range term.Streams {
			if stream.Doubted() == nil {
				t.Errorf("term %d: got %+v", term.Term(), stream)
			}
		}
	}
}

// withDoubtedMachine returns an inventory in which b's hold is shortened, and its time unaware.
func withDoubtedMachine(t *testing.T) *inventory.Snapshot {
	t.Helper()
	old := founded(t)
	old.Features = placement.CheckedFeatures
	load := func(hold wire.Duration) map[string]wire.Stream {
		return map[string]wire.Stream{"load": {Period: wire.Minute, Hold: hold}}
	}
	old = declared(t, old, wire.Machine{Name: "b", Site: "ayr", Start: minute(0), Streams: load(wire.Hour)})
	old = declared(t, old, wire.Machine{Name: "b", Term: 2, Since: minute(5), Streams: load(wire.Minute)})
	return declared(t, old, wire.Machine{Name: "b", Unaware: map[string][]wire.Span{"load": {{From: *minute(5), To: *minute(600)}}}})
}

func TestAWriteWithoutAHoldDoesNotRelyOnSpansThatWereTakenBack(t *testing.T) {
	old := withDoubtedMachine(t)
	draft := old.Draft(0)
	err := draft.Declare(&wire.Declaration{Backdate: true, Seen: old.Version, Machines: []wire.Machine{
		{Name: "b", TakeBack: []string{"load"}, Unaware: map[string][]wire.Span{"load": {}}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	wantDoubt(t, old, old.Apply(old.With(draft.Change())), "b")
}

func TestAWriteWithoutAHoldIsDoubtedByANodeThatHadMissedTheFormerHold(t *testing.T) {
	old := founded(t)
	old.Features = placement.CheckedFeatures
	wantDoubt(t, old, declared(t, old, wire.Machine{Name: "a", Streams: map[string]wire.Stream{"load": {FormerHold: wire.Hour}}}), "a")
}

// wantDoubt has a node with an old inventory take a pause from a write without a hold.
func wantDoubt(t *testing.T, old, fresh *inventory.Snapshot, machine string) {
	t.Helper()
	written := writeThrough(t, old, fresh, true, &wire.Write{Runs: []wire.Run{
		{Machine: machine, Metric: "load", Seq: 1, Time: *minute(6), Step: 6 * wire.Minute, Values: []float64{8, 8}},
	}})
	doubted := written.inventory.Machine(machine).Streams[0].Doubted()
	if len(written.facts) != 1 || len(doubted) != 1 || doubted[0].From > *minute(7) || doubted[0].To < *minute(12) {
		t.Errorf("saved %v, and doubted %v", written.facts, doubted)
	}
}

func (r *fakeReplica) Barrier(ctx context.Context, _ []int) []replica.View {
	if r.hung {
		<-ctx.Done()
	}
	return []replica.View{{Err: ctx.Err(), Revision: r.revision}}
}

// Questions wait while the leader looks for holes, so it cannot wait for one replica to time out.
func TestHolesAreFoundBesideReplicasThatHang(t *testing.T) {
	s, snapshot := services(t, &fakeReplica{hung: true}, &fakeReplica{hung: true}, &fakeReplica{})
	waittest.Eventually(t, "the peers to be heard", func() bool { return s.transport.Healthy("n1") && s.transport.Healthy("n2") })
	ctx, cancel := context.WithTimeout(t.Context(), extentsPatience)
	defer cancel()
	if _, err := s.askHoles(ctx, snapshot, &holesRequest{}); err != nil || ctx.Err() != nil {
		t.Error(err, ctx.Err())
	}
}

// stuckInventory is current, but cannot confirm that, as when a shard elsewhere has lost its majority.
type stuckInventory struct{ laggingInventory }

func (*stuckInventory) Refresh(context.Context) (*inventory.Snapshot, error) {
	return nil, wire.Unavailablef("two nodes hang")
}

func TestAWriteWithoutAHoldNeedsOnlyItsOwnShardOnceItsTimeIsDoubted(t *testing.T) {
	doubted := withDoubtedMachine(t)
	s, _ := services(t, &fakeReplica{revision: doubted.Revision, verdict: saves}, nil, nil)
	s.SetInventory(&stuckInventory{laggingInventory{old: doubted}})
	w := &wire.Write{Runs: []wire.Run{{Machine: "b", Metric: "load", Epoch: *minute(5), Seq: 1, Time: *minute(6), Values: []float64{8}}}}
	if b, err := s.resolve(t.Context(), w, func(string) bool { return true }); err != nil || len(b.writes) != 1 {
		t.Errorf("got %+v, %v", b, err)
	}
}
