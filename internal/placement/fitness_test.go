package placement

import (
	"slices"
	"testing"
)

func TestNoZoneGetsMostVotesIfThreeVotersAvoidIt(t *testing.T) {
	for want, zones := range map[int][]string{3: {"a", "b", "c", "a", "a"}, 5: {"a", "b", "c", "a", "b"}} {
		if c := founded(zones...); len(c.Voters) != want {
			t.Errorf("zones %v have the voters %v", zones, c.Voters)
		}
	}
}

func TestADrainedNodeIsNoWitnessButVotesInNeed(t *testing.T) {
	w := newWorld(t, 1, "", "", "")
	w.join("spare", "")
	w.cluster, _ = w.cluster.SetState("spare", Draining)
	if w.cluster.CanWitness() {
		t.Error("it counts as a witness")
	}
	voters := w.cluster.Voters
	lost := func(node string) bool { return node == voters[2] }
	if add, _ := w.cluster.HealVoters(voters[:2], func(node string) bool { return !lost(node) }, lost); add != "spare" {
		t.Errorf("two voters are joined by %q", add)
	}
}

func TestAnUnfitNodeHoldsUpNoMove(t *testing.T) {
	w := newWorld(t, 1, "", "", "", "")
	w.join("full", "")
	dead := w.cluster.Nodes[1].Name
	w.down[dead] = true
	for range 2000 {
		v := w.survey()
		v.Shards["full"], v.Unfit = nil, map[string]bool{"full": true}
		if next := w.cluster.Rebalance(v); next != nil {
			w.cluster = next
		}
	}
	if holders := w.cluster.Holders(); slices.Contains(holders, dead) {
		t.Errorf("the replicas are on %v", holders)
	}
}

func TestALostZonesVoteGivesNoOtherZoneAMajority(t *testing.T) {
	c := founded("a", "a", "a", "b", "b", "c", "c")
	lost := func(name string) bool { n, _ := c.Node(name); return n.Zone == "c" }
	healed := func() []string {
		voters := slices.DeleteFunc(slices.Clone(c.Voters), lost)
		if add, _ := c.HealVoters(voters, func(name string) bool { return !lost(name) }, lost); add != "" {
			return append(voters, add)
		}
		return voters
	}
	if voters := healed(); len(voters) != 4 {
		t.Errorf("the voters are %v", voters)
	}
	c.Shards[0].Seats = [Replicas]Seat{{Node: c.Nodes[0].Name}, {Node: c.Nodes[1].Name}, {Node: c.Nodes[3].Name}}
	if voters := healed(); len(voters) != 5 {
		t.Errorf("once the lost replicas are being replaced, the voters are %v", voters)
	}
}
