package drive

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

func TestOnlyWhatAnAgentSaysItGaveUpOnIsExcused(t *testing.T) {
	const (
		fails = `time=T level=WARN msg="a collector fails: its readings will show as a gap" metric=`
		works = `time=T level=INFO msg="a collector works again" metric=`
	)
	lines := []string{
		"1", fails + "load", "2", fails + record.AgentMetric, "3", "4", works + record.AgentMetric, "5",
		"6", fails + record.AgentMetric, "killed 7", "8", "9",
		"10", `time=T level=WARN msg="a tick took longer than the period: its readings will show as a gap"`, "11",
	}
	var out bytes.Buffer
	f := &feed{run: &run{log: record.NewWriter(&out, nil)}, machine: "a1", metric: record.AgentMetric, begun: 1}
	file := filepath.Join(t.TempDir(), "taken.log")
	for n := range lines {
		if err := os.WriteFile(file, []byte(strings.Join(lines[:n+1], "\n")+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		f.readLog(file)
	}
	if err := f.log.Flush(); err != nil {
		t.Fatal(err)
	}
	events, err := record.Read(&out)
	if err != nil {
		t.Fatal(err)
	}
	var givenUp []int64
	for _, e := range events {
		for _, s := range e.Samples {
			if s.GivenUp {
				givenUp = append(givenUp, s.Time)
			}
		}
	}
	if want := []int64{2, 3, 6, 10}; !slices.Equal(slices.Compact(givenUp), want) {
		t.Errorf("gave up on %v, want %v", givenUp, want)
	}
}
