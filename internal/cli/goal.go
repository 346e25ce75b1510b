package cli

import (
	"errors"
	"fmt"
	"io"
	"net/url"

	"github.com/lacuna-archive/lacuna/client"
)

// goalFlags say which answer will do, and how long to wait for it. Embed them.
type goalFlags struct {
	Tolerance string `placeholder:"5|1%" help:"Call bounds good enough that lie no further apart. Exit with status 3 unless all are."`
	Wait      string `placeholder:"DURATION" help:"Wait this long, at most 10m, until the answer is complete, good enough or decided. Exit with status 3 if the time runs out, and 4 if no more readings will come."`
}

func (f *goalFlags) addTo(v url.Values) url.Values {
	v.Set("tolerance", f.Tolerance)
	v.Set("wait", f.Wait)
	return v
}

// concludeGoal says why an answer has come, and gives its exit status.
func (f *goalFlags) concludeGoal(notes io.Writer, goodEnough *bool, waited *client.Waited) error {
	switch {
	case waited == nil && goodEnough == nil:
	case waited == nil && *goodEnough:
		fmt.Fprintf(notes, "Good enough: all bounds are within %s.\n", f.Tolerance)
	case waited == nil:
		return exitError{errors.New("the answer is not within a tolerance of " + f.Tolerance), exitIncomplete}
	case waited.Reason == client.WaitedTimeout:
		return exitError{fmt.Errorf("waited %s: timeout. Readings that could change the answer may still come", waited.For), exitIncomplete}
	case waited.Reason == client.WaitedGivenUp:
		return exitError{fmt.Errorf("waited %s: given_up. No reading is expected any more that could change the answer", waited.For), exitGivenUp}
	default:
		fmt.Fprintf(notes, "Waited %s: %s.\n", waited.For, printable(waited.Reason))
	}
	return nil
}

// goodEnoughNote is for the state of cell i in a table.
func goodEnoughNote(marks []bool, i int) string {
	if marks != nil && marks[i] {
		return ", but good enough"
	}
	return ""
}
