package protocol

import "slices"

// A barrier asks one peer first, and the other a tick later, so a wrong guess costs little and is never unsafe.

// Choice names the peers that a barrier may as well ask first. The second is "" if one is better, and both
// are if neither serves.
type Choice [Seats - 1]string

// Choice returns the present one.
func (r *Replica) Choice() (c Choice) {
	if r.mode == serving {
		for i, p := range r.bestPeers() {
			c[i] = p.Node
		}
	}
	return c
}

// bestPeers returns those that serve, except one that is behind with the inventory, is known to be slower, or has just been outrun.
func (r *Replica) bestPeers() []*peer {
	both := r.peers[:]
	if !r.serves(both[0]) && !r.serves(both[1]) {
		return nil
	}
	for _, better := range [...]func(p, other *peer) bool{
		func(_, other *peer) bool { return !r.serves(other) },
		func(p, other *peer) bool { return other.revision < p.revision && other.revision < r.env.Revision() },
		func(p, other *peer) bool { return r.cfg.Quicker != nil && r.cfg.Quicker(p.Node, other.Node) },
		func(_, other *peer) bool { return r.now < other.outrunUntil },
	} {
		for i, p := range both {
			if better(p, both[1-i]) {
				return both[i : i+1]
			}
		}
	}
	return both
}

// firstToAsk returns the one of the best peers that is suggested, or else that passed the last barrier, or
// else the first by name. It returns nil if there is none.
func (r *Replica) firstToAsk(suggested string) *peer {
	best := r.bestPeers()
	if len(best) == 0 {
		return nil
	}
	for _, node := range [...]string{suggested, r.passedBy} {
		if i := slices.IndexFunc(best, func(p *peer) bool { return p.Node == node }); i >= 0 {
			return best[i]
		}
	}
	if last := best[len(best)-1]; last.Node < best[0].Node {
		return last
	}
	return best[0]
}

// notePassed remembers which peer has passed a barrier. If that was asked second, the other may be dead or
// frozen, and must not cost every further barrier a tick until its silence shows.
func (r *Replica) notePassed(bar *barrier, by *peer) {
	r.passedBy, by.outrunUntil = by.Node, 0
	if bar.first != nil && bar.first != by {
		bar.first.outrunUntil = r.now + r.cfg.Timing.Patience
	}
}
