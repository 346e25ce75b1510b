package codec

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

func TestChecksumIsThatOfTheStandardLibrary(t *testing.T) {
	b := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	for n := 0; n < len(b)-64; n += 1 + n/2000*n/50 {
		if some := b[n%61:][:n]; Checksum(some) != crc32.Checksum(some, castagnoli) {
			t.Fatalf("the checksums of %d bytes differ", n)
		}
		if some := b[n%61:]; interleaves && thirdsKernel(&some[0], n) != crc32.Checksum(some[:n], castagnoli) {
			t.Fatalf("the checksums of %d bytes differ, in thirds", n)
		}
	}
}

func BenchmarkChecksum(b *testing.B) {
	for _, n := range []int{60, 900, 3000} {
		some := make([]byte, n)
		b.Run(fmt.Sprint("own/", n), func(b *testing.B) {
			for b.Loop() {
				Checksum(some)
			}
		})
		b.Run(fmt.Sprint("standard/", n), func(b *testing.B) {
			for b.Loop() {
				crc32.Checksum(some, castagnoli)
			}
		})
	}
}
