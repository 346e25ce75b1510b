package spool

import (
	"errors"
	"fmt"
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

// Note returns a note as it was before the transaction, or nil if there is none or it is damaged. If it cannot be
// read, the transaction fails.
func (tx *Tx) Note(id uint64) []byte {
	value, err := tx.spool.note(id)
	tx.err = errors.Join(tx.err, err)
	return value
}

// Note is [Tx.Note] outside a transaction.
func (s *Spool) Note(id uint64) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.note(id)
}

func (s *Spool) note(id uint64) ([]byte, error) {
	value, err := s.log.Get(noteKey(id))
	if errors.Is(err, recordlog.ErrDamaged) {
		return nil, nil
	}
	return value, err
}

// EachNote visits the notes that the spool was opened with. Only the first call does, so it comes before any change.
func (s *Spool) EachNote(visit func(value []byte) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	ids := slices.Sorted(maps.Keys(s.foundNotes))
	s.foundNotes = nil
	for _, id := range ids {
		value, err := s.note(id)
		if err == nil && value != nil {
			err = visit(value)
		}
		if err != nil {
			return fmt.Errorf("reading the spool in %s: %w", s.cfg.Dir, err)
		}
	}
	return nil
}

// Limit returns [Config.Limit].
func (s *Spool) Limit() int64 { return s.cfg.Limit }
