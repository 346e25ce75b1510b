package scrape

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
)

func allocatedBy(work func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestShortPatternsTakeLittleMemory(t *testing.T) {
	var classes []Rule
	for i := range 16 {
		classes = append(classes, Rule{Pattern: fmt.Sprintf(`m%d\pL{900}`, i)})
	}
	for valid, rules := range map[bool][]Rule{true: classes, false: {{Pattern: "(?:" + strings.Repeat("ab", 1600) + "){1000}"}}} {
		var err error
		if bytes := allocatedBy(func() { _, err = NewProfile(rules) }); bytes > 32<<20 || valid != (err == nil) {
			t.Errorf("%.20s took %d MiB: %v", rules[0].Pattern, bytes>>20, err)
		}
	}
}

func TestAPatternMatchesAllOfAName(t *testing.T) {
	p, err := NewProfile([]Rule{{Pattern: "a|b.", Except: "bb"}, {Pattern: `\Qc*`}, {Pattern: "(?i)d"}})
	if err != nil {
		t.Fatal(err)
	}
	for metric, want := range map[string]bool{"a": true, "aa": false, "b\n": true, "bb": false, "xbc": false, "c*": true, "c": false, "D": true} {
		if _, allowed := p.Limits(metric); allowed != want {
			t.Errorf("%q is allowed: %v", metric, allowed)
		}
	}
}
