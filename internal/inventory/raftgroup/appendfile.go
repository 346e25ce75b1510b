package raftgroup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/hashicorp/raft"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// appendFile is the log's file: a record for each change. So a change takes one sync, and no more room than its own
// size, which lets a small one through on a disk that is all but full. docs/internals/inventory.md has the format.
type appendFile struct {
	*os.File
	size int64
}

const (
	appendMagic  = "lacuna raft log 1\n"
	recordHeader = 12 // the body's length and checksum, and the checksum of those
)

func openAppendFile(path string) (logFile, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return &appendFile{File: f}, nil
}

func appendRecord(b []byte, c logChange) []byte {
	field := func(b, data []byte) []byte { return append(binary.AppendUvarint(b, uint64(len(data))), data...) }
	body := binary.AppendUvarint(binary.AppendUvarint(nil, c.deleteFirst), c.deleteLast)
	body = binary.AppendUvarint(body, uint64(len(c.entries)))
	for _, e := range c.entries {
		body = field(append(binary.AppendUvarint(binary.AppendUvarint(body, e.Index), e.Term), byte(e.Type)), e.Data)
	}
	for _, key := range slices.Sorted(maps.Keys(c.values)) {
		body = field(field(body, []byte(key)), c.values[key])
	}
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, uint32(len(body))), codec.Checksum(body))
	return slices.Concat(b, binary.BigEndian.AppendUint32(header, codec.Checksum(header)), body)
}

// recordAt returns the body of the sound record with which b begins, or nil.
func recordAt(b []byte) []byte {
	if len(b) < recordHeader || codec.Checksum(b[:8]) != binary.BigEndian.Uint32(b[8:]) {
		return nil
	}
	size, rest := int(binary.BigEndian.Uint32(b)), b[recordHeader:]
	if size == 0 || size > len(rest) || codec.Checksum(rest[:size]) != binary.BigEndian.Uint32(b[4:]) {
		return nil
	}
	return rest[:size]
}

func decodeRecord(body []byte) (logChange, error) {
	r := codec.Reader{B: body}
	field := func() []byte { return bytes.Clone(r.Sized()) }
	c := logChange{deleteFirst: r.Uvarint(), deleteLast: r.Uvarint(), values: map[string][]byte{}}
	for range r.Int(len(r.B)) {
		c.entries = append(c.entries, &raft.Log{Index: r.Uvarint(), Term: r.Uvarint(), Type: raft.LogType(r.Byte()), Data: field()})
	}
	for len(r.B) > 0 && r.Err() == nil {
		key := string(field())
		c.values[key] = field()
	}
	return c, r.Err()
}

// read takes a bad record for an unfinished write if it is the last, but not the first: a file gets its name after that.
func (f *appendFile) read(into *logMemory) error {
	data, err := io.ReadAll(f)
	if err != nil {
		return err
	}
	rest, ok := bytes.CutPrefix(data, []byte(appendMagic))
	if !ok || recordAt(rest) == nil {
		return fmt.Errorf("%w: the log does not begin as it was written", errDamaged)
	}
	for body := recordAt(rest); body != nil; body = recordAt(rest) {
		c, err := decodeRecord(body)
		if err != nil {
			return fmt.Errorf("%w: %w", errDamaged, err)
		}
		into.apply(c)
		rest = rest[recordHeader+len(body):]
	}
	f.size = int64(len(data) - len(rest))
	for i := range rest {
		if recordAt(rest[i:]) != nil {
			return fmt.Errorf("%w: the record at byte %d is not as it was written", errDamaged, f.size)
		}
	}
	return errors.Join(f.Truncate(f.size), f.Sync())
}

func (f *appendFile) write(c logChange) error {
	var data []byte
	if f.size == 0 {
		data = []byte(appendMagic)
	}
	if info, err := f.Stat(); err != nil {
		return err
	} else if info.Size() != f.size {
		return fmt.Errorf("%w: the log has %d bytes, not %d", errDamaged, info.Size(), f.size)
	}
	data = appendRecord(data, c)
	_, err := f.WriteAt(data, f.size)
	if err == nil {
		err = vfs.SyncData(f.File)
	}
	if err != nil {
		_ = f.Truncate(f.size) // or else the next write finds the wrong size
		return err
	}
	f.size += int64(len(data))
	return nil
}

// isWasteful tells whether most of the file holds what has been deleted.
func (f *appendFile) isWasteful(kept []*raft.Log) bool {
	size := 64 << 10
	for _, entry := range kept {
		size += len(entry.Data)
	}
	return f.size > 2*int64(size)
}
