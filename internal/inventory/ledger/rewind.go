package ledger

import (
	"fmt"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/inventory"
)

// Rewind drops the revisions after a recent one, and keeps what it drops in a file beside the ledger. Nothing may
// have acted on those revisions in this process.
func (l *Ledger) Rewind(revision uint64) error {
	l.fileMu.Lock()
	defer l.fileMu.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	old, earlier := l.state.Load(), l.At(revision)
	if earlier == nil {
		return fmt.Errorf("revision %d is no longer kept", revision)
	}
	data, err := vfs.ReadFile(l.file.fs, l.file.path)
	if err == nil {
		err = vfs.WriteFile(l.file.fs, l.file.path+".forked", data)
	}
	if err != nil {
		return err
	}
	next := &state{snapshots: []*inventory.Snapshot{earlier}, copies: []int{0}, replaced: make(chan struct{})}
	l.durable.Store(min(l.Durable(), revision))
	l.state.Store(next)
	close(old.replaced)
	l.wholeMu.Lock()
	l.whole = nil
	l.wholeMu.Unlock()
	l.saved(next, l.file.replace([]inventory.Record{earlier.Whole().Encode()}))
	return nil
}
