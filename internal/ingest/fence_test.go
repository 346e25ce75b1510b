package ingest

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// missingInventory has missed a change, and keeps it once it is refreshed.
type missingInventory struct {
	laggingInventory
	refreshed atomic.Bool
	amending  func()
}

func (m *missingInventory) Current() *inventory.Snapshot {
	if m.refreshed.Load() {
		return m.fresh
	}
	return m.old
}

func (m *missingInventory) Refresh(context.Context) (*inventory.Snapshot, error) {
	m.refreshed.Store(true)
	return m.fresh, nil
}

func (m *missingInventory) Amend(_ context.Context, entries []wire.Machine) error {
	m.amending()
	draft, d := m.fresh.Draft(0), &wire.Declaration{Backdate: true, Machines: entries}
	if err := catalog.Validate(d); err != nil {
		return err
	}
	err := draft.Declare(d)
	m.fresh = m.fresh.Apply(m.fresh.With(draft.Change()))
	m.refreshed.Store(true)
	return err
}

func minute(n int64) *int64 { return new(midnight + n*60_000) }

func declared(t *testing.T, s *inventory.Snapshot, entries ...wire.Machine) *inventory.Snapshot {
	t.Helper()
	draft := s.Draft(0)
	if err := draft.Declare(&wire.Declaration{Backdate: true, Machines: entries}); err != nil {
		t.Fatal(err)
	}
	return s.Apply(s.With(draft.Change()))
}

// founded returns an inventory on the nodes of [services], with machine a, which began two days ago.
func founded(t *testing.T) *inventory.Snapshot {
	t.Helper()
	nodes := []placement.Node{{Name: "n0"}, {Name: "n1"}, {Name: "n2"}}
	return declared(t, inventory.Empty().Apply(inventory.Found("test", nodes, placement.NoHorizon)), wire.Machine{
		Name: "a", Site: "ayr", Start: minute(-2880),
		Streams: map[string]wire.Stream{"load": {Period: wire.Minute, Hold: wire.Minute}},
	})
}

// written is what became of a write through a node that has missed a change.
type written struct {
	wire.WriteResult
	inventory *inventory.Snapshot
	facts     []model.Fact // that reached a replica, which took them all
}

