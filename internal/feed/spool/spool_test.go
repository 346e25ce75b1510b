package spool

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

const origin = 1_700_000_010_000

func open(t *testing.T, dir string) *Spool {
	t.Helper()
	s, err := Open(Config{Dir: dir, Limit: 1 << 30, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

// take gives each of some machines a reading in a slot, as if they were declared. It tells whether
// their numbering was broken.
func take(s *Spool, machines int, slot int64) (broken bool, err error) {
	err = s.Update(func(tx *Tx) {
		for i := range machines {
			source, _ := tx.Source(fmt.Sprint("n", i), "load", 30_000)
			if broken = source.Broken; broken {
				tx.Restart(source, origin+slot*30_000)
			}
			source.Start = origin
			_ = tx.Take(source, origin+slot*30_000, 1)
		}
	})
	return broken, err
}

func TestOneProcessAtATime(t *testing.T) {
	dir := t.TempDir()
	open(t, dir)
	if _, err := Open(Config{Dir: dir}); err == nil || !strings.Contains(err.Error(), "another process") {
		t.Errorf("got %v", err)
	}
}

func TestFailedWriteNeverPassesForAPause(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	for slot := range int64(2) {
		if broken, err := take(s, 1, slot); err != nil || broken != (slot == 0) {
			t.Fatalf("slot %d: broken is %v, error %v", slot, broken, err)
		}
	}
	s.log.Close()
	if _, err := take(s, 2, 2); err == nil || !s.sources[0].Broken || s.sources[0].Seq != 2 || len(s.sources) != 1 {
		t.Fatalf("after a failed write: %+v, error %v", s.sources[0], err)
	}
	s.Close()
	if broken, err := take(open(t, dir), 1, 3); err != nil || !broken {
		t.Errorf("after a restart: broken is %v, error %v", broken, err)
	}
}

func TestLiveReadingsGoAheadOfTheBacklog(t *testing.T) {
	s := open(t, t.TempDir())
	const slots = 3 * liveEntries / 1000
	for slot := range int64(slots) {
		if _, err := take(s, 1000, slot); err != nil {
			t.Fatal(err)
		}
	}
	live, err := queue{s}.Take(t.Context(), client.Live)
	if err != nil {
		t.Fatal(err)
	}
	backlog, err := queue{s}.Take(t.Context(), client.Backlog)
	if err != nil {
		t.Fatal(err)
	}
	newer, older := live.Runs[0], backlog.Runs[0]
	if older.Seq != 1 || newer.Seq != 1+int64(len(older.Values)) || live.Readings() > liveEntries || live.Readings()+backlog.Readings() != slots*1000 {
		t.Errorf("live has %d readings from number %d, and backlog %d from %d", live.Readings(), newer.Seq, backlog.Readings(), older.Seq)
	}
}

// A run is refused whole, so one bad reading must not take its neighbours with it.
func TestRefusedRunIsSentAgainOneByOne(t *testing.T) {
	s := open(t, t.TempDir())
	for slot := range int64(2) {
		if _, err := take(s, 1, slot); err != nil {
			t.Fatal(err)
		}
	}
	lane := client.Live
	for _, want := range []string{"0/1x2 ", "0/1x1 30000/1x1 ", "0/1x1 0/2x1 "} {
		bundle, err := queue{s}.Take(t.Context(), lane)
		var got string
		var result client.WriteResult
		for i, run := range bundle.Runs {
			got += fmt.Sprintf("%d/%dx%d ", run.Epoch-origin, run.Seq, len(run.Values))
			result.Refused = append(result.Refused, client.Refusal{Run: &i, Code: client.CodeConflict})
		}
		if err != nil || got != want || bundle.Done(result) != nil {
			t.Fatalf("got the runs %q, %v; want %q", got, err, want)
		}
		lane = client.Backlog
	}
	edits, bySource := s.lendInquiries()
	bySource[0].find([]client.SourceReadings{{}}) // the archive has neither them nor a hole
	s.settleInquiries(edits, bySource)
	if got := s.sources[0].retracted; !slices.Equal(got, []model.Span{{From: origin, To: origin + 60_000}}) {
		t.Errorf("%v is retracted", got)
	}
	if waiting, dropped := s.Status(); waiting != 0 || dropped != 2 || !s.sources[0].Broken {
		t.Errorf("%d bytes wait, %d readings were dropped, and the source is %+v", waiting, dropped, s.sources[0])
	}
}

func TestReadingsStayUntilSaved(t *testing.T) {
	s := open(t, t.TempDir())
	if _, err := take(s, 3, 0); err != nil {
		t.Fatal(err)
	}
	bundle, err := queue{s}.Take(t.Context(), client.Live)
	if err != nil {
		t.Fatal(err)
	}
	refused := []client.Refusal{{Run: new(1), Code: client.CodeForbidden}, {Run: new(2), Code: client.CodeExpired}}
	if err := bundle.Done(client.WriteResult{Refused: refused}); err != nil {
		t.Fatal(err)
	}
	again, err := queue{s}.Take(t.Context(), client.Backlog)
	if _, dropped := s.Status(); err != nil || len(again.Runs) != 1 || again.Runs[0].Machine != "n1" || dropped != 1 {
		t.Fatalf("got %+v, %v, with %d dropped; want only the forbidden reading", again.Runs, err, dropped)
	}
	if err := again.Done(client.WriteResult{}); err != nil {
		t.Fatal(err)
	}
	if waiting, _ := s.Status(); waiting != 0 {
		t.Errorf("%d bytes still wait", waiting)
	}
}

func TestNewEpochOfAnAgentYieldsForAPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, t.TempDir())
		s.cfg.OwnMachine = true
		began := time.Now()
		must(t, s.Update(func(tx *Tx) {
			source, _ := tx.Source("n1", "load", 30_000)
			tx.Restart(source, began.UnixMilli())
			source.Start, source.stranger = source.Epoch, false
			must(t, tx.Take(source, began.UnixMilli(), 1))
		}))
		s.settleLoan(s.lend(client.Live), client.WriteResult{})
		if batch, err := (queue{s}).Take(t.Context(), client.Backlog); err != nil || time.Since(began) != 30*time.Second {
			t.Errorf("got %+v, %v after %v", batch.Runs, err, time.Since(began))
		}
	})
}

