package agent

import (
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

const bootIDFile = "/proc/sys/kernel/random/boot_id"

// Kernel returns what tells this kernel from every other, or nothing if that is not known.
func Kernel() string { return kernelBy(bootIDFile) }

// kernelBy takes no boot id that is mounted over the kernel's, as LXC and systemd-nspawn do for a container. That would make
// the container pass for another machine than its host.
func kernelBy(file string) string {
	var own, folder unix.Stat_t
	if unix.Stat(file, &own) != nil || unix.Stat(filepath.Dir(file), &folder) != nil || own.Dev != folder.Dev {
		return ""
	}
	id, _ := os.ReadFile(file) // nothing is known then
	return strings.TrimSpace(string(id))
}
