package spool

import (
	"fmt"
	"reflect"
	"testing"

	bolt "go.etcd.io/bbolt"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
)

func TestGoldenRecords(t *testing.T) {
	source := goldentest.Compare(t, "source", formatVersion, encodeSource(sampleSource))
	if got, err := decodeSource(source); err != nil || !reflect.DeepEqual(got, sampleSource) {
		t.Errorf("the source reads as %+v, %v", got, err)
	}
	batch := goldentest.Compare(t, "batch", formatVersion, encodeBatch(sampleEntries))
	if got, err := decodeBatch(batch, 3); err != nil || !reflect.DeepEqual(got, sampleEntries) {
		t.Errorf("the batch reads as %+v, %v", got, err)
	}
}

// TestGoldenDatabase covers the names of the file and its buckets, and their keys.
func TestGoldenDatabase(t *testing.T) {
	s := open(t, t.TempDir())
	for slot := range int64(2) {
		if _, err := take(s, 2, slot); err != nil {
			t.Fatal(err)
		}
	}
	listing := fmt.Appendln(nil, fileName)
	err := s.db.View(func(tx *bolt.Tx) error {
		return tx.ForEach(func(name []byte, bucket *bolt.Bucket) error {
			return bucket.ForEach(func(key, value []byte) error {
				if string(key) == stampName {
					value = nil // it is another in every folder
				}
				listing = fmt.Appendf(listing, "%s %q %x\n", name, key, value)
				return nil
			})
		})
	})
	if err != nil {
		t.Fatal(err)
	}
	goldentest.Compare(t, "database", formatVersion, listing)
}
