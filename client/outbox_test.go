package client

import (
	"testing"
	"time"
)

func TestTheBacklogLaneLeavesFreshReadingsToTheLiveOne(t *testing.T) {
	o, s := &outbox{limit: 1000}, &Source{machine: "n1", metric: "load"}
	now := time.Now().UnixMilli()
	for seq := int64(1); seq <= 100; seq++ {
		o.addReading(s, reading{epoch: 1, seq: seq, time: now - (100-seq)*30_000})
	}
	o.enqueue(s, Backlog)
	if l := o.lend(Backlog); l == nil || l.Readings() != 98 || o.lend(Backlog) != nil {
		t.Fatalf("the backlog lane took %+v", l)
	}
	if l := o.lend(Live); l == nil || l.Readings() != 2 || l.Runs[0].Seq != 99 {
		t.Errorf("the live lane took %+v", l)
	}
}
