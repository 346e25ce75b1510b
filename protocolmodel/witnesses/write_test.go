package witnesses

import (
	"strings"
	"testing"
)

func TestWaysToCarryNotes(t *testing.T) {
	for _, c := range []struct {
		name string
		carriage
		syncs     int
		violation string
	}{
		{"wait for two witnesses", carriage{beforeMessage: 2, beforeAck: 2}, 6, ""},
		{"ride, and wait for nobody", carriage{rides: true}, 3, "RIVAL"},
		{"ride, and wait before the acknowledgement", carriage{rides: true, beforeAck: 2}, 4, "RIVAL"},
		{"ride, and wait for one before each message", carriage{rides: true, beforeMessage: 1}, 5, "ANSWER WITHOUT"},
		{"ride, and wait for one, and for two at the end", carriage{rides: true, beforeMessage: 1, beforeAck: 2}, 6, ""},
		{"go ahead", carriage{ahead: true, beforeMessage: 2, beforeAck: 2}, 3, "PASSES FOR OLD"},
		{"the last goes ahead with its records", carriage{lastAhead: true, withRecords: true, beforeMessage: 2, beforeAck: 2}, 5, ""},
		{"all go ahead with their records", carriage{ahead: true, withRecords: true, beforeMessage: 2, beforeAck: 2}, 3, ""},
		{"the same, and ride", carriage{rides: true, ahead: true, withRecords: true, beforeMessage: 1, beforeAck: 2}, 3, ""},
	} {
		r := explore(c.carriage, writeState{})
		t.Logf("%s: %v", c.name, r)
		if (r.violation == "") != (c.violation == "") || !strings.Contains(r.violation, c.violation) || c.syncsInARow() != c.syncs {
			t.Errorf("%s takes %d syncs in a row, and finds %q; want %d and %q", c.name, c.syncsInARow(), r.violation, c.syncs, c.violation)
		}
	}
}
