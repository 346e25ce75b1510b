package spool

import (
	"log/slog"
	"slices"
	"testing"
)

func TestNotesOutlastARestart(t *testing.T) {
	cfg := Config{Dir: t.TempDir(), Limit: 1 << 20, Log: slog.New(slog.DiscardHandler)}
	reopen := func(take func(*Tx)) []uint64 {
		s, err := Open(cfg)
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		if err := s.Offer(take); err != nil {
			t.Fatal(err)
		}
		return s.TakeNoteIDs()
	}
	reopen(func(tx *Tx) { tx.SetNote(7, []byte("seven")); tx.SetNote(8, []byte("eight")) })
	reopen(func(tx *Tx) { tx.SetNote(8, nil) })
	ids := reopen(func(tx *Tx) {
		kept, _ := tx.Note(7)
		if removed, err := tx.Note(8); string(kept) != "seven" || removed != nil || err != nil {
			t.Errorf("got %q, %q, %v", kept, removed, err)
		}
	})
	if !slices.Equal(ids, []uint64{7}) {
		t.Errorf("got the ids %v", ids)
	}
}
