package main

import (
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestAStagePassesOnlyIfItsTestsRanAndPassed(t *testing.T) {
	ended := func(test, action, output string) string {
		return fmt.Sprintf(`{"Action":"output","Package":"p","Test":%q,"Output":%q}{"Action":%q,"Package":"p","Test":%[1]q}`, test, output, action)
	}
	passing, tool := ended("TestA", "pass", ""), ended("TestB", "skip", "runs only with -play")
	for _, c := range []struct{ events, name, want string }{
		{passing + tool, "", "<nil>"},
		{passing, "TestA", "<nil>"},
		{passing + tool, "TestA", "skipped: p TestB"},
		{passing + ended("TestB", "skip", "chromium is not on PATH"), "", "skipped: p TestB"},
		{passing + ended("TestB", "fail", ""), "", "failed: p TestB"},
		{passing, "TestRenamed", "TestRenamed has not passed"},
		{"", "", "no test has run"},
	} {
		err := judgeTests(strings.NewReader(c.events+ended("", "pass", "")), io.Discard, strings.Fields(c.name))
		if fmt.Sprint(err) != c.want {
			t.Errorf("%s gave %v, want %s", c.events, err, c.want)
		}
	}
}

func TestStyleFindsLostNounsAndHiddenAssignments(t *testing.T) {
	faults, err := faultsOf("a.go", `package a
// sieveOf returns that of a source.
func sieveOf() {
	if n = 1; n > 0 {}
	if n := 1; n > 0 {}
	if n, err = read(); err != nil {}
}
// filterOf returns the filter of a source.
func filterOf() {}`)
	if err != nil || len(faults) != 2 || faults[0].line != 2 || faults[1].line != 4 {
		t.Errorf("got %v, %v", faults, err)
	}
	if got := fmt.Sprint(changedLines("+++ a.go\n@@ -1 +2,2 @@\n@@ -7,2 +8,0 @@\n@@ -9 +9 @@ func\n")); got != "map[a.go:map[2:true 3:true 9:true]]" {
		t.Errorf("the changed lines are %s", got)
	}
}
