package store

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/invariant"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

const (
	manifestFile  = "manifest"
	manifestMagic = "LCNSHRD"
	asideSuffix   = ".damaged"
	// The tags of the manifest's sections.
	volumesTag, thinnedTag = 1, 2
)

// manifest says which files make up a shard. Replacing it is what commits a change.
type manifest struct {
	// version is the newest format of its parts, and at least 2. So an earlier program refuses the folder, and does
	// not take the new files for damage.
	version byte
	horizon int64
	parts   []partName
	index   indexName
	volumes volumeSet
	thinned thinned
}

// appendFiles appends the horizon and the parts. That much is also a message to other replicas, whatever the format.
func (m manifest) appendFiles(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(m.horizon)), uint64(len(m.parts)))
	for _, p := range m.parts {
		b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendVarint(b, p.day), p.serial), uint64(p.size))
	}
	return b
}

func readFiles(r *codec.Reader) (m manifest) {
	m.horizon = int64(r.Uvarint())
	m.parts = make([]partName, r.Int(len(r.B)))
	for i := range m.parts {
		m.parts[i] = partName{r.Varint(), r.Uvarint(), int64(r.Uvarint())}
	}
	return m
}

func (m manifest) encode() []byte {
	if len(m.volumes.list)+len(m.thinned.horizons) > 0 {
		m.version = NewestFormat
	}
	b := m.appendFiles(append([]byte(manifestMagic), m.version))
	if m.index.serial != 0 || m.version >= 3 {
		for _, v := range [...]uint64{m.index.serial, m.index.covers, uint64(m.index.checksum)} {
			b = binary.AppendUvarint(b, v)
		}
	}
	if len(m.volumes.list) > 0 {
		b = codec.AppendSized(binary.AppendUvarint(b, volumesTag), m.volumes.append(nil))
	}
	if len(m.thinned.horizons) > 0 {
		b = codec.AppendSized(binary.AppendUvarint(b, thinnedTag), m.thinned.append(nil))
	}
	return binary.LittleEndian.AppendUint32(b, codec.Checksum(b))
}

func decodeManifest(path string, b []byte) (m manifest, err error) {
	n := len(b) - 4
	if n <= len(manifestMagic) || codec.Checksum(b[:n]) != binary.LittleEndian.Uint32(b[n:]) ||
		!strings.HasPrefix(string(b), manifestMagic) {
		return m, damaged(path, "it fails its checksum")
	}
	r := codec.Reader{B: b[len(manifestMagic):n]}
	version := r.Byte()
	if version < 1 || version > NewestFormat {
		return m, fmt.Errorf("%s has format version %d, and this program reads up to version %d; run a newer Lacuna",
			path, version, NewestFormat)
	}
	m = readFiles(&r)
	m.version = version
	if len(r.B) > 0 || version >= 3 {
		m.index = indexName{r.Uvarint(), r.Uvarint(), uint32(r.Uvarint())}
	}
	var section codec.Reader
	for len(r.B) > 0 && version >= 3 && section.Err() == nil {
		tag := r.Uvarint()
		section.B = r.Sized()
		switch tag {
		case volumesTag:
			m.volumes = readVolumeSet(&section)
		case thinnedTag:
			m.thinned = readThinned(&section)
		default:
			return manifest{}, fmt.Errorf("%s has a section %d, which this program does not know; run a newer Lacuna", path, tag)
		}
	}
	if r.Err() != nil || section.Err() != nil || len(r.B) > 0 {
		return manifest{}, damaged(path, "it is malformed")
	}
	return m, nil
}

func manifestOf(horizon int64, parts []*part) manifest {
	m := manifest{version: newestFormatOf(parts), horizon: horizon}
	for _, p := range parts {
		m.parts = append(m.parts, p.partName)
	}
	return m
}

func (s *Shard) manifestPath() string { return filepath.Join(s.dir, manifestFile) }

func (s *Shard) readManifest() (manifest, error) {
	b, err := vfs.ReadFile(s.fs, s.manifestPath())
	if err != nil {
		return manifest{}, readError(s.manifestPath(), err)
	}
	return decodeManifest(s.manifestPath(), b)
}

// change is a change to the set of files.
type change struct {
	add     []draft
	written []*part // are added too, and released if the change fails
	remove  []*part
	// reindex is set if the facts in the files change, and not only their arrangement. It is what
	// is known of them already, which may be nothing.
	reindex *savedIndex
	index   *indexName // takes the place of the saved index
	volumes *volumeSet // likewise
	atomic  func()     // runs under the lock, as the new files take effect
	disk    vfs.FS     // takes the place of the shard's, for the writes that the change cannot do without
}

