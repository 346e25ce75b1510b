package agent

import (
	"bufio"
	"encoding/binary"
	"io"
	"os"
)

// A shutdown begins a pause only if the present boot is the next one. The machine may have run in
// between without the agent, as for a maintenance, and only the system's own record of boots shows that.

// login is a record of wtmp(5).
type login struct {
	Kind    int16
	_       [338]byte
	Seconds uint32
	_       [40]byte
}

const bootRecord = 2

// BootsSince implements [Host]. Log rotation keeps one earlier file.
func (Linux) BootsSince(t int64) int { return countBoots(t, "/var/log/wtmp", "/var/log/wtmp.1") }

func countBoots(since int64, files ...string) (n int) {
	for _, name := range files {
		if file, err := os.Open(name); err == nil { // not every system keeps them
			n += bootsIn(bufio.NewReader(file), since)
			_ = file.Close() // it was only read
		}
	}
	return n
}

func bootsIn(records io.Reader, since int64) (n int) {
	for r := (login{}); binary.Read(records, binary.NativeEndian, &r) == nil; {
		if r.Kind == bootRecord && int64(r.Seconds)*1000 > since {
			n++
		}
	}
	return n
}
