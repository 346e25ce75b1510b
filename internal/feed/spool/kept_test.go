package spool

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool/recordlog"
)

func TestKeptFactsLeaveTheirRoomToUnsavedOnes(t *testing.T) {
	s := open(t, t.TempDir())
	s.cfg.Limit, s.archiveTime, s.askedAt = 4096, origin+1000*30_000, time.Now()
	slot := int64(0)
	for ; slot < 200; slot++ {
		_, err := take(s, 1, slot)
		must(t, err)
		s.settleLoan(s.lend(client.Live), client.WriteResult{})
	}
	if kept := s.kept.Size(); kept > s.cfg.Limit || kept < s.cfg.Limit*3/4 {
		t.Errorf("%d bytes are kept", kept)
	}
	for ; s.size < s.cfg.Limit-100; slot++ {
		_, err := take(s, 1, slot)
		if must(t, err); s.size+s.kept.Size() > s.cfg.Limit || s.dropped > 0 {
			t.Fatalf("%d bytes wait, %d are kept, and %d readings are dropped", s.size, s.kept.Size(), s.dropped)
		}
	}
}

// The test runs itself again in a namespace, where it may mount a small disk.
func TestKeptFactsLeaveAFullDiskToUnsavedOnes(t *testing.T) {
	const small = "LACUNA_TEST_SMALL_DISK"
	dir := os.Getenv(small)
	if dir == "" {
		if err := exec.CommandContext(t.Context(), "unshare", "-rm", "true").Run(); err != nil {
			t.Skip("no mount namespaces:", err)
		}
		again := exec.CommandContext(t.Context(), "unshare", "-rm", os.Args[0], "-test.run", "^"+t.Name()+"$")
		again.Env = append(os.Environ(), small+"="+t.TempDir())
		if said, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
		return
	}
	must(t, syscall.Mount("none", dir, "tmpfs", 0, "size=8m"))
	s := open(t, dir)
	s.archiveTime, s.askedAt = origin+10_000*30_000, time.Now()
	const machines = 500
	slot, most := int64(0), int64(0)
	for ; s.kept.Size() >= most || s.kept.Size() < most*3/4; slot++ { // until the disk has been full, and nearly is again
		_, err := take(s, machines, slot)
		must(t, err)
		s.settleLoan(s.lend(client.Live), client.WriteResult{})
		most = max(most, s.kept.Size())
	}
	for ; s.size < most*3/4; slot++ {
		_, err := take(s, machines, slot)
		must(t, err)
	}
	if most < 4<<20 || s.dropped > 0 {
		t.Errorf("%d bytes were kept, and %d readings are dropped", most, s.dropped)
	}
}

func TestAFactFromAheadIsNotKept(t *testing.T) {
	s := open(t, t.TempDir())
	s.archiveTime, s.askedAt = origin-60_000, time.Now()
	_, err := take(s, 1, 0)
	must(t, err)
	if s.settleLoan(s.lend(client.Live), client.WriteResult{}); s.kept.Size() > 0 {
		t.Error("it is kept")
	}
}

func TestAFailedWriteCostsNoKeptFactAndIsForgottenOnceTheNextSucceeds(t *testing.T) {
	for _, recovers := range []bool{false, true} {
		dir := t.TempDir()
		s := open(t, dir)
		_, err := take(s, 1, 0)
		saved := &acknowledged{sent: time.Now().UnixMilli()}
		saved.add(s.sources[0], entry{epoch: origin, seq: 1, time: origin})
		s.keep(saved)
		if s.Update(func(tx *Tx) { tx.err = errMalformed }) == nil || err != nil {
			t.Fatal(err)
		}
		if recovers {
			_, err = take(s, 1, 1)
		}
		s.Close()
		if s = open(t, dir); err != nil || s.kept.Size() == 0 || !s.TrustsKept() || s.isCopy == recovers {
			t.Errorf("%d bytes are kept, trusted: %v, a copy: %v, error %v", s.kept.Size(), s.TrustsKept(), s.isCopy, err)
		}
	}
}

func TestAWriteThatWasCutShortLeavesNoDoubtOfTheKeptFacts(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	_, err := take(s, 1, 0)
	saved := &acknowledged{sent: time.Now().UnixMilli()}
	saved.add(s.sources[0], entry{epoch: origin, seq: 1, time: origin})
	s.keep(saved)
	_, second := take(s, 1, 1)
	s.Close()
	head := filepath.Join(dir, recordlog.HeadName)
	data, unread := os.ReadFile(head)
	if err := errors.Join(err, second, unread, os.Truncate(head, int64(len(bytes.TrimRight(data, "\x00"))-3))); err != nil {
		t.Fatal(err)
	}
	if s = open(t, dir); !s.MayLackWrites() || s.kept.Size() == 0 || !s.TrustsKept() {
		t.Errorf("%d bytes are kept, trusted: %v", s.kept.Size(), s.TrustsKept())
	}
}
