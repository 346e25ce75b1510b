package cli

import (
	"os"
	"os/signal"
	"slices"
	"syscall"
)

// services are the commands that run until they are told to stop.
var services = []string{"serve", "agent", "relay"}

// outliveTerminal keeps a service running when its terminal or the reader of its log goes away.
// Go would end it at SIGHUP, or at the next line of its log, and a service manager takes either for a
// clean exit. The other commands still end then, as in "lacuna readings | head".
//
// The signals are caught rather than ignored, since a collector's commands would inherit that.
func outliveTerminal(command string) {
	if slices.Contains(services, command) {
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGPIPE)
	}
}
