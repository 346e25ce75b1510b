package sched

import (
	"errors"
	"io"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowClientsHoldUpNeitherJobsNorOtherReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := New(1), time.Now()
		defer s.Close()
		synctest.Wait()
		var slow sync.WaitGroup
		defer slow.Wait()
		for range 10 * sendersEachCore {
			slow.Go(func() { _ = s.Send(func() error { time.Sleep(time.Minute); return nil }) })
		}
		synctest.Wait()
		ran := s.Run(t.Context(), Single("asker", time.Second, func() error { return nil }))
		sent := s.Send(func() error { return io.ErrClosedPipe })
		if ran != nil || !errors.Is(sent, io.ErrClosedPipe) || time.Since(began) > 0 {
			t.Errorf("after %v, a job gave %v and a reply %v", time.Since(began), ran, sent)
		}
	})
}

func TestAPanicInASenderCostsOneReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		defer s.Close()
		s.Logger = slog.New(slog.DiscardHandler)
		synctest.Wait()
		err := s.Send(func() error { panic("a bug") })
		if !errors.Is(err, ErrPanicked) {
			t.Errorf("it gave %v", err)
		}
	})
}
