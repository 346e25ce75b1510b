package chaos

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/fulltest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/check/judge"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", 2, "how many seeds to run")
	episodes  = flag.Int("episodes", 3, "how many episodes of faults a seed has")
	without   = flag.String("without", "", "kinds of fault to leave out, with commas between")
)

func chosen(fault string) bool { return !slices.Contains(strings.Split(*without, ","), fault) }

func TestSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runSeed(t, seed) })
	}
}

func runSeed(t *testing.T, seed uint64) {
	fulltest.Need(t)
	// It is printed now, and not logged, so that it shows even if a node panics.
	fmt.Printf("replay: go test ./internal/lab/chaos -run TestSeeds -count 5 -seeds 1 -seed %d -episodes %d -without '%s'\n",
		seed, *episodes, *without)
	w := newWorld(seed, t.TempDir())
	waittest.InVirtualTime(t, func(*testing.T) { w.run(*episodes) })
	report := strings.Join(w.failures, "\n")
	if events, err := record.Read(bytes.NewReader(w.record.Bytes())); err != nil {
		report += "\n" + err.Error()
	} else if verdict := judge.Judge(events, w.faults, w.retention); len(verdict.Violations) > 0 || report != "" {
		report += "\n" + verdict.Text(3)
	} else {
		t.Logf("%d events in %v", len(events), events[len(events)-1].End)
	}
	if report != "" {
		t.Errorf("%s\nevidence: %s", report, w.keepEvidence(seed))
	}
}

// keepEvidence saves the logs and the record in a folder that outlives the test.
func (w *world) keepEvidence(seed uint64) string {
	folder, err := os.MkdirTemp("", fmt.Sprintf("lacuna-chaos-%d-", seed))
	w.must(err)
	w.must(os.WriteFile(filepath.Join(folder, "nodes.log"), w.log.text.Bytes(), 0o600))
	w.must(os.WriteFile(filepath.Join(folder, "record.jsonl"), w.record.Bytes(), 0o600))
	return folder
}
