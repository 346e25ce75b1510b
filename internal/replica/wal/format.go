package wal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

// Version is the format of the log's files. It is described in docs/internals/replication.md.
const Version = 1

const (
	segmentMagic  = "LCNL"
	manifestMagic = "LCNM"
	segmentHeader = 20
	frameHeader   = 20
)

// ErrVersion is wrapped by the error for a log that a later release wrote.
var ErrVersion = errors.New("written in a newer format; run the release of lacuna that wrote it, or a later one")

var le = binary.LittleEndian

// wrap puts a magic number and the version before a body, and a checksum after it.
func wrap(magic string, body []byte) []byte {
	b := append(le.AppendUint32([]byte(magic), Version), body...)
	return le.AppendUint32(b, codec.Checksum(b))
}

func unwrap(magic string, b []byte) ([]byte, error) {
	end := len(b) - 4
	if end < 8 || string(b[:4]) != magic || le.Uint32(b[end:]) != codec.Checksum(b[:end]) {
		return nil, errors.New("its header fails its checksum")
	}
	if v := le.Uint32(b[4:]); v != Version {
		return nil, fmt.Errorf("version %d: %w", v, ErrVersion)
	}
	return b[8:end], nil
}

// segment is one file of the log, with the number of its bytes that are known to be synced.
type segment struct {
	number uint64
	length int64
}

// manifest lists the segments. All but the last end at their length; the last may go on.
type manifest struct {
	damaged  bool
	segments []segment
}

func (m manifest) encode() []byte {
	b := []byte{0}
	if m.damaged {
		b[0] = 1
	}
	for _, s := range m.segments {
		b = le.AppendUint64(le.AppendUint64(b, s.number), uint64(s.length))
	}
	return wrap(manifestMagic, b)
}

func decodeManifest(data []byte) (manifest, error) {
	b, err := unwrap(manifestMagic, data)
	if err != nil {
		return manifest{}, err
	}
	if len(b)%16 != 1 {
		return manifest{}, errors.New("it has the wrong length")
	}
	m := manifest{damaged: b[0] == 1}
	for rest := b[1:]; len(rest) > 0; rest = rest[16:] {
		m.segments = append(m.segments, segment{le.Uint64(rest), int64(le.Uint64(rest[8:]))})
	}
	if b[0] > 1 || !m.sound() {
		return manifest{}, errors.New("it holds a value that no release writes")
	}
	return m, nil
}

// sound tells whether the segments are in order, and each has a length.
func (m manifest) sound() bool {
	for i, s := range m.segments {
		if s.length < 0 || i > 0 && s.number <= m.segments[i-1].number {
			return false
		}
	}
	return true
}

// finishFrame fills in the header at the front of a frame that will stand at an offset. The header
// says how much of the segment was synced before the frame was written.
func finishFrame(frame []byte, at segment, offset int64) {
	le.PutUint32(frame, uint32(len(frame)-frameHeader))
	le.PutUint64(frame[4:], uint64(at.length))
	le.PutUint32(frame[12:], codec.Checksum(frame[frameHeader:]))
	le.PutUint32(frame[16:], headerChecksum(frame, at.number, offset))
}

// headerChecksum covers a frame's place too, so that bytes inside a record never pass for a frame.
func headerChecksum(frame []byte, number uint64, offset int64) uint32 {
	b := le.AppendUint64(le.AppendUint64(make([]byte, 0, 32), number), uint64(offset))
	return codec.Checksum(append(b, frame[:16]...))
}

// frameAt returns the body of the frame at an offset, if a whole one stands there.
func frameAt(data []byte, number uint64, offset int64) (body []byte, synced int64, ok bool) {
	b := data[offset:]
	if len(b) < frameHeader {
		return nil, 0, false
	}
	length, before := int64(le.Uint32(b)), le.Uint64(b[4:])
	if before < segmentHeader || before > uint64(offset) || length > int64(len(b)-frameHeader) ||
		le.Uint32(b[16:]) != headerChecksum(b, number, offset) {
		return nil, 0, false
	}
	body = b[frameHeader : frameHeader+length]
	return body, int64(before), le.Uint32(b[12:]) == codec.Checksum(body)
}

// contents is what a segment holds.
type contents struct {
	records [][]byte
	synced  int64  // the length that is proven to have been synced
	whole   int64  // the length of the unbroken run of frames
	beyond  []byte // the bodies of the whole frames after that
}

// scan reads a segment. A bad frame is an unfinished write only if neither the manifest nor any
// later frame says that it was synced. Otherwise it is damage, and the records are all that can
// still be read.
func scan(data []byte, s segment) (c contents, damage error) {
	size := int64(len(data))
	header, damage := unwrap(segmentMagic, data[:min(size, segmentHeader)])
	if damage == nil && (len(header) != 8 || le.Uint64(header) != s.number) {
		damage = errors.New("it is another segment's file")
	}
	type frame struct {
		offset int64
		body   []byte
	}
	var frames []frame
	end := int64(segmentHeader) // of the unbroken run of frames
	c.synced = max(s.length, end)
	for offset, padding := end, int64(len(bytes.TrimRight(data, "\x00"))); offset < padding; {
		body, before, ok := frameAt(data, s.number, offset)
		if !ok {
			offset++
			continue
		}
		c.synced, frames = max(c.synced, before), append(frames, frame{offset, body})
		next := offset + frameHeader + int64(len(body))
		if offset == end {
			end = next
		}
		offset = next
	}
	if damage == nil && end < c.synced {
		damage = fmt.Errorf("%d bytes were synced, but only the first %d are intact", c.synced, end)
	}
	c.whole = end
	var malformed error
	for _, f := range frames {
		if f.offset < end || damage != nil {
			var whole bool
			if c.records, whole = appendRecords(c.records, f.body); !whole {
				malformed = fmt.Errorf("the frame at byte %d does not end with a record", f.offset)
			} else if f.offset >= c.synced {
				c.beyond = append(c.beyond, f.body...)
			}
		}
	}
	return c, cmp.Or(damage, malformed)
}

// appendRecords appends the records in a frame's body, and tells whether they fill it.
func appendRecords(records [][]byte, body []byte) ([][]byte, bool) {
	for {
		length, n := binary.Uvarint(body)
		if n <= 0 || length > uint64(len(body)-n) {
			return records, len(body) == 0
		}
		end := n + int(length)
		records, body = append(records, body[n:end:end]), body[end:]
	}
}
