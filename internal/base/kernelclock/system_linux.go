package kernelclock

import (
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

var bootID = sync.OnceValue(func() string {
	text, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // without it, the boot is not known
	return strings.TrimSpace(string(text))
})

// System is the [Reader] of the machine on which the program runs.
func System() (s State) {
	var up unix.Timespec
	if unix.ClockGettime(unix.CLOCK_BOOTTIME, &up) == nil {
		s.Boot, s.BootedAt = bootID(), time.Now().UnixMilli()-up.Nano()/1e6
	}
	var discipline unix.Timex
	state, err := unix.Adjtimex(&discipline)
	s.Synchronised = err == nil && state != unix.TIME_ERROR && time.Duration(discipline.Maxerror)*time.Microsecond < time.Second
	return s
}
