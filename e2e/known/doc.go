// Package known shows each open bug on the real program, and that fixed ones stay away.
//
// bugs.txt lists the scripts under scripts/ that must fail, and docs/known-issues.md describes them. Every other
// script must pass. A script takes the program and the first of 100 ports. It exits with 1 if the bug shows, 0 if it
// does not, and 2 if its set-up failed; its last line says what it found. With CONTROL=1 it leaves the trigger out.
// Some need root or take minutes, so the test has a tag:
//
//	go test -tags known ./e2e/known
//
// Whoever fixes a bug deletes its line and its description. The script stays only if it needs real processes and takes
// under a minute. Otherwise a Go test or a list of actions in internal/lab/chaos takes its place.
package known
