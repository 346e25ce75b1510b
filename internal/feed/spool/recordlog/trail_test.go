package recordlog

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestATrailKeepsTheNewestValuesInOrder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "kept")
	trail, err := OpenTrail(dir)
	must(t, err)
	add := func(values string) {
		for _, value := range values {
			must(t, trail.Append([]byte{byte(value)}, time.Unix(int64(value), 0), 2*(headerSize+1)))
		}
	}
	expect := func(from Place, want string) {
		t.Helper()
		var got strings.Builder
		must(t, trail.From(from)(func(value []byte) error { _, err := got.Write(value); return err }))
		if got.String() != want {
			t.Errorf("got %q, want %q", &got, want)
		}
	}
	add("abcd")
	d := trail.Last()
	add("e")
	expect(0, "abcde")
	expect(d, "de")

	// A power cut leaves the last value torn.
	must(t, os.Truncate(filepath.Join(dir, fmt.Sprintf(sealedName, 3)), headerSize-1))
	trail, err = OpenTrail(dir)
	must(t, err)
	add("f")
	expect(d, "df")
	must(t, trail.Trim(trail.Size()-1, time.Time{}))
	expect(0, "cdf")
	must(t, trail.Trim(trail.Size(), time.Unix('d', 0)))
	expect(0, "cdf")
	must(t, trail.Trim(trail.Size(), time.Now().Add(time.Minute)))
	add("g")
	expect(d, "g")
	must(t, os.RemoveAll(dir))
	expect(0, "")
}