// writeThrough sends a write to a node with an old inventory, whose replicas know the fresh one. Unless the node is
// local, it forwards the write.
func writeThrough(t *testing.T, old, fresh *inventory.Snapshot, local bool, w *wire.Write) (got written) {
	t.Helper()
	var mu sync.Mutex
	r := &fakeReplica{revision: fresh.Revision, verdict: func(_ context.Context, f model.Fact) error {
		mu.Lock()
		defer mu.Unlock()
		got.facts = append(got.facts, f)
		return nil
	}}
	replicas := []*fakeReplica{nil, r, nil}
	if local {
		replicas = []*fakeReplica{r, nil, nil}
	}
	s, _ := services(t, replicas...)
	missing := &missingInventory{laggingInventory: laggingInventory{old: old, fresh: fresh}}
	s.SetInventory(missing)
	missing.amending = func() {
		mu.Lock()
		defer mu.Unlock()
		if len(got.facts) > 0 && old == fresh {
			t.Error("a fact was saved before its declaration")
		}
	}
	body, err := w.AppendBinary(nil)
	if err == nil {
		got.WriteResult, err = s.Write(t.Context(), Request{
			Body: bytes.NewReader(body), Size: int64(len(body)), Binary: true, MayWrite: func(site string) bool { return site == "ayr" },
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	mu.Lock()
	defer mu.Unlock()
	got.inventory = missing.fresh
	return got
}

func TestAWriteIsAcknowledgedOnlyForTheCurrentSource(t *testing.T) {
	first := founded(t)
	retired := declared(t, first, wire.Machine{Name: "a", End: minute(-2000)})
	returned := declared(t, retired, wire.Machine{Name: "a", Term: 2, Since: minute(5)})
	for name, c := range map[string]struct {
		fresh   *inventory.Snapshot
		refusal string
		sent    int
	}{
		"a new term":                {declared(t, first, wire.Machine{Name: "a", Term: 2, Since: minute(5)}), "", 2},
		"the old one has expired":   {returned.Apply(returned.With(returned.Expire(midnight))), "", 2},
		"a retirement":              {retired, wire.CodeInvalid, 1},
		"a move to another site":    {declared(t, first, wire.Machine{Name: "a", Term: 2, Since: minute(20), Site: "troon"}), wire.CodeForbidden, 1},
		"a term after this reading": {declared(t, first, wire.Machine{Name: "a", Term: 2, Since: minute(20)}), "", 1},
		"another machine": {declared(t, first, wire.Machine{
			Name: "b", Site: "ayr", Streams: map[string]wire.Stream{"load": {Period: wire.Minute}},
		}), "", 1},
	} {
		for _, local := range []bool{true, false} {
			got := writeThrough(t, first, c.fresh, local, &wire.Write{
				Runs: []wire.Run{{Machine: "a", Metric: "load", Seq: 1, Time: *minute(10), Values: []float64{1}}},
			})
			counted := slices.ContainsFunc(got.facts, func(f model.Fact) bool {
				m := c.fresh.MachineByID(f.Source.Machine())
				return m != nil && m.Since <= f.Time && f.Time < m.End
			})
			switch {
			case c.refusal != "" && !wire.HasCode(got.Err(), c.refusal):
				t.Errorf("%s: got %+v, want %s", name, got.WriteResult, c.refusal)
			case c.refusal == "" && (got.Saved != 1 || !counted):
				t.Errorf("%s: got %+v, and the reading counts: %v", name, got.WriteResult, counted)
			case len(got.facts) != c.sent:
				t.Errorf("%s: the reading was sent %d times, not %d", name, len(got.facts), c.sent)
			}
		}
	}
}

// decidingInventory has an open announcement until it is refreshed for the second time.
type decidingInventory struct {
	laggingInventory
	refreshes int
}

func (d *decidingInventory) Refresh(context.Context) (*inventory.Snapshot, error) {
	if d.refreshes++; d.refreshes > 1 {
		d.old = d.fresh
	}
	return d.old, nil
}

func TestAWriteWaitsForADeclarationThatMayTakeIt(t *testing.T) {
	retired := declared(t, founded(t), wire.Machine{Name: "a", End: minute(-2000)})
	for _, m := range []wire.Machine{
		{Name: "a", Term: 2, Since: minute(5)},
		{Name: "b", Site: "ayr", Start: minute(5), Streams: map[string]wire.Stream{"load": {Period: wire.Minute}}},
	} {
		announcement := retired.Next()
		announcement.Intent = &catalog.Intent{Machines: []*catalog.Machine{{Name: m.Name, Streams: make([]catalog.Stream, 1)}}}
		announced := retired.Apply(announcement)
		s, _ := services(t, &fakeReplica{verdict: func(context.Context, model.Fact) error { return nil }}, nil, nil)
		s.SetInventory(&decidingInventory{laggingInventory: laggingInventory{old: announced, fresh: declared(t, announced, m)}})
		body := fmt.Sprintf(`{"runs": [{"machine": %q, "metric": "load", "epoch": %d, "seq": 1, "time": %[2]d, "values": [1]}]}`, m.Name, *minute(5))
		result, err := s.Write(t.Context(), Request{Body: strings.NewReader(body), Size: -1, MayWrite: func(string) bool { return true }})
		if err != nil || result.Saved != 1 {
			t.Errorf("%s: got %+v, %v", m.Name, result, err)
		}
	}
}

func TestAFactStaysWithAMachineThatARestoreRenames(t *testing.T) {
	before := declared(t, founded(t), wire.Machine{Name: "a", End: minute(-2000)})
	draft := before.Draft(0)
	if err := draft.Declare(&wire.Declaration{Backdate: true, Restore: &wire.Restore{Renamed: map[string]string{"a": "b"}}}); err != nil {
		t.Fatal(err)
	}
	source, _ := before.Source("a", "load")
	f := &model.Fact{Source: source.ID, Kind: model.Run, Time: *minute(-2500), Values: []float64{1}}
	if !stillCovers(before, before.Apply(before.With(draft.Change())), f) {
		t.Error("the write must be resolved again")
	}
}
