package engine

import "slices"

// A read that fails is no proof of damage, and a storage system may fail those of several nodes at once. So the file
// is tried again for as long as it takes. It is given up, and copied from the peers, only while both of them serve
// and hold all that this replica does. Each seat waits for a time of its own, so the others then see this one
// rebuild, and keep their files.

// giveUpPatiences is how many times the Patience the first seat waits, and each further seat more.
const giveUpPatiences = 12

// rereading is the state of a replica's tries.
type rereading struct {
	next        int // tick
	busy        bool
	spareSince  int // the tick since which the file has been unreadable, and the peers whole
	hasReported bool
}

func (r *replica) reread() {
	state, err := &r.rereading, r.store.Unreadable()
	if err == nil || !r.canSpareAFile() {
		state.spareSince = r.now
	}
	if err != nil && !state.hasReported {
		r.logger.Warn("a read has failed, and will be tried again; check the disk", "error", err)
	}
	if state.hasReported = err != nil; err == nil || state.busy || r.now < state.next {
		return
	}
	state.busy = true
	wait := (1 + r.placement.SeatOf(r.engine.cfg.Name)) * giveUpPatiences * r.engine.cfg.Patience
	// A learner or a former holder has no seat, and keeps its files.
	giveUp := wait > 0 && r.now-state.spareSince > wait
	r.background(&r.engine.flushes, func() error { return r.store.Reread(giveUp) }, func(error) {
		state.busy, state.next = false, r.now+r.engine.cfg.Silence
	})
}

// canSpareAFile tells whether the peers are whole. This replica must be too, unless the file keeps it from catching up.
func (r *replica) canSpareAFile() bool {
	st := r.status.load()
	stuck := slices.Equal(st.Short, []string{r.engine.cfg.Name}) && r.store.LacksVolume()
	return (st.Serving && len(st.Short) == 0 || stuck) && st.Lag <= r.engine.cfg.Silence
}

// Unreadable returns the error of some file that cannot be read at present, or nil.
func (e *Engine) Unreadable() error {
	for _, r := range e.all() {
		if err := r.store.Unreadable(); err != nil {
			return err
		}
	}
	return nil
}
