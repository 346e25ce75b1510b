package buffers

import "testing"

func TestABufferFitsWhateverWasGivenBack(t *testing.T) {
	for size := 1; size < 4<<mostBits; size += size/9 + 1 {
		for _, size := range []int{size, 1 << (size % (mostBits + 1)), 1<<(size%(mostBits+1)) + 1} {
			Put(make([]byte, size))
			b := Get(size)
			if len(b) > 0 || cap(b) < size || cap(b) > size+size/4 {
				t.Fatalf("asked for %d bytes, and got %d of %d", size, len(b), cap(b))
			}
			Put(b[:size])
		}
	}
	if got := string(Join([]byte("a"), nil, []byte("bc"))); got != "abc" {
		t.Errorf("joined to %q", got)
	}
}