// commit makes a change durable, and then visible. The caller holds s.work.
func (s *Shard) commit(c change) error {
	invariant.Check(s.holdsAll(c.remove), "a reading is in one file, so a file is replaced only once")
	disk := cmp.Or(c.disk, s.fs)
	added, err := s.write(disk, c.add)
	if err != nil {
		s.abandon(c.written)
		return s.note(err)
	}
	added = append(added, c.written...)
	parts := slices.DeleteFunc(slices.Concat(s.parts, added), func(p *part) bool {
		return slices.Contains(c.remove, p)
	})
	slices.SortFunc(parts, func(a, b *part) int {
		return cmp.Or(cmp.Compare(a.day, b.day), cmp.Compare(a.serial, b.serial))
	})
	m := manifestOf(s.keptFrom(), parts)
	m.index, m.volumes, m.thinned = *cmp.Or(c.index, &s.index), *cmp.Or(c.volumes, &s.volumes), s.thinned
	var k knowledge
	inVolumes := s.format() == NewestFormat || m.version == NewestFormat
	switch {
	case c.reindex == nil:
	case inVolumes:
		b := s.beginBinding(m.volumes.without(c.spoils), parts)
		defer b.end()
		_ = b.write(always) // as on a full disk. The parts are then read, and a chore tries again
		m.index, m.volumes = indexName{}, b.set
		k, err = s.join(&m.volumes, parts)
	default:
		m.index, m.volumes = indexName{}, volumeSet{}
		k.sources, err = buildIndex(*c.reindex, parts, always)
	}
	if err == nil {
		err = s.fs.SyncDir(s.dir)
	}
	if err == nil {
		err = vfs.WriteFile(disk, s.manifestPath(), m.encode())
	}
	if err != nil {
		release(added) // the files stay, because the new manifest may yet prove durable
		return s.note(err)
	}
	s.index, s.volumes = m.index, m.volumes
	takeEffect := func() {
		s.parts, s.savedHorizon = parts, m.horizon
		if c.atomic != nil {
			c.atomic()
		}
	}
	var saved *savedIndex
	if c.reindex == nil {
		s.mu.Lock()
		takeEffect()
		s.mu.Unlock()
	} else {
		if !inVolumes {
			saved = new(encodeIndex(&k.sources, s.serial)) // before the head goes into it
		}
		s.reindexed++
		s.replaceSources(&k, takeEffect)
		s.closeOld()
	}
	release(c.remove)
	s.sweep()
	if saved != nil {
		// Only now, since on a full disk the change may have had to make the room. If this fails, a chore tries again.
		_ = s.saveIndex(*saved)
	}
	return nil
}

// spoils tells whether the change removes a part of a volume's days.
func (c *change) spoils(name volumeName) bool {
	return slices.ContainsFunc(c.remove, func(p *part) bool { return name.has(p.day) })
}

// abandon removes new parts that no manifest has named. On a full disk no sweep may come while they are there.
func (s *Shard) abandon(parts []*part) {
	release(parts)
	for _, p := range parts {
		_ = s.fs.RemoveAll(filepath.Join(s.dir, p.fileName())) // or else the next sweep does
	}
}

// sweep removes what the manifest does not name. What it cannot remove waits for the next sweep.
func (s *Shard) sweep() {
	named := map[string]bool{manifestFile: true, s.index.fileName(): true}
	for _, p := range s.parts {
		named[p.fileName()] = true
	}
	s.formerShelves = slices.DeleteFunc(s.formerShelves, func(sh *shelf) bool { return sh.users.Load() == 0 })
	volumes := slices.Concat(s.volumes.files(), s.shelf.names())
	for _, sh := range s.formerShelves {
		volumes = append(volumes, sh.volumes...)
	}
	for _, name := range volumes {
		named[name.fileName()] = true
	}
	names, _ := s.fs.List(s.dir)
	for _, name := range names {
		end, derived := derivedEnd(name)
		if derived && end <= s.savedHorizon {
			s.derived.forget(func(first int64) bool { return first < day(end) })
		}
		if !named[name] && (!derived || end <= s.savedHorizon) && !s.writing[name] && !strings.HasSuffix(name, asideSuffix) {
			_ = s.fs.RemoveAll(filepath.Join(s.dir, name))
		}
	}
}
