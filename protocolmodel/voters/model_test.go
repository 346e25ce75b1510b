package voters

import (
	"flag"
	"strings"
	"testing"
)

var (
	restarts = flag.Int("restarts", 2, "how many restarts, on any disk, a run may have")
	mixed    = flag.Int("mixed", 1, "the same, for runs with both a resignation and announcements")

	resigning, growing = scope{resigns: true}, scope{grows: true}
)

func TestAThirdVoterLosesNoEntry(t *testing.T) {
	for in, restarts := range map[scope]int{resigning: *restarts, growing: *restarts, {true, true}: *mixed} {
		fork, withoutB := asDocumented.explore(in, restarts)
		if fork != nil || withoutB[true] == 0 && in.resigns || withoutB[false] == 0 && in.grows {
			t.Errorf("%+v: %v states, with and without a resignation, have an entry committed without B, and this run loses one:\n%s",
				in, withoutB, strings.Join(fork, "\n"))
		}
	}
}

func TestEachPartOfTheRuleIsNeeded(t *testing.T) {
	for in, variants := range map[scope]map[string]variant{
		resigning: {
			"no mark": unmarked, "kept after a start": keptAfterAsk, "taken after a start": acceptedLate, "used in a later term": usedLater,
		},
		growing: {"no announcement": unasked, "added before the announcement is committed": addedEarly, "announcement not heeded": unheeded},
	} {
		for name, v := range variants {
			fork, _ := v.explore(in, *restarts)
			if t.Logf("%s:\n%s", name, strings.Join(fork, "\n")); fork == nil {
				t.Errorf("%s: no entry is lost", name)
			}
		}
	}
}
