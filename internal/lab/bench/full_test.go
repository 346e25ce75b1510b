package bench

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func TestTheSizeIsTheLargestThatFitsTheDisk(t *testing.T) {
	both := []content{fiveMetrics, otherData}
	for _, c := range []struct {
		asked, want Size
		contents    []content
		free        uint64
		refusal     string
	}{
		{want: wholeSize, contents: both, free: 200e9},
		{want: halfSize, contents: both, free: 80e9},
		{want: halfSize, asked: Size{Nodes: 3}, contents: both, free: 200e9},
		{want: wholeSize, asked: wholeSize}, // which is loaded already
		{contents: both, free: 40e9, refusal: "20000 machines for 90 days on 3 nodes need 69 GB of disk, and 40 GB are free"},
		{asked: Size{Nodes: 6}, contents: both, free: 80e9, refusal: "on 6 nodes need"},
		{asked: Size{Nodes: 4}, free: 200e9, refusal: "6 or 3"},
	} {
		got, err := sizeFor(c.asked, c.contents, c.free)
		if c.refusal == "" && (err != nil || got != c.want) || c.refusal != "" && (err == nil || !strings.Contains(err.Error(), c.refusal)) {
			t.Errorf("%v in %d bytes gave %v, %v", c.asked, c.free, got, err)
		}
	}
}

func write(t *testing.T, path, text string) {
	t.Helper()
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text), 0o600)); err != nil {
		t.Fatal(err)
	}
}

func TestARunLeavesTheKeptArchiveAloneOrIsFoundOut(t *testing.T) {
	k, copied := kept(filepath.Join(t.TempDir(), "kept")), t.TempDir()
	write(t, string(k)+"/n1/1-1.part", "readings")
	write(t, string(k)+"/n1/manifest", "one part")
	if err := errors.Join(k.seal(halfSize), k.copyTo(copied)); err != nil {
		t.Fatal(err)
	}
	write(t, copied+"/n1/manifest", "no parts at all")
	if err := k.copyTo(t.TempDir()); err != nil {
		t.Errorf("a copy's manifest is not its own: %v", err)
	}
	write(t, copied+"/n1/1-1.part", "other readings")
	if err := k.copyTo(t.TempDir()); err == nil || !strings.Contains(err.Error(), "has changed") {
		t.Errorf("a part that was changed in place gave %v", err)
	}
}

func TestMemoryGroupsLieInsideTheBenchmarksOwn(t *testing.T) {
	for limitFile, own := range map[string][]procfs.Cgroup{
		"memory/job/*/memory.limit_in_bytes": {{HierarchyID: 4, Controllers: []string{"memory"}, Path: "/job"}, {Path: "/"}},
		"job/*/memory.max":                   {{Path: "/job"}},
	} {
		root := t.TempDir()
		if _, err := makeGroups(root, own, 3, nodeMemory); err == nil || !strings.Contains(err.Error(), "--memory 0") {
			t.Errorf("without cgroups, the refusal is %v", err)
		}
		if err := os.MkdirAll(filepath.Join(root, filepath.Dir(filepath.Dir(limitFile))), 0o700); err != nil {
			t.Fatal(err)
		}
		_, err := makeGroups(root, own, 3, nodeMemory)
		files, _ := filepath.Glob(filepath.Join(root, limitFile))
		if err != nil || len(files) != 3 {
			t.Fatalf("%s matches %v: %v", limitFile, files, err)
		}
		if limit, _ := os.ReadFile(files[2]); string(limit) != "8589934592" {
			t.Errorf("%s holds %q", files[2], limit)
		}
	}
}

func TestARateCountsOnlyIfItWasTriedAndNothingFailed(t *testing.T) {
	for _, c := range []struct {
		rate           float64
		took           time.Duration
		err            error
		verdict, waits string
	}{
		{2400, time.Millisecond, nil, "met", "met"},
		{1600, time.Millisecond, nil, "must met, goal not tried", "met"},
		{1400, time.Second, nil, "must met, goal not tried", "missed at this rate; the must needs a run at 900"},
		{1400, time.Millisecond, errors.New("refused"), "MISSED", "missed at this rate; the must needs a run at 900"},
		{900, time.Second, nil, "not tried", "MISSED"},
	} {
		r := &Record{Mix: LevelMix, Rate: c.rate, Duration: time.Minute}
		r.add(Light, 0, c.took, "", c.err)
		scale, _ := halfSize.scales()
		got := map[string]string{}
		for _, f := range stormFigures(r, rateBars[LevelMix].times(scale), waitRateBars[LevelMix].times(scale)) {
			got[f.key] = f.verdict()
		}
		if got["rate"] != c.verdict || got["wait_rate"] != c.waits || got["ready"] != "MISSED" {
			t.Errorf("%+v gave %v", c, got)
		}
	}
}

func TestAStallCountsAtEveryFault(t *testing.T) {
	r := &Record{Duration: time.Minute, Fault: "two", FaultAt: 10 * time.Second, LaterFaults: []time.Duration{40 * time.Second}}
	r.add(Light, 25*time.Second, 2*time.Second, "", nil)
	r.add(Light, 41*time.Second, time.Second, "", nil)
	if r.stall() != 1000 {
		t.Errorf("the stall is %g ms", r.stall())
	}
}

func TestRecoveryEndsWithTheLastBadSecond(t *testing.T) {
	calm := stage{from: 10 * time.Second, to: 20 * time.Second}
	var r Record
	for _, c := range []struct {
		class    Class
		at, took time.Duration
		err      error
		want     float64
	}{
		{Light, 9 * time.Second, time.Second, nil, 0},
		{Light, 11500 * time.Millisecond, time.Second, nil, 2},
		{Everything, 13 * time.Second, time.Second, nil, 2},
		{Everything, 14 * time.Second, 0, errors.New("timed out"), 5},
		{Light, 19 * time.Second, time.Second, nil, math.Inf(1)},
	} {
		r.add(c.class, c.at, c.took, "", c.err)
		if got := r.recovery(calm); got != c.want {
			t.Errorf("after %+v, recovery takes %g s", c, got)
		}
	}
	if got := r.answerRate(10*time.Second, 15*time.Second); got != 3.0/5 {
		t.Errorf("%g answers a second", got)
	}
}
