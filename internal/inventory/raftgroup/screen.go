package raftgroup

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/hashicorp/raft"
)

var errConfused = errors.New("this node's Raft is starting again")

// screen hands requests to the library one at a time, and answers those that it would get wrong.
func (t *transport) screen() {
	received := make(chan raft.RPC)
	for {
		select {
		case <-t.stopped:
			return
		case rpc := <-received:
			t.serve(rpc)
		case rpc := <-t.NetworkTransport.Consumer():
			if rpc.Reader != nil {
				go t.receive(rpc, received)
			} else {
				t.serve(rpc)
			}
		}
	}
}

// receive reads a snapshot whole. The library would read it in its main loop, and cast no vote while the leader is frozen.
func (t *transport) receive(rpc raft.RPC, received chan<- raft.RPC) {
	content, err := io.ReadAll(rpc.Reader)
	if err != nil {
		rpc.Respond(nil, err)
		return
	}
	rpc.Reader = bytes.NewReader(content)
	select {
	case received <- rpc:
	case <-t.stopped:
	}
}

func (t *transport) serve(rpc raft.RPC) {
	stores := t.group.stores
	if no := t.floor.refusal(rpc.Command); no != nil {
		rpc.Respond(no, nil)
		return
	}
	switch r := rpc.Command.(type) {
	case *raft.AppendEntriesRequest:
		t.hear(r.Term)
		trim(r, stores.snapshots.last())
	case *raft.RequestPreVoteRequest:
		t.canvassed.Store(true)
		t.admit(&r.RPCHeader, entryID{r.LastLogTerm, r.LastLogIndex})
	case *raft.RequestVoteRequest:
		t.admit(&r.RPCHeader, entryID{r.LastLogTerm, r.LastLogIndex})
	case *raft.InstallSnapshotRequest:
		// Installing it would delete later entries, for which the leader may have counted this node.
		if stores.holds(entryID{r.LastLogTerm, r.LastLogIndex}) && r.Term == stores.position().Term {
			rpc.Respond(&raft.InstallSnapshotResponse{RPCHeader: ownHeader, Term: r.Term, Success: true}, nil)
			return
		}
	}
	reply := t.pass(rpc)
	if r := t.raft.Load(); r != nil && r.State() != raft.Leader {
		// Only this goroutine makes a follower's log change, so any difference is one that stays.
		if remembered := r.LastIndex(); remembered > stores.position().Last.Index || stores.isLogStale() {
			t.confused.Store(true)
		}
	}
	rpc.Respond(reply.Response, reply.Error)
}

// admit lets a voter stand that was announced, or that this node heard of at its start, and whose addition its log lacks.
// The floor may leave no other candidate. The library refuses an id that has no vote in its configuration, but records a
// vote by the address.
func (t *transport) admit(candidate *raft.RPCHeader, last entryID) {
	own, voters := t.group.position(), t.group.Voters()
	if len(voters) > 0 && slices.Contains(slices.Concat(t.floor.Voters, own.Voters), string(candidate.ID)) && own.Last.before(last) {
		candidate.ID = []byte(voters[0])
	}
}

// pass returns the library's reply.
func (t *transport) pass(rpc raft.RPC) raft.RPCResponse {
	replies := make(chan raft.RPCResponse, 1)
	if rpc.RespChan = replies; !t.confused.Load() {
		select {
		case t.incoming <- rpc:
		case <-t.stopped:
		}
		select {
		case reply := <-replies:
			return reply
		case <-t.stopped:
		}
	}
	return raft.RPCResponse{Error: errConfused}
}

// trim takes from a request what a snapshot covers. That was committed, so it is the same as the leader's, but the
// library would look for it in the log. It also keeps the library from committing entries that were not compared.
func trim(r *raft.AppendEntriesRequest, snapshot entryID) {
	r.LeaderCommitIndex = min(r.LeaderCommitIndex, r.PrevLogEntry+uint64(len(r.Entries)))
	if r.PrevLogEntry > snapshot.Index || r.PrevLogEntry == snapshot.Index && r.PrevLogTerm != snapshot.Term {
		return
	}
	covered := min(snapshot.Index-r.PrevLogEntry, uint64(len(r.Entries)))
	r.PrevLogEntry, r.PrevLogTerm, r.Entries = 0, 0, r.Entries[covered:]
}

// contact is the last message from a leader.
type contact struct {
	term  uint64
	at    time.Time
	first time.Time // when the first of that term came
}

// hear times the silence between two messages of one leader.
func (t *transport) hear(term uint64) {
	now := time.Now()
	latest := &contact{term, now, now}
	if last := t.heard.Load(); last != nil && last.term == term {
		latest.first = last.first
		t.group.pace.observe(last.at, now, 1)
	}
	t.heard.Store(latest)
}
