package spool

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

func taken(t *testing.T, s *Spool, lane client.Lane) client.Batch {
	t.Helper()
	batch, err := queue{s}.Take(t.Context(), lane)
	if err != nil {
		t.Fatal(err)
	}
	return batch
}

func TestTheLiveLaneTakesOnlyWhatANodeTakesAsLive(t *testing.T) {
	const slots = wire.FewReadings + 1
	for _, oneBundle := range []bool{false, true} {
		s, began := open(t, t.TempDir()), time.Now()
		first := (began.UnixMilli()-origin)/30_000 - slots + 1
		for slot := first; slot < first+slots; slot++ {
			if _, err := take(s, 1, slot); err != nil {
				t.Fatal(err)
			}
			if oneBundle {
				if err := s.Update(func(tx *Tx) {
					source, _ := tx.Source("n0", "load", 30_000)
					for slot++; slot < first+slots; slot++ {
						_ = tx.Take(source, origin+slot*30_000, 1)
					}
				}); err != nil {
					t.Fatal(err)
				}
			}
		}
		live := taken(t, s, client.Live)
		oldest := live.Runs[0] // midnight cuts a run in two
		if oldest.Times[0] < began.Add(-2*time.Minute).UnixMilli() || oldest.Seq+int64(live.Readings())-1 != slots {
			t.Fatalf("the live lane took %+v", live.Runs)
		}
		if err := live.Done(client.WriteResult{}); err != nil {
			t.Fatal(err)
		}
		if backlog := taken(t, s, client.Backlog); backlog.Runs[0].Seq != 1 || backlog.Readings()+live.Readings() != slots {
			t.Errorf("the backlog lane took %+v", backlog.Runs)
		}
	}
}

func TestALiveBatchThatIsReturnedGoesAsBacklogUnlessItIsSmall(t *testing.T) {
	for _, sources := range []int{3, wire.FewReadings} {
		s := open(t, t.TempDir())
		if _, err := take(s, sources, 0); err != nil {
			t.Fatal(err)
		}
		old := taken(t, s, client.Live)
		if old.Return() {
			t.Fatal("it was taken back, although nothing waits for the live lane")
		}
		if _, err := take(s, sources, 10); err != nil || !old.Return() {
			t.Fatalf("it was not taken back: %v", err)
		}
		runs := taken(t, s, client.Live).Runs
		if small := sources == 3; small != (len(runs) == 2*sources) {
			t.Fatalf("of %d sources, live has %d runs", sources, len(runs))
		} else if !small {
			runs = append(runs, taken(t, s, client.Backlog).Runs...)
		}
		for i := range 2 * sources {
			if run := runs[i]; len(run.Values) != 1 || (run.Times[0] > old.Runs[0].Times[0]) != (i < sources) {
				t.Fatalf("of %d sources, run %d is %+v", sources, i, run)
			}
		}
	}
}
