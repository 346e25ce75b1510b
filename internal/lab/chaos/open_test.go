package chaos

import (
	"errors"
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
func TestOpenFailuresStillShow(t *testing.T) {
	for _, path := range keptLists("testdata/open/*.list") {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			o := run(t, readList(t, path))
			for next := *schedule + 1; o.failure == "" && next < *schedule+mostSchedules; next++ {
				o = runOn(t, readList(t, path), next)
			}
			if !strings.HasPrefix(string(text), "# "+o.promise+"\n") {
				t.Errorf("it ends with %q. If it is mended, move it to testdata", o.failure)
			}
		})
	}
}

var (
	strict = flag.Bool("strict", false, "fail the seeds that meet an open bug too")
	// metBy is the line in which an open list names the seeds that meet its bug. With "any", no other bug may break its promise, and
	// that must be the last that a run checks.
	metBy = regexp.MustCompile(`(?m)^# Seeds: (.*)$`)
)

// These are such promises.
const wholeHandover, wholeReversal = "a handover sets nothing aside", "a lost void leaves no hole"

func anySeedMayBreak(err error) bool {
	b, _ := errors.AsType[broken](err)
	return b.promise == wholeHandover || b.promise == wholeReversal
}

// openBugOf returns the open list that expects a seed to fail as it has, if any does.
func openBugOf(t *testing.T, o outcome) string {
	seed, isSeed := strings.CutPrefix(t.Name(), "TestWorlds/")
	paths, _ := filepath.Glob("testdata/open/*.list")
	for i := 0; i < len(paths) && isSeed && !*strict; i++ {
		text, err := os.ReadFile(paths[i])
		if err != nil {
			t.Fatal(err)
		}
		if found := metBy.FindSubmatch(text); found != nil && strings.HasPrefix(string(text), "# "+o.promise+"\n") {
			if seeds := strings.Fields(string(found[1])); slices.Contains(seeds, seed) || slices.Contains(seeds, "any") {
				return paths[i]
			}
		}
	}
	return ""
}
