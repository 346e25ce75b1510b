package spool

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

func TestKeptFactsLeaveTheirRoomToUnsavedOnes(t *testing.T) {
	s := open(t, t.TempDir())
	s.cfg.Limit, s.archiveTime, s.askedAt = 4096, origin+1000*30_000, time.Now()
	slot := int64(0)
	for ; slot < 200; slot++ {
		_, err := take(s, 1, slot)
		must(t, err)
		s.settleLoan(s.lend(client.Live), client.WriteResult{})
	}
	if kept := s.kept.Size(); kept > s.cfg.Limit || kept < s.cfg.Limit*3/4 {
		t.Errorf("%d bytes are kept", kept)
	}
	for ; s.size < s.cfg.Limit-100; slot++ {
		_, err := take(s, 1, slot)
		if must(t, err); s.size+s.kept.Size() > s.cfg.Limit || s.dropped > 0 {
			t.Fatalf("%d bytes wait, %d are kept, and %d readings are dropped", s.size, s.kept.Size(), s.dropped)
		}
	}
}

func TestAFactFromAheadIsNotKept(t *testing.T) {
	s := open(t, t.TempDir())
	s.archiveTime, s.askedAt = origin-60_000, time.Now()
	_, err := take(s, 1, 0)
	must(t, err)
	if s.settleLoan(s.lend(client.Live), client.WriteResult{}); s.kept.Size() > 0 {
		t.Error("it is kept")
	}
}
