package agent

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"

	"github.com/shirou/gopsutil/v4/cpu"
	"golang.org/x/sys/unix"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

func TestIdleCPUsAreThoseOnline(t *testing.T) {
	times := func(online int, elapsed float64) (list []cpu.TimesStat) {
		for i := range online {
			list = append(list, cpu.TimesStat{CPU: fmt.Sprint("cpu", i), Idle: 50 + elapsed/2, Iowait: elapsed / 2})
		}
		list[0] = cpu.TimesStat{CPU: "cpu0", User: elapsed, Guest: elapsed}
		return list
	}
	for _, online := range []int{16, 8} {
		if got, err := idleCPUs(times(online, 1), times(online, 2)); got != float64(online-1) || err != nil {
			t.Errorf("got %v, %v with one of %d busy", got, err, online)
		}
	}
	for _, after := range [][]cpu.TimesStat{times(8, 2), times(16, 1)} {
		if got, err := idleCPUs(times(16, 1), after); err == nil {
			t.Errorf("got %v, want an error", got)
		}
	}
}

func TestDiskIsAGapWhileItsFileSystemIsAway(t *testing.T) {
	dir := resolve(t.TempDir())
	point := filepath.Join(dir, "scratch disk")
	write := func(name, line string) {
		text := strings.ReplaceAll(line, "POINT", strings.ReplaceAll(point, " ", `\040`))
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	start := func(path string) (Collector, error) {
		d := disk{path: path, memory: dir + "/memory", mounts: dir + "/mounts", fstab: dir + "/fstab"}
		return d.collector()
	}
	expect := func(when string, c Collector, away bool) {
		t.Helper()
		if _, err := c.Read(t.Context()); away != errors.Is(err, errUnmounted) || !away && err != nil {
			t.Errorf("%s: got %v", when, err)
		}
	}
	const root, both = "1 0 8:1 / / rw\n", "1 0 8:1 / / rw\n2 1 8:2 / POINT rw\n"
	if err := errors.Join(os.Mkdir(point, 0o700), os.Symlink(point, dir+"/link")); err != nil {
		t.Fatal(err)
	}
	write("mounts", both)
	running, _ := start(dir + "/link")
	expect("mounted", running, false)
	write("mounts", root)
	expect("unmounted", running, true)
	if err := os.Remove(point); err != nil {
		t.Fatal(err)
	}
	expect("with the link's target gone", running, true)
	if err := os.Mkdir(point, 0o700); err != nil {
		t.Fatal(err)
	}
	expect("with the target made again beneath", running, true)
	restarted, _ := start(point + "/jobs")
	expect("after a restart", restarted, true)
	write("memory", "")
	write("fstab", "# /dev/sdc1 "+dir+" ext4\n/dev/sdb1 POINT/ xfs defaults 0 2\n")
	first, _ := start(point)
	if expect("at a first start", first, true); first.Limits.Max != nil {
		t.Errorf("the limit is %v, the size of another file system", *first.Limits.Max)
	}
	write("mounts", both)
	expect("mounted again", running, false)
	if expect("mounted at last", first, false); first.Capacity() == nil {
		t.Error("the size is not known")
	}
	if _, err := start(dir + "/mistyped"); err == nil {
		t.Error("a folder that is nowhere was taken")
	}
}

// A pipe that nobody writes to, as the table of mounts, stands for a file system whose server is dead.
func TestADiskThatHangsDoesNotHoldUpTheStart(t *testing.T) {
	dir := t.TempDir()
	d := &disk{path: dir, memory: dir + "/memory", mounts: dir + "/mounts"}
	if err := unix.Mkfifo(d.mounts, 0o600); err != nil {
		t.Fatal(err)
	}
	c, err := d.collector()
	if err != nil || c.Limits.Max != nil {
		t.Errorf("got %+v, %v", c.Limits, err)
	}
	if err := os.WriteFile(d.mounts, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	d.measuring.Lock() // the first measurement ends before its folder is removed
	defer d.measuring.Unlock()
}

func TestNothingIsFreeOnAFileSystemThatIsReadOnly(t *testing.T) {
	dir := t.TempDir()
	d := &disk{path: dir, memory: dir + "/memory", mounts: dir + "/mounts"}
	for options, writable := range map[string]bool{
		"ro - ext4 /dev/sda1 rw": true, "rw - ext4 /dev/sda1 ro,errors=remount-ro": false,
		"rw - ext4 /dev/sda1 rw,errors=remount-ro": true, "rw - ext4 /dev/sda1 rw,errors=remount-ro,emergency_ro": false,
		"rw - ext4 /dev/sda1 rw,shutdown": false,
	} {
		if err := os.WriteFile(d.mounts, []byte("1 0 8:1 / / "+options+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if free, _, err := d.measure(); err != nil || writable != (free > 0) {
			t.Errorf("with %q, got %v, %v", options, free, err)
		}
	}
}

func TestDiskHasTheSizeThatDfShows(t *testing.T) {
	dir := t.TempDir()
	c, err := Disk(dir, dir+"/memory")
	out, dfErr := exec.CommandContext(t.Context(), "df", "-B1", "--output=size", dir).Output()
	if err = errors.Join(err, dfErr); err != nil {
		t.Fatal(err)
	}
	if want, _ := strconv.ParseFloat(strings.Fields(string(out))[1], 64); float64(*c.Limits.Max) != want {
		t.Errorf("got %v, want %v", *c.Limits.Max, want)
	}
}

// TestOrphansAreReaped stands in for process 1, in a process of its own that adopts orphans.
func TestOrphansAreReaped(t *testing.T) {
	if os.Getenv("LACUNA_TEST_ADOPTS") == "" {
		cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestOrphansAreReaped$")
		cmd.Env = append(os.Environ(), "LACUNA_TEST_ADOPTS=1")
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		t.Fatal(err)
	}
	orphan, err := Command("jobs", "sleep 0.1 >/dev/null 2>&1 & echo $!", nil).Read(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	waittest.Eventually(t, "the orphan to be gone", func() bool {
		reapChildren()
		return unix.Kill(int(orphan), 0) != nil // a zombie still takes signals
	})
}

func TestGoldenMemo(t *testing.T) {
	want := memo{Moment{1_800_000_000_000, "boot", 9000, 7000}, true, jump{1_700_000_000_000, 1_700_000_030_000, 0}, 0, false}
	var source spool.Source
	want.keep(&source)
	if source.Memo = goldentest.Compare(t, "memo", "1", source.Memo); !reflect.DeepEqual(recall(&source), want) {
		t.Errorf("got %+v", recall(&source))
	}
}
