package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/sourcemap"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/model"
)

// Working every timeline out from every file takes a start too long, so the result is saved. Three rules keep
// the saved index from claiming a reading that no file has, which repair would then never ask for:
//
//   - It is made from files alone. The timelines in memory also have facts that a power cut can lose.
//   - Flushes and merges lose no fact, so it stays true. A start adds the newer files to it, repeats and all.
//   - Any other change drops it from the manifest, in the same commit.
//
// It is never needed: if it is missing or damaged, the files are read. Before format 3 it is one file.

const indexMagic = "LCNINDX\x01"

type sourceIndex = sourcemap.Map[*source]

// indexName identifies the saved index in the manifest. The zero indexName is none.
type indexName struct {
	serial   uint64
	covers   uint64 // it has the facts of every file with a serial up to this
	checksum uint32
}

func (n indexName) fileName() string { return fmt.Sprintf("index-%d", n.serial) }

// savedIndex is the content of an index file. The zero savedIndex covers nothing.
type savedIndex struct {
	covers  uint64
	content []byte
}

// readIndex returns the saved index, or none if that cannot be read. The caller holds s.work.
func (s *Shard) readIndex() savedIndex {
	if s.index.serial == 0 {
		return savedIndex{}
	}
	content, err := vfs.ReadFile(s.fs, filepath.Join(s.dir, s.index.fileName()))
	if err != nil || codec.Checksum(content) != s.index.checksum || !bytes.HasPrefix(content, []byte(indexMagic)) {
		s.index = indexName{}
		return savedIndex{}
	}
	return savedIndex{s.index.covers, content}
}

// saveIndex makes an index the one that the next start uses. The caller holds s.work.
func (s *Shard) saveIndex(saved savedIndex) error {
	s.serial++
	name := indexName{s.serial, saved.covers, codec.Checksum(saved.content)}
	path := filepath.Join(s.dir, name.fileName())
	err := vfs.WriteSynced(s.fs, path, saved.content)
	if err == nil {
		err = s.commit(change{index: &name, volumes: &volumeSet{}})
	}
	if err != nil {
		_ = s.fs.RemoveAll(path) // a full disk needs the room, and a manifest may name an index that is gone
	}
	return err
}

// indexIsDue tells whether a start would have to read over a 24th of the files' directories, and over least bytes.
func (s *Shard) indexIsDue(least int64) bool {
	var all, newer int64
	for _, p := range s.parts {
		if all += p.directoryBytes; p.serial > s.index.covers {
			newer += p.directoryBytes
		}
	}
	return newer > max(all/24, least)
}

// encodeIndex takes an index that has just been built from the files with serials up to covers.
func encodeIndex(index *sourceIndex, covers uint64) savedIndex {
	b := []byte(indexMagic)
	var o outline
	var prev model.SourceID
	for _, id := range slices.Sorted(index.IDs()) {
		o.set(index.Find(id))
		b, prev = o.appendWhole(binary.AppendUvarint(b, uint64(id-prev))), id
	}
	return savedIndex{covers, b}
}

// indexBuilder goes through the sources of a saved index and of newer files side by side.
type indexBuilder struct {
	index    sourceIndex
	saved    codec.Reader
	next     model.SourceID // in saved, or noSource
	anchors  anchors
	outline  outline
	restorer model.Restorer
}

// buildIndex works out every timeline of some parts, reading only those that a saved index does not cover.
func buildIndex(saved savedIndex, parts []*part, goOn func() error) (sourceIndex, error) {
	b := indexBuilder{saved: codec.Reader{B: bytes.TrimPrefix(saved.content, []byte(indexMagic))}}
	b.next = nextSource(&b.saved, 0)
	newer := slices.DeleteFunc(slices.Clone(parts), func(p *part) bool { return p.serial <= saved.covers })
	err := eachSource(newer, func(id model.SourceID, at []*cursor) error {
		if err := goOn(); err != nil {
			return err
		}
		if err := b.addSavedBefore(id); err != nil {
			return err
		}
		return b.add(id, at)
	})
	if err == nil {
		err = b.addSavedBefore(noSource)
	}
	return b.index, err
}

func always() error { return nil }

func (b *indexBuilder) addSavedBefore(id model.SourceID) (err error) {
	for b.next < id && err == nil {
		err = b.add(b.next, nil)
	}
	return err
}

func (b *indexBuilder) add(id model.SourceID, at []*cursor) (err error) {
	src, a := newSource(id), &b.anchors
	b.index.Set(id, src)
	if err := a.read(at, src); err != nil {
		return err
	}
	if id != b.next {
		src.timeline, err = model.NewTimeline(a.period, a.ending, a.known)
	} else {
		err = b.restore(src)
	}
	return contradiction(id, at, err)
}

// contradiction takes the failure to make a timeline of the facts at some cursors for damage.
func contradiction(id model.SourceID, at []*cursor, err error) error {
	if err == nil {
		return nil
	}
	path := "the index"
	if len(at) > 0 {
		path = at[0].part.path()
	}
	return damaged(path, "the facts of source %d contradict each other: %v", id, err)
}

// restore joins the next saved source with the anchors that have just been read.
func (b *indexBuilder) restore(src *source) (err error) {
	o := &b.outline
	o.readWhole(&b.saved)
	if err := b.saved.Err(); err != nil {
		return err
	}
	b.next, src.least, src.top = nextSource(&b.saved, b.next), min(src.least, o.least), max(src.top, o.top)
	if b.anchors.ending.Supersedes(o.ending) {
		o.ending = b.anchors.ending
	}
	src.timeline, err = b.restorer.Restore(o.period, o.ending, o.holes, b.anchors.known)
	return err
}
