package numzip

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
)

// someAnswer has columns of figures, and then reports.
func someAnswer(series int) (text []byte) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range series {
		var figures []byte
		for range 168 {
			figures = fmt.Append(figures, float64(rng.IntN(1e7))/120, ",")
		}
		text = fmt.Appendf(text, `{"observed":[%s1],"lower":[%[1]s1],"in_tail":[%s0]},`,
			figures, bytes.Repeat([]byte("0,"), 168))
	}
	for i := range 133 * series {
		text = fmt.Appendf(text, `{"machine":"n%d.site%03d","stored":%d,"missing":%d,"gap_count":%d},`,
			i/300, i%300, 20_000+rng.IntN(160), rng.IntN(160), rng.IntN(30))
	}
	return text
}

// roundTrip writes some text in parts, flushes after every other, and returns its compressed length.
func roundTrip(t *testing.T, text []byte, part int) int {
	var out bytes.Buffer
	w, written := NewWriter(&out), 0
	for i, some := range slices.Collect(slices.Chunk(text, part)) {
		n, err := w.Write(some)
		if written += n; i%2 == 1 && err == nil {
			err = w.Flush()
		}
		if err != nil {
			t.Fatal(err)
		}
		if i == 1 {
			if got, _ := inflate(out.Bytes()); !bytes.Equal(got, text[:written]) {
				t.Fatalf("a flush shows %d of %d bytes", len(got), written)
			}
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	if got, err := inflate(out.Bytes()); err != nil || !bytes.Equal(got, text) {
		t.Fatalf("%d bytes in parts of %d came back as %d others: %v", len(text), part, len(got), err)
	}
	return out.Len()
}

func inflate(b []byte) ([]byte, error) {
	r, err := gzip.NewReader(bytes.NewReader(b))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}

func TestAnAnswerShrinksToAThird(t *testing.T) {
	text := someAnswer(40)
	if got := roundTrip(t, text, len(text)); len(text) < 2*chunk || got > len(text)/3 {
		t.Errorf("%d bytes became %d", len(text), got)
	}
}

func TestEveryLengthAndDistanceOfAMatch(t *testing.T) {
	noise := make([]byte, window+longest+20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for n := 1; n < len(noise); n += 1 + n/40 {
		repeated := slices.Concat([]byte("a"), noise[:n], []byte("b"), noise[:n], []byte("cdefghijklmnopqrs"))
		roundTrip(t, repeated, len(repeated))
		apart := slices.Concat([]byte(`"key":`), bytes.Repeat([]byte("123"), n/3), []byte(`"key":`), noise[:20])
		roundTrip(t, apart, len(apart))
	}
}

func TestPhrasesAndNumeralsOfEveryLengthComeBack(t *testing.T) {
	defer func(was bool) { accelerated = was }(accelerated)
	rng, kernels := rand.New(rand.NewPCG(3, 4)), accelerated
	some := func(letters string, most int) (text []byte) {
		for range rng.IntN(most + 1) {
			text = append(text, letters[rng.IntN(len(letters))])
		}
		return text
	}
	for round := range 300 {
		accelerated = kernels && round%10 > 0
		phrases := make([][]byte, 1+rng.IntN(1<<rng.IntN(9)))
		for i := range phrases {
			phrases[i] = some("ab\"[:+,.0\x00\xac\xb9", 1<<rng.IntN(7))
		}
		var text []byte
		for size := rng.IntN(3 * phraseWindow); len(text) < size; {
			numerals := [...]string{",-./0123456789", "0", "01"}[rng.IntN(3)]
			text = append(append(text, some(numerals, 1<<rng.IntN(9))...), phrases[rng.IntN(len(phrases))]...)
		}
		roundTrip(t, text, 1+rng.IntN(2*len(text)+1))
	}
}

func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte{}, uint16(0))
	f.Add([]byte("+,-./0123456789:\xac\xb9,,,,,,,,,,,,,,,,,[[[[1,2][1,2][[[[0,0,0,0,0,0,0,0,0,0,0,0,0,0]"), uint16(99))
	for _, part := range []uint16{0, 15, 16, 999} {
		f.Add(someAnswer(1)[:3000], part)
	}
	f.Fuzz(func(t *testing.T, text []byte, part uint16) { roundTrip(t, text, int(part)+1) })
}

func BenchmarkWeeklyAnswer(b *testing.B) {
	text := someAnswer(300)
	b.SetBytes(int64(len(text)))
	for b.Loop() {
		_, _ = NewWriter(io.Discard).Write(text)
	}
}
