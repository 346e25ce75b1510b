package raftgroup

import (
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"

	"github.com/hashicorp/raft"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/inventory/ledger"
)

// A log entry is the term in which its change was planned, as 8 big-endian bytes, and the record.
// One that reached the log in a later term was planned on a stale snapshot, and is void. So no two
// entries that count have the same revision.
func encodeEntry(term uint64, record inventory.Record) []byte {
	return append(binary.BigEndian.AppendUint64(nil, term), record...)
}

// machine is the raft.FSM. Its state is the ledger, which may be ahead of Raft, since it also
// takes committed changes from peers. So applying and restoring skip what it has.
type machine struct {
	ledger *ledger.Ledger
	log    *slog.Logger
	latest atomic.Uint64
	writes writeTimer
	stores *stores
}

func (m *machine) Apply(entry *raft.Log) any {
	if len(entry.Data) < 8 || binary.BigEndian.Uint64(entry.Data) != entry.Term {
		return raft.ErrLeadershipLost
	}
	record := inventory.Record(entry.Data[8:])
	err := record.Check()
	if err == nil {
		m.latest.Store(record.Revision())
		err = m.writes.time(len(record), func() error { return m.take(record) })
	}
	if err != nil {
		m.log.Warn("cannot apply an inventory change from Raft; it will come from a peer", "index", entry.Index, "error", err)
	}
	return err
}

func (m *machine) Snapshot() (raft.FSMSnapshot, error) {
	// Beside an empty log, Raft's count of the new entries overflows.
	if m.stores.position().Last == m.stores.snapshots.last() {
		return nil, raft.ErrNothingNewToSnapshot
	}
	if m.ledger.Current().Revision < m.latest.Load() {
		return nil, ledger.ErrGap
	}
	return snapshot{m.ledger}, nil
}

func (m *machine) Restore(r io.ReadCloser) error {
	data, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	records, err := ledger.SplitRecords(data)
	if err != nil {
		return err
	}
	return m.take(records...)
}

// take is content if the ledger shows the records. Raft's own files hold them, and a change is
// acknowledged only by the ledgers that report it durable, so a failed save here misleads nobody.
func (m *machine) take(records ...inventory.Record) error {
	err := m.ledger.Learn(records...)
	_ = m.ledger.Save()
	return err
}

// snapshot writes the ledger as it is by then. That may be later than the snapshot's index, which
// is harmless for the reason given at machine.
type snapshot struct{ ledger *ledger.Ledger }

func (s snapshot) Persist(sink raft.SnapshotSink) error {
	if _, err := sink.Write(ledger.AppendRecords(nil, s.ledger.Whole())); err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return sink.Close()
}

func (snapshot) Release() {}
