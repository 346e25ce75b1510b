package cli

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// Values of --format, beside the table.
const (
	formatJSON = "json"
	formatCSV  = "csv"
)

// formatFlag chooses between output for people and for programs. Embed it.
type formatFlag struct {
	Format string `enum:"table,json,csv" default:"table" help:"table (default) for people; json or csv for programs."`
}

// sheet writes rows as an aligned table or as CSV. The first error sticks until flush.
type sheet struct {
	out   *bufio.Writer
	table *tabwriter.Writer
	csv   *csv.Writer
	line  []byte
	// zone, if set, is that in which times are spelled, also in CSV.
	zone *time.Location
}

// newSheet begins a sheet with its header.
func newSheet(out io.Writer, format string, header ...string) *sheet {
	s := &sheet{out: bufio.NewWriterSize(out, 64<<10)}
	if format == formatCSV {
		s.csv = csv.NewWriter(s.out)
	} else {
		s.table = tabwriter.NewWriter(s.out, 0, 0, 2, ' ', 0)
	}
	for i, name := range header {
		if header[i] = s.text(name); s.csv == nil {
			header[i] = strings.ToUpper(header[i])
		}
	}
	s.row(header...)
	return s
}

// text makes a cell of a user's text. A spreadsheet will not take it for a formula.
func (s *sheet) text(text string) string {
	text = printable(text)
	if trimmed := strings.TrimSpace(text); s.csv != nil && trimmed != "" && strings.ContainsRune("=+-@", rune(trimmed[0])) {
		return "'" + text
	}
	return text
}

// time makes a cell of a time: UTC for people, Unix milliseconds for programs.
func (s *sheet) time(ms int64) string {
	if s.zone != nil {
		return clockIn(ms, s.zone)
	}
	if s.csv != nil {
		return itoa(ms)
	}
	return clock(ms)
}

// size makes a cell of a number of bytes: megabytes for people.
func (s *sheet) size(bytes int64) string {
	switch {
	case bytes == 0: // not known of a node that is down
		return ""
	case s.csv != nil:
		return itoa(bytes)
	}
	return fmt.Sprintf("%.1f MB", float64(bytes)/1e6)
}

// row adds a row. In a table, an empty field shows as a dash.
func (s *sheet) row(fields ...string) {
	if s.csv != nil {
		_ = s.csv.Write(fields)
		return
	}
	s.line = s.line[:0]
	for i, field := range fields {
		if i > 0 {
			s.line = append(s.line, '\t')
		}
		s.line = append(s.line, cmp.Or(field, "-")...)
	}
	_, _ = s.table.Write(append(s.line, '\n'))
}

// flush writes out the rows so far. In a table, later rows are aligned afresh.
func (s *sheet) flush() error {
	if s.csv != nil {
		s.csv.Flush()
	} else if err := s.table.Flush(); err != nil {
		return err
	}
	return s.out.Flush()
}

func writeJSON(out io.Writer, v any) error {
	answer, large := v.(*client.Answer)
	if !large {
		return json.NewEncoder(out).Encode(v)
	}
	text, err := answer.MarshalJSON() // an encoder would parse all of that again
	if err == nil {
		_, err = out.Write(append(text, '\n'))
	}
	return err
}

func itoa(n int64) string { return strconv.FormatInt(n, 10) }

// clock spells a time in RFC 3339, so that it can be given back as --from or --to.
func clock(ms int64) string { return clockIn(ms, time.UTC) }

// plural counts things whose name takes an s.
func plural[N int | int64](n N, thing string) string {
	if n == 1 {
		return "1 " + thing
	}
	return fmt.Sprintf("%d %ss", n, thing)
}

// Directions in which a figure may be rounded.
const (
	roundDown    = -1
	roundNearest = 0
	roundUp      = 1
)

// figure spells f with six significant digits, or all of its whole part. A bound
// is rounded outward, so that it still contains the true value.
func figure(f float64, direction int) string {
	switch {
	case math.IsInf(f, 1):
		return "+inf"
	case math.IsInf(f, -1):
		return "-inf"
	case math.IsNaN(f) || f == math.Trunc(f) || math.Abs(f) < 1e-300:
		return client.Float(f).String()
	}
	places := max(0, 5-int(math.Floor(math.Log10(math.Abs(f)))))
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(f, 'f', places, 64), 64)
	if (rounded-f)*float64(direction) < 0 {
		rounded, _ = strconv.ParseFloat(strconv.FormatFloat(rounded+float64(direction)*math.Pow10(-places), 'f', places, 64), 64)
	}
	if direction == 0 && places > 0 && rounded == math.Trunc(rounded) { // it would pass for a whole number
		return strconv.FormatFloat(rounded, 'f', max(0, 6-len(strconv.Itoa(int(math.Abs(rounded))))), 64)
	}
	return client.Float(rounded).String()
}
