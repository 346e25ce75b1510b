package main

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"
)

// The compiler refuses these unless each struct fills whole words.
const _ = -(unsafe.Sizeof(core{})%8 + unsafe.Sizeof(link{})%8 + unsafe.Sizeof(ghost{})%8)

func mix(h, x uint64) uint64 {
	h = (h ^ x) * 0x9e3779b97f4a7c15
	h = (h ^ h>>32) * 0xd6e8feb86659fd93
	return h ^ h>>29
}

func hash[T core | link | ghost](p *T) uint64 {
	h := uint64(0x243f6a8885a308d3)
	for _, word := range unsafe.Slice((*uint64)(unsafe.Pointer(p)), unsafe.Sizeof(*p)/8) {
		h = mix(h, word)
	}
	return h
}

// fingerprint is never 0, and is the same for states that differ only in the replicas' names.
func (c *config) fingerprint(s *state) uint64 {
	var forward, mirrored [3]uint64
	for i := range s.replicas {
		r := &s.replicas[i]
		own, a, b := mix(1, hash(&r.core)), hash(&r.links[0]), hash(&r.links[1])
		forward[i], mirrored[i] = mix(mix(own, a), b), mix(mix(own, b), a)
	}
	g, least, turns := hash(&s.ghost), ^uint64(0), len(s.replicas)
	if c.moves {
		turns = 1
	}
	if s.stage != notMoved { // only the second and third seats are alike
		own, a, b := mix(1, hash(&s.former.core)), hash(&s.former.links[0]), hash(&s.former.links[1])
		return mix(min(mix(mix(mix(mix(g, forward[0]), forward[1]), forward[2]), mix(mix(own, a), b)),
			mix(mix(mix(mix(g, mirrored[0]), mirrored[2]), mirrored[1]), mix(mix(own, b), a))), 7) | 1
	}
	for i := range turns {
		j, k := peerOf(i, 0), peerOf(i, 1)
		least = min(
			least,
			mix(mix(mix(g, forward[i]), forward[j]), forward[k]),
			mix(mix(mix(g, mirrored[i]), mirrored[k]), mirrored[j]),
		)
	}
	return mix(least, 7) | 1
}

func (s *state) bytes() *[unsafe.Sizeof(state{})]byte {
	return (*[unsafe.Sizeof(state{})]byte)(unsafe.Pointer(s))
}

// pack appends a state, which is mostly zeros: for each word, which bytes are not, and then those.
func (s *state) pack(dst []byte) []byte {
	for word := range slices.Chunk(s.bytes()[:], 8) {
		at := len(dst)
		dst = append(dst, 0)
		for i, b := range word {
			if b != 0 {
				dst[at] |= 1 << i
				dst = append(dst, b)
			}
		}
	}
	return dst
}

// unpack reads what pack wrote, and returns the rest.
func (s *state) unpack(src []byte) []byte {
	*s = state{}
	for word := range slices.Chunk(s.bytes()[:], 8) {
		present := src[0]
		for src = src[1:]; present != 0; present &= present - 1 {
			word[bits.TrailingZeros8(present)], src = src[0], src[1:]
		}
	}
	return src
}

// table holds each state's fingerprint, and that of the state from which it was first reached.
type table []struct {
	key    atomic.Uint64
	parent uint64
}

func (t table) add(key, parent uint64) (slot int, fresh bool) {
	for i := int(key>>1) & (len(t) - 1); ; i = (i + 1) & (len(t) - 1) {
		if t[i].key.Load() == 0 && t[i].key.CompareAndSwap(0, key) {
			t[i].parent = parent
			return i, true
		}
		if t[i].key.Load() == key {
			return i, false
		}
	}
}
