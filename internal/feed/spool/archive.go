package spool

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// An archive that is founded anew knows nothing of what the last one was told. Whatever the spool declared there could
// contradict the backup. So it declares nothing until the backup is restored, or an administrator has said that none will
// come. Meanwhile it tells the archive that it waits, so that no total of its site is complete without it.

// mostAwait is the longest pause between two questions whether to wait.
const mostAwait = 30 * time.Second

// awaiting is the state of such a wait.
type awaiting struct {
	since, next time.Time
	why         error
}

// askTime returns the archive's time, and learns its id and its horizon. It fails for as long as the spool must wait.
func (s *Spool) askTime(ctx context.Context, archive *client.Client) (int64, error) {
	s.mu.Lock()
	wait := s.awaiting
	s.mu.Unlock()
	if time.Now().Before(wait.next) {
		return 0, wait.why
	}
	var times wire.Times
	asked := time.Now()
	if err := archive.Call(s.exchangingClocks(ctx), http.MethodGet, "/v1/time", nil, nil, &times); err != nil {
		s.noteForbiddenSite(ctx, err)
		return 0, err
	}
	answered := time.Now()
	s.reportOffset(times, asked, answered)
	fed, err := s.formerArchive(ctx, archive, times)
	if fed != "" {
		err = s.await(ctx, archive, fed)
	}
	if err != nil {
		return 0, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answering, s.awaiting = times.Archive, awaiting{}
	s.archiveTime, s.askedAt = times.Now, answered
	s.correctClock(times, asked, answered)
	s.noteFeatures(times.Features)
	s.horizons, s.backdating = times.Horizons, int64(times.Backdating)
	// As in [final], what is not a day old by this machine's clock has not expired.
	if horizon := min(times.Horizon, model.Floor(s.now(), model.Day)-model.Day); horizon != s.horizon {
		s.horizon = horizon
		s.resweep()
	}
	return times.Now, nil
}

// await returns nil if the archive may take the place of the one that the spool has fed.
func (s *Spool) await(ctx context.Context, archive *client.Client, fed string) (why error) {
	for _, site := range s.sites() {
		waits, err := archive.Await(ctx, fed, site)
		if err == nil && !waits {
			return nil
		}
		why = errors.Join(why, err)
	}
	why = errors.Join(
		fmt.Errorf("the spool has fed another archive (%s): %s", fed, wire.Wait{Archive: fed}.Mend()), why)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.awaiting.since.IsZero() {
		s.awaiting.since = time.Now()
	}
	pause := min(time.Second+time.Since(s.awaiting.since)/8, mostAwait)
	s.awaiting.next, s.awaiting.why = time.Now().Add(pause-rand.N(pause/2)), why
	return why
}

// sites returns the spool's, and those to which its machines were moved.
func (s *Spool) sites() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	sites := map[string]bool{s.cfg.Site: true}
	for _, source := range s.byName {
		sites[source.site] = true
	}
	return slices.Sorted(maps.Keys(sites))
}

// enterArchive has the sources in use declared again if another archive answers. The review sees to the others.
func (s *Spool) enterArchive() {
	if s.archive == s.answering {
		return
	}
	if s.archive != "" {
		s.noteSetback()
	}
	s.archive = s.answering
	s.doubtDisplaced()
	clear(s.feeders)
	for _, source := range s.sources {
		source.contest, source.passes = contest{}, nil
		if source.Start != 0 {
			source.Start, s.unsettled[source] = 0, true
		}
	}
}

var errOtherArchive = errors.New("another archive answers now")

// tell makes a declaration, unless the archive is no longer the one for which it was meant. Only the goroutine that
// settles calls it.
func (s *Spool) tell(ctx context.Context, archive *client.Client, d client.Declaration) error {
	if err := s.confirmArchive(ctx, archive); err != nil {
		return err
	}
	_, err := archive.Declare(ctx, d)
	return err
}

// confirmArchive fails unless the archive that answers is the one in which the sources are declared.
func (s *Spool) confirmArchive(ctx context.Context, archive *client.Client) error {
	if _, err := s.askTime(ctx, archive); err != nil {
		return fmt.Errorf("nothing is declared: %s", err.Error()) // which is no refusal of this declaration
	}
	s.mu.Lock()
	same := s.archive == "" || s.archive == s.answering
	s.mu.Unlock()
	if !same {
		return errOtherArchive
	}
	return nil
}

// redeclareAll has the declaration of every source compared with the archive's again.
func (s *Spool) redeclareAll() {
	s.doubtDisplaced()
	clear(s.feeders)
	for _, source := range s.sources {
		if source.Start != 0 {
			s.redeclare(source)
		}
	}
}

// useReceipts gives a client the stored receipt, and has the spool store those that the client gets.
func (s *Spool) useReceipts(archive *client.Client) {
	s.mu.Lock()
	defer s.mu.Unlock()
	archive.HoldReceipt(s.state.Receipt)
	s.receipts = archive
}

// noteBreak follows a write that was sent at some time, and saved. If the nodes have all rebooted since the write before,
// they may have done so on old disks.
func (s *Spool) noteBreak(sent int64) {
	if s.receipts == nil {
		return
	}
	if broke := s.receipts.LastBreak(); broke > s.lastSent && broke != s.lastBreak {
		if s.lastBreak = broke; s.lastSent != 0 {
			s.reviewed, s.mayRefill = false, true
		}
		s.doubtArchive()
	}
	s.lastSent = sent
}

func (s *Spool) noteReceipt() {
	if s.receipts == nil {
		return
	}
	latest := s.receipts.Receipt()
	// The nodes may have gone on from old disks.
	if held := s.state.Receipt; held != "" && (latest.Series() != held.Series() || latest.Revision() < held.Revision()) {
		s.noteSetback()
		s.redeclareAll()
	}
	s.state.Receipt = latest
}
