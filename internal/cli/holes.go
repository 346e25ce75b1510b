package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
)

type holesCmd struct {
	selectionFlags
	formatFlag
	Connection
}

func (c *holesCmd) Run(ctx context.Context, console *Console) error {
	s, err := c.selection(ctx, &c.Connection)
	if err != nil {
		return err
	}
	archive, err := c.askerAbout(ctx, s.Metric, s.Match)
	if err != nil {
		return err
	}
	defer archive.Close()
	answer, err := askHoles(ctx, archive, s)
	if err != nil {
		return err
	}
	level := askLevel(ctx, archive, s)
	earlier := heldHoles(level, s.From)
	switch c.Format {
	case formatJSON:
		err = writeJSON(console.Out, answer)
	case formatCSV:
		err = writeHolesCSV(console.Out, answer)
	default:
		err = writeHolesTable(console.Out, answer, earlier)
	}
	if err != nil {
		return err
	}
	writeLackingHolds(console.Err, "", level)
	writeWarnings(console.Err, answer.Warnings)
	writeSites(console.Err, answer.Sites)
	writeCorrections(console.Err, answer.Corrections)
	return c.conclude(answer.Complete)
}

// askHoles asks the cheapest question that lists every hole of a selection.
func askHoles(ctx context.Context, archive *client.Client, s client.Selection) (*client.Answer, error) {
	return archive.Query(ctx, client.Query{Metric: s.Metric, From: s.From, To: s.To, Match: s.Match, Over: "count", Detail: client.DetailHoles})
}

// askLevel returns the sources that lacuna query finds incomplete. They only add to an answer, so a refusal gives none.
func askLevel(ctx context.Context, archive *client.Client, s client.Selection) []client.Report {
	answer, err := archive.Query(ctx, client.Query{Metric: s.Metric, From: s.From, To: s.To, Match: s.Match, Detail: client.DetailHoles})
	if err != nil {
		return nil
	}
	return answer.Sources
}

// heldHoles returns the holes that end before a range, and from which a reading could be held into it.
func heldHoles(level []client.Report, from int64) (earlier []client.Report) {
	for _, r := range level {
		r.Gaps = slices.DeleteFunc(slices.Clone(r.Gaps), func(g client.Gap) bool { return g.To > from })
		r.Tails = slices.DeleteFunc(slices.Clone(r.Tails), func(t client.Tail) bool { return t.To == 0 || t.To > from })
		if len(r.Gaps)+len(r.Tails) > 0 {
			earlier = append(earlier, r)
		}
	}
	return earlier
}

func writeHolesTable(out io.Writer, a *client.Answer, earlier []client.Report) error {
	if !a.Complete || len(earlier) > 0 {
		s := newSheet(out, "", "machine", "hole", "from", "to", "readings", "numbers", "epoch")
		for _, r := range slices.Concat(earlier, a.Sources) {
			machine := s.text(sourceText(&r))
			for _, h := range holesOf(&r) {
				switch {
				case !h.isTail():
					s.row(machine, "gap", clock(h.From), clock(h.To), itoa(h.Last-h.First+1), h.numbers(), clock(h.Epoch))
				case h.To == 0:
					s.row(machine, "tail", clock(h.From), "(open)", "unknown", "-", "-")
				default:
					s.row(machine, "tail", clock(h.From), clock(h.To), "unknown", "-", "-")
				}
			}
		}
		if err := s.flush(); err != nil {
			return err
		}
		fmt.Fprintln(out)
	}
	if len(earlier) > 0 {
		fmt.Fprintf(out, "LEVELS ARE INCOMPLETE: on %s, a reading from a hole just before the range could be held into it.\n", plural(len(earlier), "source"))
	}
	if len(earlier) == 0 || !a.Complete {
		writeVerdict(out, a.Counts, a.SourceCount, a.Complete)
	}
	return nil
}

func writeHolesCSV(out io.Writer, a *client.Answer) error {
	s := newSheet(out, formatCSV, "machine", "hole", "from", "to", "readings", "first", "last", "epoch", "target")
	for _, r := range a.Sources {
		machine, target := s.text(r.Machine), s.text(r.Target)
		for _, h := range holesOf(&r) {
			switch {
			case !h.isTail():
				s.row(machine, "gap", itoa(h.From), itoa(h.To), itoa(h.Last-h.First+1), itoa(h.First), itoa(h.Last), itoa(h.Epoch), target)
			case h.To == 0:
				s.row(machine, "tail", itoa(h.From), "", "", "", "", "", target)
			default:
				s.row(machine, "tail", itoa(h.From), itoa(h.To), "", "", "", "", target)
			}
		}
	}
	return s.flush()
}
