package peer

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/wire"
)

// A frame travels as one or more pieces, each with this header (big-endian):
//
//	kind     1  the kind, plus flagSplit if the frame has several pieces
//	id       8  pairs a call with its reply or cancellation
//	total    4  the size of the whole payload
//	size     4  the size of this piece's share
//	checksum 4  CRC-32C of this piece's share
//	method   1  the length of the method's name, which follows
//
// Whole frames may come between the pieces of a split one, so that a large
// answer does not hold up small ones. Only one frame is split at a time.
const (
	headerSize = 22
	flagSplit  = 0x80
	pieceSize  = 128 << 10
)

const (
	kindMessage = iota + 1
	kindCall
	kindCancel
	kindReply
	kindFailure
)

type frame struct {
	kind    byte
	id      uint64
	method  string
	payload []byte
}

// writePiece writes f.payload[from:to]. Errors stick to w and show at its Flush.
func writePiece(w *bufio.Writer, f frame, from, to int) {
	kind, share := f.kind, f.payload[from:to]
	if len(share) < len(f.payload) {
		kind |= flagSplit
	}
	head := append(w.AvailableBuffer(), kind)
	head = binary.BigEndian.AppendUint64(head, f.id)
	head = binary.BigEndian.AppendUint32(head, uint32(len(f.payload)))
	head = binary.BigEndian.AppendUint32(head, uint32(len(share)))
	head = binary.BigEndian.AppendUint32(head, codec.Checksum(share))
	head = append(append(head, byte(len(f.method))), f.method...)
	_, _ = w.Write(head)
	_, _ = w.Write(share)
}

// frameReader puts frames together again.
type frameReader struct {
	r     *bufio.Reader
	limit int    // of a payload's size
	split []byte // what has arrived of the split frame's payload
	total int    // its size
	head  [headerSize + 255]byte
}

func (fr *frameReader) next() (frame, error) {
	for {
		head := fr.head[:headerSize]
		if _, err := io.ReadFull(fr.r, head); err != nil {
			return frame{}, err
		}
		method := fr.head[headerSize:][:head[21]]
		if _, err := io.ReadFull(fr.r, method); err != nil {
			return frame{}, err
		}
		total, size := int(binary.BigEndian.Uint32(head[9:])), int(binary.BigEndian.Uint32(head[13:]))
		isSplit := head[0]&flagSplit != 0
		var payload []byte
		if isSplit {
			payload = fr.split
		}
		if total < 0 || total > fr.limit || size < 0 || size > total-len(payload) ||
			!isSplit && size != total || payload != nil && fr.total != total {
			return frame{}, fmt.Errorf("damaged frame: a piece of %d bytes in a payload of %d", size, total)
		}
		if payload == nil && head[0]&^flagSplit == kindReply {
			payload = buffers.Get(total)
		} else if payload == nil {
			payload = make([]byte, 0, total)
		}
		payload = payload[:len(payload)+size]
		share := payload[len(payload)-size:]
		if _, err := io.ReadFull(fr.r, share); err != nil {
			return frame{}, err
		}
		if codec.Checksum(share) != binary.BigEndian.Uint32(head[17:]) {
			return frame{}, errors.New("damaged frame: wrong checksum")
		}
		if len(payload) < total {
			fr.split, fr.total = payload, total
			continue
		}
		if isSplit {
			fr.split = nil
		}
		return frame{head[0] &^ flagSplit, binary.BigEndian.Uint64(head[1:]), string(method), payload}, nil
	}
}

// failure is a handler's error on its way to the caller.
type failure struct {
	Text        string
	Unreachable bool          `json:",omitempty"`
	Status      int           `json:",omitempty"`
	Code        string        `json:",omitempty"`
	RetryAfter  time.Duration `json:",omitempty"`
}

func (f *failure) Error() string { return f.Text }

func (f *failure) Is(target error) bool { return f.Unreachable && target == ErrUnreachable }

// EncodeFailure encodes an error for another node. A *wire.Error arrives as such, and of any other only the
// text and whether it is [ErrUnreachable].
func EncodeFailure(err error) []byte {
	f := failure{Text: err.Error(), Unreachable: errors.Is(err, ErrUnreachable)}
	if e, ok := errors.AsType[*wire.Error](err); ok {
		f = failure{Text: e.Message, Status: e.Status, Code: e.Code, RetryAfter: e.RetryAfter}
	}
	payload, _ := json.Marshal(f) // strings and numbers always encode
	return payload
}

// DecodeFailure returns the error that [EncodeFailure] was given.
func DecodeFailure(payload []byte) error {
	f := new(failure)
	if err := json.Unmarshal(payload, f); err != nil {
		return fmt.Errorf("damaged error reply: %w", err)
	}
	if f.Code != "" {
		return &wire.Error{Status: f.Status, Code: f.Code, Message: f.Text, RetryAfter: f.RetryAfter}
	}
	if !f.Unreachable {
		return errors.New(f.Text)
	}
	return f
}
