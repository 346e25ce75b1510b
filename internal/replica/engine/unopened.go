package engine

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
)

// A replica whose store could not be opened takes no seat, so its peers find it absent and go on. It tries again,
// and gives a file up only while it hears both of them serve, since they then hold all that was saved. A starting peer
// may be on an old disk that nobody can tell, and the file is then the last copy of some facts.

// unopenedPatiences is how many times the Patience they must have been heard. No two replicas can both give up.
const unopenedPatiences = 2

// waiting is the state of such a replica.
type waiting struct {
	placement  protocol.Placement
	served     map[string]int // the tick at which each node was last heard to serve
	spareSince int            // the tick since which both peers have, and no file was given up
	// confirmed are log records of the store's head, which cannot be flushed. Each checkpoint logs them again.
	confirmed [][]byte
}

func (w *waiting) hear(from string, m *protocol.Message, now int) {
	if m.SenderServes() {
		w.served[from] = now
	} else {
		delete(w.served, from)
	}
}

// reopen takes the place of a replica's tick.
func (r *replica) reopen() {
	w, state, cfg := r.waiting, &r.rereading, &r.engine.cfg
	if slices.ContainsFunc(w.placement.Seats[:], func(s protocol.Seat) bool {
		heard, ever := w.served[s.Node]
		return s.Node != cfg.Name && (!ever || r.now-heard > cfg.Silence)
	}) {
		w.spareSince = r.now
	}
	if state.busy || r.now < state.next {
		return
	}
	if !state.hasReported {
		state.hasReported = true
		r.logger.Warn("a read has failed, and will be tried again; check the disk", "error", r.store.Unreadable())
	}
	// A learner or a former holder has no seat, and keeps its files.
	giveUp := w.placement.SeatOf(cfg.Name) >= 0 && r.now-w.spareSince > unopenedPatiences*cfg.Patience
	if state.busy = true; giveUp {
		w.spareSince = r.now
	}
	r.background(&r.engine.flushes, func() error { return r.store.Reread(giveUp) }, func(error) {
		if state.busy, state.next = false, r.now+cfg.Silence; !r.store.Unopened() {
			if r.waiting = nil; w.placement != (protocol.Placement{}) {
				r.place(w.placement)
			}
		}
	})
}

// Unopened tells whether failing reads keep the store of some shard from being opened.
func (e *Engine) Unopened() bool {
	return slices.ContainsFunc(e.all(), func(r *replica) bool { return r.store.Unopened() })
}
