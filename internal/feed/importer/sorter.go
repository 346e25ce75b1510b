package importer

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/lacuna-archive/lacuna/wire"
)

// row is one line of a file. Its value is NaN if the line has none.
type row struct {
	time   int64
	value  float64
	origin origin
}

// These NaNs say why a row's value is not used.
const (
	// disputed is a reading that was certainly taken, but whose value the files disagree on.
	disputed = 0x7ff8_0000_0000_0d15
	// crowded is a reading whose slot another has. It is placed like a blank row.
	crowded = 0x7ff8_0000_0000_0c0d
)

func (r row) empty() bool { return math.IsNaN(r.value) }

// blank tells whether the row does not even show that a reading was taken.
func (r row) blank() bool { return r.empty() && math.Float64bits(r.value) != disputed }

func compareRows(a, b row) int {
	if a.time != b.time {
		return cmp.Compare(a.time, b.time)
	}
	return cmp.Compare(a.origin, b.origin)
}

// origin is a file's index and a line number. Origins sort in the order of the input.
type origin int64

const lineBits = 36

func newOrigin(file, line int) origin { return origin(file)<<lineBits | origin(line) }
func (o origin) file() int            { return int(o >> lineBits) }
func (o origin) line() int            { return int(o & (1<<lineBits - 1)) }

const (
	rowBytes     = 24
	rowsInMemory = 2 << 20
	maxMachines  = 400_000
)

// sorter groups rows by machine and sorts them by time. What does not fit in memory goes to a
// temporary file, as sorted pieces that are merged on reading.
type sorter struct {
	series      []*series
	byName      map[string]*series
	held, limit int
	total       int64
	file        *os.File
	size        int64
}

// series is the rows of one machine.
type series struct {
	machine string
	held    []row
	pieces  []piece
	sort    sync.Once
}

type piece struct{ offset, size int64 }

func (s *series) rowCount() int64 {
	n := int64(len(s.held))
	for _, p := range s.pieces {
		n += p.size / rowBytes
	}
	return n
}

func newSorter(limit int) *sorter { return &sorter{byName: map[string]*series{}, limit: limit} }

func (s *sorter) seriesOf(machine string) (*series, error) {
	found := s.byName[machine]
	if found == nil {
		if err := wire.CheckName("machine", machine); err != nil {
			return nil, err
		}
		if len(s.series) == maxMachines {
			return nil, fmt.Errorf("there are more than %d machines: check --machine-column, or split the import", maxMachines)
		}
		found = &series{machine: strings.Clone(machine)}
		s.byName[found.machine] = found
		s.series = append(s.series, found)
	}
	return found, nil
}

func (s *sorter) add(to *series, r row) error {
	to.held = append(to.held, r)
	s.total++
	if s.held++; s.held < s.limit {
		return nil
	}
	if err := s.spill(); err != nil {
		return fmt.Errorf("sorting rows on disk: %w: set TMPDIR to a folder with %d bytes free for each row", err, rowBytes)
	}
	return nil
}

func (s *sorter) spill() (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp("", "lacuna-import-"); err != nil {
			return err
		}
		// Without a name, the file is freed however the process ends.
		if err := os.Remove(s.file.Name()); err != nil {
			return err
		}
	}
	out := bufio.NewWriterSize(s.file, 1<<20)
	var b [rowBytes]byte
	for _, one := range s.series {
		if len(one.held) == 0 {
			one.held = nil
			continue
		}
		slices.SortFunc(one.held, compareRows)
		for _, r := range one.held {
			binary.LittleEndian.PutUint64(b[0:], uint64(r.time))
			binary.LittleEndian.PutUint64(b[8:], math.Float64bits(r.value))
			binary.LittleEndian.PutUint64(b[16:], uint64(r.origin))
			_, _ = out.Write(b[:]) // Flush reports any error
		}
		size := int64(len(one.held)) * rowBytes
		one.pieces = append(one.pieces, piece{s.size, size})
		s.size += size
		// Room that was well used will probably be needed again.
		if len(one.held) < cap(one.held)/2 {
			one.held = nil
		}
		one.held = one.held[:0]
	}
	s.held = 0
	return out.Flush()
}

// each visits a machine's rows by time, and rows of one time in the order of the input. No row may be
// added afterwards. It is safe for concurrent use.
func (s *sorter) each(of *series, visit func(row) error) error {
	of.sort.Do(func() { slices.SortFunc(of.held, compareRows) })
	var heads []*head // sorted by their next row
	insert := func(h *head) error {
		more, err := h.advance()
		if more {
			at, _ := slices.BinarySearchFunc(heads, h, func(a, b *head) int { return compareRows(b.next, a.next) })
			heads = slices.Insert(heads, at, h)
		}
		return err
	}
	err := insert(&head{held: of.held})
	for _, p := range of.pieces {
		in := bufio.NewReaderSize(io.NewSectionReader(s.file, p.offset, p.size), int(min(p.size, 64<<10)))
		err = errors.Join(err, insert(&head{in: in}))
	}
	for err == nil && len(heads) > 0 {
		least := heads[len(heads)-1]
		heads = heads[:len(heads)-1]
		if err = visit(least.next); err == nil {
			err = insert(least)
		}
	}
	return err
}

// head reads a sorted piece, from memory or from the file.
type head struct {
	next row
	held []row
	in   *bufio.Reader
}

func (h *head) advance() (bool, error) {
	if h.in == nil {
		if len(h.held) == 0 {
			return false, nil
		}
		h.next, h.held = h.held[0], h.held[1:]
		return true, nil
	}
	b, err := h.in.Peek(rowBytes)
	if errors.Is(err, io.EOF) && len(b) == 0 {
		return false, nil
	} else if err != nil {
		return false, fmt.Errorf("reading sorted rows back: %w", err)
	}
	le := binary.LittleEndian
	h.next = row{int64(le.Uint64(b)), math.Float64frombits(le.Uint64(b[8:])), origin(le.Uint64(b[16:]))}
	_, err = h.in.Discard(rowBytes)
	return true, err
}

func (s *sorter) close() {
	if s.file != nil {
		s.file.Close()
	}
}
