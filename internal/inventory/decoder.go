package inventory

import (
	"bytes"
	"compress/flate"
	"encoding/gob"
	"io"
	"sync"
)

// Each record's gob begins with its types, and compiling those takes several times as long as reading an ordinary change.
// A node that returns has thousands to read. So a decoder that knows a record's types is given only its value.

// decoder reads the bodies of records.
type decoder struct {
	inflater io.Reader
	types    []byte // that gob has compiled
	in       bytes.Reader
	gob      *gob.Decoder
}

var decoders = sync.Pool{New: func() any { return &decoder{inflater: flate.NewReader(nil)} }}

// keptDecoderBytes is the largest record whose decoder is used again. Gob keeps its last message.
const keptDecoderBytes = 1 << 20

func decodeBody(body []byte, into *storedRecord) error {
	d := decoders.Get().(*decoder)
	if err := d.inflater.(flate.Resetter).Reset(bytes.NewReader(body), nil); err != nil {
		return err
	}
	stream, err := io.ReadAll(d.inflater)
	if err != nil {
		return err
	}
	if types := stream[:lastMessage(stream)]; d.gob != nil && bytes.Equal(types, d.types) {
		stream = stream[len(types):]
	} else {
		d.types, d.gob = bytes.Clone(types), gob.NewDecoder(&d.in)
	}
	d.in.Reset(stream)
	err = d.gob.Decode(into)
	if err == nil && d.in.Len() == 0 && len(stream) <= keptDecoderBytes {
		decoders.Put(d)
	}
	return err
}

// lastMessage returns where the last message of a gob stream begins. Each follows its length: one byte below 128, or
// else the negated count of the big-endian bytes that follow.
func lastMessage(stream []byte) (at int) {
	for next := 0; next < len(stream); {
		at = next
		size, head := int(stream[at]), 1
		if size >= 128 {
			size, head = 0, 1+256-size
			for _, b := range stream[at+1 : min(at+head, len(stream))] {
				size = min(size<<8|int(b), len(stream))
			}
		}
		next = at + head + size
	}
	return at
}
