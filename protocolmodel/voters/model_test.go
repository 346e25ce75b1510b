package voters

import (
	"flag"
	"strings"
	"testing"
)

var restarts = flag.Int("restarts", 2, "how many restarts, on any disk, a run may have")

func TestAResignationLosesNoEntry(t *testing.T) {
	fork, withoutB := asDocumented.explore(*restarts)
	if fork != nil || withoutB == 0 {
		t.Errorf("%d states have an entry committed without B, and this run loses one:\n%s", withoutB, strings.Join(fork, "\n"))
	}
}

func TestEachPartOfTheRuleIsNeeded(t *testing.T) {
	for name, v := range map[string]variant{
		"no resignation": unasked, "no mark": unmarked, "kept after a start": keptAfterAsk, "taken after a start": acceptedLate,
		"used in a later term": usedLater,
	} {
		fork, _ := v.explore(*restarts)
		if t.Logf("%s:\n%s", name, strings.Join(fork, "\n")); fork == nil {
			t.Errorf("%s: no entry is lost", name)
		}
	}
}
