package catalog

import (
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestARestoreLeavesUnawareSpansInTheirOwnTerm(t *testing.T) {
	cut, relabelled := int64(now-2*model.Hour), int64(now-model.Hour)
	older := declaredInTurn(t, heldForAMinute(t),
		wire.Machine{Name: "m", Term: 2, Since: &cut, Streams: map[string]wire.Stream{"a": {Hold: wire.Second}}},
		wire.Machine{Name: "m", Unaware: map[string][]wire.Span{"a": {{From: cut, To: now + model.Hour}}}})
	newer := declaredInTurn(t, older, wire.Machine{Name: "m", Term: 3, Since: &relabelled, Labels: map[string]string{"rack": "7"}})
	for name, backups := range map[string][]*Catalog{"oldest first": {older, newer}, "newest first": {newer, older}} {
		s := founded("a", "b", "c")
		s.cluster.Features = placement.CheckedFeatures
		for _, backup := range backups {
			d := wire.Declaration{Backdate: true, Restore: &wire.Restore{}}
			for _, m := range backup.Terms("m") {
				d.Machines = append(d.Machines, backup.Describe(m))
			}
			var err error
			if s, err = declare(t, s, &d); err != nil {
				t.Fatal(err)
			}
		}
		for i, m := range s.Terms("m") {
			if got, want := s.Describe(m).Unaware["a"], newer.Describe(newer.Terms("m")[i]).Unaware["a"]; !slices.Equal(got, want) {
				t.Errorf("%s, term %d: got %v, want %v", name, i+1, got, want)
			}
		}
	}
}
