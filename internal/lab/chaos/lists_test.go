package chaos

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"
)

var (
	firstWorld = flag.Uint64("world", 1, "the first seed of the whole system")
	worlds     = flag.Uint64("worlds", 4, "how many seeds of the whole system to run")
	schedule   = flag.Uint64("schedule", 1, "the seed for the order of goroutines, under .ci/repeatable")
	playFile   = flag.String("play", "", "a file with a list of actions to play, which prints the whole log")
	shrinkLike = flag.String("like", "", "a regular expression that the failure of a shorter list must match too")
	shrinkFile = flag.String("shrink", "", "a file with a list of actions that fails, to be written shorter to FILE.shrunk")
)

// repeatable is set by .ci/repeatable.
var repeatable string

// needRepeatable skips a test whose result depends on the order of goroutines, unless the runtime repeats that order.
func needRepeatable(t *testing.T) {
	if repeatable == "" {
		t.Skip("runs only with .ci/repeatable")
	}
}

func keptLists(pattern string) []string {
	paths, _ := filepath.Glob(pattern)
	return paths
}

// list is the lines of a run.
type list []string

func readList(t *testing.T, path string) (l list) {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		line, _, _ = strings.Cut(line, "#")
		if words := strings.Fields(line); len(words) > 0 {
			if a := actionNamed(words[0]); len(words)-1 != len(strings.Fields(a.args)) {
				t.Fatalf("%s has %q, and the form is %q", path, line, a.name+" "+a.args)
			}
			l = append(l, strings.Join(words, " "))
		}
	}
	return l
}

func (l list) String() string { return strings.Join(l, "\n") + "\n" }

// TestPlay is one run. The others start it as a process, so that runs share nothing and a panic ends only one.
func TestPlay(t *testing.T) {
	if *playFile == "" {
		t.Skip("runs only with -play")
	}
	if os.Getenv("SCHEDULE") == "" {
		o := run(t, readList(t, *playFile))
		fmt.Printf("%s", o.log)
		if !o.isSound() {
			t.Error(o)
		}
		return
	}
	// The first call starts a goroutine that virtual time would wait for.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGPIPE)
	l, folder := readList(t, *playFile), t.TempDir()
	cryptotest.SetGlobalRandom(t, xxh3.HashString(os.Getenv("SCHEDULE")))
	debug.SetGCPercent(-1)
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(midnight.Add(-3 * time.Minute)))
		go collectGarbage()
		f := newFederation(folder)
		f.log.echo = os.Stdout
		f.play(l)
		f.log.note("%d cells were held against the truth", f.checked)
		f.killAll()
		f.must(os.RemoveAll(filepath.Dir(folder)))
		syscall.Exit(len(f.failures)) // in place of stopping all that still runs
	})
}

// collectGarbage does so at moments of virtual time, and ones at which nothing else happens.
func collectGarbage() {
	for range time.Tick(15*time.Second + time.Nanosecond) {
		runtime.GC()
	}
}

var failureLine = regexp.MustCompile(`(?m)==== FAILED: (.*)$|^((?:panic|fatal error): .*)$`)

// outcome is how a run ended. A sound one has no failure.
type outcome struct {
	failures []string
	log      []byte
}

func (o outcome) String() string { return strings.Join(o.failures, "; ") }

func (o outcome) isSound() bool { return len(o.failures) == 0 }

func promiseOf(failure string) string {
	promise, _, _ := strings.Cut(failure, ":")
	return promise
}

// promise returns the first that it breaks.
func (o outcome) promise() string { return promiseOf(o.failures[0]) }

func run(t *testing.T, l list) outcome { return runOn(t, l, *schedule) }

