package wire

import "strings"

// UncountedInfix and eight hexadecimal digits follow a target's name in that of its uncounted tail. That is a target
// without scrapes, for the time in which some metrics were scraped before the first one could answer for them.
const UncountedInfix = "/uncounted/"

// SilentTarget is the name before those of the tails for what a silent machine may have under a relay's new flags.
const SilentTarget = TargetPrefix + "silent-machine"

// CutUncounted returns the name of the target whose series a named one has, and whether that one is an uncounted tail.
func CutUncounted(name string) (target string, isTail bool) {
	digits := max(len(name)-8, 0)
	target, isTail = strings.CutSuffix(name[:digits], UncountedInfix)
	if !isTail || strings.Trim(name[digits:], "0123456789abcdef") != "" {
		return name, false
	}
	return target, true
}
