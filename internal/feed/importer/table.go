package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// maxLine is the longest line, and the most that is read to find a file's layout.
const maxLine = 1 << 20

// table reads the rows of a file as text.
type table struct {
	*Options
	*layout
	file    *os.File
	records *csv.Reader
	// text counts the bytes that records has been given, and knows the last.
	text    *lineGuard
	skipped Skipped

	// headings are the lines since the last row that may be a header.
	headings []heading
	// restarts counts those that sar has noted.
	restarts int
	// inOtherTable is set under a header that lacks the wanted columns.
	hadRow, inOtherTable bool
	// cutOff asks about the first row that may be cut off. Such rows are passed over meanwhile.
	cutOff error
	// firstFields counts the fields of the first row.
	firstFields int
	input       *input
	// named has the machines of the rows so far.
	named map[string]bool
}

// lineGuard passes text on, and stops at a line that is too long.
type lineGuard struct {
	io.Reader
	// taken tells how much of the text has become records.
	taken func() int64
	read  int64
	last  byte
}

func (g *lineGuard) Read(b []byte) (int, error) {
	n, err := g.Reader.Read(b)
	if g.read += int64(n); g.read-g.taken() > 2*maxLine {
		return 0, errors.New("a line is longer than 1 MiB: the file may not be text")
	}
	if n > 0 {
		g.last = b[n-1]
	}
	return n, err
}

// isUnended tells whether the last record ended with the file, not with a line end or a closing quote.
func (t *table) isUnended() bool {
	return !strings.ContainsRune("\n\r\"", rune(t.text.last)) && t.text.read == t.records.InputOffset()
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

func openTable(ctx context.Context, name string, o *Options, all *input, advance func(int64)) (_ *table, err error) {
	t := &table{Options: o, input: all, named: map[string]bool{}}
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
	top, err := topOf(text)
	if err != nil {
		return nil, err
	}
	if !strings.Contains(top, "\n") && strings.Contains(top, "\r") { // the line ends of old Macs
		text = bufio.NewReaderSize(replacing{text, '\r', '\n'}, maxLine)
	}
	text = bufio.NewReaderSize(&tidied{text: text}, maxLine)
	// sysstat prints a table for each kind of activity.
	skipped := 0
	if _, err := strconv.Atoi(o.ValueColumn); err != nil && o.ValueColumn != "" &&
		(sysstatTitle.MatchString(top) || sadfHeader.MatchString(top)) {
		var rest io.Reader
		if rest, skipped = seekTable(text, o.ValueColumn); rest == nil {
			_, err := sniff(top, o)
			return nil, cmp.Or(err, fmt.Errorf("--value-column: no table has a column %q", o.ValueColumn))
		}
		text = bufio.NewReaderSize(rest, maxLine)
	}
	if top, err = topOf(text); err != nil {
		return nil, err
	}
	if t.layout, err = sniff(top, o); err != nil {
		return nil, err
	}
	for range t.skip {
		_, _ = text.ReadSlice('\n') // these lines are in the buffer
	}
	t.skip += skipped
	t.text = &lineGuard{Reader: text, taken: func() int64 { return t.records.InputOffset() }}
	t.records = newCSV(t.text, t.separator, t.endsInFreeText())
	return t, nil
}

// topOf returns the first lines of a text, without reading them.
func topOf(text *bufio.Reader) (string, error) {
	top, err := text.Peek(maxLine)
	if errors.Is(err, io.EOF) {
		return string(top), nil
	}
	return string(top[:bytes.LastIndexAny(top, "\r\n")+1]), err
}

// plainComment has a space before any separator or quote, as a row that begins with # has not.
var plainComment = regexp.MustCompile(`^#[^,;|\t"]* `)

// tidied takes out of a text the byte-order marks that begin lines, as in joined files, and the quotes of comments, which must open no field.
type tidied struct {
	text     *bufio.Reader
	line     []byte
	err      error
	inQuotes bool
}

func (r *tidied) Read(b []byte) (n int, err error) {
	for n < len(b) && (len(r.line) > 0 || r.err == nil) {
		if len(r.line) == 0 {
			r.line, r.err = r.text.ReadSlice('\n')
			if errors.Is(r.err, bufio.ErrBufferFull) {
				r.err = nil
			}
			r.line = bytes.TrimPrefix(r.line, []byte("\ufeff"))
			if !r.inQuotes && bytes.HasPrefix(r.line, []byte("#")) && plainComment.Match(r.line) {
				r.line = bytes.ReplaceAll(r.line, []byte(`"`), nil)
			}
			r.inQuotes = r.inQuotes != (bytes.Count(r.line, []byte(`"`))%2 == 1)
		}
		copied := copy(b[n:], r.line)
		n, r.line = n+copied, r.line[copied:]
	}
	if n > 0 {
		return n, nil
	}
	return 0, r.err
}

func (t *table) close() { t.file.Close() }

// split sends the rows in batches, up to the end of the file or the first error.
func (t *table) split(ctx context.Context, out chan<- []fields) (err error) {
	for err == nil {
		batch, limit := make([]fields, 0, 1024), t.records.InputOffset()+maxLine
		for len(batch) < cap(batch) && t.records.InputOffset() < limit {
			var c fields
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