func runOn(t *testing.T, l list, schedule uint64) outcome {
	needRepeatable(t)
	folder, err := os.MkdirTemp(t.TempDir(), "")
	file := filepath.Join(folder, "list")
	if err != nil || os.WriteFile(file, []byte(l.String()), 0o600) != nil {
		return outcome{failures: []string{"cannot write " + file}}
	}
	defer os.RemoveAll(folder)
	program, err := os.Executable()
	if err != nil {
		return outcome{failures: []string{err.Error()}}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, "-test.run=^TestPlay$", "-play", file)
	cmd.Env = []string{"GOMAXPROCS=1", "GOGC=off", fmt.Sprint("SCHEDULE=", schedule), "TMPDIR=.", "TZ=UTC"}
	cmd.Dir = folder // so that paths are the same in every run
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGQUIT) }
	log, err := cmd.CombinedOutput()
	log = bytes.ReplaceAll(log, []byte(folder), []byte("."))
	o := outcome{log: log}
	for _, found := range failureLine.FindAllSubmatch(log, -1) {
		o.failures = append(o.failures, string(found[1])+string(found[2]))
	}
	if err != nil && o.isSound() {
		o.failures = []string{err.Error()}
	}
	if len(log) == 0 && o.isSound() {
		o.failures = []string{"the list was not played"}
	}
	return o
}

// expectSound keeps the list and the log of a run that fails.
func expectSound(t *testing.T, l list) {
	t.Parallel()
	o := run(t, l)
	t.Logf("the log's hash is %016x", xxh3.Hash(o.log))
	o.failures = slices.DeleteFunc(o.failures, func(failure string) bool {
		bug := openBugOf(t, failure)
		if bug != "" {
			t.Logf("it fails as expected, like %s: %s", bug, failure)
		}
		return bug != ""
	})
	if o.isSound() {
		return
	}
	folder, err := os.MkdirTemp("", "lacuna-world-"+filepath.Base(t.Name())+"-")
	if err == nil {
		err = os.WriteFile(filepath.Join(folder, "list"), []byte(l.String()), 0o600)
	}
	if err == nil {
		err = os.WriteFile(filepath.Join(folder, "log"), o.log, 0o600)
	}
	if err != nil {
		t.Error(err)
	}
	t.Errorf("%s\nthe log is beside the list: .ci/repeatable test ./internal/lab/chaos -run Shrink -schedule %d -shrink %s/list",
		o, *schedule, folder)
}

func TestWorlds(t *testing.T) {
	for seed := *firstWorld; seed < *firstWorld+*worlds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { expectSound(t, drawList(seed)) })
	}
}

func TestFixedBugsStayAway(t *testing.T) {
	paths := keptLists("testdata/*.list")
	if len(paths) == 0 {
		t.Fatal("there is no list")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { expectSound(t, readList(t, path)) })
	}
}

// TestShrink drops ever shorter stretches of a list, for as long as it breaks the same promise.
func TestShrink(t *testing.T) {
	if *shrinkFile == "" {
		t.Skip("runs only with -shrink")
	}
	l := readList(t, *shrinkFile)
	_, last := firstFailing(t, slices.Repeat([]list{l}, 3), "")
	if last.isSound() {
		t.Fatal("the list does not fail")
	}
	for length := (len(l) + 3) / 4; length > 0; length /= 2 {
		for at := 0; at < len(l); {
			var shorter []list
			for i := at; i < len(l) && len(shorter) < shrinkAtOnce; i += length {
				shorter = append(shorter, slices.Concat(l[:i], l[min(i+length, len(l)):]))
			}
			i, o := firstFailing(t, shorter, last.promise())
			if at += i * length; i < len(shorter) {
				l, last = shorter[i], o
			}
		}
	}
	for suffix, text := range map[string]string{".shrunk": "# " + last.String() + "\n" + l.String(), ".log": string(last.log)} {
		if err := os.WriteFile(*shrinkFile+suffix, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	fmt.Printf("# %s\n%s", last, l)
}

const shrinkAtOnce = 4

// firstFailing runs lists side by side. It returns their number if none fails, or none by the given promise.
func firstFailing(t *testing.T, lists []list, promise string) (int, outcome) {
	outcomes := make([]outcome, len(lists))
	var all sync.WaitGroup
	for i, l := range lists {
		all.Go(func() { outcomes[i] = run(t, l) })
	}
	all.Wait()
	for i, o := range outcomes {
		if !o.isSound() && (promise == "" || o.promise() == promise) && regexp.MustCompile(*shrinkLike).MatchString(o.failures[0]) {
			return i, o
		}
	}
	return len(lists), outcome{}
}
