package main

import (
	"slices"
	"testing"
)

// quick names the cases that take seconds at most. Run the program for the rest.
var quick = []string{
	"holds/pair+reads-W2-O0-R0-X0-F0",
	"holds/out-comes-back-W0-O0-R0-X0-F2",
	"without/1-check-against-pending",
	"without/8-confirm-before-show",
	"without/9-fencing-haves",
	"without/11-withdrawal",
	"without/15-copy-from-both",
	"without/17-unproved-gives-none",
	"limit/wipe-and-old-disk-are-never-wrong",
	"without/19-both-copy-before-excluding",
	"without/19-copy-before-excluding",
	"without/20-starting-alone",
	"without/12-naming-a-starting-peer",
	"without/27-keeping-the-survivors-votes",
	"holds/pardon-survivor-dies-W0-O0-R0-X0-F2",
	"holds/resignation-survivor-dies-W0-O0-R0-X0-F2",
	"holds/move+one-W0-O0-R0-X0-F0",
	"without/22-waiting-for-the-former",
	"limit/sponsor-after-resigning",
	"holds/resignation-twice+no-facts-W0-O1-R1-X0-F2",
	"without/13-only-a-renewal-outdates",
	"without/13-only-a-renewal-outdates+no-sponsor",
}

func TestQuickCases(t *testing.T) {
	found := 0
	for _, c := range cases() {
		if !slices.Contains(quick, c.name) {
			continue
		}
		found++
		if result := c.explore(24); !result.asExpected() {
			t.Error(result)
		}
	}
	if found != len(quick) {
		t.Errorf("only %d of the %d cases exist", found, len(quick))
	}
}
