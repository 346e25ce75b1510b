package spool

import (
	"crypto/sha3"
	"fmt"
	"log/slog"
	"reflect"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

var sampleTarget = NewTarget(map[string]string{"job": "slurm"}, []client.Rule{{Metric: "jobs", Min: new(0.0)}})

func jobsFrom(t *testing.T, first, n int) scrape.Scrape {
	var samples []scrape.Sample
	for id := range n {
		series, err := scrape.NewSeries("jobs", scrape.Label{Name: "id", Value: fmt.Sprint((first + id) * 7919)})
		must(t, err)
		samples = append(samples, scrape.Sample{Series: series, Value: 1.5})
	}
	taken, err := scrape.New(samples...)
	must(t, err)
	return taken
}

func openForScrapes(t *testing.T, dir string) *Spool {
	s, err := Open(Config{Dir: dir, Limit: 64 << 10, Site: "ayr", Log: slog.New(slog.NewTextHandler(t.Output(), nil))})
	must(t, err)
	t.Cleanup(func() { s.Close() })
	s.archiveTime, s.askedAt = time.Now().UnixMilli(), time.Now()
	return s
}

// putScrape adds one to a source that passes for declared.
func putScrape(t *testing.T, s *Spool, taken scrape.Scrape) {
	must(t, s.Update(func(tx *Tx) {
		source, _ := tx.Source("n1", "target/slurm", client.Second)
		tx.Define(source, sampleTarget)
		source.Start = 1000
		must(t, tx.TakeScrape(source, max(source.Next, 1000), taken))
	}))
}

func TestGoldenScrapes(t *testing.T) {
	target := *sampleSource
	target.target, target.applied.target = sampleTarget, 1<<63
	stored := goldentest.Compare(t, "target-source", "4", encodeSource(&target))
	if got, err := decodeSource(3, stored); err != nil || !reflect.DeepEqual(got, &target) {
		t.Errorf("the source reads as %+v, %v", got, err)
	}
	taken := jobsFrom(t, 0, 2)
	entries := []entry{sampleEntries[0], {source: 3, epoch: 1000, seq: 1, time: 1000, value: taken.Digest(), scrape: target.pack(sampleTarget, taken)}}
	got, err := decodeBundle(goldentest.Compare(t, "scrapes", "4", encodeBundle(entries)))
	must(t, err)
	s := openForScrapes(t, t.TempDir())
	must(t, s.log.Commit([]recordlog.Change{{Key: listKey(got[1].scrape.key), Value: goldentest.Compare(t, "list", "4", target.list.encode())}}))
	must(t, s.readList(new(Source), got[1].scrape))
	if !reflect.DeepEqual(got, entries) {
		t.Errorf("the bundle reads as %+v", got)
	}
}

func TestAListIsStoredOnce(t *testing.T) {
	dir, taken := t.TempDir(), jobsFrom(t, 0, 500)
	s := openForScrapes(t, dir)
	for range 10 {
		putScrape(t, s, taken)
	}
	before, _ := s.Status()
	must(t, s.Close())
	s = openForScrapes(t, dir)
	if after, _ := s.Status(); after != before || after > int64(len(taken.List))+10*(2*500+100) {
		t.Errorf("%d bytes wait, and %d did before the restart", after, before)
	}
	s.sources[0].Start = 1000
	if runs := s.lend(client.Backlog).write.Runs; len(runs) != 1 || len(runs[0].Scrapes) != 10 || !reflect.DeepEqual(runs[0].Scrapes[9], taken) {
		t.Errorf("got %d runs", len(runs))
	}
}

func TestListsLastAsLongAsTheirKeptScrapes(t *testing.T) {
	s := openForScrapes(t, t.TempDir())
	for i := range 100 {
		putScrape(t, s, jobsFrom(t, i, 500))
		s.archiveTime += time.Hour.Milliseconds()
		s.settleLoan(s.lend(client.Live), client.WriteResult{})
	}
	kept := 0
	must(t, s.kept.From(0)(func(value []byte) error {
		write, err := decodeAcknowledged(value)
		kept++
		must(t, s.readList(new(Source), write.facts[0].scrape))
		return err
	}))
	if size := s.kept.Size() + s.keptLists; kept < 10 || len(s.lists) > kept+1 || size > s.cfg.Limit || s.size != 0 {
		t.Errorf("%d scrapes are kept with %d lists, in %d bytes, and %d wait", kept, len(s.lists), size, s.size)
	}
}

func TestALostListCostsOnlyItsScrapes(t *testing.T) {
	dir := t.TempDir()
	s := openForScrapes(t, dir)
	putScrape(t, s, jobsFrom(t, 0, 1))
	lost := s.sources[0].list.key
	putScrape(t, s, jobsFrom(t, 1, 1))
	s.log.Abandon([]recordlog.Key{listKey(lost)})
	l := s.lend(client.Live)
	s.settleLoan(l, client.WriteResult{})
	if waiting, dropped := s.Status(); len(l.write.Runs) != 1 || l.write.Runs[0].Seq != 2 || waiting != 0 || dropped != 1 {
		t.Errorf("got %+v, with %d bytes waiting and %d dropped", l.write.Runs, waiting, dropped)
	}
}

func TestAFullSpoolCountsTheListsThatItFrees(t *testing.T) {
	s := openForScrapes(t, t.TempDir())
	for first := 0; s.dropped == 0; first++ {
		series, err := scrape.NewSeries("jobs", scrape.Label{Name: "id", Value: fmt.Sprintf("%x", sha3.SumSHAKE128(fmt.Append(nil, first), 500))})
		must(t, err)
		taken, err := scrape.New(scrape.Sample{Series: series, Value: 1})
		must(t, err)
		putScrape(t, s, taken)
	}
	if s.dropped > 2 {
		t.Errorf("%d scrapes are dropped to make room for one", s.dropped)
	}
}
