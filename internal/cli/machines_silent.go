package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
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
	terms, err := allTerms(ctx, archive, listing.Machines)
	if err != nil {
		return err
	}
	silent, err := findSilent(ctx, archive, listing.Machines, terms, c.Metric, times, c.For)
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

// findSilent returns the running sources of some terms that have been silent for some time or longer. terms has all
// of their machines'. An empty metric means all.
func findSilent(
	ctx context.Context, archive *client.Client, selected []client.Machine, terms map[string][]client.Machine,
	metric string, times wire.Times, length client.Duration,
) ([]silence, error) {
	running, declared := map[string][]client.Machine{}, metric == ""
	for _, m := range selected {
		for name, stream := range m.Streams {
			present := *cmp.Or(m.Since, &times.Now) <= times.Now && endOf(&m, stream) > times.Now
			if declared = declared || name == metric; isChosen(metric, name, stream) && present && isExpected(stream, times.Now) {
				running[name] = append(running[name], m)
			}
		}
	}
	if !declared {
		return nil, errors.New("no selected machine has the metric " + metric + ": see lacuna machines")
	}
	silent := []silence{}
	for name, machines := range running {
		for some := range slices.Chunk(machines, namesAtOnce) {
			finder := newTailFinder(archive, name, namesOf(some), terms, times.HorizonOf(name))
			for _, m := range some {
				since, err := finder.silentSince(ctx, m.Name, times.Now)
				if err != nil {
					return nil, err
				}
				if since <= times.Now-int64(length) {
					silent = append(silent, silence{m.Name, m.Site, name, since})
				}
			}
		}
	}
	slices.SortFunc(silent, func(a, b silence) int {
		return cmp.Or(cmp.Compare(a.Machine, b.Machine), cmp.Compare(a.Metric, b.Metric))
	})
	return silent, nil
}

// isExpected reports whether a stream has no end of its own, or one after the slot of a time.
func isExpected(stream client.Stream, at int64) bool {
	return stream.End == nil || *stream.End > model.Ceil(at, int64(stream.Period))
}

// isChosen tells whether a --metric, which may be empty, covers a stream. A target that is set aside has no pace, and is
// mostly silent, so it must be named.
func isChosen(metric, name string, stream client.Stream) bool {
	return metric == name || metric == "" && (stream.Target == nil || !stream.Target.Aside) && !wire.IsSubstitute(name)
}

func writeSilent(out io.Writer, format string, silent []silence, now int64) error {
	s := newSheet(out, format, "machine", "site", "metric", "since", "for")
	for _, source := range silent {
		length := client.Duration(now-source.Since) / client.Second * client.Second
		s.row(s.text(source.Machine), s.text(source.Site), s.text(source.Metric), s.time(source.Since), length.String())
	}
	return s.flush()
}
