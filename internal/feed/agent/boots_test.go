package agent

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
)

func TestBootsAreCountedInTheSystemsRecord(t *testing.T) {
	const size, timeAt, shutdown = 384, 340, 1
	var records []byte
	for _, r := range [][2]uint32{{bootRecord, 100}, {shutdown, 200}, {bootRecord, 300}, {7, 350}, {bootRecord, 400}} {
		record := make([]byte, size)
		binary.NativeEndian.PutUint16(record, uint16(r[0]))
		binary.NativeEndian.PutUint32(record[timeAt:], r[1])
		records = append(records, record...)
	}
	name := filepath.Join(t.TempDir(), "wtmp")
	if err := os.WriteFile(name, append(records, 2, 0), 0o600); err != nil {
		t.Fatal(err)
	}
	for since, want := range map[int64]int{50_000: 0, 200_000: 2, 360_000: 1, 500_000: 0} {
		if got := countBoots(since, name, name+".1"); got != want {
			t.Errorf("%d boots since %d, want %d", got, since, want)
		}
	}
}
