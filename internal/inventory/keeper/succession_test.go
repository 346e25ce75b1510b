package keeper

import (
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
)

// Nodes are letters, and capitals if they have caught up. The voters a, d and g share no shard.
func TestVotersAloneMayNotLead(t *testing.T) {
	c := &placement.Cluster{}
	for _, holders := range []string{"abc", "def", "ghi"} {
		var shard placement.Shard
		for i := range shard.Seats {
			shard.Seats[i].Node = holders[i : i+1]
		}
		c.Shards = append(c.Shards, shard)
	}
	for heard, want := range map[string]bool{
		"adg": false, "ADG": false, "abdg": false, "aBdeg": false, "ABdg": true, "abcdg": true, "abdegh": true,
	} {
		replies := map[string]probeReply{}
		for _, node := range strings.Split(heard, "") {
			replies[strings.ToLower(node)] = probeReply{CaughtUp: node < "a"}
		}
		if mayLead(c, replies) != want {
			t.Errorf("having heard %s, want %v", heard, want)
		}
	}
}
