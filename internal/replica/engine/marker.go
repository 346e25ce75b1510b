package engine

import (
	"errors"
	"sync"
)

// The marker has a cell for the log, and one for each replica: how far its store reaches, and whether it has served.

// logNote is the state of the log's cell. It is left alone until there is a proof to keep, so that a start on an old disk
// does not make the latest one look old in turn.
type logNote struct {
	sync.Mutex
	kept bool
}

// noteLog follows each sync. With begin, the cell is kept from now on.
func (e *Engine) noteLog(begin bool) {
	e.logNote.Lock()
	defer e.logNote.Unlock()
	if e.logNote.kept = e.logNote.kept || begin; e.logNote.kept {
		e.cfg.Marker.Log().Note(e.log.Reach())
	}
}

// judgeLog compares the log with the marker, before anything is written to it.
func (e *Engine) judgeLog() {
	behind := e.log.Reach() < e.cfg.Marker.Log().Reach()
	if behind || e.log.Damage() != nil {
		e.cfg.Marker.DoubtShards()
	}
	e.old = behind && e.log.Damage() == nil
	e.noteLog(e.log.Reach() == 0) // an empty disk has nothing to pass for current
}

// errOld is the loss of a replica whose log is behind the marker.
var errOld = errors.New("the data folder is older than what this node has saved since the machine booted")

// isProved tells whether the marker proves a store, and with it the replica, current. Files that are damaged or cannot be
// read say nothing about its age, and the replica knows of that loss.
func (r *replica) isProved() bool {
	if r.store.Damage() == nil && !r.store.Unopened() && r.store.Reach() < r.cell.Reach() {
		r.cell.SetCurrent(false)
	}
	r.engine.noteLog(r.cell.Current())
	return r.cell.Current()
}

// noteStore follows each change to the store's files that adds facts, or may delete the newest.
func (r *replica) noteStore() {
	r.noting.Lock()
	defer r.noting.Unlock()
	r.cell.Note(r.store.Reach())
}

func (r *replica) flush() error {
	defer r.noteStore()
	return r.store.Flush()
}

func (r *replica) Proved(proved bool) {
	r.engine.noteLog(proved)
	r.cell.SetCurrent(proved)
}
