package wire

import (
	"regexp"
	"strconv"
	"strings"
)

// MatchMachines returns the label matchers that select exactly the named machines.
func MatchMachines(names ...string) string {
	if len(names) == 1 {
		return "{machine=" + quote(names[0]) + "}"
	}
	patterns := make([]string, len(names))
	for i, name := range names {
		patterns[i] = regexp.QuoteMeta(name)
	}
	return "{machine=~" + quote(strings.Join(patterns, "|")) + "}"
}

// quote spells text as a string of a matcher. Prometheus's parser takes a bare U+FFFD for a sign of
// bytes that are not UTF-8, so that character is escaped.
func quote(text string) string { return strings.ReplaceAll(strconv.Quote(text), "\uFFFD", `\ufffd`) }
