package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// onRequest begins the reason of a test that needs a flag or a script. Another stage gives that, or the test is a tool.
const onRequest = "runs only with "

// slowSeconds is the time from which a test is named.
const slowSeconds = 60

// event is a line of go test -json.
type event struct {
	Action, Package, Test, Output string
	Elapsed                       float64
}

// judgeTests prints each package's result, and the output of the tests that fail. If names are given, each of those tests
// must pass, and nothing may be skipped. Otherwise only a test that runs on request may be.
func judgeTests(events io.Reader, out io.Writer, names []string) error {
	var faults []error
	printed, passed := map[[2]string][]string{}, map[string]bool{}
	for decoder := json.NewDecoder(events); decoder.More(); {
		var e event
		if err := decoder.Decode(&e); err != nil {
			return err
		}
		key := [2]string{e.Package, e.Test}
		switch e.Action {
		case "build-output":
			fmt.Fprint(out, e.Output)
		case "output":
			printed[key] = append(printed[key], e.Output)
		case "pass", "fail", "skip":
			text := strings.Join(printed[key], "")
			delete(printed, key)
			passed[e.Test] = passed[e.Test] || e.Action == "pass"
			if err := report(out, e, text, len(names) == 0); err != nil {
				faults = append(faults, err)
			}
		}
	}
	for key, lines := range printed { // after a panic or a time-out
		fmt.Fprintf(out, "%s %s did not end:\n%s", key[0], key[1], strings.Join(lines, ""))
	}
	if len(passed) < 2 { // the packages have the empty name
		faults = append(faults, errors.New("no test has run"))
	}
	for _, name := range slices.DeleteFunc(slices.Clone(names), func(name string) bool { return passed[name] }) {
		faults = append(faults, fmt.Errorf("%s has not passed", name))
	}
	return errors.Join(faults...)
}

// report prints what is worth knowing of a test or a package that has ended, and returns its fault.
func report(out io.Writer, e event, printed string, allowsOnRequest bool) error {
	switch {
	case e.Action == "fail":
		fmt.Fprint(out, printed)
		return fmt.Errorf("failed: %s %s", e.Package, e.Test)
	case e.Action == "skip" && e.Test != "" && (!allowsOnRequest || !strings.Contains(printed, onRequest)):
		fmt.Fprint(out, printed)
		return fmt.Errorf("skipped: %s %s", e.Package, e.Test)
	case e.Action == "pass" && (e.Test == "" || e.Elapsed >= slowSeconds):
		fmt.Fprintf(out, "ok %4.0f s %s %s\n", e.Elapsed, e.Package, e.Test)
	}
	return nil
}
