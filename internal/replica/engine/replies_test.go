package engine

import "testing"

func TestARequestIsNotRepeatedWhileEarlierRepliesArrive(t *testing.T) {
	var e Engine
	e.cfg.Silence = 10
	waiting := &pull{node: "a"}
	for now := int64(15); now < 500; now += 15 {
		e.now.Store(now)
		e.noteReply(&pull{node: "a"})
		if e.now.Store(now + 14); !e.isQueued(waiting) {
			t.Fatalf("at tick %d it is taken for lost", now+14)
		}
	}
	if e.now.Store(600); e.isQueued(waiting) {
		t.Error("it waits for a peer that has stopped answering")
	}
	if e.noteReply(&pull{node: "a", asked: 599}); e.isQueued(waiting) {
		t.Error("it waits although a far later request has been answered")
	}
}
