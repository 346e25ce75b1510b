package spelling

import (
	"slices"
	"strings"
	"testing"
)

func TestOnlySoManyLongNamesAreCompared(t *testing.T) {
	typed, other := strings.Repeat("a", 255), strings.Repeat("b", 255)
	for others, want := range map[int]string{100: typed, 1000: other} {
		if got := Nearest(typed, append(slices.Repeat([]string{other}, others), typed)); got != want {
			t.Errorf("after %d others, got %.5s", others, got)
		}
	}
}
