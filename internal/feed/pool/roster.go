package pool

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/wire"
)

// Roster is the members that a pool had at some instant from From to To.
type Roster struct {
	From, To int64
	// Took is how long its source needed.
	Took    int64
	Members map[string]Listing
}

// Listing is what a roster says of one member.
type Listing struct {
	// Targets counts those that one sender has of it, and Scraped is the earliest of their latest scrapes. Each is zero if it is not known.
	Targets int
	Scraped int64
}

// ErrUnchanged says that there is no new roster yet, and that none has failed.
var ErrUnchanged = errors.New("no new roster")

// Source returns a pool's next roster. After any error but [ErrUnchanged], a roster is missing.
type Source func(context.Context) (Roster, error)

// ParseMembers reads a command's output. Each line has a name, and perhaps a state. machineNamed gives the machine of a name.
func ParseMembers(output string, machineNamed func(string) string) (map[string]Listing, error) {
	members := map[string]Listing{}
	for line := range strings.Lines(output) {
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		machine := machineNamed(words[0])
		if len(words) > 2 || strings.ContainsAny(words[0], `[],"{}<>`) || wire.CheckName("machine", machine) != nil {
			return nil, fmt.Errorf("the command printed %.60q: each line must have one machine's name, and perhaps its state", line)
		}
		if len(words) == 1 || !isPoweredDown(words[1]) {
			members[machine] = Listing{}
		}
	}
	return members, nil
}

// isPoweredDown knows Slurm's marks and words for a node that is powered down, or on its way down or up.
func isPoweredDown(state string) bool {
	isOff := func(word string) bool {
		return slices.Contains([]string{"off", "powered_down", "powering_down", "powering_up"}, word)
	}
	return strings.ContainsAny(state, "~%#") || slices.ContainsFunc(strings.Split(strings.ToLower(state), "+"), isOff)
}
