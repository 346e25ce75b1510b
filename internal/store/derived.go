package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/model"
)

// A shard's folder has files of running totals, which others work out from its facts. The store knows nothing of their content,
// and promises nothing about it: they are not synced, and no manifest names them. An earlier program sweeps them away.

// DerivedDays is how many days such a file is for.
const DerivedDays = 16

const derivedPrefix, derivedSuffix = "totals-", ".tmp"

// Derived is those files of a shard. Each is known by a time in its days. It is safe for concurrent use.
type Derived struct {
	shard    *Shard
	lineages sync.Map // of lineage, by the first day

	mu sync.Mutex
	// open has the files that have been asked for, by their first day. It is empty for one that is absent or distrusted.
	open map[int64]derivedFile
	// replaced counts the changes to the files, and upsets whatever else may have left a record without its proof.
	replaced, upsets uint64
	closed           bool
}

type derivedFile struct {
	*vfs.Exposed
	parsed any
}

// Derived returns the files of running totals of the reader's shard. They outlive the reader.
func (r *Reader) Derived() *Derived { return &r.shard.derived }

func firstDerivedDay(day int64) int64 { return model.Floor(day, DerivedDays) }

func derivedName(first int64) string { return fmt.Sprint(derivedPrefix, first) }

// derivedEnd returns the end of the days of a file, if its name is such a one's.
func derivedEnd(name string) (end int64, is bool) {
	number, is := strings.CutPrefix(name, derivedPrefix)
	first, err := strconv.ParseInt(strings.TrimSuffix(number, lineageSuffix), 10, 32)
	return (first + DerivedDays) * model.Day, is && err == nil
}

// Open returns what parse has made of a file, which it keeps. It returns nil if the file is absent or cannot be read.
func (d *Derived) Open(t int64, parse func(*vfs.Exposed) (any, error)) any {
	first := firstDerivedDay(day(t))
	d.mu.Lock()
	file, known := d.open[first]
	replaced, closed := d.replaced, d.closed
	d.mu.Unlock()
	if known || closed {
		return file.parsed
	}
	exposed, err := vfs.Expose(d.shard.fs, d.shard.pathOf(derivedName(first)))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		file.Exposed = exposed
		file.parsed, err = parse(exposed)
	}
	if err != nil {
		file.close()
		file = derivedFile{}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	_, known = d.open[first]
	if known || d.replaced != replaced {
		file.close()
	} else {
		d.open[first] = file
	}
	return d.open[first].parsed
}

func (f derivedFile) close() {
	if f.Exposed != nil {
		_ = f.Close() // it was only read
	}
}

// Distrust has a file count as absent until it is written again.
func (d *Derived) Distrust(exposed *vfs.Exposed) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for first, file := range d.open {
		if file.Exposed == exposed {
			file.close()
			d.open[first], d.upsets = derivedFile{}, d.upsets+1
		}
	}
}

// forget closes the files for which gone is true. The caller has replaced or removed them.
func (d *Derived) forget(gone func(first int64) bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.replaced++
	for first, file := range d.open {
		if gone(first) {
			file.close()
			delete(d.open, first)
		}
	}
}

func (d *Derived) close() {
	d.mu.Lock()
	d.closed = true
	d.mu.Unlock()
	d.CloseFiles()
}

// CloseFiles has each file opened afresh when it is next asked for.
func (d *Derived) CloseFiles() {
	d.forget(func(int64) bool { return true })
	d.lineages.Clear()
}

// errNoRoom keeps running totals from taking the room of readings.
var errNoRoom = errors.New("the disk has no room to spare")

