package spool

import (
	"errors"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
)

// A note is bytes that the spool keeps for its caller, under an id of the caller's choice. It becomes durable together
// with the readings of its transaction. Unlike a source's memo, it is written only when it changes, and is not in memory.

// kindNote is their kind of key in the spool's log.
const kindNote = 16

func noteKey(id uint64) recordlog.Key { return recordlog.Key{Kind: kindNote, ID: id} }

// SetNote replaces a note, or removes it if the value is nil.
func (tx *Tx) SetNote(id uint64, value []byte) {
	tx.spool.noted = append(tx.spool.noted, recordlog.Change{Key: noteKey(id), Value: value})
}

// Note returns a note as it was before the transaction, or nil if there is none or it is damaged.
func (tx *Tx) Note(id uint64) ([]byte, error) {
	value, err := tx.spool.log.Get(noteKey(id))
	if errors.Is(err, recordlog.ErrDamaged) {
		return nil, nil
	}
	return value, err
}

// TakeNoteIDs returns the ids of the notes that the spool had when it was opened. Only the first call gets them.
func (s *Spool) TakeNoteIDs() []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	ids := slices.Sorted(maps.Keys(s.foundNotes))
	s.foundNotes = nil
	return ids
}

// Limit returns [Config.Limit].
func (s *Spool) Limit() int64 { return s.cfg.Limit }
