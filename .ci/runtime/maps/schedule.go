// .ci/repeatable adds this file to Go's maps.
package maps

import (
	"internal/abi"
	"unsafe"
)

//go:linkname seededAddress
func seededAddress(uintptr) uintptr

// seededHash hashes a key by what its pointers stand for: a pointer, a struct of words, or an interface that holds a pointer.
func seededHash(typ *abi.MapType, key unsafe.Pointer, seed uintptr) uintptr {
	var words [8]uintptr
	inner := typ.Key
	if holder := inner.InterfaceType(); holder != nil && *(*uintptr)(key) != 0 {
		inner = (*abi.EmptyInterface)(key).Type
		if holder.NumMethod() > 0 {
			inner = (*abi.NonEmptyInterface)(key).ITab.Type
		}
		if inner.Kind() != abi.Pointer {
			return typ.Hasher(key, seed)
		}
	}
	if !inner.Pointers() || inner.TFlag&abi.TFlagRegularMemory == 0 || typ.Key.Size_ > unsafe.Sizeof(words) {
		return typ.Hasher(key, seed)
	}
	for i, word := range unsafe.Slice((*uintptr)(key), typ.Key.Size_/8) {
		words[i] = seededAddress(word)
	}
	return typ.Hasher(abi.NoEscape(unsafe.Pointer(&words)), seed)
}
