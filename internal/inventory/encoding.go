package inventory

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

// Record is an encoded Change, as it is stored and sent:
//
//	4 bytes  CRC-32C of all that follows
//	1 byte   format: 2, or 1 for a record that does not name its fields
//	1 byte   1 if the change is whole, else 0
//	8 bytes  revision
//	the rest DEFLATE of the gob of a storedRecord
//
// Integers are big-endian.
type Record []byte

const (
	recordFormat = 2
	recordHeader = 14
)

// compressors are kept because each takes a megabyte, far more than most changes.
var compressors = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestSpeed) // fails only for a wrong level
	return w
}}

// ErrNewerFormat is wrapped by the error for data that a later version of the program wrote.
var ErrNewerFormat = errors.New("it was written by a newer version of lacuna; run that version")

// Check verifies the record's checksum and format. The other methods need a record that passed.
func (r Record) Check() error {
	if len(r) < recordHeader || binary.BigEndian.Uint32(r) != codec.Checksum(r[4:]) {
		return errors.New("an inventory record is damaged")
	}
	if r[4] > recordFormat {
		return fmt.Errorf("an inventory record has format %d: %w", r[4], ErrNewerFormat)
	}
	return nil
}

// Whole returns Change.Whole.
func (r Record) Whole() bool { return r[5] == 1 }

// Revision returns Change.Revision.
func (r Record) Revision() uint64 { return binary.BigEndian.Uint64(r[6:]) }

// Encode returns the record of a change.
func (c *Change) Encode() Record {
	stored := storeChange(c)
	stored.Uses = stored.fieldsInUse()
	return stored.encode()
}

func (p *storedRecord) encode() Record {
	header := []byte{0, 0, 0, 0, recordFormat, 0}
	if p.Change.Whole {
		header[5] = 1
	}
	out := bytes.NewBuffer(binary.BigEndian.AppendUint64(header, p.Change.Revision))
	w := compressors.Get().(*flate.Writer)
	defer compressors.Put(w)
	w.Reset(out)
	if err := errors.Join(gob.NewEncoder(w).Encode(p), w.Close()); err != nil {
		panic(fmt.Sprintf("encoding an inventory change in memory: %v", err))
	}
	r := out.Bytes()
	binary.BigEndian.PutUint32(r, codec.Checksum(r[4:]))
	return r
}

// Decode returns the change of a record.
func (r Record) Decode() (c *Change, err error) {
	stored, err := r.decode()
	if err == nil {
		c, err = stored.load()
	}
	if err != nil {
		return nil, fmt.Errorf("inventory revision %d cannot be read: %w", r.Revision(), err)
	}
	return c, nil
}

func (r Record) decode() (*storedRecord, error) {
	stored := new(storedRecord)
	if err := decodeBody(r[recordHeader:], stored); err != nil {
		return nil, err
	}
	return stored, stored.checkFields()
}
