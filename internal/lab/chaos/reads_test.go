package chaos

import "fmt"

// failReads has the disks of one node, or of several as with shared storage, refuse to read their day files. It has random
// numbers of its own, so that leaving it out changes no other fault.
func (w *world) failReads() {
	hosts := w.members()
	w.readRandom.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	if hosts = hosts[:1+w.readRandom.IntN(len(hosts))]; w.readRandom.IntN(4) > 0 || !chosen("read") {
		return
	}
	w.note(fmt.Sprintf("fail the reads of %v", names(hosts)), hosts...)
	for _, h := range hosts {
		if l := h.life; l != nil {
			l.readsFail.Store(true)
			w.undo = append(w.undo, func() { l.readsFail.Store(false) })
		}
	}
}
