package wire

import (
	"regexp"
	"strconv"
	"strings"
)

// MatchMachines returns the label matchers that select exactly the named machines.
func MatchMachines(names ...string) string {
	if len(names) == 1 {
		return "{machine=" + strconv.Quote(names[0]) + "}"
	}
	patterns := make([]string, len(names))
	for i, name := range names {
		patterns[i] = regexp.QuoteMeta(name)
	}
	return "{machine=~" + strconv.Quote(strings.Join(patterns, "|")) + "}"
}
