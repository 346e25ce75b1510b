package backup

import (
	"testing"

	"github.com/lacuna-archive/lacuna/client"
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
