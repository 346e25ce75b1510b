package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

type readingsCmd struct {
	selectionFlags
	formatFlag
	Connection
}

// readingsPrinter prints a stream of readings, a source at a time.
type readingsPrinter interface {
	// source is told whether it goes on with the one before.
	source(s *client.SourceReadings, goesOn bool) error
	end(totals *client.Readings, sources int64) error
}

func (c *readingsCmd) Run(ctx context.Context, console *Console) error {
	s, err := c.selection(ctx, &c.Connection)
	if err != nil {
		return err
	}
	s.Scrapes = wire.IsTarget(s.Metric)
	archive, err := c.askerAbout(ctx, s.Metric, s.Match)
	if err != nil {
		return err
	}
	defer archive.Close()

	var printer readingsPrinter
	switch c.Format {
	case formatJSON:
		printer = &readingsJSON{out: bufio.NewWriter(console.Out)}
	case formatCSV:
		withSeries, err := hasSeries(ctx, archive, s)
		if err != nil {
			return err
		}
		columns := []string{"machine", "epoch", "seq", "time", "value"}
		if withSeries {
			columns = append(columns, "target", "series")
		}
		printer = readingsCSV{newSheet(console.Out, formatCSV, columns...), console.Err, withSeries}
	default:
		printer = readingsTable{console.Out}
	}
	var sources int64
	var last client.Report
	totals, err := archive.StreamReadings(ctx, s, func(source *client.SourceReadings) error {
		if last.SameSource(&source.Report) {
			return printer.source(source, true)
		}
		sources, last = sources+1, source.Report
		return printer.source(source, false)
	})
	if err == nil {
		err = printer.end(totals, sources)
	}
	if err != nil {
		return err
	}
	writeSites(console.Err, totals.Sites)
	writeCorrections(console.Err, totals.Corrections)
	return c.conclude(totals.Complete)
}

// readingsTable prints a table for each source, with its holes among its readings.
type readingsTable struct{ out io.Writer }

func (p readingsTable) source(source *client.SourceReadings, goesOn bool) error {
	s := newSheet(p.out, "", "machine", "time", "number", "value")
	machine, holes := s.text(sourceText(&source.Report)), holesOf(&source.Report)
	holesBefore := func(t int64) {
		for ; len(holes) > 0 && holes[0].From <= t; holes = holes[1:] {
			switch h := holes[0]; {
			case !h.isTail():
				s.row(machine, clock(h.From), h.numbers(), "GAP until "+clock(h.To))
			case h.To == 0:
				s.row(machine, clock(h.From), "?", "TAIL: unknown from here on")
			default:
				s.row(machine, clock(h.From), "?", "TAIL: unknown until "+clock(h.To))
			}
		}
	}
	err := eachValue(source, func(run *client.StoredRun, i int, series string, value client.Float) {
		holesBefore(run.Times[i])
		s.row(machine, clock(run.Times[i]), itoa(run.Seq+int64(i)), strings.TrimSpace(value.String()+" "+printable(series)))
	})
	if err != nil {
		return err
	}
	holesBefore(client.MaxTime)
	if !goesOn && len(source.Runs)+len(source.Gaps)+len(source.Tails) == 0 {
		s.row(machine, "-", "-", "no reading was taken")
	}
	s.row()
	return s.flush()
}

func (p readingsTable) end(totals *client.Readings, sources int64) error {
	writeVerdict(p.out, totals.Counts, sources, totals.Complete)
	return nil
}

// readingsCSV prints the readings alone, and notes elsewhere if they are not all.
type readingsCSV struct {
	*sheet
	notes      io.Writer
	withSeries bool
}

func (p readingsCSV) source(source *client.SourceReadings, _ bool) error {
	machine := p.text(source.Machine)
	err := eachValue(source, func(run *client.StoredRun, i int, series string, value client.Float) {
		row := []string{machine, itoa(run.Epoch), itoa(run.Seq + int64(i)), itoa(run.Times[i]), value.String()}
		if p.withSeries {
			row = append(row, p.text(source.Target), p.text(series))
		}
		p.row(row...)
	})
	return cmp.Or(err, p.flush())
}

// eachValue visits each reading of a source, or each sample of its scrapes.
func eachValue(source *client.SourceReadings, visit func(run *client.StoredRun, i int, series string, value client.Float)) error {
	for _, run := range source.Runs {
		for i, v := range run.Values {
			visit(&run, i, "", client.Float(v))
		}
		for i, s := range run.Scrapes {
			samples, err := s.Samples()
			if err != nil {
				return err
			}
			for _, sample := range samples {
				visit(&run, i, sample.Series.String(), client.Float(sample.Value))
			}
		}
	}
	return nil
}

func (p readingsCSV) end(totals *client.Readings, sources int64) error {
	if !totals.Complete {
		writeVerdict(p.notes, totals.Counts, sources, totals.Complete)
	}
	return p.flush()
}

// readingsJSON prints the document of /v1/readings, with the totals last.
type readingsJSON struct {
	out   *bufio.Writer
	begun bool
	comma string // before the next run
}

// source leaves the list of runs open.
func (p *readingsJSON) source(source *client.SourceReadings, goesOn bool) error {
	if !goesOn {
		report, err := json.Marshal(source.Report)
		if err != nil {
			return err
		}
		lead := `{"sources":[`
		if p.begun {
			lead = "]}\n,"
		}
		fmt.Fprintf(p.out, `%s%s,"runs":[`, lead, report[:len(report)-1])
		p.begun, p.comma = true, ""
	}
	for _, run := range source.Runs {
		text, err := json.Marshal(run)
		if err != nil {
			return err
		}
		fmt.Fprintf(p.out, "%s%s", p.comma, text)
		p.comma = ","
	}
	return p.out.Flush()
}

func (p *readingsJSON) end(totals *client.Readings, _ int64) error {
	rest, err := json.Marshal(struct {
		*client.Readings
		Sources *struct{} `json:"sources,omitempty"`
	}{Readings: totals})
	if err != nil {
		return err
	}
	if !p.begun {
		fmt.Fprint(p.out, `{"sources":[`)
	} else {
		fmt.Fprintln(p.out, "]}")
	}
	fmt.Fprintf(p.out, "],%s\n", rest[1:])
	return p.out.Flush()
}
