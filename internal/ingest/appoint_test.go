package ingest

import (
	"bytes"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/priority"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestAppointmentsFollowTheLiveReadingsAndEachOther(t *testing.T) {
	arriving, now := 0, time.Now()
	a := appointments{cores: 4, arriving: func() int { return arriving }}
	if delay := a.book(now, backlogTakes); delay != 0 {
		t.Errorf("one who is alone waits %v", delay)
	}
	arriving = 8000
	first, last := a.book(now, backlogTakes), time.Duration(0)
	for range arriving {
		last = a.book(now, backlogTakes)
	}
	if first != 2000*arrivalTakes || last != first+2000*backlogTakes {
		t.Errorf("a crowd is to come from %v to %v", first, last)
	}
	for range 1_000_000 {
		last = a.book(now, backlogTakes)
	}
	arriving = 0
	if after := a.book(now.Add(longestDelay+time.Second), backlogTakes); last != longestDelay || after != 0 {
		t.Errorf("the last of a flood waits %v, and one who comes after it %v", last, after)
	}
}

func TestBacklogGivesWayToACrowdAndIsToldWhenToReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const arriving, backlogs = 5000, 1000
		transport := peer.New(peer.Config{Name: "n0", Listener: idleListener{closed: make(chan struct{})}})
		defer transport.Close()
		s := New(Config{
			Transport: transport, Cores: 1, Arriving: func() int { return arriving },
			Now: func() time.Time { return time.UnixMilli(midnight) },
		})
		snapshot := founded(t)
		s.SetInventory(&laggingInventory{old: snapshot, fresh: snapshot})
		s.SetReplica(&fakeReplica{verdict: saves})
		write := func(at int64) error {
			_, err := s.Write(t.Context(), Request{Body: bytes.NewReader(jsonWrite(jsonRun(at, 1))), Size: -1, MayWrite: func(string) bool { return true }})
			return err
		}
		time.Sleep(priority.Round / 2)
		var writing sync.WaitGroup
		outcomes := make(chan error, backlogs)
		for range backlogs {
			writing.Go(func() { outcomes <- write(oldTime) })
			synctest.Wait()
		}
		began := time.Now()
		if err := write(liveTime); err != nil || time.Since(began) > 0 || s.Crowded() {
			t.Errorf("a live write took %v: %v; handshakes are slowed: %v", time.Since(began), err, s.Crowded())
		}
		if len(outcomes) < backlogs-laneSlots-longestQueue-1 {
			t.Errorf("only %d were sent home", len(outcomes))
		}
		for range len(outcomes) {
			err := <-outcomes
			if refusal, ok := errors.AsType[*wire.Error](err); !ok || refusal.RetryAfter < arriving*arrivalTakes {
				t.Fatalf("a backlog got %v at once", err)
			}
		}
		writing.Wait()
		for range len(outcomes) {
			if err := <-outcomes; err != nil {
				t.Fatalf("while the crowd lasts, a waiting backlog got %v", err)
			}
		}
		time.Sleep(2 * steerFor)
	})
}
