package backup

import (
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func TestARestoreAsksAboutAMachineThatOnlyOneArchiveHasUnderItsSitesName(t *testing.T) {
	t.Parallel()
	for _, names := range [][2]string{{"n1", "n1@ayr"}, {"n1@ayr", "n1"}} {
		t.Run(names[0], func(t *testing.T) {
			t.Parallel()
			old, one, two := newStory(t), newStory(t), newStory(t)
			old.run(names[0], 0, 2)
			file := old.backUpOn(2)
			for _, s := range []story{one, two} {
				s.run(names[1], 1, 3)
				s.expectClashes(Options{Merge: true, TwoMachines: []string{EveryClash}}, file, SecondName, "n1@ayr")
			}
			_, err := one.Void(t.Context(), client.Void{Match: client.MatchMachines(names[1]), From: day(1), To: day(2), Reason: "doubled"})
			check(t, err)
			one.restore(file, file).expect("", 1, once)
			two.told(Options{TwoMachines: []string{"n1@ayr"}}, file)
			two.restore(file).expect("", 1, "16..16 of 48")
		})
	}
}
