package codec

import "encoding/binary"

type slice []byte

func (s slice) Read(_ []byte, offset, size int64) ([]byte, error) {
	return s[offset : offset+size], nil
}

// MendChecksums makes the checksums of a changed page pass, as far as its directory can be read.
func MendChecksums(b []byte, at Location) {
	mend := func() { binary.LittleEndian.PutUint32(b[at.Directory-4:], Checksum(b[:at.Directory-4])) }
	var p Page
	if mend(); p.Open(slice(b), at, 0) != nil {
		return
	}
	for i := range firstTile + p.tiles {
		if from, to := p.sectionStart(i), p.sectionStart(i+1); 0 <= from && from <= to && to <= at.Size-at.Directory {
			binary.LittleEndian.PutUint32(p.checksums[4*i:], Checksum(b[at.Directory+from:at.Directory+to]))
		}
	}
	mend()
}
