package ingest

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/replica"
	"github.com/lacuna-archive/lacuna/wire"
)

func (r *fakeReplica) Barrier(ctx context.Context, _ []int) []replica.View {
	if r.hung {
		<-ctx.Done()
	}
	return []replica.View{{Err: ctx.Err(), Revision: r.revision}}
}

// withShorterHold returns an inventory in which b's hold of an hour is one minute from minute 5 on.
func withShorterHold(t *testing.T, require bool) *inventory.Snapshot {
	t.Helper()
	s := founded(t)
	s.Features = placement.ToldFeatures
	s = declared(t, s, wire.Machine{Name: "b", Site: "ayr", Start: minute(0), Streams: map[string]wire.Stream{"load": {Period: wire.Minute, Hold: wire.Hour}}})
	return declared(t, s, wire.Machine{Name: "b", Term: 2, Since: minute(5), Streams: map[string]wire.Stream{"load": {Hold: wire.Minute, RequireHold: &require}}})
}

// unstated has two readings, at minutes 6 and 12.
func unstated() *wire.Write {
	return &wire.Write{Runs: []wire.Run{
		{Machine: "b", Metric: "load", Epoch: *minute(5), Seq: 1, Time: *minute(6), Step: 6 * wire.Minute, Values: []float64{8, 8}},
	}}
}

func doubtedMinutes(s *inventory.Snapshot) string {
	var spans []string
	for _, span := range s.Machine("b").Streams[0].Doubted() {
		spans = append(spans, fmt.Sprint((span.From-midnight)/60_000, "-", min((span.To-midnight)/60_000, 9999)))
	}
	return strings.Join(spans, " ")
}

// stuckInventory is current, but can neither confirm that nor change, as when its voters' disks are slow.
type stuckInventory struct{ laggingInventory }

func (*stuckInventory) Refresh(context.Context) (*inventory.Snapshot, error) {
	return nil, wire.Unavailablef("two nodes hang")
}

func TestADoubtingTermTakesAWriteWithoutAHoldLikeAnyOther(t *testing.T) {
	s, _ := services(t, &fakeReplica{hung: true}, nil, nil)
	s.SetInventory(&stuckInventory{laggingInventory{old: withShorterHold(t, false)}})
	if b, err := s.resolve(t.Context(), unstated(), Request{MayWrite: func(string) bool { return true }}); err != nil || len(b.writes) != 1 || b.undoubted != nil {
		t.Errorf("got %+v, %v", b, err)
	}
}

func TestARequiringTermPutsOffAWriteWithoutAHoldUntilItDoubts(t *testing.T) {
	requiring := withShorterHold(t, true)
	s, _ := services(t, &fakeReplica{}, nil, nil)
	s.SetInventory(&laggingInventory{old: requiring, fresh: requiring})
	_, err := s.resolve(t.Context(), unstated(), Request{MayWrite: func(string) bool { return true }})
	if !wire.HasCode(err, wire.CodeUnavailable) || !strings.Contains(err.Error(), `lacuna machines doubt-pauses "b" --metric load --term 2`) {
		t.Errorf("got %v", err)
	}
	stated := unstated()
	stated.Runs[0].Hold = wire.Minute
	if got := writeThrough(t, requiring, requiring, true, stated); len(got.facts) != 1 || doubtedMinutes(got.inventory) != "" {
		t.Errorf("with a hold: got %+v", got)
	}
	mended := declared(t, requiring, wire.Machine{Name: "b", Streams: map[string]wire.Stream{"load": {RequireHold: new(false)}}})
	if got := writeThrough(t, requiring, mended, true, unstated()); len(got.facts) != 1 || got.inventory != mended {
		t.Errorf("at a node that has missed the mend: got %+v", got)
	}
}

func TestABacklogFromBeforeATermDoubtedHasItsTimeDoubtedFirst(t *testing.T) {
	s := declared(t, withShorterHold(t, true), wire.Machine{Name: "b", Unaware: map[string][]wire.Span{"load": {{From: *minute(600), To: wire.MaxTime}}}})
	if got := writeThrough(t, s, s, true, unstated()); len(got.facts) != 1 || doubtedMinutes(got.inventory) != "5-72 600-9999" {
		t.Errorf("saved %v, and doubted %s", got.facts, doubtedMinutes(got.inventory))
	}
}

func TestAWriteWithoutAHoldDoesNotRelyOnADoubtThatWasTakenBack(t *testing.T) {
	old := withShorterHold(t, false)
	draft := old.Draft(*minute(600))
	err := draft.Declare(&wire.Declaration{Backdate: true, Seen: old.Version, Machines: []wire.Machine{
		{Name: "b", TakeBack: []string{"load"}, Unaware: map[string][]wire.Span{"load": {}}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	if got := writeThrough(t, old, old.Apply(old.With(draft.Change())), true, unstated()); doubtedMinutes(got.inventory) != "5-72 600-9999" {
		t.Errorf("doubted %s", doubtedMinutes(got.inventory))
	}
}

func TestAnAgentThatStatesNoHoldCannotTakeOverFromOneThatDoes(t *testing.T) {
	for name, c := range map[string]struct {
		feeder  string
		hold    wire.Duration
		metrics int
		refused bool
	}{
		"an earlier agent":            {"agent", 0, 3, true},
		"a present one":               {"agent", wire.Minute, 3, false},
		"an import of one metric":     {"agent", 0, 1, false},
		"a machine without any agent": {wire.ImportFeeder, 0, 3, false},
	} {
		m, w := wire.Machine{Name: "b", Site: "ayr", Start: minute(0), Feeder: c.feeder, Streams: map[string]wire.Stream{}}, new(wire.Write)
		for _, metric := range agentMetrics {
			m.Streams[metric] = wire.Stream{Period: wire.Minute, Hold: wire.Minute}
			w.Runs = append(w.Runs, wire.Run{
				Machine: "b", Metric: metric, Epoch: *minute(0), Seq: 1, Time: *minute(6), Values: []float64{8}, Belief: wire.Belief{Hold: c.hold},
			})
		}
		w.Runs = w.Runs[:c.metrics]
		snapshot := founded(t)
		snapshot.Features = placement.ToldFeatures
		snapshot = declared(t, snapshot, m)
		s, _ := services(t, &fakeReplica{}, nil, nil)
		s.SetInventory(&laggingInventory{old: snapshot, fresh: snapshot})
		_, err := s.resolve(t.Context(), w, Request{MayWrite: func(string) bool { return true }})
		if (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "upgrade the agent") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
