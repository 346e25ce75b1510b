package spool

import (
	"bytes"
	"math"
	"reflect"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
)

var (
	sampleSource = &Source{
		Counter: client.Counter{Machine: "n1", Metric: "load", Period: 30_000, Epoch: 60_000, Seq: 7, Next: 900_000},
		Broken:  true, Memo: []byte{1, 2}, first: 30_000, claims: []anchor{{60_000, 3, 300_000}}, shifts: []anchor{{60_000, 1, 90_000}},
	}
	sampleEntries = []entry{{0, 60_000, 7, 870_004, 0.1, inRun, 0}, {2, 30_000, 1, 30_000, -math.MaxFloat64, inOwnEpoch, 30_000}}
)

func TestRecordsComeBackOrAreFoundDamaged(t *testing.T) {
	source, batch := encodeSource(sampleSource), encodeBatch(sampleEntries)
	if got, err := decodeSource(source); err != nil || !reflect.DeepEqual(got, sampleSource) {
		t.Errorf("got %+v, %v", got, err)
	}
	if got, err := decodeBatch(batch, 3); err != nil || !reflect.DeepEqual(got, sampleEntries) {
		t.Errorf("got %+v, %v", got, err)
	}
	for i := range batch {
		damaged := bytes.Clone(batch)
		damaged[i] ^= 4
		if _, err := decodeBatch(damaged, 3); err == nil {
			t.Errorf("a flipped bit in byte %d passed", i)
		}
	}
}

func FuzzRecords(f *testing.F) {
	for _, record := range [][]byte{encodeSource(sampleSource), encodeBatch(sampleEntries)} {
		f.Add(record[:len(record)-4])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		record := seal(bytes.Clone(body))
		if source, err := decodeSource(record); err == nil {
			if again, err := decodeSource(encodeSource(source)); err != nil || !bytes.Equal(encodeSource(again), encodeSource(source)) {
				t.Errorf("%+v came back as %+v, %v", source, again, err)
			}
		}
		if entries, err := decodeBatch(record, 3); err == nil {
			if again, err := decodeBatch(encodeBatch(entries), 3); err != nil || !bytes.Equal(encodeBatch(again), encodeBatch(entries)) {
				t.Errorf("%+v came back as %+v, %v", entries, again, err)
			}
		}
	})
}
