package placement

import "testing"

func TestAnExclusionIsPardonedToOneSponsorWhileTheSeatsStay(t *testing.T) {
	c := Found("x", []Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}}, "")
	seats := c.Shards[1].Seats
	first := Pardon{Incarnation: 2, Round: 7, Sponsor: "a"}
	c, err := c.Pardon(1, seats, 2, first)
	if err != nil || c.Shards[1].Pardons != [Replicas]Pardon{2: first} {
		t.Fatal(c, err)
	}
	if next, err := c.Pardon(1, seats, 2, first); next != nil || err != nil {
		t.Errorf("asking again gives %v, %v", next, err)
	}
	for p, granted := range map[Pardon]bool{
		{Incarnation: 2, Round: 7, Sponsor: "b"}: false,
		{Incarnation: 1, Round: 9, Sponsor: "a"}: false,
		{Incarnation: 2, Round: 8, Sponsor: "b"}: true,
		{Generation: 1, Sponsor: "b"}:            true,
	} {
		if _, err := c.Pardon(1, seats, 2, p); (err == nil) != granted {
			t.Errorf("%v: %v", p, err)
		}
	}
	c.Shards[1].Seats[0].Generation++
	if _, err := c.Pardon(1, seats, 2, first); err == nil {
		t.Error("a sponsor that has missed a move is confirmed")
	}
}
