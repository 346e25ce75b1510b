package engine

// A peer's replies to the pulls of all shards share one link, and may wait there for long. Asking again would only
// put a second copy into that queue, and giving up would throw the first away.

// lastReply is the latest reply from one peer, in the engine's ticks.
type lastReply struct {
	asked, came int64
	// pause is the time for which the peer had owed a reply by then, and given none.
	pause int64
}

func (e *Engine) noteReply(p *pull) {
	now, before := e.now.Load(), lastReply{}
	if last, ok := e.replies.Load(p.node); ok {
		before = last.(lastReply)
	}
	e.replies.Store(p.node, lastReply{p.asked, now, max(now-max(p.asked, before.came), before.pause/2)})
}

// isQueued tells whether the reply to a request is likely to be on its way: the peer is still answering, at its usual
// pace, requests that are not much younger.
func (e *Engine) isQueued(p *pull) bool {
	found, ok := e.replies.Load(p.node)
	if !ok {
		return false
	}
	last, silence := found.(lastReply), int64(e.cfg.Silence)
	patience := silence + min(2*last.pause, 20*silence)
	return last.asked <= p.asked+patience && e.now.Load()-max(last.came, p.asked) < patience
}
