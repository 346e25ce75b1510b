package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

// The changelog's first step: until the last node has the new program, any may go back, and a reset is refused.
func TestGoingBackToAnEarlierProgram(t *testing.T) {
	earlier := needEarlierProgram(t)
	if *stopAll {
		t.Skip("there is no way back from an upgrade that stops all nodes")
	}
	u := beginUpgrade(t, earlier)
	listing, err := u.client().Machines(t.Context(), "")
	must(t, err)
	for _, n := range u.Nodes[:2] {
		u.roll(n, os.Args[0])
	}
	for _, n := range u.Nodes {
		once, err := client.New(client.Config{URLs: []string{n.URL}, Patience: -1})
		must(t, err)
		defer once.Close()
		err = once.ResetMachine(t.Context(), listing.Machines[0].Name)
		if err == nil || !strings.Contains(err.Error(), "upgrade") && !strings.Contains(err.Error(), "keep_past") {
			t.Errorf("a reset through %s: %v", n.Name, err)
		}
	}
	for _, n := range u.Nodes[:2] {
		u.roll(n, earlier)
	}
	u.finish("")
}
