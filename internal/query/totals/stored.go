package totals

import (
	"encoding/binary"
	"errors"
	"slices"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// A shard has a file of records for each [fileDays]. It has them as they lie in memory, so a question uses them where they are.
// docs/internals/storage.md describes the bytes.

const fileDays = view.DerivedDays * model.Day

// meaning must rise whenever a record of the same facts gets other bytes. Files with another, or from another kind of
// processor, count as absent.
const meaning = 4

var layout = func() uint64 {
	order := binary.NativeEndian.Uint64([]byte("LCNTOTAL"))
	return hashWords(order, meaning, uint64(unsafe.Sizeof(slip{})), uint64(unsafe.Sizeof(heading{})), uint64(unsafe.Sizeof(hour{})), uint64(unsafe.Sizeof(heldLevel{})))
}()

// A record's lists lie in blocks, which are read and checked apart. The blocks of one kind of a book's days lie together.
const (
	figuresBlock = iota // all that whole hours need
	slotsBlock
	areasBlock // of the families
	coarseBlock
	fineBlock
	blockKinds
)

// blockSet has a bit for each of some kinds.
type blockSet uint8

// wholeBlocks is all that a question about whole slices may read.
const allBlocks, wholeBlocks blockSet = 1<<blockKinds - 1, 1<<figuresBlock | 1<<slotsBlock

// column is a list of a record, and says in which block it lies.
type column struct {
	block int
	list  interface {
		bytes() []byte
		point(b []byte)
	}
}

const columnCount = 10

func (r *record) columns() [columnCount]column {
	return [...]column{
		{figuresBlock, hoursOf{r}}, {figuresBlock, listOf(&r.counts)}, {figuresBlock, listOf(&r.silences)},
		{slotsBlock, listOf(&r.pieces)}, {slotsBlock, listOf(&r.held)}, {slotsBlock, listOf(&r.codes)},
		{areasBlock, listOf(&r.contours[coarse].Table)}, {coarseBlock, listOf(&r.contours[coarse].Hours)},
		{areasBlock, listOf(&r.contours[fine].Table)}, {fineBlock, listOf(&r.contours[fine].Hours)},
	}
}

// Each list begins at a multiple of listAlign, and each block at one of blockAlign. So many bytes can be read beyond any list.
const listAlign, blockAlign, overread = 8, 64, 64

type list[T any] struct{ of *[]T }

func listOf[T any](of *[]T) list[T] { return list[T]{of} }

func (l list[T]) bytes() []byte { return bytesOf(*l.of) }

func (l list[T]) point(b []byte) { *l.of = valuesIn[T](b[:len(b)+overread])[:len(b)/sizeOf[T]()] }

type hoursOf struct{ *record }

func (r hoursOf) bytes() []byte { return bytesOf(r.hours[:]) }

func (r hoursOf) point(b []byte) { r.hours = (*[dayHours + 1]hour)(valuesIn[hour](b)) }

func sizeOf[T any]() int { return int(unsafe.Sizeof(*new(T))) }

// bytesOf and valuesIn are for types without pointers.
func bytesOf[T any](values []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*sizeOf[T]())
}

func valuesIn[T any](b []byte) []T {
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(b))), len(b)/sizeOf[T]())
}

func padded(b []byte, align int) []byte { return append(b, make([]byte, -len(b)&(align-1))...) }

// section is some bytes of a file, with their checksum.
type section struct {
	at        int64
	size, sum uint32
}

func (x section) end() int64 { return x.at + int64(x.size) }

func sectionAt(at int64, b []byte) section { return section{at, uint32(len(b)), codec.Checksum(b)} }

// slip is what a file's catalogue says of a record.
type slip struct {
	lanes    Lanes
	proof    uint64
	families uint64 // their hash
	summary
	blocks [blockKinds]section
	sizes  [columnCount]uint32
	// cast is where that begins among those of the catalogue.
	cast int64
}

// catalogue is what a file says of the records of one book.
type catalogue struct {
	slips []slip
	casts []byte
}

// find returns the slip of a record, or nil.
func (c *catalogue) find(p proved) *slip {
	for i := range c.slips {
		s := &c.slips[i]
		if s.proof == p.proof && s.lanes == p.lanes && s.blind == p.blind {
			return s
		}
	}
	return nil
}

// appendCast appends what a cast has besides its lanes and their limits.
func appendCast(b []byte, c *cast) []byte {
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(c.places)), uint64(c.shift))
	b = append(binary.AppendUvarint(b, uint64(len(c.families.text()))), c.families.text()...)
	for rank := range c.laneOf {
		b = binary.AppendVarint(binary.AppendUvarint(b, uint64(c.earliest[rank])), int64(c.latest[rank]-c.earliest[rank]))
	}
	return b
}

func (c *catalogue) castOf(s *slip, limits []model.Limits) *cast {
	r := codec.Reader{B: c.casts[s.cast:]}
	made, _ := newCast(s.lanes, scale{int(r.Uvarint()), int(r.Uvarint())}, limits) // the limits are in the proof, so they fit
	made.families = divisionOf(string(r.Sized()))
	for rank := range made.laneOf {
		made.earliest[rank] = int32(r.Uvarint())
		made.latest[rank] = made.earliest[rank] + int32(r.Varint())
	}
	return made
}

