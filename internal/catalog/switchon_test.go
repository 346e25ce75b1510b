package catalog

import (
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func switchedOn(t *testing.T, s *Catalog, features placement.Features, told wire.Pauses) *Catalog {
	t.Helper()
	s = s.Apply(s.SwitchOn(features, now)).In(&placement.Cluster{Features: features})
	if c := s.TellPauses(told, now); c != nil && told != "" {
		s = s.Apply(c)
	}
	return s
}

func TestAnUpgradeGivesEarlierTermsTheirFormerHolds(t *testing.T) {
	s := founded("a", "b", "c")
	s.cluster.Features = placement.FirstFeatures
	holds := map[string][]wire.Duration{
		"cut":     {wire.Minute, wire.Second, 2 * wire.Second, wire.Hour},
		"grown":   {wire.Second, wire.Minute},
		"planned": {wire.Minute, wire.Minute, wire.Minute, wire.Second},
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
	for m := range s.Machines() { // as that set's program left them
		m.Streams[0].FormerHold, m.Streams[0].Corrected = 0, nil
	}
	next := switchedOn(t, s, placement.CheckedFeatures, "")
	if next.Version != s.Version+1 {
		t.Errorf("got version %d, after %d", next.Version, s.Version)
	}
	seam := func(term int) int64 { return next.Terms("cut")[term-1].Streams[0].Start }
	unaware := map[string]map[int][]model.Span{
		"cut":     {1: {{From: seam(2), To: seam(3)}}, 2: {{From: seam(3), To: model.Floor(now+600_000, 1000) + 1000}}},
		"planned": {},
	}
	for name, want := range map[string][]wire.Duration{
		"cut": {0, wire.Minute, wire.Minute, 0}, "grown": {0, 0}, "planned": {0, 0, 0, wire.Minute},
	} {
		for i, former := range want {
			got := next.Terms(name)[i].Streams[0]
			if got.FormerHold != int64(former) {
				t.Errorf("%s, term %d: got %+v, want a former hold of %v", name, i+1, got, former)
			}
			if !slices.Equal(got.Doubted(), unaware[name][i]) {
				t.Errorf("%s, term %d: %v is unaware, want %v", name, i+1, got.Doubted(), unaware[name][i])
			}
			if s.Terms(name)[i].Streams[0].FormerHold != 0 {
				t.Errorf("%s, term %d has changed in the earlier snapshot", name, i+1)
			}
		}
	}
	plain := founded("a", "b", "c")
	plain.cluster.Features = placement.FirstFeatures
	if switchedOn(t, plain, placement.CheckedFeatures, "").Version != plain.Version {
		t.Error("the version rises though no machine changes")
	}
}

func TestAnUpgradeMovesSpansToTheTermOfTheirTime(t *testing.T) {
	s := founded("a", "b", "c")
	s.cluster.Features = placement.FirstFeatures
	s = declaredInTurn(t, s, wire.Machine{Name: "m", Site: "ayr", Start: new(int64(now - model.Day)), Streams: map[string]wire.Stream{"a": {Period: wire.Second}}})
	s = declaredInTurn(t, s, wire.Machine{Name: "m", Term: 2, Since: new(int64(now - model.Hour)), Labels: map[string]string{"rack": "7"}})
	first := &s.Terms("m")[0].Streams[0]
	seam := first.End
	across := []model.Span{{From: seam - model.Hour, To: seam + model.Hour}}
	first.Corrected = &Corrected{Retracted: across, GivenUp: across}
	next := switchedOn(t, s, placement.CheckedFeatures, "")
	for i, want := range [][]model.Span{{{From: seam - model.Hour, To: seam}}, {{From: seam, To: seam + model.Hour}}} {
		if got := next.Terms("m")[i].Streams[0]; !slices.Equal(got.retracted(), want) || !slices.Equal(got.Lost(), want) {
			t.Errorf("term %d has retracted %v and given up %v, want %v", i+1, got.retracted(), got.Lost(), want)
		}
	}
	if next.Version != s.Version+1 || len(first.retracted()) != 1 || first.retracted()[0] != across[0] {
		t.Errorf("version %d follows %d, which has %v", next.Version, s.Version, first.retracted())
	}
}
