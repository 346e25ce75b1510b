package bench

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/prometheus/procfs"
)

const cgroupRoot = "/sys/fs/cgroup"

// MemoryGroups are the folders of one cgroup for each node. A group limits a node's memory together with the file
// cache that it fills. They lie inside the benchmark's own group, whose limits therefore still hold for them.
type MemoryGroups []string

// LimitMemory makes a group for each of n nodes, or none if the limit is 0.
func LimitMemory(n int, limit uint64) (MemoryGroups, error) {
	if limit == 0 {
		return nil, nil
	}
	self, err := procfs.Self()
	if err != nil {
		return nil, cannotLimit(err)
	}
	own, err := self.Cgroups()
	if err != nil {
		return nil, cannotLimit(err)
	}
	return makeGroups(cgroupRoot, own, n, limit)
}

func cannotLimit(err error) error {
	return fmt.Errorf("cannot make a cgroup that limits a node's memory and file cache: %w. Run as root or, with systemd, "+
		"under `systemd-run --user --scope -p Delegate=yes`. With --memory 0 it runs without a limit, which is not the headline", err)
}

func makeGroups(root string, own []procfs.Cgroup, n int, limit uint64) (groups MemoryGroups, err error) {
	parent, limitFile, swapFile, err := parentGroup(root, own)
	if err != nil {
		return nil, cannotLimit(err)
	}
	for i := range n {
		dir := filepath.Join(parent, fmt.Sprintf("lacuna-bench-%d-n%d", os.Getpid(), i+1))
		if err := os.Mkdir(dir, 0o755); err != nil {
			return nil, errors.Join(cannotLimit(err), groups.Remove())
		}
		groups = append(groups, dir)
		if err := setControl(dir, limitFile, strconv.FormatUint(limit, 10)); err != nil {
			return nil, errors.Join(cannotLimit(err), groups.Remove())
		}
		_ = setControl(dir, swapFile, "0") // a kernel without swap has no such file
	}
	return groups, nil
}

// parentGroup returns the benchmark's own group, and the names of the files that limit memory and swapping below it.
func parentGroup(root string, own []procfs.Cgroup) (dir, limitFile, swapFile string, err error) {
	for _, g := range own {
		if slices.Contains(g.Controllers, "memory") {
			return filepath.Join(root, "memory", g.Path), "memory.limit_in_bytes", "memory.swappiness", nil
		}
	}
	if len(own) != 1 {
		return "", "", "", errors.New("the system has no memory controller")
	}
	// In version 2, a group may divide its memory only when it holds no process itself.
	dir = filepath.Join(root, own[0].Path)
	leaf := filepath.Join(dir, "lacuna-bench")
	if err := os.Mkdir(leaf, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", "", "", err
	}
	if err := setControl(leaf, "cgroup.procs", strconv.Itoa(os.Getpid())); err != nil {
		return "", "", "", err
	}
	return dir, "memory.max", "memory.swap.max", setControl(dir, "cgroup.subtree_control", "+memory")
}

func setControl(group, file, value string) error {
	return os.WriteFile(filepath.Join(group, file), []byte(value), 0o644)
}

// wrap returns the command prefix that runs a program in node i's group.
func (g MemoryGroups) wrap(i int) []string {
	if g == nil {
		return nil
	}
	return []string{"sh", "-c", `echo $$ >"$0" && exec "$@"`, filepath.Join(g[i], "cgroup.procs")}
}

// Remove deletes the groups, whose nodes must have ended.
func (g MemoryGroups) Remove() (err error) {
	for _, dir := range g {
		err = errors.Join(err, os.Remove(dir))
	}
	return err
}
