package spool

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	bolt "go.etcd.io/bbolt"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
	"github.com/lacuna-archive/lacuna/model"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func golden(t *testing.T, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join("testdata", name+".golden"))
	must(t, err)
	return data
}

func TestGoldenRecords(t *testing.T) {
	source := goldentest.Compare(t, "source", "2", encodeSource(sampleSource))
	if got, err := decodeSource(3, source); err != nil || !reflect.DeepEqual(got, sampleSource) {
		t.Errorf("the source reads as %+v, %v", got, err)
	}
	labelled := *sampleSource
	labelled.Labels = map[string]string{"gpu": "a100", "rack": "7"}
	labelled.TwinUntil, labelled.told = 450_000, []model.Span{{From: 30_000, To: 60_000}}
	labelled.lost = []model.Span{{From: 480_000, To: 510_000}}
	labelled.applied.own = string(appendLabels(nil, map[string]string{"gpu": "l4"}))
	source = goldentest.Compare(t, "labelled-source", "2", encodeSource(&labelled))
	if got, err := decodeSource(3, source); err != nil || !reflect.DeepEqual(got, &labelled) {
		t.Errorf("the labelled source reads as %+v, %v", got, err)
	}
	bundle := goldentest.Compare(t, "batch", "2", encodeBundle(sampleEntries))
	if got, err := decodeBundle(bundle); err != nil || !reflect.DeepEqual(got, sampleEntries) {
		t.Errorf("the batch reads as %+v, %v", got, err)
	}
	held := slices.Concat(sampleEntries, sampleEntries)
	held[1].hold, held[2].hold, held[3].hold = 45_000, 45_000, 1000
	bundle = goldentest.Compare(t, "batch", "3", encodeBundle(held))
	if got, err := decodeBundle(bundle); err != nil || !reflect.DeepEqual(got, held) {
		t.Errorf("the batch with holds reads as %+v, %v", got, err)
	}
	labelled.recalled.labels = 1 << 63
	source = goldentest.Compare(t, "listed-source", "3", encodeSource(&labelled))
	if got, err := decodeSource(3, source); err != nil || !reflect.DeepEqual(got, &labelled) {
		t.Errorf("the source of a later term reads as %+v, %v", got, err)
	}
	labelled.recalled.born = 30_000
	source = goldentest.Compare(t, "born-source", "3", encodeSource(&labelled))
	if got, err := decodeSource(3, source); err != nil || !reflect.DeepEqual(got, &labelled) {
		t.Errorf("the source with its machine's start reads as %+v, %v", got, err)
	}
	labelled.premature = premature{spans: []model.Span{{From: 840_000, To: 960_000}}, arrived: 780_000, lead: 35_000}
	source = goldentest.Compare(t, "premature-source", "3", encodeSource(&labelled))
	if got, err := decodeSource(3, source); err != nil || !reflect.DeepEqual(got, &labelled) {
		t.Errorf("the source with samples from ahead reads as %+v, %v", got, err)
	}
	booted := labelled
	booted.premature.boot, booted.premature.bootedAt = "boot", 60_000
	source = goldentest.Compare(t, "premature-source", "5", encodeSource(&booted))
	if got, err := decodeSource(3, source); err != nil || !reflect.DeepEqual(got, &booted) {
		t.Errorf("the source that knows how its clock was set reads as %+v, %v", got, err)
	}
	labelled.recalled, labelled.stranger, labelled.left, labelled.arrived = recalled{}, true, 900_000, 930_000
	labelled.summed = &client.Summed{Labels: []string{"cpu"}, Mixed: []string{"job"}}
	source = goldentest.Compare(t, "source", "4", encodeSource(&labelled))
	if got, err := decodeSource(3, source); err != nil || !reflect.DeepEqual(got, &labelled) {
		t.Errorf("the source of a stranger reads as %+v, %v", got, err)
	}
	asked := []entry{sampleSource.inquiryAbout(870_004)}
	bundle = goldentest.Compare(t, "inquiry", "2", encodeBundle(asked))
	if got, err := decodeBundle(bundle); err != nil || !reflect.DeepEqual(got, asked) {
		t.Errorf("the inquiry reads as %+v, %v", got, err)
	}
}

func TestGoldenStateAndKeptFacts(t *testing.T) {
	machine := client.Machine{
		Name: "n1@ayr-x7k2qd", Site: "ayr", Start: new(int64(30_000)), Labels: map[string]string{StandsForLabel: "n1"},
		Streams: map[string]client.Stream{"load": {Period: 30_000, Hold: 60_000, Min: new(client.Float(0))}},
	}
	want := state{Archive: "archive", Receipt: "a.7.proof", Hardware: "hardware", StandIns: []standIn{{machine, "n1", true, 60_000, 2, false, 0}}, FedUntil: 90_000}
	var got state
	if err := got.decode(goldentest.Compare(t, "state", "4", want.encode())); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the state reads as %+v, %v", got, err)
	}
	goldentest.Compare(t, "listing", "4", encodeListing([]client.Machine{machine}))
	filed := livesOf([]client.Machine{machine}, "load")[0].checksum("load")
	saved := acknowledged{sent: 900_000, facts: []keptFact{{sampleEntries[0], filed, 60_000}}}
	if got, err := decodeAcknowledged(goldentest.Compare(t, "kept", "4", saved.encode())); err != nil || !reflect.DeepEqual(got, saved) {
		t.Errorf("the kept facts read as %+v, %v", got, err)
	}
}

