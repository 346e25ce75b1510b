package vfs

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

// mappedFile returns a file of random bytes, and its mapping.
func mappedFile(t *testing.T, fs *osFS, pages int) (File, *Mapping, []byte) {
	name, content := filepath.Join(t.TempDir(), "f"), make([]byte, pages*pageSize-7)
	_, _ = rand.NewChaCha8([32]byte{byte(rand.Int())}).Read(content)
	if err := os.WriteFile(name, content, 0o600); err != nil {
		t.Fatal(err)
	}
	f, err := fs.Open(name)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.Close() })
	m := f.Mapping()
	fs.mapped.timer.Stop() // the tests end the ages
	return f, m, content
}

func TestAMappingGivesOnlyPagesThatWereReadLately(t *testing.T) {
	const pages = 3*markPages + 5
	fs := newOS(10)
	_, m, content := mappedFile(t, fs, pages)
	readIn, age := [pages]int{}, 2
	for round := range 20_000 {
		from := rand.IntN(len(content))
		b := make([]byte, 1+rand.IntN(min(len(content)-from, pageSize<<rand.IntN(6))))
		own := readIn[from/pageSize : (from+len(b)-1)/pageSize+1]
		trusted := true
		for page := range own {
			trusted = trusted && own[page] >= age-1
			own[page] = age
		}
		if filled := m.Fill(b, int64(from)); filled != trusted || filled && !bytes.HasPrefix(content[from:], b) {
			t.Fatalf("%d bytes at %d: filled is %v, want %v and the file's", len(b), from, filled, trusted)
		} else if !filled {
			m.touch(int64(from), int64(len(b)), true)
		}
		if round%20 == 0 {
			fs.mapped.noteBrought(ageBytes - pageSize)
			age++
		}
	}
	if m.Fill(make([]byte, 2), int64(len(content)-1)) || m.Fill(make([]byte, 2), -1) {
		t.Error("bytes outside the file were given")
	}
}

func TestAMappingTrustsWhatTheCacheHasGivenUntilItIsIdle(t *testing.T) {
	fs := newOS(10)
	f, m, _ := mappedFile(t, fs, 2)
	b := make([]byte, 10)
	if cached, _ := f.ReadCached(b, 0); m.Fill(b, 100) != cached || m.Fill(b, pageSize) {
		t.Errorf("the cache has given the first page: %v, but the mapping differs", cached)
	}
	for range idleAges + 1 {
		fs.mapped.endAge()
	}
	if m.Lasts() || fs.mapped.timer != nil || !f.Mapping().Lasts() {
		t.Error("an idle mapping must go, and another come on demand")
	}
}

func TestAFaultInAMappingIsAFailedRead(t *testing.T) {
	f, m, content := mappedFile(t, newOS(10), 4)
	m.touch(0, int64(len(content)), true)
	if err := os.Truncate(f.(*readFile).name, 0); err != nil {
		t.Fatal(err)
	}
	for _, size := range []int{1, 100, 1000, 3 * pageSize} {
		if m.Fill(make([]byte, size), 0) {
			t.Errorf("%d bytes came from an empty file", size)
		}
	}
}

func TestAMappingThatGoesGivesNoOthersBytes(t *testing.T) {
	fs := newOS(10)
	var readers sync.WaitGroup
	for range 200 {
		f, m, content := mappedFile(t, fs, 8)
		m.touch(0, int64(len(content)), true)
		begun := make(chan struct{})
		readers.Go(func() {
			close(begun)
			for b := make([]byte, len(content)); m.Fill(b, 0); {
				if !bytes.Equal(b, content) {
					t.Error("a mapping gave other bytes than its file's")
				}
			}
		})
		<-begun
		_ = f.Close()
	}
	readers.Wait()
}
