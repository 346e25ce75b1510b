package spool

import (
	"bytes"
	"math"
	"reflect"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

var (
	// sampleSource has every stored field set.
	sampleSource = &Source{
		Counter: client.Counter{Machine: "n1@ayr", Metric: "load", Period: 30_000, Epoch: 60_000, Seq: 7, Next: 900_000},
		Broken:  true, Memo: []byte{1, 2}, Interval: 45_000, Hold: 60_000, id: 3, local: "n1", site: "ayr", first: 30_000,
		claims: []anchor{{60_000, 3, 300_000}}, shifts: []anchor{{60_000, 1, 90_000}},
		voids: []void{{5, span{120_000, 150_000}}}, ahead: span{930_000, 960_000}, disputed: 600_000, successor: 4,
		double: true, applied: flags{"troon", 1 << 63, 10_000, 15_000, -1.5, math.Inf(1), "", 0}, term: 3, recalled: recalled{since: 119_000},
		periodFrom: 120_000, misnumbered: span{120_000, 180_000}, startIsGuess: true,
		unheld: true, spare: spare{"n1@ayr-x7k2qd", true, span{600_000, 630_000}},
		Pace: 20_000, retracted: []model.Span{{From: 60_000, To: 90_000}},
	}
	sampleEntries = []entry{
		{epoch: 60_000, seq: 7, time: 870_004, value: 0.1},
		{source: 2, epoch: 30_000, seq: 1, time: 30_000, value: -math.MaxFloat64, attempt: inOwnEpoch, ownEpoch: 30_000},
	}
)

func TestRecordsComeBackAndTakeNothingMore(t *testing.T) {
	source, bundle := encodeSource(sampleSource), encodeBundle(sampleEntries)
	if got, err := decodeSource(3, source); err != nil || !reflect.DeepEqual(got, sampleSource) {
		t.Errorf("got %+v, %v", got, err)
	}
	if got, err := decodeBundle(bundle); err != nil || !reflect.DeepEqual(got, sampleEntries) {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := decodeSource(3, append(source, 1)); err == nil {
		t.Error("a source with an unknown field passed")
	}
	if _, err := decodeBundle(append(bundle, 1)); err == nil {
		t.Error("a batch with an unknown field passed")
	}
}

func FuzzRecords(f *testing.F) {
	f.Add(encodeSource(sampleSource))
	f.Add(encodeBundle(sampleEntries))
	f.Fuzz(func(t *testing.T, value []byte) {
		if source, err := decodeSource(0, value); err == nil {
			again, err := decodeSource(0, encodeSource(source))
			if err != nil || !bytes.Equal(encodeSource(again), encodeSource(source)) {
				t.Errorf("%+v came back as %+v, %v", source, again, err)
			}
		}
		if entries, err := decodeBundle(value); err == nil {
			again, err := decodeBundle(encodeBundle(entries))
			if err != nil || !bytes.Equal(encodeBundle(again), encodeBundle(entries)) {
				t.Errorf("%+v came back as %+v, %v", entries, again, err)
			}
		}
	})
}
