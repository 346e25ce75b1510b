package inventory

import (
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestAnUpgradeGivesEarlierTermsTheirFormerHolds(t *testing.T) {
	s := founded("a", "b", "c")
	s.Features = FirstFeatures
	holds := map[string][]wire.Duration{
		"cut":   {wire.Minute, wire.Second, 2 * wire.Second, wire.Hour},
		"grown": {wire.Second, wire.Minute},
	}
	for name, lengths := range holds {
		for i, hold := range lengths {
			m := wire.Machine{Name: name, Term: i + 1, Streams: map[string]wire.Stream{"a": {Period: wire.Second, Hold: hold}}}
			if i == 0 {
				m.Site, m.Start = "ayr", new(int64(now-model.Day))
			} else {
				m.Since = new(now + int64(i-2)*model.Hour)
			}
			s = declaredInTurn(t, s, m)
		}
	}
	next := s.Apply(s.SwitchOn(CheckedFeatures))
	if next.Features != CheckedFeatures || next.Version != s.Version+1 {
		t.Errorf("got features %d at version %d, after %d", next.Features, next.Version, s.Version)
	}
	for name, want := range map[string][]wire.Duration{"cut": {0, wire.Minute, wire.Minute, 0}, "grown": {0, 0}} {
		for i, former := range want {
			if got := next.Terms(name)[i].Streams[0]; got.FormerHold != int64(former) || got.Unaware != nil {
				t.Errorf("%s, term %d: got %+v, want a former hold of %v", name, i+1, got, former)
			}
			if s.Terms(name)[i].Streams[0].FormerHold != 0 {
				t.Errorf("%s, term %d has changed in the earlier snapshot", name, i+1)
			}
		}
	}
	plain := founded("a", "b", "c")
	plain.Features = FirstFeatures
	if c := plain.SwitchOn(CheckedFeatures); c.Version != plain.Version {
		t.Error("the version rises though no machine changes")
	}
}
