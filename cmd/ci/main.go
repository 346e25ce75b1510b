// Ci has the checks of .ci/run that no linter has.
//
//	go test -json ... | ci tests [NAME...]   fails if a test has failed or was skipped, or if a named one has not passed
//	ci style COMMIT                          checks the comments and conditions in the lines that have changed since a commit
package main

import (
	"errors"
	"fmt"
	"os"
)

func main() {
	var err error
	switch args := os.Args[1:]; {
	case len(args) >= 1 && args[0] == "tests":
		err = judgeTests(os.Stdin, os.Stdout, args[1:])
	case len(args) == 2 && args[0] == "style":
		err = checkStyle(os.Stdout, args[1])
	default:
		err = errors.New("usage: ci tests [NAME...], or ci style COMMIT")
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
