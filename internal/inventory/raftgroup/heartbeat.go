package raftgroup

import "github.com/hashicorp/raft"

// ownHeader is that of the replies that the transport gives by itself.
var ownHeader = raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}

// SetHeartbeatHandler ignores the library's handler, which runs beside its main loop and changes the
// term there. The loop of a deposed leader would take one more entry, and stamp it with the term of
// its successor (hashicorp/raft issue 695).
//
// Heartbeats must still not queue behind a follower's disk, or a slow one would cost the leader its
// lease. So one that changes nothing is answered here, and only the others wait for the main loop.
func (t *transport) SetHeartbeatHandler(func(raft.RPC)) {
	t.NetworkTransport.SetHeartbeatHandler(t.heartbeat)
}

func (t *transport) heartbeat(rpc raft.RPC) {
	r, term := t.raft.Load(), rpc.Command.(*raft.AppendEntriesRequest).Term
	t.hear(term)
	if r == nil || r.State() != raft.Follower || r.CurrentTerm() != term {
		select {
		case t.incoming <- rpc:
		case <-t.stopped:
		}
		return
	}
	rpc.Respond(&raft.AppendEntriesResponse{RPCHeader: ownHeader, Term: term, Success: true}, nil)
	// The main loop still needs to know that the leader lives. If it has a message waiting, that tells it.
	rpc.RespChan = make(chan raft.RPCResponse, 1)
	select {
	case t.incoming <- rpc:
	default:
	}
}
