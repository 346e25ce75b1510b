package codec

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestListsOfVarintsHaveTheBytesOfSingleOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		numbers, want := make([]uint64, 1+random.IntN(20)), []byte{7}
		for i := range numbers {
			numbers[i] = []uint64{random.Uint64() >> random.IntN(64), 1 << random.IntN(64), 1<<random.IntN(64) - 1}[random.IntN(3)]
			want = binary.AppendUvarint(want, numbers[i])
		}
		got, read := AppendUvarints([]byte{7}, numbers), make([]uint64, len(numbers))
		whole, short := Reader{B: want[1:]}, Reader{B: want[1 : len(want)-1]}
		short.Uvarints(read)
		whole.Uvarints(read)
		if !bytes.Equal(got, want) || !slices.Equal(read, numbers) || len(whole.B) > 0 || whole.Err() != nil || short.Err() == nil {
			t.Fatalf("%v has the bytes %x, not %x, and is read as %v", numbers, got, want, read)
		}
	}
}
