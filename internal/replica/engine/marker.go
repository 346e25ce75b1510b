package engine

import (
	"errors"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/marker"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/replica/wal"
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

// isBehind tells whether a log lacks what the marker has noted, and no damage explains that.
func isBehind(log *wal.Log, m *marker.Marker) bool {
	return log.Reach() < m.Log().Reach() && log.Damage() == nil
}

// IsOldCopy tells whether the replicas in a folder are an earlier copy of those that the marker knows. They must not be open.
func IsOldCopy(disk vfs.FS, dir string, m *marker.Marker) bool {
	if m.Log().Reach() == 0 {
		return false
	}
	log, _, err := wal.Open(disk, logDir(dir)) // Open reports a failure
	return err == nil && log.Reach() > 0 && isBehind(log, m)
}

// judgeLog compares the log with the marker, before anything is written to it.
func (e *Engine) judgeLog() {
	e.old = isBehind(e.log, e.cfg.Marker)
	if e.old || e.log.Damage() != nil {
		e.cfg.Marker.DoubtShards()
	}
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
	r.keptProof.Store(r.cell.Current())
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
	if !proved {
		r.keptProof.Store(false)
	}
}

// ProofStands tells whether a replica serves on the proof that it started with. A marker knows only its own machine,
// but the peers would have overruled that proof if the node had run on another one since.
func (e *Engine) ProofStands() bool {
	return slices.ContainsFunc(e.all(), func(r *replica) bool { return r.keptProof.Load() && r.serving.Load() })
}
