package spool

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
)

func TestNotesOutlastARestart(t *testing.T) {
	cfg := Config{Dir: t.TempDir(), Limit: 1 << 20, Log: slog.New(slog.DiscardHandler)}
	reopen := func(take func(*Tx)) (found []string) {
		s, err := Open(cfg)
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		err = s.EachNote(func(value []byte) error { found = append(found, string(value)); return nil })
		if err = errors.Join(err, s.Offer(take)); err != nil {
			t.Fatal(err)
		}
		return found
	}
	reopen(func(tx *Tx) { tx.SetNote(7, []byte("seven")); tx.SetNote(8, []byte("eight")) })
	reopen(func(tx *Tx) { tx.SetNote(8, nil) })
	found := reopen(func(tx *Tx) {
		if kept, removed := tx.Note(7), tx.Note(8); string(kept) != "seven" || removed != nil {
			t.Errorf("got %q and %q", kept, removed)
		}
	})
	if !slices.Equal(found, []string{"seven"}) {
		t.Errorf("got %q", found)
	}
}
