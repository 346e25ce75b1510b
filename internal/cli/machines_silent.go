package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
)

type machinesSilentCmd struct {
	For    client.Duration `required:"" placeholder:"DURATION" help:"How long a source must have been silent, such as 7d."`
	Match  string          `placeholder:"MATCHERS" help:"Label matchers, such as '{site=\"ayr\"}'."`
	Metric string          `help:"Look at this metric alone."`
	formatFlag
	Connection
}

func (c *machinesSilentCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.asker()
	if err != nil {
		return err
	}
	defer archive.Close()
	listing, err := listMachines(ctx, archive, c.Match)
	if err != nil {
		return err
	}
	times, err := archiveTimes(ctx, archive)
	if err != nil {
		return err
	}
	silent, err := findSilent(ctx, archive, listing.Machines, c.Match, c.Metric, times.Now, c.For)
	if err != nil {
		return err
	}
	if c.Format == formatJSON {
		return writeJSON(console.Out, map[string]any{"sources": silent})
	}
	if err := writeSilent(console.Out, c.Format, silent, times.Now); err != nil || c.Format == formatCSV {
		return err
	}
	_, err = fmt.Fprintf(console.Out, "\n%s silent for %s or longer.\n", plural(len(silent), "source"), c.For)
	return err
}

// silence is a source, not retired, of which nothing is known from a time on.
type silence struct {
	Machine string `json:"machine"`
	Site    string `json:"site"`
	Metric  string `json:"metric"`
	Since   int64  `json:"since"`
}

// nodesDiffer is how far one node's time may lie before another's. A report needs a range that is past at any.
const nodesDiffer = int64(10 * client.Minute)

// findSilent returns the sources that have been silent for some time or longer, among the machines that match
// selects. An empty metric means all.
func findSilent(
	ctx context.Context, archive *client.Client, machines []client.Machine, match, metric string, now int64, length client.Duration,
) ([]silence, error) {
	metrics := map[string]bool{}
	for _, m := range machines {
		for name := range m.Streams {
			metrics[name] = true
		}
	}
	if metric != "" && !metrics[metric] {
		return nil, errors.New("no selected machine has the metric " + metric + ": see lacuna machines")
	}
	silent := []silence{}
	for name := range maps.Keys(metrics) {
		if metric != "" && name != metric {
			continue
		}
		report, err := archive.Availability(ctx, client.AvailabilityQuery{
			Metric: name, From: now - nodesDiffer, To: now, Match: match, SilentFor: max(length, 1),
		})
		if client.HasCode(err, client.CodeNoMatch) { // only a term at a site that the token cannot read has the metric
			continue
		}
		if err != nil {
			return nil, err
		}
		for _, s := range report.Silent {
			silent = append(silent, silence{s.Machine, s.Site, name, s.Since})
		}
	}
	slices.SortFunc(silent, func(a, b silence) int {
		return cmp.Or(cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.Metric, b.Metric))
	})
	return silent, nil
}

func writeSilent(out io.Writer, format string, silent []silence, now int64) error {
	s := newSheet(out, format, "machine", "site", "metric", "since", "for")
	for _, source := range silent {
		length := client.Duration(now-source.Since) / client.Second * client.Second
		s.row(s.text(source.Machine), s.text(source.Site), s.text(source.Metric), s.time(source.Since), length.String())
	}
	return s.flush()
}
