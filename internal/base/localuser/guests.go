package localuser

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// Guests are the users that a program admits besides its own and root. The zero value has none.
type Guests struct {
	everyone bool
	ids      []int
}

// Everyone admits all users.
var Everyone = Guests{everyone: true}

const (
	// privateFile is in each folder whose program has always kept other users out.
	privateFile = "private"
	// lockFile is in each folder that a node or a relay has used.
	lockFile = "lock"
)

// GuestsOf returns those of the program that is about to open a folder. Each name is a user's, a number, or "all".
// If there are no names, a folder whose program used to admit everyone still does, so that no sender is locked out.
func GuestsOf(dir string, names []string) (Guests, error) {
	guests := Guests{everyone: slices.Contains(names, "all")}
	for _, name := range names {
		if name == "all" {
			continue
		}
		id, err := idOf(name)
		if err != nil {
			return Guests{}, fmt.Errorf("--allow-user: %w: give a user's name or number, or all", err)
		}
		guests.ids = append(guests.ids, id)
	}
	lacks := func(name string) bool {
		_, err := os.Stat(filepath.Join(dir, name))
		return errors.Is(err, fs.ErrNotExist)
	}
	switch {
	case !lacks(privateFile):
		return guests, nil
	case !lacks(lockFile):
		guests.everyone = guests.everyone || len(names) == 0
		return guests, nil
	}
	if err := vfs.OS.MkdirAll(dir); err != nil {
		return Guests{}, fmt.Errorf("%w: name a folder that this user can write", err)
	}
	return guests, vfs.WriteFile(vfs.OS, filepath.Join(dir, privateFile), nil)
}

func idOf(name string) (int, error) {
	if id, err := strconv.ParseUint(name, 10, 32); err == nil {
		return int(id), nil
	}
	found, err := user.Lookup(name)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(found.Uid)
}

func nameOf(id int) string {
	found, err := user.LookupId(strconv.Itoa(id))
	if err != nil {
		return strconv.Itoa(id)
	}
	return found.Username
}

func (g Guests) admit(id int) bool {
	return g.everyone || id == 0 || id == ownID || slices.Contains(g.ids, id)
}