// An archive whose clock has jumped ahead calls everything expired.
func TestFreshReadingIsNeverDroppedAsExpired(t *testing.T) {
	s := open(t, t.TempDir())
	_, err := take(s, 1, (time.Now().UnixMilli()-origin)/30_000)
	must(t, err)
	s.settleLoan(s.lend(client.Live), client.WriteResult{Refused: []client.Refusal{{Run: new(0), Code: client.CodeExpired}}})
	if got := drain(t, s); len(got) != 1 {
		t.Errorf("got %q", got)
	}
}

func TestUnknownSourceIsDeclaredAgain(t *testing.T) {
	s := open(t, t.TempDir())
	_, err := take(s, 2, 0)
	must(t, err)
	s.settleLoan(s.lend(client.Live), client.WriteResult{Refused: []client.Refusal{{Run: new(1), Code: client.CodeUnknownSource}}})
	if due, _ := s.chores(); len(due.undeclared) != 1 || due.undeclared[0].Machine != "n1" || len(drain(t, s)) != 1 {
		t.Errorf("got %+v, want to declare n1 and send its reading", due)
	}
}

func TestSlotsThatACoarserPeriodJoinsAreFound(t *testing.T) {
	s := open(t, t.TempDir())
	for _, slot := range []int64{1, 2, 3, 4, 5, 7, 8} {
		_, err := take(s, 1, slot)
		must(t, err)
	}
	known := map[string][]client.Machine{"n0": {{Streams: map[string]client.Stream{"load": {Period: client.Minute}}}}}
	shared, err := (&declarer{Spool: s, copies: []Source{*s.sources[0]}, known: known}).sharedSlots()
	const first = origin + 30_000
	if want := []span{{first, first + 120_000}, {first + 180_000, first + 240_000}}; err != nil || !slices.Equal(shared[0], want) {
		t.Errorf("got %v, %v; want %v", shared, err, want)
	}
}

// BenchmarkUpdate is a relay's request of 500 samples, among 25,000 sources, while the link is down.
func BenchmarkUpdate(b *testing.B) {
	s, err := Open(Config{Dir: b.TempDir(), Limit: 1 << 30, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		b.Fatal(err)
	}
	defer s.Close()
	for i := int64(0); b.Loop(); i++ {
		t := origin + i/50*30_000
		err := s.Update(func(tx *Tx) {
			for j := range int64(500) {
				source, _ := tx.Source(fmt.Sprint("n", i%50+50*j), "load", 30_000)
				if source.Broken {
					tx.Restart(source, t)
				}
				_ = tx.Take(source, t, 1)
			}
		})
		if err != nil {
			b.Fatal(err)
		}
	}
}
