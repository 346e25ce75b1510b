package cli

import (
	"strings"
	"testing"
)

// A level of n1 rests on the hold before the range, in which its gap lies.
func TestHolesNamesWhatLeavesALevelIncomplete(t *testing.T) {
	o := newOperator(t)
	const afterTheGap = ` jobs --match machine="n1" --from 2026-01-01T01:40:00Z --to 2026-01-01T02:20:00Z`
	o.expectNote(0, "holes"+afterTheGap, "NO HOLD on 1 source")
	o.run(0, "", "machines", "hold", "--metric", "jobs", "--match", `machine="n1"`, "--hold", "40m", "--trust-pauses", "--yes")
	o.run(exitIncomplete, "", strings.Fields("query --require-complete"+afterTheGap)...)
	o.expect(0, "holes"+afterTheGap, `
MACHINE  HOLE  FROM                  TO                    READINGS  NUMBERS  EPOCH
n1       gap   2026-01-01T01:20:00Z  2026-01-01T01:40:00Z  1         5        2026-01-01T00:00:00Z

LEVELS ARE INCOMPLETE: on 1 source, a reading from a hole just before the range could be held into it.
`)
}
