package cli

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
)

type versionCmd struct{}

// Run prints what the Go toolchain stamped into the program: the module's tag or
// pseudo-version, which ends in +dirty if the checkout had uncommitted changes.
func (versionCmd) Run(console *Console) error {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return errors.New("this program was built without version information")
	}
	_, err := fmt.Fprintf(console.Out, "lacuna %s %s %s/%s\n", info.Main.Version, info.GoVersion, runtime.GOOS, runtime.GOARCH)
	return err
}

// programVersion returns the module's version, or "" if the program was built without it.
func programVersion() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return ""
	}
	return info.Main.Version
}
