package raftgroup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/hashicorp/raft"
	raftbolt "github.com/hashicorp/raft-boltdb/v2"
	"go.etcd.io/bbolt"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

// readBolt reads the log's file as the first releases wrote it. The next write replaces it. It must be guarded.
func readBolt(path string, into *logMemory) (err error) {
	if err := checkPages(path); err != nil {
		return err
	}
	store, err := openBolt(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	return readEntries(store, into)
}

func openBolt(path string) (*raftbolt.BoltStore, error) {
	var file *os.File
	options := &bbolt.Options{Timeout: time.Second, OpenFile: func(name string, flag int, mode os.FileMode) (_ *os.File, err error) {
		file, err = os.OpenFile(name, flag, mode)
		return file, err
	}}
	// A panic at a damaged page leaves the file locked, and the next try would take that for another process.
	// Closing it is not enough, since it is still mapped.
	defer func() {
		if file != nil {
			_ = syscall.Flock(int(file.Fd()), syscall.LOCK_UN) // or else that try fails, and says so
			_ = file.Close()
		}
	}()
	store, err := raftbolt.New(raftbolt.Options{Path: path, BoltOptions: options, MsgpackUseNewTimeFormat: true})
	file = nil // bbolt has closed it, or keeps it
	return store, err
}

func readEntries(f *raftbolt.BoltStore, into *logMemory) error {
	c := logChange{values: map[string][]byte{}}
	for _, key := range stableKeys {
		if value, err := f.Get(key); err == nil {
			c.values[string(key)] = value
		} else if !errors.Is(err, raftbolt.ErrKeyNotFound) {
			return err
		}
	}
	first, err := f.FirstIndex()
	if err != nil {
		return err
	}
	last, err := f.LastIndex()
	if err != nil {
		return err
	}
	if first > last || first == 0 && last > 0 {
		return fmt.Errorf("%w: its entries run from %d to %d", errDamaged, first, last)
	}
	for index := first; index <= last && last > 0; index++ {
		entry := new(raft.Log)
		if err := f.GetLog(index, entry); err != nil {
			return err
		}
		// The first version wrote no checksums.
		if entry.Index != index || len(entry.Extensions) > 0 && !bytes.Equal(entry.Extensions, checksum(entry)) {
			return fmt.Errorf("%w: entry %d is not as it was written", errDamaged, index)
		}
		entry.Extensions = nil
		c.entries = append(c.entries, entry)
	}
	into.apply(c)
	return nil
}

func checksum(entry *raft.Log) []byte {
	b := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, entry.Index), entry.Term)
	b = binary.BigEndian.AppendUint32(append(b, byte(entry.Type)), codec.Checksum(entry.Data))
	return binary.BigEndian.AppendUint32(nil, codec.Checksum(b))
}
