package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

type correctionsCmd struct {
	List    correctionsListCmd    `cmd:"" default:"withargs" help:"List what has been said against the past of machines (the default)."`
	Reverse correctionsReverseCmd `cmd:"" help:"Reverse a void, or an import with --replace."`
}

type correctionsListCmd struct {
	Match string `placeholder:"MATCHERS" help:"Label matchers, such as '{site=\"ayr\"}'."`
	ID    string `help:"List this correction alone."`
	formatFlag
	Connection
}

func (c *correctionsListCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.asker()
	if err != nil {
		return err
	}
	defer archive.Close()
	list, err := archive.Corrections(ctx, c.Match, c.ID)
	switch {
	case err != nil:
		return err
	case len(list.Corrections) == 0 && c.ID != "":
		return fmt.Errorf("no correction has the id %q: see lacuna corrections", c.ID)
	case c.Format == formatJSON:
		return writeJSON(console.Out, list)
	}
	s := newSheet(console.Out, c.Format, "id", "kind", "machine", "metric", "from", "to", "made", "reason", "token")
	for _, entry := range list.Corrections {
		machine := s.text(entry.Machine)
		if entry.Machines > 1 {
			machine += fmt.Sprintf(" and %d more", entry.Machines-1)
		}
		s.row(entry.ID, string(entry.Kind), machine, s.text(entry.Metric),
			s.edge(entry.From), s.edge(entry.To), s.edge(entry.Made), s.text(entry.Reason), s.text(entry.Token))
	}
	return s.flush()
}

// edge is [sheet.time], but shows people nothing for the beginning and the end of all time.
func (s *sheet) edge(ms int64) string {
	if s.csv == nil && (ms == 0 || ms >= wire.MaxTime) {
		return ""
	}
	return s.time(ms)
}

type correctionsReverseCmd struct {
	ID     string `arg:"" help:"The id of the void, as lacuna corrections lists it."`
	Reason string `placeholder:"TEXT" help:"Why it is reversed."`
	Yes    bool   `help:"Make the change. Without this, it is only shown."`
	Connection
}

func (c *correctionsReverseCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	list, err := archive.Reverse(ctx, client.Reversal{ID: c.ID, Reason: c.Reason, Preview: !c.Yes})
	if err != nil {
		return err
	}
	s := newSheet(console.Out, "", "machine", "metric", "from", "to")
	for _, entry := range list.Corrections {
		s.row(voidedCells(s, &entry)...)
	}
	if err := s.flush(); err != nil {
		return err
	}
	if !c.Yes {
		return usageError(errors.New("nothing is changed yet. What the void has hidden would count again, " +
			"and what has replaced that would not: add --yes to go ahead"))
	}
	_, err = fmt.Fprintf(console.Out, "\nReversed %s in version %d of the inventory.\n", c.ID, list.Inventory)
	return err
}

// voidedCells spells what a void covers.
func voidedCells(s *sheet, entry *client.Correction) []string {
	return []string{
		s.text(entry.Machine), cmp.Or(s.text(entry.Metric), "(all)"),
		cmp.Or(s.edge(entry.From), "the beginning"), cmp.Or(s.edge(entry.To), "for ever"),
	}
}

// writeCorrections names those that touch an answer.
func writeCorrections(out io.Writer, corrections []client.Correction) {
	for _, line := range wire.DescribeCorrections(corrections) {
		fmt.Fprintf(out, "This is %s\n", printable(line))
	}
}