// Write replaces a file with what fill writes. It fails if another call is writing that file.
func (d *Derived) Write(t int64, fill func(write func([]byte) error) error) error {
	s, first := d.shard, firstDerivedDay(day(t))
	name := derivedName(first)
	f := &pending{shard: s}
	f.path = s.pathOf(name + derivedSuffix)
	err := s.whileOpen(func() (err error) {
		if s.writing[name+derivedSuffix] {
			return fs.ErrExist
		}
		f.file, err = s.fs.Create(f.path)
		s.writing[name+derivedSuffix] = err == nil
		return err
	})
	if err != nil {
		return err
	}
	var granted int64
	err = fill(func(b []byte) error {
		const grant = 1 << 20
		granted -= int64(len(b))
		if granted < 0 {
			if s.options.HasRoom != nil && !s.options.HasRoom(grant-granted) {
				return errNoRoom
			}
			granted = grant
		}
		_, err := f.file.Write(b)
		return err
	})
	err = errors.Join(err, f.file.Close())
	return cmp.Or(s.whileOpen(func() error {
		delete(s.writing, name+derivedSuffix)
		if err == nil {
			err = s.fs.Rename(f.path, s.pathOf(name))
			d.forget(func(own int64) bool { return own == first })
		}
		if err != nil {
			_ = s.fs.RemoveAll(f.path) // or else the next sweep does
		}
		return nil
	}), err)
}

// Remove deletes the files for whose days gone is true.
func (d *Derived) Remove(gone func(days model.Span) bool) error {
	s := d.shard
	isGone := func(first int64) bool {
		return gone(model.Span{From: first * model.Day, To: (first + DerivedDays) * model.Day})
	}
	return s.whileOpen(func() error {
		defer d.forget(isGone)
		d.lineages.Clear()
		names, err := s.fs.List(s.dir)
		for _, name := range names {
			end, is := derivedEnd(name)
			if is && isGone(day(end)-DerivedDays) {
				err = errors.Join(err, s.fs.RemoveAll(s.pathOf(name)))
			}
		}
		return err
	})
}

// RemoveDerived deletes all the shard's files of running totals, since the disk is short of room.
func (s *Shard) RemoveDerived() error {
	d, found := &s.derived, false
	err := d.Remove(func(model.Span) bool { found = true; return true })
	if found {
		d.upset()
	}
	return err
}

// upset changes the [Derived.Arrangement].
func (d *Derived) upset() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.upsets++
}

// whileOpen holds the shard's work for a change to its folder, which may be another's once the shard is closed.
func (s *Shard) whileOpen(change func() error) error {
	s.work.Lock()
	defer s.work.Unlock()
	if errors.Is(s.usable(), ErrClosed) {
		return ErrClosed
	}
	return change()
}

// Arrangement returns a number that changes with the shard's parts of the days before some time, whenever a file is distrusted,
// and when the shard is closed.
func (d *Derived) Arrangement(before int64) (digest uint64) {
	d.mu.Lock()
	s, digest := d.shard, d.upsets+1
	d.mu.Unlock()
	s.mu.RLock()
	defer s.mu.RUnlock()
	if errors.Is(s.failure, ErrClosed) {
		return 0
	}
	from, to := overlapping(s.parts, model.Span{To: before})
	for _, p := range s.parts[from:to] {
		digest += p.digest(0)
	}
	return digest
}

func (n partName) digest(content uint64) uint64 {
	var b [32]byte
	for i, word := range [...]uint64{uint64(n.day), n.serial, uint64(n.size), content} {
		binary.LittleEndian.PutUint64(b[8*i:], word)
	}
	return xxh3.Hash(b[:])
}

// DigestOfDay returns a checksum of the reader's parts of a day, and of the figures that they have of each source of a metric.
// A merge leaves it as it is. It tells whether they all have such figures.
func (r *Reader) DigestOfDay(metric uint32, midnight int64) (digest uint64, ok bool, _ error) {
	from, to := overlapping(r.parts, model.Span{From: midnight, To: midnight + model.Day})
	digest, err := r.shard.derived.digestOf(r.parts[from:to], metric)
	if errors.Is(err, errNoFigures) {
		return 0, false, nil
	}
	return digest, err == nil, r.shard.note(err)
}

// ExpectDigests asks the disk for what [Reader.DigestOfDay] will read of some days.
func (r *Reader) ExpectDigests(metric uint32, days model.Span) {
	from, to := overlapping(r.parts, days)
	for _, p := range r.parts[from:to] {
		o := p.opened.Load()
		if o != nil && o.groups != nil && !o.groups.HasDigest(metric) {
			o.file.Expect(o.groups.Heads(metric))
		}
	}
}

// Unfiled tells whether the head may have facts of any of the reader's sources in a day.
func (r *Reader) Unfiled(midnight int64) bool {
	return slices.ContainsFunc(r.sources, func(src *source) bool { return src.headDays.mayHave(day(midnight)) })
}
