package catalog

import (
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A metric goes between a stream and a target, with a term between them that is shorter than the hold.
func TestNoHoldOutlastsATermIntoTheOtherKind(t *testing.T) {
	start, end, next := int64(now-2*model.Hour), int64(now-model.Hour), int64(now-model.Hour+1000)
	kinds := map[string]wire.Stream{
		"jobs":        {Period: wire.Second, Hold: 5 * wire.Second},
		"target/node": {Period: wire.Second, Hold: 5 * wire.Second, Target: &wire.Target{Profile: []wire.Rule{{Metric: "jobs"}}}},
	}
	for first, second := range map[string]string{"jobs": "target/node", "target/node": "jobs"} {
		ending := kinds[first]
		ending.End = &end
		terms := []wire.Machine{
			{Name: "m", Site: "a", Term: 1, Start: &start, Streams: map[string]wire.Stream{first: ending, "load": {Period: wire.Second}}},
			{Name: "m", Term: 2, Since: &end},
			{Name: "m", Term: 3, Since: &next, Streams: map[string]wire.Stream{second: kinds[second]}},
		}
		expectCut := func(how string, term *Machine, metric uint32) {
			source, _ := term.Source(metric)
			if source.HeldTo() != next {
				t.Errorf("%s, %s is held for %d ms into %s", how, first, source.HeldTo()-next, second)
			}
		}
		for how, steps := range map[string][][]wire.Machine{"at once": {terms}, "term by term": {terms[:1], terms[1:2], terms[2:]}} {
			s := founded("a", "b", "c")
			s.cluster.Features = placement.DatedFeatures - 1
			for _, machines := range steps {
				var err error
				s, err = declare(t, s, &wire.Declaration{Backdate: true, Machines: machines})
				if err != nil {
					t.Fatal(err)
				}
			}
			metric := s.metricIDs[first]
			expectCut(how, s.Terms("m")[0], metric)

			stored, _ := s.Terms("m")[0].Source(metric)
			stored.Resumes = 0 // as the release before has left it
			mended := s.SwitchOn(placement.DatedFeatures, now).Machines
			if len(mended) == 0 {
				t.Fatalf("an upgrade leaves %s as it is", first)
			}
			expectCut("after an upgrade", mended[0], metric)
		}
	}
}

const sharedHour = now - now%model.Hour - model.Hour

// withinASlot has two terms that begin within the last slot of a target, or of a stream. A finer source of the other kind takes
// the metric up in the second.
func withinASlot(first string) []wire.Machine {
	start, second, third := int64(sharedHour-model.Hour), int64(sharedHour+1), int64(sharedHour+2)
	coarse := wire.Stream{Period: 10 * wire.Second}
	fine := wire.Stream{Period: 5 * wire.Second, Start: new(int64(sharedHour + 5000))}
	target := &wire.Target{Profile: []wire.Rule{{Metric: "jobs"}}}
	var ending wire.Stream
	var later map[string]wire.Stream
	if first == "jobs" {
		ending, ending.End, fine.Target = coarse, &third, target
		later = map[string]wire.Stream{"target/node": fine}
	} else {
		without := coarse
		coarse.Target, without.Target = target, &wire.Target{Profile: target.Profile, LeftOut: []string{"jobs"}}
		ending, later = coarse, map[string]wire.Stream{first: without, "jobs": fine}
	}
	return []wire.Machine{
		{Name: "m", Site: "a", Term: 1, Start: &start, End: &second, Streams: map[string]wire.Stream{first: coarse}},
		{Name: "m", Site: "a", Term: 2, Start: &start, Since: &second, End: &third, Streams: map[string]wire.Stream{first: ending}},
		{Name: "m", Site: "a", Term: 3, Start: &start, Since: &third, Streams: later},
	}
}

func TestNoStreamBeginsWithinTheLastSlotOfAnEarlierTermsTarget(t *testing.T) {
	s := founded("a", "b", "c")
	s.cluster.Features = placement.DatedFeatures
	_, err := declare(t, s, &wire.Declaration{Backdate: true, Machines: withinASlot("target/node")})
	if !wire.HasCode(err, wire.CodeConflict) || !strings.Contains(err.Error(), "twice") {
		t.Errorf("got %v", err)
	}
}

// A restore refuses no machine for what an earlier version has allowed, and neither does an upgrade.
func TestAStoredSlotThatAStreamAndATargetShareIsAHole(t *testing.T) {
	for first, second := range map[string]string{"jobs": "target/node", "target/node": "jobs"} {
		s := founded("a", "b", "c")
		s.cluster.Features = placement.DatedFeatures
		apply := func(d *wire.Declaration) {
			var err error
			s, err = declare(t, s, d)
			if err != nil {
				t.Fatal(first, err)
			}
		}
		expectHoles := func(how string) {
			terms := s.Terms("m")
			earlier, _ := terms[0].Source(s.metricIDs[first])
			later, _ := terms[2].Source(s.metricIDs[second])
			if !slices.Equal(earlier.retracted(), []model.Span{{From: sharedHour, To: sharedHour + 10_000}}) ||
				!slices.Equal(later.retracted(), []model.Span{{From: sharedHour + 5000, To: sharedHour + 10_000}}) {
				t.Errorf("%s, %s has the holes %v, and %s after it %v", how, first, earlier.retracted(), second, later.retracted())
			}
		}
		restore := &wire.Declaration{Backdate: true, Restore: &wire.Restore{}, Machines: withinASlot(first)}
		apply(restore)
		expectHoles("after a restore")
		listed := s.Corrections("m")
		apply(restore)
		if !slices.Equal(s.Corrections("m"), listed) {
			t.Errorf("a second restore makes %v of %v", s.Corrections("m"), listed)
		}
		apply(&wire.Declaration{Backdate: true, Seen: s.Version, Machines: []wire.Machine{{Name: "m", TakeBack: []string{second}}}})
		expectHoles("after a take-back")

		s.cluster.Features = placement.DatedFeatures - 1
		for _, m := range s.Terms("m") { // as the release before has left them
			m.Corrections = nil
			for i := range m.Streams {
				m.Streams[i].Corrected = nil
			}
		}
		s = s.Apply(s.SwitchOn(placement.DatedFeatures, now))
		expectHoles("after an upgrade")
	}
}
