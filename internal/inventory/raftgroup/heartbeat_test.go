package raftgroup

import (
	"context"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

func (c *trio) follower(reign *Reign) *Group {
	for _, g := range c.groups {
		if g != reign.group {
			return g
		}
	}
	return nil
}

func sendHeartbeat(from, to *Group, term uint64) (reply raft.AppendEntriesResponse, err error) {
	header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: []byte(from.name), Addr: []byte(from.name)}
	request := &raft.AppendEntriesRequest{RPCHeader: header, Term: term}
	err = from.running.Load().transport.AppendEntries(raft.ServerID(to.name), raft.ServerAddress(to.name), request, &reply)
	return reply, err
}

func TestALeaderThatHeardOfItsSuccessorAppendsNothing(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		for range 4 {
			reign := c.lead()
			next := reign.raft.LastIndex() + 1
			_, err := sendHeartbeat(c.follower(reign), reign.group, reign.term+1)
			c.must(err)
			if reign.Commit(reign.group.cfg.Ledger.Current().Next()) == nil {
				t.Fatal("a deposed leader committed a change")
			}
			var entry raft.Log
			if reign.group.stores.log.GetLog(next, &entry) == nil && entry.Type == raft.LogCommand {
				t.Fatalf("the leader of term %d appended a change in term %d", reign.term, entry.Term)
			}
		}
	})
}

func TestHeartbeatsDoNotWaitForAFollowersDisk(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		for {
			reign := c.lead()
			follower := c.follower(reign).running.Load()
			follows := func() bool { return follower.State() == raft.Follower && follower.CurrentTerm() == reign.term }
			waittest.Within(t, 10*time.Second, "it follows", func() bool { return follows() || follower.CurrentTerm() > reign.term })
			// Nobody reads this transport's messages, as while the main loop waits for the disk.
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			busy := &transport{group: reign.group, incoming: make(chan raft.RPC), stopped: ctx.Done()}
			busy.raft.Store(follower.Raft)
			replies := make(chan raft.RPCResponse, 1)
			busy.heartbeat(raft.RPC{Command: &raft.AppendEntriesRequest{Term: reign.term}, RespChan: replies})
			waited := ctx.Err() != nil
			cancel()
			if follower.CurrentTerm() > reign.term { // after an election, that heartbeat rightly waits
				continue
			}
			if waited {
				t.Fatal("the heartbeat waited for the main loop")
			}
			if reply := (<-replies).Response.(*raft.AppendEntriesResponse); !reply.Success || reply.Term != reign.term {
				t.Errorf("got %+v", reply)
			}
			return
		}
	})
}
