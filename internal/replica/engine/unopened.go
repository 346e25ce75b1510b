package engine

import (
	"encoding/binary"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
)

// A replica whose store could not be opened takes no seat, so its peers find it absent and go on. It tries again,
// and gives a file up only while it hears both of them serve, since they then hold all that was saved. A starting peer
// may be on an old disk that nobody can tell, and the file is then the last copy of some facts.
//
// A peer whose disk is proved will do as well if it cannot read a file of another day. Those two tell each other so, in
// refusals that answer no request, and then repair each other as after damage.

// unopenedPatiences is how many times the Patience they must have been heard.
const unopenedPatiences = 2

// waiting is the state of such a replica.
type waiting struct {
	placement  protocol.Placement
	served     map[string]int  // the tick at which each node was last heard to serve, or do as well
	trades     map[string]bool // the nodes that have named another day
	spareSince int             // the tick since which both peers have, and no file was given up
	// confirmed are log records of the store's head, which cannot be flushed. Each checkpoint logs them again.
	confirmed [][]byte
}

func (r *replica) hearUnopened(from string, m *protocol.Message) {
	day, ok := r.dayToTrade()
	if m.SenderServes() || ok && r.waiting.trades[from] && m.SenderCanTrade(day) {
		r.waiting.served[from] = r.now
	} else {
		delete(r.waiting.served, from)
	}
}

// dayToTrade returns the one day that a proved replica cannot read.
func (r *replica) dayToTrade() (day int64, ok bool) {
	day, ok = r.store.UnreadableDay()
	return day, ok && r.keptProof.Load()
}

func (r *replica) offerTrade() {
	day, ok := r.dayToTrade()
	for _, s := range r.waiting.placement.Seats {
		if ok && s.Node != "" && s.Node != r.engine.cfg.Name {
			r.engine.send(s.Node, false, r.shard, itemPullRefusal, pullItem{data: binary.AppendVarint(nil, day)}.append)
		}
	}
}

func (r *replica) hearTrade(from string, offer []byte) {
	own, ok := r.dayToTrade()
	theirs, size := binary.Varint(offer)
	if ok && size > 0 && protocol.CanTrade(own, theirs) {
		r.waiting.served[from], r.waiting.trades[from] = r.now, true
	}
}

// reopen takes the place of a replica's tick.
func (r *replica) reopen() {
	w, state, cfg := r.waiting, &r.rereading, &r.engine.cfg
	if r.now%cfg.Status == 0 {
		r.offerTrade()
	}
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
