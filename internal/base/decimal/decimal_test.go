package decimal

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

// check compares what Scan takes of a text with strconv, and returns its length.
func check(t *testing.T, text string) int {
	t.Helper()
	n, length := Scan([]byte(text))
	if length == 0 {
		return 0
	}
	want, err := strconv.ParseFloat(text[:length], 64)
	if err != nil || n.Float() != want || !json.Valid([]byte(text[:length])) {
		t.Fatalf("%q is read as %v, not %v (%v)", text[:length], n.Float(), want, err)
	}
	return length
}

func TestOnlyTheCommonKindIsTaken(t *testing.T) {
	for text, want := range map[string]int{
		"0": 1, "0.5,": 3, "12]": 2, "9999999999999999999": 19, "0.000000000000000001": 20,
		"0.1234567:9": 9, "0.1234567/9": 9, "0.1234567\xff": 9,
		"": 0, "-1": 0, "01": 0, "1.": 0, "1.e3": 0, ".5": 0, "1e3": 0, "1.5E3": 0, "10000000000000000000": 0,
	} {
		if got := check(t, text); got != want {
			t.Errorf("%d bytes of %q are taken, not %d", got, text, want)
		}
	}
}

func TestFloatsRoundAsInStrconv(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	for range 200_000 {
		check(t, strconv.FormatFloat(rng.Float64()*math.Pow(10, float64(rng.IntN(19))), 'f', -1, 64))
		// From 2^52 on, floats are whole, so a half is a tie.
		whole := 1<<52 + rng.Uint64N(1<<52)
		for _, fraction := range []string{"499", "5", "500", "501"} {
			if check(t, fmt.Sprintf("%d.%s", whole, fraction)) == 0 {
				t.Fatalf("%d.%s is not taken", whole, fraction)
			}
		}
	}
}

func FuzzScan(f *testing.F) {
	f.Add("119380638376.35721,")
	f.Fuzz(func(t *testing.T, text string) { check(t, text) })
}
