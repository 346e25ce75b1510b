package codec

import "hash/crc32"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of b.
func Checksum(b []byte) uint32 {
	if folds && len(b) > 0 {
		return checksumKernel(&b[0], len(b))
	}
	if interleaves && len(b) > 0 {
		return thirdsKernel(&b[0], len(b))
	}
	return crc32.Checksum(b, castagnoli)
}
