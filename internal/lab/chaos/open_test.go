package chaos

import (
	"os"
	"path/filepath"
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
