package engine

func (e *Engine) watchReads(now int64) {
	if e.cfg.Reads == nil || e.cfg.Reads.Advance() {
		e.readsEnded.Store(now)
	}
}

// ReadsHang tells whether a read of some store has lasted as long as a barrier may.
func (e *Engine) ReadsHang() bool { return e.now.Load()-e.readsEnded.Load() > int64(e.cfg.Patience) }
