package catalog

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// An older backup has one term, and a later backup two more. A producer that has seen only the first adds a source to it, before or
// after the second restore.
func TestALaterBackupEndsNoSourceThatWasAddedSince(t *testing.T) {
	first, second, third := int64(now-3*model.Hour), int64(now-2*model.Hour), int64(now-model.Hour)
	load := map[string]wire.Stream{"load": {Period: wire.Second}}
	story := func(name string, added wire.Stream, order []int) {
		s := founded("a", "b", "c")
		s.cluster.Features = placement.DatedFeatures
		apply := func(d wire.Declaration) {
			var err error
			d.Backdate = true
			s, err = declare(t, s, &d)
			if err != nil {
				t.Fatal(err)
			}
		}
		restore := func() *wire.Restore { return &wire.Restore{Identities: map[string][]string{"m": {"lost"}}} }
		apply(wire.Declaration{Restore: restore(), Machines: []wire.Machine{{Name: "m", Site: "a", Start: &first, Streams: load}}})
		steps := []wire.Declaration{
			{Seen: s.Version, Machines: []wire.Machine{{Name: "m", Term: 1, Streams: map[string]wire.Stream{name: added}}}},
			{Restore: restore(), Machines: []wire.Machine{
				{Name: "m", Site: "a", Term: 1, Start: &first, End: &second, Streams: load},
				{Name: "m", Site: "a", Term: 2, Start: &first, Since: &second, End: &third, Streams: load},
				{Name: "m", Site: "a", Term: 3, Start: &first, Since: &third, Streams: load},
			}},
		}
		if order[0] == 1 && *added.Start > second { // the producer then lists the machine again
			apply(steps[1])
			steps[0].Backdate = true
			_, err := declare(t, s, &steps[0])
			if !wire.HasCode(err, wire.CodeConflict) {
				t.Errorf("%s begins after its term has ended, and gets %v", name, err)
			}
			return
		}
		for _, i := range order {
			apply(steps[i])
		}
		var lives []model.Span
		for _, term := range s.Terms("m") {
			source, has := term.Source(s.metricIDs[name])
			if has && source.Start < source.End {
				lives = append(lives, model.Span{From: source.Start, To: source.End})
			}
		}
		whole := model.Union(lives, len(lives))
		if len(whole) != 1 || whole[0] != (model.Span{From: *added.Start, To: NoEnd}) {
			t.Errorf("in the order %v, %s begins at %d, and has the lives %v", order, name, *added.Start, lives)
		}
	}
	for name, added := range map[string]wire.Stream{
		"jobs":        {Period: wire.Second},
		"target/node": {Period: wire.Second, Target: &wire.Target{Profile: []wire.Rule{{Metric: "jobs"}}}},
	} {
		for _, start := range []int64{first, second + 60_000, third + 60_000} {
			added.Start = &start
			story(name, added, []int{0, 1})
			story(name, added, []int{1, 0})
		}
	}
}
