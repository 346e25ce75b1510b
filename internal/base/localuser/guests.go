package localuser

import (
	"fmt"
	"os/user"
	"slices"
	"strconv"
)

// Guests are the users that a program admits besides its own and root. The zero value has none.
type Guests struct {
	everyone bool
	ids      []int
}

// Everyone admits all users.
var Everyone = Guests{everyone: true}

// GuestsOf returns the guests that have some names. Each name is a user's, a number, or "all".
func GuestsOf(names []string) (Guests, error) {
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
	return guests, nil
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
