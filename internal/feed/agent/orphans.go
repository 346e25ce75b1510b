package agent

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// commands is held for reading while a command runs, so that reapOrphans does not take its exit status.
var commands sync.RWMutex

// reapOrphans waits for the processes that commands left behind and that have ended. They fall to
// process 1, which the agent is in a container, and would fill the process table as zombies.
func reapOrphans() {
	if os.Getpid() == 1 {
		reapChildren()
	}
}

func reapChildren() {
	if !commands.TryLock() {
		return
	}
	defer commands.Unlock()
	for {
		if pid, _ := unix.Wait4(-1, nil, unix.WNOHANG, nil); pid <= 0 { // an error means that there is no child
			return
		}
	}
}
