package peer

import (
	"encoding/json"
	"errors"
	"maps"
	"net"
	"slices"
)

// candidates returns where the peer may be, in the order in which to look.
func (l *link) candidates() []string {
	all := []string{l.address}
	if s := l.t.screen.Load(); s != nil {
		var introduction json.RawMessage
		if caller, ok := l.t.guests.Load(l.node); ok {
			introduction = caller.(*hello).Introduction
		}
		for _, address := range (*s).Alternatives(l.node, introduction) {
			if !slices.Contains(all, address) {
				all = append(all, address)
			}
		}
	}
	return all
}

// find opens the heartbeat's connection wherever the peer answers, and has the other connections go there too.
func (l *link) find() (_ net.Conn, _ hello, failure error) {
	candidates := l.candidates()
	for _, address := range candidates {
		socket, theirs, err := l.t.dial(l.ctx, l.node, address, purposeHeartbeat)
		if err == nil {
			if *l.current.Swap(&address) != address {
				l.closeConns("", true, errMoved)
			}
			return socket, theirs, nil
		} else if failure == nil {
			failure = err
		}
	}
	if !slices.Contains(candidates, *l.current.Load()) {
		l.current.Store(&l.address)
	}
	return nil, hello{}, failure
}

// host echoes an admitted caller's heartbeats. Only while they last does its word on where it is count: whatever runs
// at that address afterwards may be a copy.
func (t *Transport) host(socket net.Conn, caller *hello) {
	t.guests.Store(caller.From, caller)
	defer t.guests.CompareAndDelete(caller.From, caller)
	if l := (*t.links.Load())[caller.From]; l != nil && !l.healthy() {
		signal(l.wanted)
	}
	hasNoTwin := t.untilTwinReturns(*caller)
	t.echo(socket, func() bool { return hasNoTwin() && t.isScreened(caller) })
}

var errMoved = errors.New("it has moved to another address")

// relink replaces a link by one that looks for its peer afresh.
func (t *Transport) relink(old *link) {
	t.mu.Lock()
	defer t.mu.Unlock()
	links := maps.Clone(*t.links.Load())
	if t.closed || links[old.node] != old {
		return
	}
	l := newLink(t, old.node, old.address)
	links[l.node] = l
	t.links.Store(&links)
	t.tasks.Go(l.watch)
	old.stop()
}
