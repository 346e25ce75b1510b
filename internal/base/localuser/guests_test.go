package localuser

import (
	"os"
	"testing"
)

func TestOnlyTheNamedUsersAreGuests(t *testing.T) {
	const guest, stranger = 54321, 54322
	for _, c := range []struct {
		names           []string
		guest, stranger bool
	}{{nil, false, false}, {[]string{"root", "54321"}, true, false}, {[]string{"all"}, true, true}} {
		g, err := GuestsOf(c.names)
		if err != nil || g.admit(guest) != c.guest || g.admit(stranger) != c.stranger || !g.admit(0) || !g.admit(os.Geteuid()) {
			t.Errorf("%+v gives %+v, %v", c, g, err)
		}
	}
	if _, err := GuestsOf([]string{"no such user"}); err == nil {
		t.Error("an unknown user is taken")
	}
}
