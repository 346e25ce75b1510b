package catalog

import (
	"reflect"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// The order of the two declarations makes no difference.
func TestATermWithAPlannedEndTakesANewStream(t *testing.T) {
	soon := int64(now + 7*model.Day)
	term := func(n int, since int64) wire.Machine { return wire.Machine{Name: "m", Term: n, Since: &since} }
	retirement := wire.Machine{Name: "m", End: &soon}
	stream := wire.Stream{Period: 7 * wire.Second, Hold: 14 * wire.Second, Interval: 21 * wire.Second, Max: new(wire.Float(9))}
	added := wire.Machine{Name: "m", Term: 1, Streams: map[string]wire.Stream{"c": stream}}
	for name, plans := range map[string][]wire.Machine{
		"a retirement":     {retirement},
		"a far retirement": {{Name: "m", End: new(int64(now + 200*model.Day))}},
		"two terms":        {term(2, soon), term(3, soon+model.Day)},
		"a return":         {retirement, term(2, soon+model.Day)},
	} {
		planned, d := declaredInTurn(t, heldForAMinute(t), plans...), &wire.Declaration{Machines: []wire.Machine{added}}
		draft := planned.Draft(now)
		if err := firstError(draft.Declare(d), draft.CheckEnds(), draft.CheckStarts(now)); err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		if draft.Intent() == nil {
			t.Errorf("%s: the stream is not announced", name)
		}
		got := declaredInTurn(t, planned.Apply(draft.Change()), added).Terms("m")
		want := declaredInTurn(t, declaredInTurn(t, heldForAMinute(t), added), plans...).Terms("m")
		for i := range want {
			if !reflect.DeepEqual(got[i].Streams, want[i].Streams) {
				t.Errorf("%s, term %d: got %+v, want %+v", name, i+1, got[i].Streams, want[i].Streams)
			}
		}
	}
}

func TestANewStreamNeedsASlotBeforeItsTermEnds(t *testing.T) {
	for _, end := range []int64{now - model.Hour, now + 1} {
		s := declaredInTurn(t, heldForAMinute(t), wire.Machine{Name: "m", End: &end})
		_, err := declare(t, s, &wire.Declaration{Machines: []wire.Machine{{Name: "m", Streams: map[string]wire.Stream{"c": {Period: wire.Hour}}}}})
		if !wire.HasCode(err, wire.CodeConflict) {
			t.Errorf("with the end %d: got %v", end, err)
		}
	}
}

func TestABackdatedStreamGoesOnInATermThatItsSenderHasNotSeen(t *testing.T) {
	for _, since := range []int64{now - model.Hour/2, now + model.Hour} {
		before := heldForAMinute(t)
		s := declaredInTurn(t, before, wire.Machine{Name: "m", Term: 2, Since: &since})
		added := wire.Machine{Name: "m", Term: 1, Streams: map[string]wire.Stream{"c": {Period: wire.Second, Start: new(int64(now - model.Hour))}}}
		for seen, want := range map[uint64]bool{0: false, before.Version: true, s.Version: false} {
			draft := s.Draft(now)
			if err := draft.Declare(&wire.Declaration{Backdate: true, Seen: seen, Machines: []wire.Machine{added}}); err != nil {
				t.Fatal(err)
			}
			terms := s.Apply(draft.Change()).Terms("m")
			if got := len(terms[1].Streams) == len(terms[0].Streams); got != want {
				t.Errorf("with version %d seen of %d, term 2 has %+v", seen, s.Version, terms[1].Streams)
			}
		}
	}
}
