package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// disk measures the file system of a folder. When that is not mounted, the kernel answers for the
// one beneath, so disk keeps track of where it belongs.
type disk struct {
	path string
	// mountPoint is the deepest that has been seen to hold the path. The file memory keeps it.
	mountPoint, memory string
	// mounts and fstab name the tables of what is mounted, and of what should be.
	mounts, fstab string
	// measuring keeps a reading from the first measurement, which may still hang.
	measuring sync.Mutex
}

// firstPatience is how long the start waits for the size of the file system, whose server may be dead.
const firstPatience = 2 * time.Second

var errUnmounted = errors.New("mount it, or name the folder where the file system to watch is mounted")

// Disk returns the collector of the free space on the file system that holds path. It remembers that
// file system in the file memory.
func Disk(path, memory string) (Collector, error) {
	return (&disk{path: path, memory: memory, mounts: "/proc/self/mountinfo", fstab: "/etc/fstab"}).collector()
}

func (d *disk) collector() (c Collector, err error) {
	if d.path, err = filepath.Abs(d.path); err != nil {
		return c, err
	}
	remembered, _ := os.ReadFile(d.memory) // there is none at the first start
	d.mountPoint = string(remembered)
	c = gauge(DiskFree, func(context.Context) (float64, float64, error) { return d.measure() })
	ctx, cancel := context.WithTimeout(context.Background(), firstPatience)
	defer cancel()
	if _, err := new(state).read(ctx, c); err == nil {
		c.Limits.Max = c.Capacity()
	} else if !errors.Is(err, errUnmounted) && !errors.Is(err, context.DeadlineExceeded) {
		return c, fmt.Errorf("--disk %s: %w: name a folder on the file system to watch", d.path, err)
	}
	return c, nil
}

// measure returns the bytes that users can still write, and the size of the file system.
func (d *disk) measure() (free, size float64, err error) {
	d.measuring.Lock()
	defer d.measuring.Unlock()
	var space unix.Statfs_t
	failure := unix.Statfs(d.path, &space) // first, since it may set off an automount
	mounts, err := os.ReadFile(d.mounts)
	if err != nil {
		return 0, 0, err
	}
	if err := errors.Join(d.checkMount(mounts), failure); err != nil {
		return 0, 0, err
	}
	if space.Blocks == 0 {
		return 0, 0, errors.New("its file system has no size")
	}
	if d.isReadOnly(mounts) {
		space.Bavail = 0
	}
	// Bsize is only the preferred size of a transfer.
	return float64(space.Bavail) * float64(space.Frsize), float64(space.Blocks) * float64(space.Frsize), nil
}

// takesNoWrites matches the options of such a file system. After an error, Linux may still list it as "rw".
var takesNoWrites = regexp.MustCompile(`(^|,)(ro|emergency_ro|shutdown)(,|$)`)

// isReadOnly tells whether the file system itself is. The flags of the mount would not do: a service's sandbox makes
// all its mounts read-only.
func (d *disk) isReadOnly(mounts []byte) (readOnly bool) {
	points, options := column(mounts, 4), column(mounts, -1)
	for i := range min(len(points), len(options)) {
		if points[i] == d.mountPoint { // the last one lies on top
			readOnly = takesNoWrites.MatchString(options[i])
		}
	}
	return readOnly
}

// checkMount fails if the path belongs on a file system that is not mounted.
func (d *disk) checkMount(mounts []byte) error {
	fstab, _ := os.ReadFile(d.fstab) // many systems have none
	mounted, listed := column(mounts, 4), column(fstab, 1)
	for i := range listed {
		if holds(listed[i], d.path) { // any other may be on a server that is dead
			listed[i] = resolve(listed[i])
		}
	}
	path := resolve(d.path)
	found := deepest(mounted, path)
	if expected := deepest(append(listed, d.mountPoint), path); len(expected) > len(found) {
		return fmt.Errorf("nothing is mounted at %s: %w", expected, errUnmounted)
	}
	if found != d.mountPoint {
		d.mountPoint = found
		// Without the memory, only a restart while the file system is away could be misled.
		_ = errors.Join(vfs.OS.MkdirAll(filepath.Dir(d.memory)), vfs.WriteFile(vfs.OS, d.memory, []byte(found)))
	}
	return nil
}

// resolve follows the links in a path, also those whose target is gone.
func resolve(path string) string { return resolveLinks(path, 40) }

// resolveLinks follows up to a number of links that lead nowhere.
func resolveLinks(path string, most int) string {
	resolved, err := filepath.EvalSymlinks(path)
	if errors.Is(err, fs.ErrNotExist) {
		folder := resolveLinks(filepath.Dir(path), most)
		path = filepath.Join(folder, filepath.Base(path))
		target, err := os.Readlink(path)
		if err != nil || most == 0 {
			return path
		}
		if !filepath.IsAbs(target) {
			target = filepath.Join(folder, target)
		}
		return resolveLinks(target, most-1)
	} else if err != nil {
		return path
	}
	return resolved
}

func holds(folder, path string) bool {
	return filepath.IsAbs(folder) && strings.HasPrefix(path+"/", strings.TrimSuffix(folder, "/")+"/")
}

// deepest returns the longest of the folders that hold a path.
func deepest(folders []string, path string) string {
	folders = slices.DeleteFunc(folders, func(folder string) bool { return !holds(folder, path) })
	return slices.MaxFunc(append(folders, "/"), func(a, b string) int { return len(a) - len(b) })
}

var octalEscape = regexp.MustCompile(`\\[0-3][0-7][0-7]`)

// column returns one column of a table of mounts, as paths. The index -1 is that of the last.
func column(table []byte, index int) (paths []string) {
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) > max(index, 0) && !strings.HasPrefix(fields[0], "#") {
			field := fields[(index+len(fields))%len(fields)]
			paths = append(paths, filepath.Clean(octalEscape.ReplaceAllStringFunc(field, func(escape string) string {
				code, _ := strconv.ParseUint(escape[1:], 8, 8) // the pattern allows only bytes
				return string([]byte{byte(code)})
			})))
		}
	}
	return paths
}
