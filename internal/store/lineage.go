package store

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// A merge changes no fact, so it should not spoil the running totals that rest on its parts. A merged part therefore keeps the
// sum of their digests as its own. That is noted beside the totals, under the part's actual digest. So a note is true for as long
// as it can be found, and losing one only has totals derived again.

const lineageSuffix = ".merged"

// lineage has the notes of the days of one file of totals, by the actual digests. It never changes.
type lineage map[uint64]descent

// descent is the note of one part and metric.
type descent struct{ serial, digest uint64 }

// lineageOf returns the notes of the file that has a day.
func (d *Derived) lineageOf(day int64) lineage {
	first := firstDerivedDay(day)
	known, ok := d.lineages.Load(first)
	if !ok {
		content, _ := vfs.ReadFile(d.shard.fs, d.shard.pathOf(derivedName(first)+lineageSuffix)) // without it there are none
		known, _ = d.lineages.LoadOrStore(first, parseLineage(content))
	}
	return known.(lineage)
}

func parseLineage(b []byte) lineage {
	notes, end := lineage{}, len(b)-4
	if end < 0 || codec.Checksum(b[:end]) != binary.LittleEndian.Uint32(b[end:]) {
		return notes
	}
	for r := (codec.Reader{B: b[:end]}); len(r.B) > 0; {
		actual := r.Uint64()
		notes[actual] = descent{r.Uint64(), r.Uint64()}
	}
	return notes
}

func (l lineage) encode() (b []byte) {
	for _, actual := range slices.Sorted(maps.Keys(l)) {
		for _, word := range [...]uint64{actual, l[actual].serial, l[actual].digest} {
			b = binary.LittleEndian.AppendUint64(b, word)
		}
	}
	return binary.LittleEndian.AppendUint32(b, codec.Checksum(b))
}

var errNoFigures = errors.New("a part of an earlier format has no figures")

// actualDigest returns a checksum of a part's name, and of its figures of each source of a metric. It is 0 if there are none.
func (p *part) actualDigest(metric uint32) (uint64, error) {
	o, err := p.open()
	if err != nil {
		return 0, err
	} else if o.groups == nil {
		return 0, errNoFigures
	}
	content, err := o.groups.Digest(metric)
	if content == 0 {
		return 0, err
	}
	return p.digest(content), nil
}

// digestOf adds up the digests that some parts of one day have for a metric.
func (d *Derived) digestOf(parts []*part, metric uint32) (sum uint64, _ error) {
	for _, p := range parts {
		digest, err := p.actualDigest(metric)
		if err != nil {
			return 0, err
		}
		note, merged := d.lineageOf(p.day)[digest]
		if merged {
			digest = note.digest
		}
		sum += digest
	}
	return sum, nil
}

// descentOf returns the notes of a part that has been merged from others, as far as they can be read.
func (d *Derived) descentOf(merged *part, from []*part) lineage {
	notes := lineage{}
	file, err := merged.open()
	if err != nil || file.groups == nil {
		return notes
	}
	for _, metric := range file.groups.Metrics() {
		actual, errActual := merged.actualDigest(metric)
		digest, err := d.digestOf(from, metric)
		if errors.Join(errActual, err) == nil {
			notes[actual] = descent{merged.serial, digest}
		}
	}
	return notes
}

// noteDescent keeps some new notes of a day, and drops those of parts that are gone. The caller holds the shard's work.
func (d *Derived) noteDescent(day int64, notes lineage) {
	s, first := d.shard, firstDerivedDay(day)
	if len(notes) == 0 {
		return
	}
	held := map[uint64]bool{}
	for _, p := range s.parts {
		if firstDerivedDay(p.day) == first {
			held[p.serial] = true
		}
	}
	for actual, note := range d.lineageOf(day) {
		if held[note.serial] {
			notes[actual] = note
		}
	}
	d.lineages.Store(first, notes)
	d.upset() // a record may have been stored since the merge, with the actual digest
	file, err := s.fs.Create(s.pathOf(derivedName(first) + lineageSuffix))
	if err == nil { // the checksum shows a write that has failed
		_, _ = file.Write(notes.encode())
		_ = file.Close()
	}
}

// exists tells whether there is a file of totals for a day.
func (d *Derived) exists(day int64) bool {
	file, err := d.shard.fs.Open(d.shard.pathOf(derivedName(firstDerivedDay(day))))
	return err == nil && file.Close() == nil
}
