package node

import (
	"io/fs"
	"path"
	"strconv"
	"strings"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// memoryHigh gives the least memory.high of the process's cgroup and those above it. Beyond that, the kernel all but
// stops the process. The file system begins at the root.
func memoryHigh(root fs.FS) memlimit.Provider {
	return func() (least uint64, none error) {
		groups, _ := fs.ReadFile(root, "proc/self/cgroup") // what cannot be read sets no limit
		_, group, _ := strings.Cut("\n"+string(groups), "\n0::")
		group, _, _ = strings.Cut(group, "\n")
		none = memlimit.ErrNoLimit
		for group = path.Clean("/" + group); ; group = path.Dir(group) {
			text, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", group, "memory.high"))
			if high, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil && high > 0 && (none != nil || high < least) {
				least, none = high, nil
			}
			if group == "/" {
				return least, none
			}
		}
	}
}
