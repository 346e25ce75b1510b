package raftgroup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/hashicorp/raft"
	"github.com/zeebo/xxh3"
)

// The keys of hashicorp/raft's stable store, and those of resign.go.
var (
	termKey    = []byte("CurrentTerm")
	stableKeys = [][]byte{termKey, []byte("LastVoteTerm"), []byte("LastVoteCand"), resignedKey, returnedKey}
)

// errNoKey has the text that Raft looks for.
var errNoKey = errors.New("not found")

// logChange is one write to the log. It deletes before it appends.
type logChange struct {
	deleteFirst, deleteLast uint64 // of no entry if both are 0
	entries                 []*raft.Log
	values                  map[string][]byte
}

// logMemory holds consecutive entries, and the values of the stable store. It is safe for concurrent use.
type logMemory struct {
	mu     sync.RWMutex
	log    []*raft.Log
	values map[string][]byte
}

// apply takes a change that deletes from one end, and whose entries follow those that stay.
func (m *logMemory) apply(c logChange) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.log = slices.DeleteFunc(m.log, func(e *raft.Log) bool { return c.deleteFirst <= e.Index && e.Index <= c.deleteLast })
	m.log = append(m.log, c.entries...)
	if m.values == nil {
		m.values = map[string][]byte{}
	}
	for key, value := range c.values {
		m.values[key] = bytes.Clone(value)
	}
}

// whole returns the change that makes all this from nothing.
func (m *logMemory) whole() logChange {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return logChange{entries: slices.Clone(m.log), values: maps.Clone(m.values)}
}

// after returns a copy to which a change has been applied.
func (m *logMemory) after(c logChange) *logMemory {
	next := new(logMemory)
	next.apply(m.whole())
	next.apply(c)
	return next
}

// digest stands for all that the node has promised: its last entry, and the values. These need not grow, so only
// equal digests say anything.
func (m *logMemory) digest() uint64 {
	_, last := m.ends()
	return xxh3.HashString(fmt.Sprint(last, m.whole().values))
}

// check finds what Raft cannot have written.
func (m *logMemory) check() error {
	if _, err := m.GetUint64(stableKeys[1]); err != nil {
		return err
	}
	term, err := m.GetUint64(termKey)
	all := m.whole().entries
	for i, entry := range all {
		if entry.Index == 0 || entry.Index != all[0].Index+uint64(i) || entry.Term > term {
			return fmt.Errorf("%w: entry %d is not as it was written", errDamaged, entry.Index)
		}
	}
	return err
}

// ends returns the first and the last entry, or zeros.
func (m *logMemory) ends() (first, last entryID) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if len(m.log) == 0 {
		return first, last
	}
	return idOf(m.log[0]), idOf(m.log[len(m.log)-1])
}

func idOf(entry *raft.Log) entryID { return entryID{entry.Term, entry.Index} }

func (m *logMemory) FirstIndex() (uint64, error) {
	first, _ := m.ends()
	return first.Index, nil
}

func (m *logMemory) LastIndex() (uint64, error) {
	_, last := m.ends()
	return last.Index, nil
}

func (m *logMemory) GetLog(index uint64, entry *raft.Log) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if len(m.log) == 0 || index-m.log[0].Index >= uint64(len(m.log)) {
		return raft.ErrLogNotFound
	}
	*entry = *m.log[index-m.log[0].Index]
	return nil
}

func (m *logMemory) has(id entryID) bool {
	var entry raft.Log
	return m.GetLog(id.Index, &entry) == nil && entry.Term == id.Term
}

// misses tells whether the log begins at or before an entry's index, and yet lacks that entry.
func (m *logMemory) misses(id entryID) bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if len(m.log) == 0 || m.log[0].Index > id.Index {
		return false
	}
	at := id.Index - m.log[0].Index
	return at >= uint64(len(m.log)) || m.log[at].Term != id.Term
}

func (m *logMemory) Get(key []byte) ([]byte, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	if value, ok := m.values[string(key)]; ok {
		return value, nil
	}
	return nil, errNoKey
}

// GetUint64 reads an absent key as 0.
func (m *logMemory) GetUint64(key []byte) (uint64, error) {
	switch value, absent := m.Get(key); {
	case absent != nil:
		return 0, nil //nolint:nilerr // as Raft expects
	case len(value) != 8:
		return 0, fmt.Errorf("%w: %s is no number", errDamaged, key)
	default:
		return binary.BigEndian.Uint64(value), nil
	}
}
