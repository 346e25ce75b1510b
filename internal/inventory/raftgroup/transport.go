package raftgroup

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/peer"
)

const ioTimeout = 10 * time.Second

var errBelowFloor = errors.New("this node restarted, and may have known a later term or log than the candidate's")

// transport is Raft's own network transport, less the votes that the floor forbids, and the
// heartbeats of a leader whose disk hangs. What comes in passes screen.go.
type transport struct {
	*raft.NetworkTransport
	group    *Group
	floor    position
	incoming chan raft.RPC
	stop     context.CancelFunc
	stopped  <-chan struct{}
	raft     atomic.Pointer[raft.Raft]
	// confused says that the library remembers entries which the log has lost. It then neither hears nor stands.
	confused atomic.Bool
	// canvassed says that another voter has asked whether it would get this one's vote.
	canvassed atomic.Bool
	heard     atomic.Pointer[contact]
}

func newTransport(g *Group, floor position) *transport {
	ctx, stop := context.WithCancel(context.Background())
	peers, log := g.cfg.Transport, g.cfg.Logger
	t := &transport{group: g, floor: floor, incoming: make(chan raft.RPC, 1), stop: stop, stopped: ctx.Done()}
	t.NetworkTransport = raft.NewNetworkTransportWithConfig(&raft.NetworkTransportConfig{
		Stream: streams{Listener: peers.Streams(), ctx: ctx, peers: peers, stretch: g.Stretch},
		// No pipelining: a refused append ends the library's reader of replies, and its sender may
		// then block for ever, leaving that follower without entries and the node unable to stop.
		MaxRPCsInFlight:         1,
		MaxPool:                 2,
		Timeout:                 ioTimeout,
		Logger:                  newLogger(log),
		MsgpackUseNewTimeFormat: true,
	})
	go t.screen()
	return t
}

// refusal returns the reply to a request that the floor forbids, or nil.
func (p position) refusal(command any) any {
	switch r := command.(type) {
	case *raft.RequestVoteRequest:
		if r.Term <= p.Term || (entryID{r.LastLogTerm, r.LastLogIndex}).before(p.Last) {
			return &raft.RequestVoteResponse{Term: p.Term}
		}
	case *raft.RequestPreVoteRequest: // binds nobody, so its term does not matter
		if (entryID{r.LastLogTerm, r.LastLogIndex}).before(p.Last) {
			return &raft.RequestPreVoteResponse{Term: p.Term}
		}
	}
	return nil
}

func (t *transport) Consumer() <-chan raft.RPC { return t.incoming }

// campaign sends a request for a vote, if this node may stand.
func (t *transport) campaign(request any, send func() error) error {
	if t.floor.refusal(request) != nil {
		return errBelowFloor
	} else if t.confused.Load() {
		return errConfused
	}
	return t.group.pace.timeCall(1, send)
}

func (t *transport) RequestVote(id raft.ServerID, to raft.ServerAddress, r *raft.RequestVoteRequest, reply *raft.RequestVoteResponse) error {
	return t.campaign(r, func() error { return t.NetworkTransport.RequestVote(id, to, r, reply) })
}

func (t *transport) RequestPreVote(id raft.ServerID, to raft.ServerAddress, r *raft.RequestPreVoteRequest, reply *raft.RequestPreVoteResponse) error {
	return t.campaign(r, func() error { return t.NetworkTransport.RequestPreVote(id, to, r, reply) })
}

func (t *transport) AppendEntries(id raft.ServerID, to raft.ServerAddress, r *raft.AppendEntriesRequest, reply *raft.AppendEntriesResponse) error {
	send := func() error { return t.NetworkTransport.AppendEntries(id, to, r, reply) }
	switch {
	case t.group.stalled():
		return errStalled
	case r.PrevLogEntry == 0 && len(r.Entries) == 0: // a heartbeat, on which the lease rests
		return t.group.pace.timeCall(1, send)
	}
	return send()
}

// Close may be called twice.
func (t *transport) Close() error {
	t.stop()
	return t.NetworkTransport.Close()
}

// streams is the raft.StreamLayer.
type streams struct {
	net.Listener
	ctx     context.Context
	peers   *peer.Transport
	stretch func(time.Duration) time.Duration
}

type nodeAddr string

func (nodeAddr) Network() string  { return "lacuna" }
func (a nodeAddr) String() string { return string(a) }

func (s streams) Addr() net.Addr { return nodeAddr(s.peers.Name()) }

// Dial waits a while for a node that is down. Raft doubles its pause after each failure, up to ten
// seconds, so failing at once would leave a node that returns without entries for that long.
func (s streams) Dial(node raft.ServerAddress, _ time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(s.ctx, s.stretch(2*time.Second))
	defer cancel()
	for {
		conn, err := s.peers.DialStream(ctx, string(node))
		if err == nil {
			return closingConn{conn, context.AfterFunc(s.ctx, func() { conn.Close() })}, nil
		}
		if sleep.For(ctx, askEvery) != nil {
			return nil, err
		}
	}
}

// closingConn is a connection that ends with the transport, so that a frozen peer cannot hold up
// a shutdown.
type closingConn struct {
	net.Conn
	release func() bool
}

func (c closingConn) Close() error {
	c.release()
	return c.Conn.Close()
}
