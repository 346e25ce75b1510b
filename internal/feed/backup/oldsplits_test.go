package backup

import (
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
)

// unrecordedSplit returns what an earlier version's --one-machine could leave, apart from its retractions. So does --two-machines.
func unrecordedSplit(t *testing.T) story {
	old, fresh := newStory(t), newStory(t)
	old.run("n1", 0, 3)
	fresh.run("n1", 1, 3)
	fresh.told(Options{Merge: true, TwoMachines: []string{"n1"}}, old.backUpOn(3))
	return fresh
}

func TestAnAliasThatMayBeAnEarlierVersionsSplitIsUnknownWhereBothNamesCount(t *testing.T) {
	t.Parallel()
	s := unrecordedSplit(t)
	s.expect("", 2, "16..16 of 48")
	s.declare(client.Machine{Name: "n1", Retracted: map[string][]client.Span{"jobs": {{From: day(1), To: day(2)}}}})
	s.expect("", 0, once)
	s.expect("", 1, "8..72 of 48")
	s.expect("", 2, "8..72 of 24")
}

func TestOpenAnEarlierVersionsSplitWithoutARetractionCountsTwice(t *testing.T) {
	t.Parallel()
	knowntest.Open(t, "is 16..16", unrecordedSplit(t).differs(2, "8..72 of 24"))
}
