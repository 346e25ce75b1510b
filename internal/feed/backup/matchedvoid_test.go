package backup

import (
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestARestoredVoidBySiteEndsWhereItsMachineHasLeft(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.run("n1", 0, 1)
	before := backUp(t, old.Client)
	_, err := old.Void(t.Context(), client.Void{Match: `{site="ayr"}`, Reason: "a trial"})
	check(t, err)
	rebuilt := newStory(t).restore(before)
	rebuilt.declare(client.Machine{Name: "n1", Term: 2, Since: new(day(1)), Site: "troon"})
	rebuilt.write("n1", 1, 1, 2)
	rebuilt.restore(backUp(t, old.Client)).expect("", 1, once)
}

// oldVoid voids the site of n1 without an end. It returns a backup that has the void as an earlier version stored it, and its id.
func oldVoid(old story) (_ []byte, id string) {
	t := old.T
	void, err := old.Void(t.Context(), client.Void{Match: `{site="ayr"}`, Reason: "a trial"})
	check(t, err)
	file := rewriteMachines(t, backUp(t, old.Client), func(m *client.Machine) {
		for i := range m.Corrections {
			m.Corrections[i].Match = ""
		}
	})
	return file, void.Corrections[0].ID
}

func (s story) moveToTroon() {
	s.declare(client.Machine{Name: "n1", Term: 2, Since: new(day(1)), Site: "troon"})
	s.declare(hourly("n2", "troon", new(day(0)), 64))
	s.write("n2", 0, 0, 2)
	run := eights("n1", day(1), 24)
	run.Epoch, run.Belief = day(1), wire.AnyHold
	write(s.T, s.Client, client.Write{Runs: []client.Run{run}})
}

func TestAMoveUnderAVoidWithoutAMatchIsUnknownUntilSomebodyDecides(t *testing.T) {
	t.Parallel()
	const undecided, both = "8..72 of 24", "16..16 of 48"
	for _, step := range []struct {
		want   string
		decide func(s story, first, second string) error
	}{
		{both, func(s story, _, second string) error {
			_, err := s.Reverse(s.Context(), client.Reversal{ID: second})
			s.expect("", 0, once)
			return err
		}},
		{once, func(s story, _, _ string) error {
			_, err := s.Void(s.Context(), client.Void{Match: client.MatchMachines("n1"), Reason: "it follows"})
			return err
		}},
		{both, func(s story, first, _ string) error {
			_, err := s.Reverse(s.Context(), client.Reversal{ID: first})
			s.expect("", 0, both)
			return err
		}},
	} {
		t.Run(step.want, func(t *testing.T) {
			t.Parallel()
			old := newStory(t)
			old.run("n1", 0, 1)
			file, first := oldVoid(old)
			s := newStory(t).restore(file)
			s.moveToTroon()
			s.expect("", 0, once)
			s.expect("", 1, undecided)
			newStory(t).restore(backUp(t, s.Client)).expect("", 1, undecided)
			answer, err := s.Query(t.Context(), client.Query{Metric: "jobs", From: day(1) + model.Hour, To: day(2)})
			check(t, err)
			named := slices.IndexFunc(answer.Corrections, func(c client.Correction) bool { return strings.Contains(c.Reason, "reverse this one") })
			if named < 0 {
				t.Fatalf("the answer names %+v", answer.Corrections)
			}
			check(t, step.decide(s, first, answer.Corrections[named].ID))
			s.expect("", 1, step.want)
		})
	}
}

func TestARestoredVoidWithoutAMatchLeavesALaterMoveUnknown(t *testing.T) {
	t.Parallel()
	old := newStory(t)
	old.run("n1", 0, 1)
	rebuilt := newStory(t).restore(backUp(t, old.Client))
	file, _ := oldVoid(old)
	rebuilt.moveToTroon()
	for range 2 {
		rebuilt.restore(file).expect("", 1, "8..72 of 24")
	}
}

func TestAVoidByNameFollowsItsMachine(t *testing.T) {
	t.Parallel()
	s := newStory(t)
	s.run("n1", 0, 1)
	_, err := s.Void(t.Context(), client.Void{Match: client.MatchMachines("n1"), Reason: "a test machine"})
	check(t, err)
	s.moveToTroon()
	s.expect("", 1, once)
}

// restoreMoveUnderOldVoid restores a backup in which n1 moves at day 1, under a void without a match that was made at some time.
func restoreMoveUnderOldVoid(t *testing.T, made int64) story {
	old := newStory(t)
	old.run("n1", 0, 1)
	old.moveToTroon()
	_, err := old.Void(t.Context(), client.Void{Match: client.MatchMachines("n1"), Reason: "a trial"})
	check(t, err)
	file := rewriteMachines(t, backUp(t, old.Client), func(m *client.Machine) {
		m.Corrections = slices.DeleteFunc(m.Corrections, func(c client.Correction) bool { return c.Kind != wire.Voided })
		for i := range m.Corrections {
			m.Corrections[i].Match, m.Corrections[i].Made = "", made
		}
	})
	s := newStory(t).restore(file, file)
	s.expect("", 0, once)
	return s
}

func TestABackupThatHasAMoveAfterAVoidWithoutAMatchLeavesThatUnknown(t *testing.T) {
	t.Parallel()
	restoreMoveUnderOldVoid(t, day(1)-1).expect("", 1, "8..72 of 24")
}

// A void by name that followed the move gives the same backup.
func TestOpenAMoveThatWasBackdatedBeforeAnOldVoidStaysHidden(t *testing.T) {
	t.Parallel()
	knowntest.Open(t, "is "+once, restoreMoveUnderOldVoid(t, day(1)+1).differs(1, "8..72 of 24"))
}
