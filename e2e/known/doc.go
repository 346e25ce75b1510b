// Package known shows each open bug on the real program, and expects it to fail.
//
// bugs.txt lists the scripts under scripts/, and docs/known-issues.md describes them. A script takes the program and
// the first of 100 ports. It exits with 1 if the bug shows, 0 if it does not, and 2 if its set-up failed; its last line
// says what it found. With CONTROL=1 it leaves the trigger out. Some need root or take minutes, so the test has a tag:
//
//	go test -tags known ./e2e/known
//
// Whoever fixes a bug writes a test of the fix, and deletes the script with its line and its description.
package known
