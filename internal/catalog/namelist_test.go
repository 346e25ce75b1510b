package catalog

import (
	"fmt"
	"strings"
	"testing"
)

func TestAListIsCostlyIfItsDotsBranch(t *testing.T) {
	for spelling, costly := range map[string]bool{"01": false, "0.": true} {
		var names []string
		for i := range 1 << 10 {
			names = append(names, strings.ReplaceAll(fmt.Sprintf("%010b", i), "1", spelling[1:])+".example.org")
		}
		matchers, err := new(MatcherSet).Parse(fmt.Sprintf("{serial=~%q}", strings.Join(names, "|")))
		if err != nil || matchers.Costly() != costly {
			t.Errorf("names of %q: costly is not %v, or %v", spelling, costly, err)
		}
	}
}
