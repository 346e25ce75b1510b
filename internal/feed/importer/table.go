package importer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
)

// maxLine is the longest line, and the most that is read to find a file's layout.
const maxLine = 1 << 20

// table reads the rows of a file as text.
type table struct {
	*layout
	file    *os.File
	records *csv.Reader
	// clock only tells rows from notes.
	clock timeReader
	// notes counts the lines that were passed over.
	notes int64
}

// cells is the text of one row.
type cells struct {
	line                 int
	machine, time, value string
}

// meter tells a function of the bytes that pass through it. An error from that stops them.
type meter struct {
	io.Reader
	passed func(int) error
}

func (m *meter) Read(b []byte) (int, error) {
	n, err := m.Reader.Read(b)
	if stop := m.passed(n); stop != nil {
		return 0, stop
	}
	return n, err
}

func openTable(ctx context.Context, name string, o *Options, advance func(int64)) (_ *table, err error) {
	t := &table{clock: timeReader{zone: time.UTC}}
	if t.file, err = os.Open(name); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			t.file.Close()
		}
	}()
	raw := bufio.NewReaderSize(&meter{t.file, func(n int) error { advance(int64(n)); return ctx.Err() }}, maxLine)
	var in io.Reader = raw
	if magic, _ := raw.Peek(2); string(magic) == "\x1f\x8b" {
		if in, err = gzip.NewReader(raw); err != nil {
			return nil, err
		}
	}
	text := bufio.NewReaderSize(transform.NewReader(in, unicode.BOMOverride(transform.Nop)), maxLine)
	top, err := text.Peek(maxLine)
	if !bytes.ContainsRune(top, '\n') && bytes.ContainsRune(top, '\r') { // the line ends of old Macs
		text = bufio.NewReaderSize(transform.NewReader(text, runes.Map(returnToNewline)), maxLine)
		top, err = text.Peek(maxLine)
	}
	if err == nil {
		top = top[:bytes.LastIndexByte(top, '\n')+1]
	} else if !errors.Is(err, io.EOF) {
		return nil, err
	}
	if t.layout, err = sniff(string(top), o); err != nil {
		return nil, err
	}
	for range t.skip {
		_, _ = text.ReadSlice('\n') // these lines are in the buffer
	}
	var read int64
	t.records = newCSV(&meter{text, func(n int) error {
		if read += int64(n); read-t.records.InputOffset() > 2*maxLine {
			return errors.New("a line is longer than 1 MiB: the file may not be text")
		}
		return nil
	}}, t.separator)
	return t, nil
}

func returnToNewline(r rune) rune {
	if r == '\r' {
		return '\n'
	}
	return r
}

func (t *table) close() { t.file.Close() }

// split sends the rows in batches, up to the end of the file or the first error.
func (t *table) split(ctx context.Context, out chan<- []cells) (err error) {
	for err == nil {
		batch, limit := make([]cells, 0, 1024), t.records.InputOffset()+maxLine
		for len(batch) < cap(batch) && t.records.InputOffset() < limit {
			var c cells
			if c, err = t.next(); err != nil {
				break
			}
			batch = append(batch, c)
		}
		select {
		case out <- batch:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// next returns the next row, or io.EOF.
func (t *table) next() (cells, error) {
	for {
		record, err := t.records.Read()
		if err != nil {
			if broken := (*csv.ParseError)(nil); errors.As(err, &broken) {
				return cells{}, fmt.Errorf("line %d: %w: a cell with a quote in it must be quoted, and the quote doubled", t.skip+broken.StartLine, broken.Err)
			}
			return cells{}, err
		}
		cell := func(i int) string {
			if i < 0 || i >= len(record) {
				return ""
			}
			return strings.TrimSpace(record[i])
		}
		c := cells{machine: cell(t.machine), time: cell(t.times[0]), value: cell(t.value)}
		for _, i := range t.times[1:] {
			c.time += " " + cell(i)
		}
		c.line, _ = t.records.FieldPos(0)
		c.line += t.skip
		if (c.time == "" || !isDigit(c.time[0]) || strings.HasPrefix(record[0], "#")) && t.isNote(record, c) {
			continue
		}
		if len(record) > t.width && strings.TrimSpace(strings.Join(record[t.width:], "")) != "" {
			return c, fmt.Errorf("line %d has %d cells where %d are expected: a value with a %q in it must be quoted", c.line, len(record), t.width, t.separator)
		}
		return c, nil
	}
}

var totalLabel = regexp.MustCompile(`(?i)^(grand |sub)?(totals?|sum|average|mean)\b:?$`)

// isNote tells whether a line among the rows is plainly none: it is blank, a comment, the header
// again, units, a total, or a remark.
func (t *table) isNote(record []string, c cells) bool {
	filled := slices.DeleteFunc(slices.Clone(record), func(cell string) bool { return strings.TrimSpace(cell) == "" })
	if len(filled) == 0 {
		return true
	}
	first := strings.TrimSpace(filled[0])
	note := strings.HasPrefix(first, "#") ||
		!t.clock.couldRead(c.time) && (totalLabel.MatchString(first) || !isNumber(c.value) && !isDigit(first[0]))
	if note {
		t.notes++
	}
	return note
}
