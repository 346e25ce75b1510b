// Package numzip writes gzip for JSON that is mostly numbers, three to five times as fast as the quickest level of
// a general compressor, and 1.6 times as long. Any gzip reader reads it. journal/answer-cost.md has the measurements.
//
// One fixed Huffman code gives numerals four bits, so eight are packed at a time. Only other text, such as the
// name of a field, is looked for among what came before.
package numzip

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
)

const (
	// chunk is the most text that is compressed at a time. No match reaches into an earlier chunk.
	chunk = 256 << 10
	// slack is room for the headers, the trailer and a last whole word.
	slack     = 256
	tableBits = 10
)

// Writer compresses one stream. Large writes compress best.
type Writer struct {
	to  io.Writer
	err error
	// out is lent only during a call. Between calls, the stream keeps the bits that make no whole byte yet.
	out []byte
	stream
	begun, inBlock bool
	sum, size      uint32
	// seen has where each hash was last met. A place from an earlier chunk merely fails to match.
	seen [1 << tableBits]uint32
	// phrases is the same for phrases.go.
	phrases [1 << phraseBits]uint32
}

// NewWriter returns a writer that the caller must close.
func NewWriter(to io.Writer) *Writer { return &Writer{to: to} }

// Write compresses text and passes it on.
func (w *Writer) Write(text []byte) (int, error) {
	for some := range slices.Chunk(text, chunk) {
		if w.open(2 * len(some)); !w.inBlock {
			w.beginBlock()
		}
		w.sum, w.size = crc32.Update(w.sum, crc32.IEEETable, some), w.size+uint32(len(some))
		w.compressAll(some)
		if w.send() != nil {
			return 0, w.err
		}
	}
	return len(text), w.err
}

// Flush passes on all that a reader needs for the text so far.
func (w *Writer) Flush() error {
	w.endBlock(0)
	return w.send()
}

// Close ends the stream.
func (w *Writer) Close() error {
	w.endBlock(1)
	w.add(code{w.sum, 32}, code{w.size, 32})
	return w.send()
}

// endBlock comes to the end of a byte, by way of an empty stored block.
func (w *Writer) endBlock(last uint32) {
	if w.open(0); w.inBlock {
		w.add(symbolCodes[endOfBlock])
	}
	w.inBlock = false
	w.add(code{last, 3})
	w.add(code{0, uint32(-w.at % 8)}, code{0xffff0000, 32})
}

// open makes room for so many more bytes.
func (w *Writer) open(room int) {
	w.out, w.at = buffers.Sized(buffers.Get(room+slack), room+slack), w.at%8
	if !w.begun {
		const header = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x04\xff" // deflate, quickest, any system
		w.at, w.begun = 8*uint(copy(w.out, header)), true
	}
}

func (w *Writer) add(codes ...code) {
	for _, c := range codes {
		w.stream = w.put(w.out, c)
	}
}

func (w *Writer) send() error {
	if w.err == nil {
		_, w.err = w.to.Write(w.out[:w.at/8])
	}
	buffers.Put(w.out)
	w.out = nil
	return w.err
}

// stream is a place in the output. It is small and passed by value, and so stays in registers.
type stream struct {
	at   uint   // in bits
	bits uint64 // those of its byte so far
}

func (s stream) put(out []byte, c code) stream {
	pending, end := s.bits|uint64(c.bits)<<(s.at%8), s.at+uint(c.n)
	binary.LittleEndian.PutUint64(out[s.at/8:s.at/8+8:s.at/8+8], pending)
	return stream{end, pending >> ((s.at%8 + uint(c.n)) & 56)}
}

const ones = 0x0101010101010101

func word(text []byte, at int) uint64 { return binary.LittleEndian.Uint64(text[at : at+8 : at+8]) }

func (w *Writer) compressAll(text []byte) {
	at := 0
	if accelerated {
		at = w.compressPhrases(text)
	}
	for _, c := range text[w.compress(text, at, len(text)):] {
		w.add(symbolCodes[c])
	}
}

// compress codes some text from one place to another or somewhat further, and returns where it has stopped. It begins nothing
// in the last few bytes of the text.
func (w *Writer) compress(text []byte, at, to int) int {
	s, out := w.stream, w.out
	for last, previous := min(to-1, len(text)-16), uint64(0); at <= last; {
		next := word(text, at)
		places := next - firstNumeral*ones
		others := (places | (places + (0x80-numerals)*ones)) & (0x80 * ones)
		from := at - 8 // where a run of short numbers, such as "0,0,0,0,", repeats
		switch {
		case at > 0 && text[at-1] == '[': // a list often repeats an earlier one
			from = w.swap(next, at)
		case others != 0:
			n := uint32(bits.TrailingZeros64(others)) / 8
			s, at = s.put(out, code{pack(places) & (1<<(numeralBits*n) - 1), numeralBits * n}), at+int(n)
			if at >= to { // where the kernel for phrases goes on
				continue
			}
			next = word(text, at)
			from = w.swap(next, at)
		case next != previous:
			s, at, previous = s.put(out, code{pack(places), 8 * numeralBits}), at+8, next
			if accelerated && at+32 <= to {
				w.stream = s
				at = numeralsKernel(&w.stream, &out[0], &text[0], at, to-32)
				s, previous = w.stream, word(text, at-8)
			}
			continue
		}
		previous = 0
		if uint(at-from-1) >= window || uint32(word(text, from)) != uint32(next) {
			s, at = s.put(out, symbolCodes[byte(next)]), at+1
			continue
		}
		length := matching(text[from:], text[at:min(at+longest, len(text))])
		s, at = s.put(out, lengthCodes[length]).put(out, distanceCode(at-from)), at+length
	}
	w.stream = s
	return at
}

// swap notes where some text is, and returns where its first five bytes may have been before.
func (w *Writer) swap(text uint64, at int) (before int) {
	entry := &w.seen[(text<<24)*0x9e3779b97f4a7c15>>(64-tableBits)]
	before, *entry = int(*entry), uint32(at)
	return before
}

// pack turns the places of eight numerals, one to a byte, into their codes.
func pack(places uint64) uint32 {
	x := places & (0x0f * ones)
	x = (x | x>>4) & 0x00ff00ff00ff00ff
	x = (x | x>>8) & 0x0000ffff0000ffff
	codes := uint32(x | x>>16)
	codes = codes&0x55555555<<1 | codes>>1&0x55555555 // a code goes first bit first
	return codes&0x33333333<<2 | codes>>2&0x33333333
}

// matching returns for how many whole words, and bytes of the next, some text goes on like an earlier one.
func matching(earlier, text []byte) (n int) {
	for ; n+8 <= len(text); n += 8 {
		if differ := word(earlier, n) ^ word(text, n); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	return n
}
