package backup

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// expectClashes checks that a restore lists some machines, and changes nothing.
func (s story) expectClashes(o Options, file []byte, kind ClashKind, names ...string) {
	s.Helper()
	before := s.machines()
	_, err := o.Restore(s.Context(), s.Client, bytes.NewReader(file), quietly)
	var got []string
	if refusal, ok := errors.AsType[*ClashError](err); ok {
		for _, c := range refusal.Clashes {
			if got = append(got, c.Name); c.Kind != kind {
				s.Errorf("got %+v", c)
			}
		}
	}
	cluster, clusterErr := s.CurrentCluster(s.Context())
	if check(s, clusterErr); !slices.Equal(got, names) || cluster.Unconfirmed != nil || !reflect.DeepEqual(s.machines(), before) {
		s.Fatalf("got %v about %q; the archive has %q", err, got, s.names())
	}
}

func TestReadingsInThePastTimeOfAResetAreHiddenOnlyIfTheRestoreIsTold(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	for _, name := range []string{"beyond", "false", "idle", "true"} {
		old.run(name, 0, 1)
	}
	fresh := newStory(t).restore(old.backUpOn(1))
	reset := wire.Correction{Kind: wire.ResetAway, Metric: "jobs", From: day(3), To: day(4), Made: day(1)}
	reset.ID = catalog.Correction{Kind: reset.Kind, Metric: reset.Metric, Span: model.Span{From: day(3), To: day(4)}, Made: reset.Made}.ID()
	for _, name := range old.names() {
		old.declare(client.Machine{Name: name, Term: 2, Since: new(day(1))})
		old.write(name, 0, 1, 2)
	}
	newer := rewriteMachines(t, old.backUpOn(2), func(m *client.Machine) { m.Corrections = []wire.Correction{reset} })
	fresh.write("beyond", 0, 3, 5)
	fresh.write("false", 0, 3, 4)
	fresh.write("true", 0, 3, 4)

	fresh.expectClashes(Options{OneMachine: []string{EveryClash}}, newer, Reset, "beyond", "false", "true")
	fresh.expectClashes(Options{DropReadings: []string{"false"}}, newer, Reset, "beyond", "true")
	fresh.told(Options{DropReadings: []string{"false"}, KeepReadings: []string{EveryClash}}, newer)
	for _, s := range []story{fresh, fresh.restore(newer), newStory(t).restore(backUp(t, fresh.Client), newer)} {
		if !slices.Equal(s.names(), old.names()) {
			t.Errorf("the archive has %q", s.names())
		}
		s.expect("", 1, "32..32 of 96")
		s.expect(`machine=~"beyond|true"`, 3, "16..16 of 48")
		s.expect(`machine="false"`, 3, unknown)
	}
}

func TestATermThatAProducerHasOvertakenChangesNothingUntilTheRestoreIsTold(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	for _, name := range []string{"idle", "moved", "planned", "same"} {
		old.run(name, 0, 1)
	}
	older := old.backUpOn(1)
	fresh := newStory(t).restore(older)
	old.declare(client.Machine{Name: "idle", Term: 2, Since: new(day(1)), Site: "troon"},
		client.Machine{Name: "moved", Term: 2, Since: new(day(1)), Site: "troon"},
		client.Machine{Name: "planned", Term: 2, Since: new(day(3)), Site: "troon"},
		client.Machine{Name: "same", Term: 2, Since: new(day(1))})
	for _, name := range old.names() {
		if old.write(name, 0, 1, 2); name != "idle" {
			fresh.write(name, 0, 4, 5)
		}
	}
	newer := old.backUpOn(2)

	fresh.expectClashes(Options{}, newer, Overtaken, "moved", "planned")
	fresh.expectClashes(Options{DropReadings: []string{EveryClash}}, newer, Overtaken, "moved", "planned") // none was reset
	fresh.expectClashes(Options{OneMachine: []string{"planned"}, TwoMachines: []string{EveryClash}}, newer, Overtaken, "moved")
	fresh.told(Options{OneMachine: []string{EveryClash}}, newer)
	fresh.restore(newer, older)
	fresh.expect(`site="troon"`, 1, "16..16 of 48")
	fresh.expect(`machine=~"moved|planned|same"`, 4, "24..24 of 72")
}
