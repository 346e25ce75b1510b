package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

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
	now := time.Now().UnixMilli()
	silent, err := findSilent(ctx, archive, listing.Machines, c.Match, c.Metric, now, now-int64(c.For))
	if err != nil {
		return err
	}
	if c.Format == formatJSON {
		return writeJSON(console.Out, map[string]any{"sources": silent})
	}
	if err := writeSilent(console.Out, c.Format, silent, now); err != nil || c.Format == formatCSV {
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

// findSilent returns the sources that have been silent since cutoff or longer,
// among the machines that match selects. An empty metric means all.
func findSilent(ctx context.Context, archive *client.Client, machines []client.Machine, match, metric string, now, cutoff int64) ([]silence, error) {
	sites, metrics := map[string]string{}, map[string]bool{}
	for _, m := range machines {
		for name := range m.Streams {
			metrics[name] = true
		}
		if m.End == nil {
			sites[m.Name] = m.Site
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
		// Holes are listed whole, so one instant shows how far back a tail reaches.
		answer, err := askHoles(ctx, archive, client.Selection{Metric: name, From: now, To: now + 1, Match: match})
		if client.HasCode(err, client.CodeNoMatch) { // only a term at a site that the token cannot read has the metric
			continue
		}
		if err != nil {
			return nil, err
		}
		for _, r := range answer.Sources {
			if site, listed := sites[r.Machine]; listed && len(r.Tails) == 1 && r.Tails[0].To == 0 && r.Tails[0].From <= cutoff {
				silent = append(silent, silence{r.Machine, site, name, r.Tails[0].From})
			}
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
