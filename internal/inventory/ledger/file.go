package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/inventory"
)

// The file is magic, then records as AppendRecords writes them. The first is whole. Each record
// has its own format version and checksum.
const magic = "lacuna inventory\n"

// The file is rewritten once this many records follow its whole record, or they take over a quarter of
// its bytes, and this many. A start then takes a time that follows the inventory's size, not its past.
const (
	longRecords = 2048
	longBytes   = 1 << 20
)

// AppendRecords appends each record after its length, as 4 big-endian bytes.
func AppendRecords(b []byte, records []inventory.Record) []byte {
	for _, r := range records {
		b = append(binary.BigEndian.AppendUint32(b, uint32(len(r))), r...)
	}
	return b
}

// SplitRecords reads what AppendRecords wrote. With an error, it returns the sound records that
// come before the trouble.
func SplitRecords(b []byte) (records []inventory.Record, err error) {
	for len(b) > 0 {
		if len(b) < 4 || uint64(binary.BigEndian.Uint32(b)) > uint64(len(b)-4) {
			return records, errors.New("an inventory record is cut short")
		}
		end := 4 + int(binary.BigEndian.Uint32(b))
		r := inventory.Record(b[4:end:end])
		if err := r.Check(); err != nil {
			return records, err
		}
		records, b = append(records, r), b[end:]
	}
	return records, nil
}

type file struct {
	fs   vfs.FS
	path string
	open vfs.File // nil after a failure, until the file is replaced

	records, bytes int // after the first record
	first          int // the size of the first record
	spare          int // the size of the spare file
}

func newFile(fs vfs.FS, dir string) *file { return &file{fs: fs, path: filepath.Join(dir, "ledger")} }

// read returns the file's sound records, and what is wrong with the rest, if anything.
func (f *file) read() (records []inventory.Record, damage, err error) {
	if err := f.fs.MkdirAll(filepath.Dir(f.path)); err != nil {
		return nil, nil, err
	}
	data, err := vfs.ReadFile(f.fs, f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	data, ok := bytes.CutPrefix(data, []byte(magic))
	if !ok {
		return nil, errors.New("its magic number is wrong"), nil
	}
	records, damage = SplitRecords(data)
	if errors.Is(damage, inventory.ErrNewerFormat) {
		return nil, nil, fmt.Errorf("%s: %w", f.path, damage)
	}
	return records, damage, nil
}

// replace atomically makes the file hold just these records.
func (f *file) replace(records []inventory.Record) error {
	err := f.rewrite(records)
	if err != nil && f.releaseRoom() {
		err = f.rewrite(records)
	}
	return err
}

// syncInPlace makes the file durable as it is, which takes no room.
func (f *file) syncInPlace() error {
	existing, err := f.fs.Open(f.path)
	if err != nil {
		return err
	}
	return errors.Join(existing.Sync(), existing.Close(), f.fs.SyncDir(filepath.Dir(f.path)))
}

func (f *file) rewrite(records []inventory.Record) error {
	_ = f.close() // whatever it failed to keep is written anew
	temp := f.path + ".tmp"
	var err error
	if f.open, err = f.fs.Create(temp); err != nil {
		return err
	}
	if err = f.write(AppendRecords([]byte(magic), records)); err == nil {
		err = f.fs.Rename(temp, f.path)
	}
	if err == nil {
		err = f.fs.SyncDir(filepath.Dir(f.path))
	}
	if err != nil {
		return errors.Join(err, f.close(), f.fs.RemoveAll(temp))
	}
	f.records, f.bytes, f.first = 0, 0, 0
	if len(records) > 0 {
		f.first = len(records[0])
	}
	f.count(records[min(1, len(records)):])
	return nil
}

func (f *file) append(records []inventory.Record) error {
	if f.open == nil {
		return errors.New("an earlier write failed")
	}
	f.count(records)
	return f.write(AppendRecords(nil, records))
}

// write appends and syncs. After a failure the file's end is unknown, so it takes no more.
func (f *file) write(data []byte) error {
	_, err := f.open.Write(data)
	if err == nil {
		err = f.open.Sync()
	}
	if err != nil {
		return errors.Join(err, f.close())
	}
	return nil
}

func (f *file) count(records []inventory.Record) {
	for _, r := range records {
		f.records++
		f.bytes += len(r)
	}
}

func (f *file) long() bool { return f.records >= longRecords || f.bytes >= max(f.first/4, longBytes) }

func (f *file) close() error {
	open := f.open
	if f.open = nil; open == nil {
		return nil
	}
	return open.Close()
}
