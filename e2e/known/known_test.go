//go:build known

package known

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lacuna-archive/lacuna/internal/base/marker"
	_ "github.com/lacuna-archive/lacuna/internal/base/temptest" // on one disk, the scripts that fill nodes hold up the syncs of all others
)

var (
	firstPort     = flag.Int("port", 10_000, "the first of the ports that the scripts take, 100 for each that runs")
	repositoryDir = filepath.Join("..", "..")
)

// The ports of this many scripts lie below those that other tests' clusters take.
const mostAtOnce = 16

// bug is a line of bugs.txt.
type bug struct {
	script string
	// steady tells that the script shows the bug at every run.
	steady bool
	// weight is how many ordinary scripts' cores and memory it takes.
	weight int64
	reason *regexp.Regexp
}

func readBugs(t *testing.T) (bugs []bug) {
	text, err := os.ReadFile("bugs.txt")
	if err != nil {
		t.Fatal(err)
	}
	form := regexp.MustCompile(`^(\S+) +(steady|racy) +(light|heavy) +(\S.*)$`)
	for line := range strings.Lines(string(text)) {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		fields := form.FindStringSubmatch(line)
		if fields == nil {
			t.Fatalf("bugs.txt has the line %q", line)
		}
		weight := map[string]int64{"light": 1, "heavy": 4}[fields[3]]
		bugs = append(bugs, bug{fields[1], fields[2] == "steady", weight, regexp.MustCompile(fields[4])})
	}
	return bugs
}

// fixedBugs returns the scripts that bugs.txt does not list. They have no reason to fail.
func fixedBugs(t *testing.T) (fixed []bug) {
	open := readBugs(t)
	paths, _ := filepath.Glob("scripts/*/*.py")
	for _, path := range paths {
		script := strings.TrimSuffix(strings.TrimPrefix(path, "scripts/"), ".py")
		if filepath.Base(script) != "lib" && !slices.ContainsFunc(open, func(b bug) bool { return b.script == script }) {
			weight := int64(1)
			if filepath.Dir(script) == "limits" { // each fills three nodes
				weight = 4
			}
			fixed = append(fixed, bug{script: script, weight: weight})
		}
	}
	return fixed
}

func TestEveryOpenBugIsDescribed(t *testing.T) {
	described, err := os.ReadFile(filepath.Join(repositoryDir, "docs", "known-issues.md"))
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range readBugs(t) {
		if !strings.Contains(string(described), "/"+b.script+".py") {
			t.Errorf("docs/known-issues.md does not link to %s", b.script)
		}
	}
}

func TestOnlyOpenBugsShow(t *testing.T) {
	program := filepath.Join(t.TempDir(), "lacuna")
	if out, err := exec.Command("go", "build", "-C", repositoryDir, "-o", program, "./cmd/lacuna").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	t.Cleanup(marker.UsersFolder().Sweep)
	atOnce := min(max(runtime.NumCPU()/2, 1), mostAtOnce)
	room, ports := semaphore.NewWeighted(int64(atOnce)), make(chan int, atOnce)
	for i := range atOnce {
		ports <- *firstPort + 100*i
	}
	for _, b := range slices.Concat(readBugs(t), fixedBugs(t)) {
		t.Run(b.script, func(t *testing.T) {
			t.Parallel()
			weight := min(b.weight, int64(atOnce))
			if err := room.Acquire(t.Context(), weight); err != nil {
				t.Fatal(err)
			}
			defer room.Release(weight)
			port := <-ports
			defer func() { ports <- port }()
			if b.reason != nil {
				b.expectFailure(t, program, port)
			} else if status, printed := b.run(t, program, port); status != 0 {
				t.Errorf("bugs.txt does not list it, and it ends with status %d: %s", status, printed)
			}
		})
	}
}

// expectFailure gives a steady bug three runs to show, and a racy one six.
func (b bug) expectFailure(t *testing.T, program string, port int) {
	runs := 6
	if b.steady {
		runs = 3
	}
	var status int
	var printed string
	for range runs {
		status, printed = b.run(t, program, port)
		last := printed[strings.LastIndexByte(printed, '\n')+1:]
		if status == 1 && b.reason.MatchString(last) {
			t.Logf("fails as expected: %.300s", last)
			return
		}
	}
	if status == 0 {
		t.Errorf("UNEXPECTED PASS; if the bug is fixed, take it out of bugs.txt: %s", printed)
	} else {
		t.Errorf("UNEXPECTED FAILURE with status %d, and not for the reason %q: %s", status, b.reason, printed)
	}
}

func (b bug) run(t *testing.T, program string, port int) (status int, printed string) {
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	defer cancel()
	out, err := os.CreateTemp(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	script := filepath.Join("e2e", "known", "scripts", b.script+".py")
	cmd := exec.CommandContext(ctx, "python3", "-B", script, program, strconv.Itoa(port))
	cmd.Dir, cmd.Stdout, cmd.Stderr = repositoryDir, out, out
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	_ = cmd.Wait()                                      // the status says how it ended
	_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) // fails unless it left a node behind
	text, err := os.ReadFile(out.Name())
	if err != nil {
		t.Fatal(err)
	}
	return cmd.ProcessState.ExitCode(), strings.TrimSpace(string(text))
}
