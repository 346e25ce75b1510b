package localuser

import (
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyAFolderThatWasOpenToAllStaysSo(t *testing.T) {
	const guest, stranger = 54321, 54322
	fresh, used := filepath.Join(t.TempDir(), "new"), t.TempDir()
	if _, err := GuestsOf(fresh, []string{"all"}); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		dir             string
		names           []string
		guest, stranger bool
	}{
		{fresh, nil, false, false},
		{fresh, []string{"root", "54321"}, true, false},
		{fresh, []string{"all"}, true, true},
		{used, []string{"54321"}, true, false},
		{used, nil, true, true},
	} {
		if err := os.WriteFile(filepath.Join(c.dir, lockFile), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		g, err := GuestsOf(c.dir, c.names)
		if err != nil || g.admit(guest) != c.guest || g.admit(stranger) != c.stranger || !g.admit(0) || !g.admit(os.Geteuid()) {
			t.Errorf("%+v gives %+v, %v", c, g, err)
		}
	}
	if _, err := GuestsOf(fresh, []string{"no such user"}); err == nil {
		t.Error("an unknown user is taken")
	}
}
