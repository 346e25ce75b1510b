package agent

import (
	"bufio"
	"encoding/binary"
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
	reachesBack := false
	for _, name := range files {
		file, err := os.Open(name)
		if err != nil { // not every system keeps them
			continue
		}
		records := bufio.NewReader(file)
		for r := (login{}); binary.Read(records, binary.NativeEndian, &r) == nil; {
			if int64(r.Seconds)*1000 <= since {
				reachesBack = true
			} else if r.Kind == bootRecord {
				n++
			}
		}
		_ = file.Close() // it was only read
	}
	if !reachesBack {
		return 0
	}
	return n
}
