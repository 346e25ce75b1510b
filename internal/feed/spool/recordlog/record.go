package recordlog

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

// A file is records, and then zeros. Integers are big-endian.
//
//	bytes  content
//	4      F5 'L' 'c' 'S', by which a reader finds the next record after damage
//	4      CRC-32C of all that follows
//	4      the length of the value
//	1      the format: 3, or 2 in a file of an earlier release, whose records are the same
//	1      flags: 1 deletes the key, 2 ends a commit
//	1      the key's kind
//	8      the key's id
//	       the value
//
// A file's first record has kind 0, and the file's number as its id.
const (
	magic      = "\xf5LcS"
	headerSize = 23
	format     = 3
	// firstFormat is the earliest that is read.
	firstFormat = 2

	flagDelete = 1
	flagLast   = 2
)

// ErrNewer means that a later release wrote the log.
var ErrNewer = errors.New("a newer release wrote it")

// record is a change as it lies in a file.
type record struct {
	Change
	format, flags byte
	offset, size  int
}

// Recognizes tells whether some bytes begin as a file of a log does.
func Recognizes(beginning []byte) bool { return bytes.HasPrefix(beginning, []byte(magic)) }

func appendRecord(b []byte, c Change, last bool) []byte {
	var flags byte
	if c.Value == nil {
		flags |= flagDelete
	}
	if last {
		flags |= flagLast
	}
	begin := len(b)
	b = append(append(b, magic...), 0, 0, 0, 0)
	b = binary.BigEndian.AppendUint32(b, uint32(len(c.Value)))
	b = binary.BigEndian.AppendUint64(append(b, format, flags, c.Kind), c.ID)
	b = append(b, c.Value...)
	binary.BigEndian.PutUint32(b[begin+4:], codec.Checksum(b[begin+8:]))
	return b
}

// parseRecord reads the record at the beginning of b, if a sound one is there.
func parseRecord(b []byte) (r record, ok bool) {
	if len(b) < headerSize || !Recognizes(b) {
		return r, false
	}
	r.size = headerSize + int(binary.BigEndian.Uint32(b[8:]))
	if r.size > len(b) || binary.BigEndian.Uint32(b[4:]) != codec.Checksum(b[8:r.size]) {
		return r, false
	}
	r.format, r.flags, r.Kind, r.ID = b[12], b[13], b[14], binary.BigEndian.Uint64(b[15:])
	if r.flags&flagDelete == 0 {
		r.Value = b[headerSize:r.size]
	}
	return r, true
}

// parseFile returns a file's sound records, up to the end of its last whole commit, and tells
// whether it holds anything else.
func parseFile(data []byte) (records []record, damaged bool) {
	committed := 0
	for at := 0; ; {
		r, ok := parseRecord(data[at:])
		if ok {
			r.offset, at = at, at+r.size
			if records = append(records, r); r.flags&flagLast != 0 {
				committed = len(records)
			}
			continue
		}
		if bytes.Count(data[at:], []byte{0}) == len(data)-at {
			return records[:committed], damaged || committed < len(records)
		}
		skip := bytes.Index(data[at+1:], []byte(magic))
		if skip < 0 {
			return records[:committed], true
		}
		at, damaged = at+1+skip, true
	}
}
