package spool

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
	"github.com/lacuna-archive/lacuna/model"
)

func TestAnInquiryIsNeverHandedOverAsAReading(t *testing.T) {
	s := open(t, t.TempDir())
	_, err := take(s, 1, 0)
	must(t, err)
	source := s.sources[0]
	s.sources[0].disputed = origin
	must(t, s.add(nil, []entry{source.inquiryAbout(origin - 30_000), source.inquiryAbout(origin + 5)}))
	s.giveWay(source)
	if got := drain(t, s); len(got) != 1 || !strings.HasSuffix(got[0], "=1") {
		t.Errorf("got %q, want the one reading", got)
	}
	source.Start = origin - 30_000
	if _, bySource := s.lendInquiries(); len(bySource) != 2 {
		t.Errorf("%d sources are asked about, want the old name and the new", len(bySource))
	}
}

func TestNothingIsSentOfTimeThatIsBeingRetracted(t *testing.T) {
	s := open(t, t.TempDir())
	for slot := range int64(3) {
		_, err := take(s, 1, slot)
		must(t, err)
	}
	s.retract(s.sources[0], model.Span{From: origin + 30_000, To: origin + 30_001})
	if got := drain(t, s); !slices.Equal(got, []string{"n0 0/1=1"}) {
		t.Errorf("before the retraction is accepted, got %q", got)
	}
	s.sources[0].retracted = nil
	if got := drain(t, s); len(got) != 2 {
		t.Errorf("afterwards, got %q", got)
	}
}

func TestAPanicLeavesNothingOfItsUpdate(t *testing.T) {
	s := open(t, t.TempDir())
	_, err := take(s, 1, 0)
	must(t, err)
	defer func() {
		if source := s.sources[0]; recover() == nil || source.Seq != 1 || source.Memo != nil || !source.Broken {
			t.Errorf("got %+v", source)
		}
	}()
	_ = s.Update(func(tx *Tx) {
		source, _ := tx.Source("n0", "load", 30_000)
		source.Memo = []byte("taken")
		must(t, tx.Take(source, origin+30_000, 1))
		panic("a later source")
	})
}

func TestAnImageDoesNotSendItsOriginalsReadings(t *testing.T) {
	dir, image := t.TempDir(), t.TempDir()
	s := open(t, dir)
	_, err := take(s, 1, 0)
	must(t, err)
	s.sources[0].term = 1
	must(t, s.commit([]*Source{s.sources[0]}, nil))
	must(t, os.CopyFS(image, os.DirFS(dir)))
	cfg := s.cfg
	cfg.Dir, cfg.Site = image, "troon"
	clone, err := Open(cfg)
	must(t, err)
	defer clone.Close()
	_, err = take(clone, 1, 5)
	must(t, err)
	if got := drain(t, clone); !slices.Equal(got, []string{"n0 150000/1=1"}) {
		t.Errorf("got %q", got)
	}
}

// A folder in the place of the stamp stands for a disk with no room for a new one.
func TestASpoolThatCannotBeWrittenStillSends(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	_, err := take(s, 1, 0)
	must(t, err)
	must(t, s.Close())
	must(t, os.Remove(filepath.Join(dir, stampName)))
	must(t, os.MkdirAll(filepath.Join(dir, stampName, "in the way"), 0o700))
	s = open(t, dir)
	if got := drain(t, s); len(got) != 1 || !s.sources[0].Broken {
		t.Errorf("got %q from %+v", got, s.sources[0])
	}
}

// A folder in the place of a log's file stands for a disk with no room for the conversion.
func TestAFailedConversionLeavesTheDatabaseInPlace(t *testing.T) {
	dir := t.TempDir()
	head := filepath.Join(dir, recordlog.HeadName)
	writeFormat1(t, head, goldenFormat1(t))
	before, err := os.ReadFile(head)
	must(t, err)
	must(t, os.MkdirAll(filepath.Join(dir, "spool-1.db", "in the way"), 0o700))
	if _, err := Open(Config{Dir: dir}); err == nil {
		t.Fatal("the conversion did not fail")
	}
	if after, err := os.ReadFile(head); err != nil || !bytes.Equal(before, after) {
		t.Errorf("the earlier program would not find its spool: %v", err)
	}
}

func TestASecondDatabaseBesideAFailedConversionIsKeptToo(t *testing.T) {
	dir := t.TempDir()
	writeFormat1(t, filepath.Join(dir, setAsideName), goldenFormat1(t))
	writeFormat1(t, filepath.Join(dir, recordlog.HeadName), goldenFormat1(t))
	must(t, open(t, dir).Close())
	s := open(t, dir)
	readings := 0
	for _, source := range s.sources {
		readings += source.waiting
	}
	if len(s.sources) != 4 || len(s.byName) != 2 || readings != 8 || s.sources[3].waiting != 2 {
		t.Errorf("%d sources with %d names have %d readings", len(s.sources), len(s.byName), readings)
	}
}

