package reread

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheLastGoodValueIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "number")
		parse := func(contents [][]byte) (int, error) { return strconv.Atoi(string(contents[0])) }
		if _, err := New(parse, path); err == nil {
			t.Fatal("an absent file gave a value")
		}
		write := func(text string) {
			if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
			time.Sleep(every)
		}
		write("1")
		f, err := New(parse, path)
		if err != nil {
			t.Fatal(err)
		}
		for _, step := range []struct {
			text string
			want int
			bad  bool
		}{{"2", 2, false}, {"", 2, true}, {"3", 3, false}} {
			write(step.text)
			if got := f.Get(); got != step.want || (f.Err() != nil) != step.bad {
				t.Errorf("after %q: got %d, %v", step.text, got, f.Err())
			}
		}
	})
}
