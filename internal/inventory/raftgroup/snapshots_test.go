package raftgroup

import (
	"bytes"
	"errors"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/hashicorp/raft"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/inventory/ledger"
)

// snapshot has the leader replace its whole log by a snapshot, and returns the folder of that.
func (c *trio) snapshot(reign *Reign) string {
	config := reign.raft.ReloadableConfig()
	config.TrailingLogs = 0
	c.must(errors.Join(reign.raft.ReloadConfig(config), reign.raft.Snapshot().Error()))
	found, err := filepath.Glob(filepath.Join(c.dir, reign.group.name, "snapshots", "*"))
	c.must(err)
	return found[0]
}

func (c *trio) rebuild(name string) *Group {
	c.stop(name)
	c.must(os.RemoveAll(filepath.Join(c.dir, name)))
	c.open(name)
	c.start(name)
	return c.groups[name]
}

func sendSnapshot(from *Reign, to *Group, last entryID, content []byte) (reply raft.InstallSnapshotResponse, err error) {
	name := []byte(from.group.name)
	request := &raft.InstallSnapshotRequest{
		RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax, ID: name, Addr: name}, SnapshotVersion: 1,
		Term: from.term, LastLogIndex: last.Index, LastLogTerm: last.Term, Size: int64(len(content)),
		Configuration: raft.EncodeConfiguration(from.raft.GetConfiguration().Configuration()), ConfigurationIndex: 1,
	}
	err = from.group.running.Load().transport.InstallSnapshot(
		raft.ServerID(to.name), raft.ServerAddress(to.name), request, &reply, bytes.NewReader(content))
	return reply, err
}

func TestASnapshotThatComesAgainCostsNoEntry(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		reign := c.lead()
		c.commit(reign, "one")
		c.snapshot(reign)
		last, content := reign.group.stores.position().Last, ledger.AppendRecords(nil, reign.group.cfg.Ledger.Whole())
		rebuilt := c.rebuild(c.follower(reign).name)
		reign = c.lead()
		c.commit(reign, "two")
		c.awaitMetrics("one", "two")
		before := rebuilt.stores.position().Last
		_, _ = sendSnapshot(reign, rebuilt, last, content) // refused if the lead has moved
		if after := rebuilt.stores.position().Last; after.before(before) {
			t.Errorf("its log ended at %v, and ends at %v", before, after)
		}
		c.commit(c.lead(), "three")
		c.awaitMetrics("one", "two", "three")
	})
}

func TestASnapshotReplacesALongerLogOfAnotherTerm(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		reign := c.lead()
		c.commit(reign, "one")
		c.awaitMetrics("one")
		stray := c.follower(reign)
		end := stray.stores.position().Last
		c.stop(stray.name)
		// It has entries that no other took, and the others go on in a later term.
		s := mustOpen(t, filepath.Join(c.dir, stray.name))
		for index := end.Index + 1; index < end.Index+50; index++ {
			c.must(s.log.StoreLog(&raft.Log{Index: index, Term: end.Term, Type: raft.LogNoop}))
		}
		c.must(s.log.Close())
		for other := range c.groups {
			if other != reign.group.name {
				_ = reign.HandOver(other) // or an election follows
			}
		}
		c.await("a later term has begun", func() bool { reign = c.lead(); return reign.term > end.Term })
		c.commit(reign, "two")
		c.snapshot(reign)
		c.open(stray.name)
		c.start(stray.name)
		c.commit(c.lead(), "three")
		c.awaitMetrics("one", "two", "three")
	})
}

func TestAnEmptyLogSurvivesCompaction(t *testing.T) {
	s := mustOpen(t, t.TempDir())
	defer s.log.Close()
	fill(t, s)
	for _, last := range []uint64{30, 7, math.MaxUint64} {
		check(t, s.log.DeleteRange(0, last))
		if index, err := s.log.LastIndex(); index != 0 || err != nil {
			t.Fatalf("the empty log ends at %d: %v", index, err)
		}
	}
}

func TestADamagedSnapshotIsNeverSent(t *testing.T) {
	t.Parallel()
	for file, damage := range map[string]func([]byte) []byte{
		"state.bin": func(b []byte) []byte { b[20] ^= 1; return b },
		"meta.json": func(b []byte) []byte { return regexp.MustCompile(`"Size":\d+`).ReplaceAll(b, []byte(`"Size":9`)) },
	} {
		t.Run(file, func(t *testing.T) {
			t.Parallel()
			waittest.InVirtualTime(t, func(t *testing.T) {
				c := newTrio(t)
				reign := c.lead()
				c.commit(reign, "one")
				path := filepath.Join(c.snapshot(reign), file)
				sound, err := os.ReadFile(path)
				c.must(errors.Join(err, os.WriteFile(path, damage(sound), 0o600)))
				name := c.rebuild(c.follower(reign).name).name
				c.awaitMetrics("one")
				c.stop(name)
				c.open(name)
				c.start(name)
				c.awaitMetrics("one")
			})
		})
	}
}

// stuck is the content of a snapshot whose sender freezes.
type stuck struct {
	sent int
	thaw <-chan struct{}
	half chan struct{}
}

func (s *stuck) Read(p []byte) (int, error) {
	if s.sent += len(p); s.sent < 1<<20 {
		return len(p), nil
	}
	close(s.half)
	<-s.thaw
	return 0, os.ErrClosed
}

func TestAFollowerGoesOnWhileASnapshotHangs(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		reign := c.lead()
		to, content := c.follower(reign).name, &stuck{thaw: t.Context().Done(), half: make(chan struct{})}
		request := &raft.InstallSnapshotRequest{
			RPCHeader: ownHeader, SnapshotVersion: 1, Term: reign.term, LastLogIndex: 99, LastLogTerm: reign.term, Size: 2 << 20,
			Configuration: raft.EncodeConfiguration(reign.raft.GetConfiguration().Configuration()),
		}
		go reign.group.running.Load().transport.InstallSnapshot( //nolint:errcheck // it never ends
			raft.ServerID(to), raft.ServerAddress(to), request, new(raft.InstallSnapshotResponse), content)
		<-content.half
		c.commit(c.lead(), "one")
		c.awaitMetrics("one")
	})
}

func TestAVoterTellsItsPositionWithoutItsDisk(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		reign := c.lead()
		failed := c.follower(reign)
		c.must(os.RemoveAll(filepath.Join(c.dir, failed.name, "snapshots")))
		if _, err := failed.tellPosition(t.Context(), "", nil); err != nil {
			t.Error(err)
		}
	})
}

func TestAFormerVoterDropsItsLog(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		reign := c.lead()
		former := c.follower(reign)
		c.must(reign.RemoveVoter(former.name))
		change := reign.group.cfg.Ledger.Current().Next()
		change.Cluster = reign.group.cfg.Ledger.Current().Clone()
		change.Cluster.Voters = reign.group.Voters()
		c.must(errors.Join(reign.Commit(change), former.cfg.Ledger.Take(reign.group.cfg.Ledger.Whole()...)))
		c.await("it has no log", func() bool { return former.stores.position().Last == entryID{} })
		reign = c.lead()
		c.must(reign.AddVoter(former.name))
		c.commit(reign, "one")
		c.awaitMetrics("one")
	})
}

func TestUnfinishedSnapshotsAreRemoved(t *testing.T) {
	dir := t.TempDir()
	unfinished := filepath.Join(dir, "snapshots", "2-9-1.tmp")
	check(t, os.MkdirAll(unfinished, 0o700))
	check(t, mustOpen(t, dir).log.Close())
	if _, err := os.Stat(unfinished); err == nil {
		t.Error("it is still there")
	}
}