func TestAPageThatPointsAtItselfIsDamage(t *testing.T) {
	dir := t.TempDir()
	head, values := filepath.Join(dir, recordlog.HeadName), goldenFormat1(t)
	batch := values[slices.IndexFunc(values, func(v stored) bool { return v.bucket == "batches" })]
	for i := range uint64(500) {
		values = append(values, stored{"batches", id(100 + i), batch.value})
	}
	writeFormat1(t, head, values)
	data, err := os.ReadFile(head)
	must(t, err)
	for at := 0; at < len(data); at += os.Getpagesize() {
		if page := data[at:]; binary.LittleEndian.Uint16(page[8:]) == 1 { // a branch, whose first child becomes itself
			copy(page[24:32], page[:8])
		}
	}
	must(t, os.WriteFile(head, data, 0o600))
	if s := open(t, dir); len(s.bundles) < 400 || len(s.bundles) > 500 || !s.sources[0].Broken {
		t.Errorf("%d bundles were kept, of the source %+v", len(s.bundles), s.sources[0])
	}
}

func TestAnAdmittedDoubleIsAMachineLikeAnyOther(t *testing.T) {
	s := open(t, t.TempDir())
	_, err := take(s, 1, 0)
	must(t, err)
	source := s.sources[0]
	source.Machine, source.double = "n0@ayr-x7k2qd", true
	stream := client.Stream{Period: 30_000, Start: new(int64(origin + 60_000)), History: new(int64(origin))}
	known := map[string][]client.Machine{source.Machine: {{Term: 1, Streams: map[string]client.Stream{"load": stream}}}}
	d := &declarer{Spool: s, known: known, tried: map[string]bool{}}
	d.adopt(source)
	known[source.Machine][0].End = new(int64(origin))
	d.copies = []Source{*source}
	if asks, err := d.planTerms(d.needsTerm); err != nil || len(asks) != 1 || asks[0].returned != origin {
		t.Errorf("after its retirement, the asks are %v, %v", asks, err)
	}
}

func TestALostMachinesReadingsWaitOnlyFromItsTerm(t *testing.T) {
	start, since := int64(origin), int64(origin+model.Day)
	machines := startingNow([]client.Machine{{Term: 2, Since: &since, Streams: map[string]client.Stream{"load": {Start: &start}}}})
	if waiting := *machines[0].Streams["load"].Waiting; waiting != since {
		t.Errorf("they wait from %d, and the term began at %d", waiting, since)
	}
}

func TestAnEpochFromAnEarlierTermIsNotAnnouncedAsWaiting(t *testing.T) {
	s := open(t, t.TempDir())
	_, err := take(s, 1, 0)
	must(t, err)
	source := s.sources[0]
	source.term, source.Start = 2, origin+300_000
	if s.noteEarly(source, entry{epoch: origin, seq: 9, time: origin + 240_000}); source.early != origin+240_000 {
		t.Errorf("readings wait from %d ms after the first start", source.early-origin)
	}
}

func TestAnInvalidReadingIsDroppedOnlyAfterItsStreamsEnd(t *testing.T) {
	s := open(t, t.TempDir())
	_, err := take(s, 1, 0)
	must(t, err)
	s.sources[0].checked = model.Forever
	s.settleLoan(s.lend(client.Live), client.WriteResult{Refused: []client.Refusal{{Run: new(0), Code: client.CodeForbidden}}})
	for _, want := range []int64{0, 1} {
		for i := 0; i < 6 && s.dropped == 0; i++ {
			s.resweep()
			s.settleLoan(s.lend(client.Backlog), client.WriteResult{Refused: []client.Refusal{{Run: new(0), Code: client.CodeInvalid}}})
		}
		if s.dropped != want {
			t.Fatalf("%d were dropped, with %v unwanted", s.dropped, s.sources[0].unwanted)
		}
		s.sources[0].unwanted = []span{{origin, model.Forever}}
	}
}

func TestANewNameHasRoomForEachReadingAndThenTakesTheWantedPeriod(t *testing.T) {
	s := open(t, t.TempDir())
	_, err := take(s, 1, 2)
	must(t, err)
	old := s.sources[0]
	old.holds = []termHold{{period: 20_000}, {seam: origin + 30_000, period: 30_000}}
	old.periodFrom, old.disputed, old.spare = origin+30_000, origin, spare{name: "spare", double: true}
	s.giveWay(old)
	if next := s.sources[old.successor]; next.Period != 10_000 || next.applied.period != 10_000 || next.Machine == "spare" {
		t.Errorf("got %+v", next)
	}
}
