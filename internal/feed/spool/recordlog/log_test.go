package recordlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// reopen returns the log in a folder, and what its replay adds up to.
func reopen(t *testing.T, dir string) (l *Log, values map[Key]string, damaged bool) {
	t.Helper()
	values = map[Key]string{}
	l, damaged, err := Open(dir, func(c Change) {
		if values[c.Key] = string(c.Value); c.Value == nil {
			delete(values, c.Key)
		}
	})
	must(t, err)
	t.Cleanup(func() { l.Close() })
	return l, values, damaged
}

func TestLogAgreesWithAMapAndStaysSmall(t *testing.T) {
	dir, random, want := t.TempDir(), rand.New(rand.NewPCG(1, 2)), map[Key]string{}
	l, _, _ := reopen(t, dir)
	for step := range 300 {
		var changes []Change
		for range 1 + random.IntN(4) {
			c := Change{Key: Key{1, random.Uint64N(100)}}
			if delete(want, c.Key); random.IntN(4) > 0 {
				c.Value = bytes.Repeat([]byte{byte(step)}, random.IntN(60_000))
				want[c.Key] = string(c.Value)
			}
			changes = append(changes, c)
		}
		must(t, l.Commit(changes))
		if step%60 == 59 {
			must(t, l.Close())
			var got map[Key]string
			var damaged bool
			if l, got, damaged = reopen(t, dir); damaged || !maps.Equal(got, want) {
				t.Fatalf("step %d: %d values came back for %d; damaged is %v", step, len(got), len(want), damaged)
			}
		}
	}
	for key, value := range want {
		if got, err := l.Get(key); err != nil || string(got) != value {
			t.Fatalf("%v: %d bytes for %d, %v", key, len(got), len(value), err)
		}
	}
	if files, _ := os.ReadDir(dir); len(files) > 7 {
		t.Errorf("%d files hold 2 MB of values, after 17 MB were written", len(files))
	}
}

// A log that does not grow must go on when the disk is full.
func TestSteadyLogReusesItsFiles(t *testing.T) {
	dir := t.TempDir()
	l, _, _ := reopen(t, dir)
	var first []os.FileInfo
	for _, name := range []string{HeadName, spareName} {
		file, err := os.Open(filepath.Join(dir, name)) // while it is open, no other file gets its inode
		must(t, err)
		defer file.Close()
		info, err := file.Stat()
		must(t, err)
		first = append(first, info)
	}
	for range 100 {
		must(t, l.Commit([]Change{{Key{1, 1}, make([]byte, 40_000)}}))
		info, err := os.Stat(filepath.Join(dir, HeadName))
		must(t, err)
		if !os.SameFile(info, first[0]) && !os.SameFile(info, first[1]) || info.Size() != segmentSize {
			t.Fatalf("the head is a new file, or has grown to %d bytes", info.Size())
		}
	}
}

// sample returns a file of three commits, and where each ends.
func sample() (data []byte, ends []int) {
	for _, commit := range [][]Change{
		{{Key{0, 1}, []byte{}}},
		{{Key{1, 7}, []byte("seven")}, {Key{2, 8}, []byte("eight")}},
		{{Key{1, 7}, nil}, {Key{2, 9}, []byte("nine")}},
	} {
		for i, c := range commit {
			data = appendRecord(data, c, i == len(commit)-1)
		}
		ends = append(ends, len(data))
	}
	return data, ends
}

func TestGoldenFile(t *testing.T) {
	data, _ := sample()
	earlier, err := os.ReadFile("testdata/file-2.golden")
	must(t, err)
	for _, file := range [][]byte{earlier, goldentest.Compare(t, "file", "3", data)} {
		dir := t.TempDir()
		must(t, os.WriteFile(filepath.Join(dir, "spool-1.db"), file, 0o600))
		must(t, os.WriteFile(filepath.Join(dir, "spool.db"), appendRecord(nil, Change{Key{0, 2}, []byte{}}, true), 0o600))
		if _, got, damaged := reopen(t, dir); damaged || !maps.Equal(got, map[Key]string{{2, 8}: "eight", {2, 9}: "nine"}) {
			t.Errorf("got %v; damaged is %v", got, damaged)
		}
	}
}

func TestEveryFlipIsFoundAndCostsOneCommitAtMost(t *testing.T) {
	data, _ := sample()
	data = append(data, 0, 0, 0)
	sound, _ := parseFile(data)
	for bit := range 8 * len(data) {
		flipped := bytes.Clone(data)
		flipped[bit/8] ^= 1 << (bit % 8)
		records, damaged := parseFile(flipped)
		if !damaged || len(records) < len(sound)-2 {
			t.Fatalf("bit %d: %d records; damaged is %v", bit, len(records), damaged)
		}
		for _, r := range records {
			if was, _ := parseRecord(data[r.offset:]); was.Key != r.Key || !bytes.Equal(was.Value, r.Value) {
				t.Fatalf("bit %d: %+v was never written", bit, r)
			}
		}
	}
}

func TestCommitThatIsCutShortIsLeftOut(t *testing.T) {
	data, ends := sample()
	for cut := ends[1] + 1; cut < len(data); cut++ {
		if records, damaged := parseFile(append(data[:cut:cut], make([]byte, 100)...)); len(records) != 3 || !damaged {
			t.Fatalf("cut at %d: %d records; damaged is %v", cut, len(records), damaged)
		}
	}
}

func TestLostOrOldFilesAreDamageUntilTheRewrite(t *testing.T) {
	for name, harm := range map[string]func(dir string) error{
		"no head":        func(dir string) error { return os.Remove(filepath.Join(dir, HeadName)) },
		"an empty head":  func(dir string) error { return os.Truncate(filepath.Join(dir, HeadName), 0) },
		"a file missing": func(dir string) error { return os.Remove(filepath.Join(dir, "spool-2.db")) },
		"an old head": func(dir string) error {
			return os.Rename(filepath.Join(dir, "spool-1.db"), filepath.Join(dir, HeadName))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			l, _, _ := reopen(t, dir)
			for id := range uint64(4) {
				must(t, l.Commit([]Change{{Key{1, id}, make([]byte, 600_000)}}))
			}
			must(t, errors.Join(l.Close(), harm(dir)))
			for _, want := range []bool{true, false} {
				l, values, damaged := reopen(t, dir)
				if damaged != want || len(values) != 3 {
					t.Fatalf("%d values; damaged is %v", len(values), damaged)
				}
				must(t, errors.Join(l.Rewrite(), l.Close()))
			}
		})
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	data, dir := appendRecord(nil, Change{Key{0, 1}, []byte{}}, true), t.TempDir()
	data[12]++
	binary.BigEndian.PutUint32(data[4:], codec.Checksum(data[8:]))
	must(t, os.WriteFile(filepath.Join(dir, HeadName), data, 0o600))
	if _, _, err := Open(dir, func(Change) {}); !errors.Is(err, ErrNewer) {
		t.Errorf("got %v", err)
	}
}

func TestACommitGetsRoomWhileLargeValuesAreBeingCopied(t *testing.T) {
	l, _, _ := reopen(t, t.TempDir())
	large := make([]byte, segmentSize-cleaningRoom/2)
	var later []Key
	for id := range uint64(5 * mostTurns) {
		must(t, l.Commit([]Change{{Key{1, id}, large}}))
		if id >= 5*mostTurns/2 {
			later = append(later, Key{1, id})
		}
	}
	l.Abandon(later)
	must(t, l.Commit([]Change{{Key{2, 0}, []byte("small")}}))
}