// TestGoldenKeys covers the kinds and ids under which values are kept.
func TestGoldenKeys(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	_, err := take(s, 1, 0)
	must(t, errors.Join(err, s.Close()))
	var listing []byte
	log, _, err := recordlog.Open(dir, func(c recordlog.Change) {
		if c.Key == stampKey {
			c.Value = nil // it is another in every folder
		}
		listing = fmt.Appendf(listing, "%d %d %x\n", c.Kind, c.ID, c.Value)
	})
	must(t, err)
	must(t, log.Close())
	goldentest.Compare(t, "database", "3", listing)
}

// stored is a value in a database of format 1.
type stored struct {
	bucket     string
	key, value []byte
}

func id(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

func writeFormat1(t *testing.T, path string, values []stored) {
	t.Helper()
	db, err := bolt.Open(path, 0o600, nil)
	must(t, err)
	must(t, errors.Join(db.Update(func(tx *bolt.Tx) error {
		for _, name := range []string{"meta", "sources", "batches"} {
			_, err = tx.CreateBucket([]byte(name))
			must(t, err)
		}
		for _, v := range values {
			must(t, tx.Bucket([]byte(v.bucket)).Put(v.key, v.value))
		}
		return nil
	}), db.Close()))
}

// goldenFormat1 returns what format 1 held after two readings of two machines.
func goldenFormat1(t *testing.T) (values []stored) {
	t.Helper()
	for _, line := range strings.Split(string(golden(t, "database-1")), "\n")[1:] {
		var v stored
		if _, err := fmt.Sscanf(line, "%s %q %x", &v.bucket, &v.key, &v.value); err == nil {
			values = append(values, v)
		}
	}
	return values
}

func TestFormat1OpensWhole(t *testing.T) {
	// The second name is that of a conversion that was interrupted.
	for _, name := range []string{recordlog.HeadName, setAsideName} {
		dir := t.TempDir()
		stamp, err := (&Spool{cfg: Config{Dir: dir}}).renewStamp()
		must(t, err)
		writeFormat1(t, filepath.Join(dir, name), append(goldenFormat1(t), stored{"meta", []byte(stampName), stamp}))
		must(t, open(t, dir).Close())
		s := open(t, dir)
		if broken, err := take(s, 2, 2); broken || err != nil {
			t.Errorf("%s: broken is %v, error %v", name, broken, err)
		}
		const want = "n0 0/1=1 n0 0/2=1 n0 0/3=1 n1 0/1=1 n1 0/2=1 n1 0/3=1"
		if got := strings.Join(drain(t, s), " "); got != want {
			t.Errorf("%s: got %s, want %s", name, got, want)
		}
	}
}

func TestFormat1KeepsEveryFieldButItsUnprovedPauses(t *testing.T) {
	dir, source := t.TempDir(), golden(t, "source-1")
	writeFormat1(t, filepath.Join(dir, recordlog.HeadName), []stored{
		{"sources", id(0), source}, {"sources", id(1), source}, {"sources", id(2), source}, {"batches", id(9), golden(t, "batch-1")},
	})
	s := open(t, dir)
	want := &Source{
		Counter: client.Counter{Machine: "n1", Metric: "load", Period: 30_000, Epoch: 60_000, Seq: 7, Next: 900_000},
		Broken:  true, Memo: []byte{1, 2}, local: "n1", first: 30_000, waiting: 1, unheld: true,
		shifts: []anchor{{60_000, 1, 90_000}, {60_000, 3, 300_000}},
	}
	if got := s.sources[0]; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if stream := (&declarer{Spool: s}).newStream(s.sources[0]); stream.Hold != 0 {
		t.Errorf("a past with pauses of format 1 would be declared with the hold %v", stream.Hold)
	}
	if got, err := s.read(s.bundles[0]); err != nil || !reflect.DeepEqual(got.entries, sampleEntries) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestFormat1InUseIsLeftAlone(t *testing.T) {
	dir := t.TempDir()
	db, err := bolt.Open(filepath.Join(dir, recordlog.HeadName), 0o600, nil)
	must(t, err)
	defer db.Close()
	if _, err := Open(Config{Dir: dir}); !errors.Is(err, errInUse) {
		t.Errorf("got %v", err)
	}
}