// recordOf returns the record that a slip tells of. None of its lists may be read before a [checker] has passed its block.
func (f *shelf) recordOf(s *slip, c *cast) *record {
	both := &struct {
		record
		own place
	}{}
	r := &both.record
	r.cast, r.summary, r.place, both.own.shelf = c, s.summary, &both.own, f
	r.serial = serials.Add(1)
	var at [blockKinds]int64
	for kind, x := range s.blocks {
		r.place.blocks[kind].section, at[kind] = x, x.at
	}
	for i, own := range r.columns() {
		own.list.point(f.Bytes[at[own.block]:][:s.sizes[i]])
		at[own.block] += model.Ceil(int64(s.sizes[i]), listAlign)
	}
	return r
}

// heading names the catalogue of a book in a file's directory.
type heading struct {
	name    uint64
	section // which is empty if the book has no record
	exclusion
}

// trailer ends a file.
type trailer struct {
	directory section
	layout    uint64
}

var errUnsound = errors.New("a file of running totals is damaged, or of another program")

// read returns a copy of some bytes of a file, once it has checked them.
func read(file *vfs.Exposed, x section) ([]byte, error) {
	if x.at < 0 || x.at > int64(len(file.Bytes))-int64(x.size) {
		return nil, errUnsound
	}
	b := bytesOf(make([]uint64, x.size/8+1))[:x.size]
	_, err := file.ReadAt(b, x.at)
	if err == nil && codec.Checksum(b) != x.sum {
		err = errUnsound
	}
	return b, err
}

// readDirectory returns a file's headings, by their names.
func readDirectory(file *vfs.Exposed) (map[uint64]heading, error) {
	var end [1]trailer
	_, err := file.ReadAt(bytesOf(end[:]), int64(max(len(file.Bytes)-sizeOf[trailer](), 0)))
	if err != nil || end[0].layout != layout {
		return nil, errUnsound
	}
	b, err := read(file, end[0].directory)
	headings := map[uint64]heading{}
	for _, h := range valuesIn[heading](b) {
		headings[h.name] = h
	}
	return headings, err
}

func readCatalogue(file *vfs.Exposed, x section) (catalogue, error) {
	b, err := read(file, x)
	if err != nil {
		return catalogue{}, err
	}
	end := 8 + int(binary.LittleEndian.Uint64(b))*sizeOf[slip]()
	return catalogue{valuesIn[slip](b[8:end]), b[end:]}, nil
}

// fileWriter makes a file, a book at a time.
type fileWriter struct {
	write   func([]byte) error
	written int64
	buffer  []byte
	// catalogues follow all the records, and their headings count from their beginning until then.
	catalogues []byte
	headings   []heading
}

// add writes the records of a book, each with what it rests on.
func (w *fileWriter) add(roster *Roster, records []*record, proofs []proved) error {
	h := heading{name: roster.name(), exclusion: roster.exclusion()}
	if len(records) == 0 {
		if !isEmpty(h.unfit) {
			w.headings = append(w.headings, h)
		}
		return nil
	}
	c, b := catalogue{slips: make([]slip, len(records))}, w.buffer[:0]
	for i, r := range records {
		s := &c.slips[i]
		s.lanes, s.proof, s.summary, s.cast = r.lanes, proofs[i].proof, r.summary, int64(len(c.casts))
		s.families = r.families.hash()
		if i > 0 && r.cast == records[i-1].cast {
			s.cast = c.slips[i-1].cast
		} else {
			c.casts = appendCast(c.casts, r.cast)
		}
	}
	for kind := range blockKinds {
		for i, r := range records {
			from := len(b)
			for k, own := range r.columns() {
				if own.block == kind {
					b, c.slips[i].sizes[k] = padded(append(b, own.list.bytes()...), listAlign), uint32(len(own.list.bytes()))
				}
			}
			b = padded(b, blockAlign)
			c.slips[i].blocks[kind] = sectionAt(w.written+int64(from), b[from:])
			if r.place != nil && c.slips[i].blocks[kind].sum != r.place.blocks[kind].sum { // the copy must not get a checksum for its damage
				r.place.shelf.distrust()
				return errUnsound
			}
		}
	}
	from := len(w.catalogues)
	w.catalogues = append(append(appendWords(w.catalogues, uint64(len(records))), bytesOf(c.slips)...), c.casts...)
	h.section = sectionAt(int64(from), w.catalogues[from:])
	w.headings = append(w.headings, h)
	w.buffer, w.written = b, w.written+int64(len(b))
	return nil
}

// flush writes what add has gathered.
func (w *fileWriter) flush() error {
	b := w.buffer
	w.buffer = b[:0]
	return w.write(b)
}

// finish writes the rest of the file.
func (w *fileWriter) finish() error {
	for i := range w.headings {
		w.headings[i].at += w.written + overread
	}
	b := append(make([]byte, overread), w.catalogues...)
	directory := bytesOf(w.headings)
	end := trailer{sectionAt(w.written+int64(len(b)), directory), layout}
	return w.write(slices.Concat(b, directory, bytesOf([]trailer{end})))
}
