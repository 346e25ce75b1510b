package codec

import (
	"errors"
	"sync"

	"github.com/klauspost/compress/huff0"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
)

// The ways in which a file has a string of bytes.
const (
	asIs = iota
	repeated
	huffman
)

var huffmanScratch = sync.Pool{New: func() any { return &huff0.Scratch{Reuse: huff0.ReusePolicyNone} }}

// AppendCoded appends bytes in a Huffman code, if that is shorter. Their number is not recorded.
func AppendCoded(dst, plain []byte) []byte {
	if len(plain) < 2 {
		return append(append(dst, asIs), plain...)
	}
	s := huffmanScratch.Get().(*huff0.Scratch)
	defer huffmanScratch.Put(s)
	s.TableLog, s.MaxSymbolValue = 0, 0
	coded, _, err := huff0.Compress4X(plain, s)
	switch {
	case err == nil:
		return AppendSized(append(dst, huffman), coded)
	case errors.Is(err, huff0.ErrUseRLE):
		return append(dst, repeated, plain[0])
	}
	return append(append(dst, asIs), plain...)
}

// ReadCoded returns the n bytes that AppendCoded wrote, in room.
func ReadCoded(r *Reader, room *[]byte, n int) []byte {
	*room = buffers.Sized(*room, n)
	plain := (*room)[:n:n]
	switch r.Byte() {
	case asIs:
		copy(plain, r.Bytes(n))
	case repeated:
		b := r.Byte()
		for i := range plain {
			plain[i] = b
		}
	default:
		s := huffmanScratch.Get().(*huff0.Scratch)
		defer huffmanScratch.Put(s)
		_, coded, err := huff0.ReadTable(r.Sized(), s)
		var out []byte
		if err == nil {
			out, err = s.Decoder().Decompress4X(plain[:0], coded)
		}
		if err != nil || copy(plain, out) != n {
			r.Fail()
		}
	}
	return plain
}
