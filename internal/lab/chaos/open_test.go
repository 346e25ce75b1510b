package chaos

import (
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// mostSchedules is how many are tried for a failure that takes a race.
const mostSchedules = 30

// TestOpenFailuresStillShow plays the lists that are known to fail. The first line of each names the promise.
// A line "# Or:" has the whole of another failure, which some schedules meet first.
func TestOpenFailuresStillShow(t *testing.T) {
	for _, path := range keptLists("testdata/open/*.list") {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			isNamed := func(failure string) bool { return strings.HasPrefix(string(text), "# "+promiseOf(failure)+"\n") }
			isOther := func(failure string) bool {
				return !isNamed(failure) && !strings.Contains(string(text), "\n# Or: "+failure+"\n")
			}
			var o outcome
			for next := *schedule; next < *schedule+mostSchedules; next++ {
				if o = runOn(t, readList(t, path), next); slices.ContainsFunc(o.failures, isNamed) || slices.ContainsFunc(o.failures, isOther) {
					break
				}
				t.Logf("schedule %d ends with %q", next, o)
			}
			if !slices.ContainsFunc(o.failures, isNamed) || slices.ContainsFunc(o.failures, isOther) {
				t.Errorf("it ends with %q. If it is mended, move it to testdata", o)
			}
		})
	}
}

var strict = flag.Bool("strict", false, "fail the seeds that meet an open bug too")

var timeOfDay = regexp.MustCompile(`\d\d:\d\d:\d\d(\.\d+)?`)

// openBugOf returns the open list that expects a failure of a seed, if any does. Such a list has the line
// "# Seed N: " and the whole failure, with T for each time of day.
func openBugOf(t *testing.T, failure string) string {
	seed, isSeed := strings.CutPrefix(t.Name(), "TestWorlds/")
	paths, _ := filepath.Glob("testdata/open/*.list")
	for i := 0; i < len(paths) && isSeed && !*strict; i++ {
		text, err := os.ReadFile(paths[i])
		if err != nil {
			t.Fatal(err)
		}
		lines := strings.Split(string(text), "\n")
		isExpected := slices.Contains(lines, "# Seed "+seed+": "+timeOfDay.ReplaceAllString(failure, "T"))
		if isExpected && lines[0] == "# "+promiseOf(failure) {
			return paths[i]
		}
	}
	return ""
}
