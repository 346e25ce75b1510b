package catalog

import "bytes"

// DeclarationMemory estimates what a declaration in JSON takes, from being decoded until it is in the
// inventory. Each machine and stream begins with a brace, and each label, field and item but one ends
// with a comma.
func DeclarationMemory(text []byte) int64 {
	const objectBytes, memberBytes = 500, 64
	return int64(bytes.Count(text, []byte("{")))*objectBytes + int64(bytes.Count(text, []byte(",")))*memberBytes
}
