package judge

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// askAgain replaces a question by a later one about the fed source, and returns its answer.
func askAgain(l lines) *client.Readings {
	again, answer := *l[lineFedBack], *l[lineFedBack].Readings
	again.Begin, again.End, again.Readings = again.End+time.Second, again.End+2*time.Second, &answer
	l[linePromQL] = &again
	return &answer
}

// The answers of a restored archive, and those about fed sources, are not compared with one exact state.
func TestDoctoredRestoresAndFeedsFail(t *testing.T) {
	restored := func(l lines) *client.Readings { restore(l); return l[lineReadings].Readings }
	for name, c := range map[string]struct {
		promise Promise
		says    string
		doctor  func(lines)
	}{
		"a reading is restored twice": {Restores, "is repeated", func(l lines) {
			s := restore(l)
			s.Runs = append(s.Runs, s.Runs[1])
		}},
		"a machine is restored twice": {Restores, "there twice", func(l lines) {
			r := restored(l)
			r.Sources = append(r.Sources, r.Sources[0])
		}},
		"a machine is restored under a second name": {Restores, "is not selected", func(l lines) {
			r := restored(l)
			r.Sources = append(r.Sources, r.Sources[0])
			r.Sources[1].Machine += "@20260101T000000Z"
		}},
		"a restored source counts more than it has": {Restores, "lists 4 readings", func(l lines) { restore(l).Stored *= 2 }},
		"restored totals count twice":               {Restores, "add up to", func(l lines) { restored(l).Stored *= 2 }},
		"a restored hole counts too few": {Restores, "missing is 1", func(l lines) {
			r := restored(l)
			r.Missing, r.Sources[0].Missing = 1, 1
		}},
		"a fed source counts more than it has": {Feeds, "lists 2 readings", func(l lines) { l[lineFedBack].Readings.Sources[0].Stored++ }},
		"a fed source is complete without a sample": {Feeds, "is called complete", func(l lines) {
			overtake(l)
			leaveTail(l)
			l[lineFedBack].Readings.Complete = true
		}},
		"a fed source vanishes": {Feeds, "has no source", func(l lines) { askAgain(l).Sources = nil }},
		"a fed source is unknown": {Feeds, "has no source", func(l lines) {
			askAgain(l)
			l[linePromQL].Status, l[linePromQL].Code, l[linePromQL].Readings = 404, "no_match", nil
		}},
	} {
		l, _ := sound(t)
		c.doctor(l)
		v := Judge(l[1:], nil, 0)
		if !slices.ContainsFunc(v.Broken(c.promise), func(x Violation) bool { return strings.Contains(x.Detail, c.says) }) {
			t.Errorf("%s: %d violations, and none of %s says %q", name, len(v.Violations), c.promise, c.says)
		}
	}
}
