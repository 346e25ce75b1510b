package catalog

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestNotesRuleOutOwnLabelsOnlyWhereTheyAreWhole(t *testing.T) {
	cluster := placement.Found("id", []placement.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, "")
	cluster.Features = placement.DatedFeatures - 1
	v := &voiding{Catalog: Empty().In(cluster), t: t}
	declare := func(name string, fixed map[string]string) {
		stream := wire.Stream{Period: 1000, Hold: 3000, Target: &wire.Target{Labels: fixed, Profile: []wire.Rule{{Pattern: ".*"}}}}
		v.take(wire.Declaration{Machines: []wire.Machine{
			{Name: name, Site: "ayr", Start: new(int64(voidingStart)), Streams: map[string]wire.Stream{"target/x": stream}},
		}})
	}
	expect := func(when, label, metric string, want int64) {
		t.Helper()
		names := Matchers{{Type: labels.MatchEqual, Value: metric}}
		for _, s := range []*Catalog{v.Catalog, Empty().In(v.cluster).Apply(v.Whole())} {
			if got := s.OwnNotedFrom(label, names); got != want {
				t.Errorf("%s, %s of %s is ruled out from %d, want %d", when, label, metric, got, want)
			}
		}
	}
	if v.SwitchOn(placement.DatedFeatures, voidingStart).Own != nil {
		t.Error("an archive without targets is taken to lack notes")
	}
	declare("m", nil)
	upgraded := cluster.Clone()
	upgraded.Features = placement.DatedFeatures
	v.Catalog = v.Apply(v.SwitchOn(placement.DatedFeatures, voidingStart)).In(upgraded)
	from := voidingStart + MaxAhead.Milliseconds() + model.Hour
	expect("after an upgrade", SiteLabel, "moved", from)

	note, version := OwnNote{SiteLabel, "moved"}, v.Version
	v.Catalog = v.Apply(v.NoteOwn([]OwnNote{note}))
	if v.Version == version || v.NoteOwn([]OwnNote{note}) != nil {
		t.Error("a note makes no version, or is made twice")
	}
	expect("after a note", SiteLabel, "moved", model.Forever)
	expect("after a note", SiteLabel, "load", from)
	expect("after a note", MachineLabel, "moved", from)

	declare("n", map[string]string{MachineLabel: "m"})
	expect("once a target has one", MachineLabel, "load", model.Forever)

	var many []OwnNote
	for i := range MostOwnNotes {
		many = append(many, OwnNote{MachineLabel, fmt.Sprint("m", i)})
	}
	v.Catalog = v.Apply(v.NoteOwn(many))
	expect("after too many notes", SiteLabel, "load", model.Forever)
	if v.LacksOwnNote(OwnNote{SiteLabel, "load"}) {
		t.Error("writes still wait for notes")
	}
}
