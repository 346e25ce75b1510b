package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"

	"github.com/lacuna-archive/lacuna/client"
)

type readingsCmd struct {
	selectionFlags
	formatFlag
	Connection
}

// readingsPrinter prints a stream of readings, a source at a time.
type readingsPrinter interface {
	source(*client.SourceReadings) error
	end(totals *client.Readings, sources int64) error
}

func (c *readingsCmd) Run(ctx context.Context, console *Console) error {
	s, err := c.selection()
	if err != nil {
		return err
	}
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
		printer = readingsCSV{newSheet(console.Out, formatCSV, "machine", "epoch", "seq", "time", "value"), console.Err}
	default:
		printer = readingsTable{console.Out}
	}
	var sources int64
	totals, err := archive.StreamReadings(ctx, s, func(source *client.SourceReadings) error {
		sources++
		return printer.source(source)
	})
	if err == nil {
		err = printer.end(totals, sources)
	}
	if err != nil {
		return err
	}
	writeSites(console.Err, totals.Sites)
	return c.conclude(totals.Complete)
}

// readingsTable prints a table for each source, with its holes among its readings.
type readingsTable struct{ out io.Writer }

func (p readingsTable) source(source *client.SourceReadings) error {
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
	for _, run := range source.Runs {
		for i, t := range run.Times {
			holesBefore(t)
			s.row(machine, clock(t), itoa(run.Seq+int64(i)), client.Float(run.Values[i]).String())
		}
	}
	holesBefore(client.MaxTime)
	if len(source.Runs)+len(source.Gaps)+len(source.Tails) == 0 {
		s.row(machine, "-", "-", "no reading was taken")
	}
	s.row()
	return s.flush()
}

func (p readingsTable) end(totals *client.Readings, sources int64) error {
	writeVerdict(p.out, totals.Counts, sources)
	return nil
}

// readingsCSV prints the readings alone, and notes elsewhere if they are not all.
type readingsCSV struct {
	*sheet
	notes io.Writer
}

func (p readingsCSV) source(source *client.SourceReadings) error {
	machine := p.text(source.Machine)
	for _, run := range source.Runs {
		epoch := itoa(run.Epoch)
		for i, t := range run.Times {
			p.row(machine, epoch, itoa(run.Seq+int64(i)), itoa(t), client.Float(run.Values[i]).String())
		}
	}
	return p.flush()
}

func (p readingsCSV) end(totals *client.Readings, sources int64) error {
	if !totals.Complete {
		writeVerdict(p.notes, totals.Counts, sources)
	}
	return p.flush()
}

// readingsJSON prints the document of /v1/readings, with the totals last.
type readingsJSON struct {
	out   *bufio.Writer
	begun bool
}

func (p *readingsJSON) source(source *client.SourceReadings) error {
	if p.begun {
		fmt.Fprint(p.out, ",")
	} else {
		fmt.Fprint(p.out, `{"sources":[`)
	}
	p.begun = true
	return writeJSON(p.out, source)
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
	}
	fmt.Fprintf(p.out, "],%s\n", rest[1:])
	return p.out.Flush()
}
