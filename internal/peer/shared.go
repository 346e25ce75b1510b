package peer

// A barrier or a vote is a message that the peer answers with another. If each went on its sender's own
// connection, TCP would acknowledge each in a packet of its own. So two nodes send their live messages on one
// connection, which the one whose name sorts first has dialed, and an answer carries the acknowledgement.

// sharedConn is a live connection that a peer has dialed, and the process that did.
type sharedConn struct {
	*conn
	life string
}

// share offers an accepted connection for messages to its dialer, until the result is called.
func (t *Transport) share(c *conn, life string) (end func()) {
	shared := sharedConn{c, life}
	t.accepted.Store(c.node, shared)
	return func() { t.accepted.CompareAndDelete(c.node, shared) }
}

// shared returns the live connection that the peer has dialed, or nil. It must come from the process that
// answers at the peer's address: a copy of the node, or its last life, must not get what is meant for that one.
func (l *link) shared() *conn {
	found, _ := l.t.accepted.Load(l.node)
	if c, ok := found.(sharedConn); ok && c.life == *l.life.Load() && c.ctx.Err() == nil {
		return c.conn
	}
	return nil
}

// messageConn returns the connection for a lane's one-way messages.
func (l *link) messageConn(lane Lane) *conn {
	if c := l.shared(); c != nil && lane == Live {
		return c
	}
	return l.conn(lane)
}
