package catalog

import (
	"errors"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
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

// declareWithinASlot declares two terms within a target's last slot. A finer stream of its metric begins in the second.
func declareWithinASlot(t *testing.T, restore *wire.Restore) error {
	hour := model.Floor(now, model.Hour) - model.Hour
	start, second, third := hour-model.Hour, hour+1, hour+2
	target := wire.Stream{Period: 10 * wire.Second, Target: &wire.Target{Profile: []wire.Rule{{Metric: "jobs"}}}}
	without := target
	without.Target = &wire.Target{Profile: target.Target.Profile, LeftOut: []string{"jobs"}}
	s := founded("a", "b", "c")
	s.cluster.Features = placement.DatedFeatures
	_, err := declare(t, s, &wire.Declaration{Backdate: true, Restore: restore, Machines: []wire.Machine{
		{Name: "m", Site: "a", Term: 1, Start: &start, End: &second, Streams: map[string]wire.Stream{"target/node": target}},
		{Name: "m", Site: "a", Term: 2, Start: &start, Since: &second, End: &third, Streams: map[string]wire.Stream{"target/node": target}},
		{Name: "m", Site: "a", Term: 3, Start: &start, Since: &third, Streams: map[string]wire.Stream{
			"target/node": without, "jobs": {Period: 5 * wire.Second, Start: new(hour + 5000)},
		}},
	}})
	return err
}

func TestNoStreamBeginsWithinTheLastSlotOfAnEarlierTermsTarget(t *testing.T) {
	err := declareWithinASlot(t, nil)
	if !wire.HasCode(err, wire.CodeConflict) || !strings.Contains(err.Error(), "twice") {
		t.Errorf("got %v", err)
	}
}

// A restore refuses no machine for what an earlier version has allowed.
func TestOpenAStoredStreamWithinATargetsLastSlotCountsTwice(t *testing.T) {
	var found error
	if declareWithinASlot(t, &wire.Restore{}) == nil {
		found = errors.New("both count in one slot")
	}
	knowntest.Open(t, "both count", found)
}
