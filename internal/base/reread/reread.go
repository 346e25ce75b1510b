// Package reread keeps a value in step with the files that it comes from, such as a token or a
// certificate that is renewed in place.
package reread

import (
	"bytes"
	"os"
	"slices"
	"sync"
	"time"
)

// every is how often the files are read, at most.
const every = time.Second

// Files is a value that is parsed from small files. It is safe for concurrent use.
type Files[T any] struct {
	parse func(contents [][]byte) (T, error)
	paths []string

	mu       sync.Mutex
	value    T
	contents [][]byte
	err      error
	readAt   time.Time
}

// New reads files, and has parse make a value of their contents, which come in the order of paths.
func New[T any](parse func(contents [][]byte) (T, error), paths ...string) (*Files[T], error) {
	f := &Files[T]{parse: parse, paths: paths, readAt: time.Now()}
	if err := f.read(); err != nil {
		return nil, err
	}
	return f, nil
}

// Get returns the value. While a file is absent or half written, that is the last good one.
func (f *Files[T]) Get() T {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.readAt) >= every {
		f.err, f.readAt = f.read(), time.Now()
	}
	return f.value
}

// Err returns why the last Get gave an older value, or nil.
func (f *Files[T]) Err() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.err
}

func (f *Files[T]) read() (err error) {
	contents := make([][]byte, len(f.paths))
	for i, path := range f.paths {
		// A pipe, such as the shell's <(…), can be read only once, and opening it again may block.
		if info, err := os.Stat(path); err == nil && f.contents != nil && !info.Mode().IsRegular() {
			contents[i] = f.contents[i]
			continue
		}
		if contents[i], err = os.ReadFile(path); err != nil {
			return err
		}
	}
	if f.contents != nil && slices.EqualFunc(contents, f.contents, bytes.Equal) {
		return nil
	}
	value, err := f.parse(contents)
	if err == nil {
		f.value, f.contents = value, contents
	}
	return err
}
