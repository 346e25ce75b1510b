package spool

import (
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

func TestALostTailReachesOverAllItsTerms(t *testing.T) {
	name := tailPrefix("target/node") + "0123abcd"
	var was []client.Machine
	for _, from := range []int64{1000, 2000} {
		tail := client.Stream{Period: 1000, Start: new(int64(5000)), Waiting: &from, Target: &client.Target{}}
		was = append(was, client.Machine{End: new(from + 1000), Streams: map[string]client.Stream{name: tail}})
	}
	if lost := new(declarer).lostTails(was, nil)[name]; *lost.Waiting != 1000 || *lost.End != 3000 {
		t.Errorf("it is from %d to %d", *lost.Waiting, *lost.End)
	}
}
