package raftgroup

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/hashicorp/raft"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
)

func TestTheLogKeepsItsFormat(t *testing.T) {
	c := logChange{deleteFirst: 2, deleteLast: 3, values: map[string][]byte{string(termKey): {0, 0, 0, 0, 0, 0, 0, 4}}}
	c.entries = []*raft.Log{{Index: 1, Term: 4, Type: raft.LogBarrier, Data: []byte("data")}}
	dir := t.TempDir()
	sample := goldentest.Compare(t, "raft.log", "1", appendRecord([]byte(appendMagic), c))
	check(t, os.WriteFile(filepath.Join(dir, logName), sample, 0o600))
	s := mustOpen(t, dir)
	defer s.log.Close()
	if got := s.log.whole(); !reflect.DeepEqual(got.entries, c.entries) || !reflect.DeepEqual(got.values, c.values) {
		t.Errorf("it holds %+v", got)
	}
}

func TestTheLogLeavesBboltAtItsNextWrite(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "raft")
	entries := fillBolt(t, dir)
	hasLeft := func() bool {
		data, err := os.ReadFile(filepath.Join(dir, logName))
		check(t, err)
		return bytes.HasPrefix(data, []byte(appendMagic))
	}
	if hasLeft() {
		t.Fatal("it has left already")
	}
	mustGoOn(t, mustOpen(t, dir), dir, entries)
	if _, err := os.Stat(dir + ".damaged"); err == nil || !hasLeft() {
		t.Error("it has not left whole")
	}
}

func TestASmallEntryNeedsLittleRoomAfterALargeOne(t *testing.T) {
	dir := t.TempDir()
	s := mustOpen(t, dir)
	defer s.log.Close()
	size := func() int64 {
		info, err := os.Stat(filepath.Join(dir, logName))
		check(t, err)
		return info.Size()
	}
	check(t, s.log.StoreLog(&raft.Log{Index: 1, Data: make([]byte, 2<<20)}))
	before := size()
	if check(t, s.log.StoreLog(entryAt(2))); size() > before+400 {
		t.Errorf("it took %d bytes", size()-before)
	}
	if check(t, errors.Join(s.log.DeleteRange(1, 1), s.log.StoreLog(entryAt(3)))); size() > 1000 {
		t.Errorf("without the large one, the log takes %d bytes", size())
	}
}

func TestOnlyTheLastRecordPassesForAnUnfinishedWrite(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "raft")
	path, s := filepath.Join(dir, logName), mustOpen(t, dir)
	entries := fill(t, s)
	last := len(appendRecord(nil, logChange{entries: []*raft.Log{entryAt(31)}}))
	check(t, errors.Join(s.log.StoreLog(entryAt(31)), s.log.Close()))
	sound, err := os.ReadFile(path)
	check(t, err)
	for at := 0; at < len(sound); at += 1 + at/8 {
		for _, at := range []int{at, len(sound) - 1 - at} {
			damaged := bytes.Clone(sound)
			damaged[at] ^= 4
			check(t, errors.Join(os.RemoveAll(dir+".damaged"), os.WriteFile(path, damaged, 0o600)))
			s := mustOpen(t, dir)
			kept := s.log.whole().entries
			check(t, s.log.Close())
			if torn := at >= len(sound)-last; torn && !reflect.DeepEqual(kept, entries) || !torn && kept != nil {
				t.Fatalf("with byte %d of %d flipped, it holds %d entries", at, len(sound), len(kept))
			}
		}
	}
}
