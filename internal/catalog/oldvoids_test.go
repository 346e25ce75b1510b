package catalog

import (
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestAnUpgradeDoubtsTheMovesThatFollowedAVoidWithoutAMatch(t *testing.T) {
	const seam = voidingStart + model.Hour
	machines := func(m wire.Machine) wire.Declaration { return wire.Declaration{Machines: []wire.Machine{m}} }
	void := func(match string) wire.Declaration {
		return wire.Correcting([]wire.Correction{{ID: "00000000000000aa", Kind: wire.Voided, Machine: "m", Reason: "a test", To: wire.MaxTime, Match: match}})
	}
	move := machines(wire.Machine{Name: "m", Term: 2, Site: "bude", Since: new(int64(seam))})
	amend := machines(wire.Machine{Name: "m", Term: 2, Feeder: "another"})
	relabel := machines(wire.Machine{Name: "m", Term: 2, Labels: map[string]string{"rack": "b"}, Since: new(int64(seam))})
	leave := machines(wire.Machine{Name: "m", Term: 3, Site: "bude", Since: new(int64(seam + model.Hour))})
	for name, story := range map[string]struct {
		steps               []wire.Declaration
		isFourth, isDoubted bool
	}{
		"the move followed":             {[]wire.Declaration{void(""), move, amend}, false, true},
		"backdating left no record":     {[]wire.Declaration{void(""), move}, true, true},
		"the void followed":             {[]wire.Declaration{move, void("")}, false, false},
		"a match has decided the moves": {[]wire.Declaration{void(`{site="ayr"}`), relabel, leave}, false, false},
	} {
		v := emptyVoiding(t)
		v.cluster.Features = placement.DatedFeatures - 1
		v.take(machines(wire.Machine{Name: "m", Site: "ayr", Start: new(int64(voidingStart)), Streams: map[string]wire.Stream{"a": {Period: 1000}}}))
		for i, step := range story.steps {
			draft := v.Draft(voidingStart + int64(i+2)*model.Day)
			step.Backdate = true
			if err := draft.Declare(&step); err != nil {
				t.Fatal(err)
			}
			v.Catalog = v.Apply(draft.Change())
		}
		if story.isFourth {
			v.Machine("m").Streams[0].StartSaid = 0
		}
		var isDoubted bool
		for _, selected := range switchedOn(t, v.Catalog, placement.DatedFeatures, "").Counted().Select("a", nil) {
			isDoubted = isDoubted || slices.ContainsFunc(selected.Sources, func(s Source) bool { return s.Start == seam && s.IsPart() })
			if slices.ContainsFunc(selected.Sources, func(s Source) bool { return s.Start < seam }) {
				t.Errorf("%s: the time before the move counts", name)
			}
		}
		if isDoubted != story.isDoubted {
			t.Errorf("%s: the doubt is %t", name, isDoubted)
		}
	}
}
