package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// targetFlags choose the machines of a change that cannot be undone. Embed them.
type targetFlags struct {
	Names     []string        `arg:"" optional:"" name:"machine" help:"Machines, by name."`
	Match     string          `placeholder:"MATCHERS" help:"Machines, by label matchers."`
	SilentFor client.Duration `placeholder:"DURATION" help:"Only those that have been silent this long, such as 30d."`
	Yes       bool            `help:"Make the change. Without this, it is only shown."`
}

// choose returns the terms that the names or matchers select, and matchers for them.
func (f *targetFlags) choose(ctx context.Context, archive *client.Client) ([]client.Machine, string, error) {
	match := f.Match
	switch {
	case len(f.Names) > 0 && match != "":
		return nil, "", usageError(errors.New("give machines by name or by --match, not both"))
	case len(f.Names) > 0:
		match = client.MatchMachines(f.Names...)
	case match == "" && f.SilentFor == 0:
		return nil, "", usageError(errors.New("name the machines, or give --match or --silent-for"))
	}
	listing, err := listMachines(ctx, archive, match)
	if err != nil {
		return nil, "", err
	}
	for _, name := range f.Names {
		if !slices.ContainsFunc(listing.Machines, func(m client.Machine) bool { return m.Name == name }) {
			return nil, "", fmt.Errorf("no machine is named %q: see lacuna machines", name)
		}
	}
	if len(listing.Machines) == 0 && match != "" {
		return nil, "", fmt.Errorf("no machine matches %s: see lacuna machines", match)
	}
	return listing.Machines, match, nil
}

// confirmed returns an error unless --yes is given.
func (f *targetFlags) confirmed(consequence string) error {
	if f.Yes {
		return nil
	}
	return usageError(errors.New("nothing is changed yet. " + consequence + " This cannot be undone: add --yes to go ahead"))
}

type machinesRetireCmd struct {
	targetFlags
	At     string `default:"now" placeholder:"TIME" help:"The end: a time, or 'last' for when each machine was last heard of (default: ${default})."`
	Metric string `help:"End this stream alone."`
	Connection
}

func (c *machinesRetireCmd) Run(ctx context.Context, console *Console) error {
	now := time.Now()
	at, err := parseTime(c.At, now)
	if err != nil && c.At != "last" {
		return usageError(fmt.Errorf("--at: %w, or last", err))
	}
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	machines, match, err := c.choose(ctx, archive)
	if err != nil {
		return err
	}
	silentSources, lastHeard := map[string]int{}, map[string]int64{}
	needSilence := c.SilentFor != 0 || c.At == "last"
	if needSilence {
		silent, err := findSilent(ctx, archive, machines, match, c.Metric, now.UnixMilli(), now.UnixMilli()-int64(c.SilentFor))
		if err != nil {
			return err
		}
		for _, s := range silent {
			silentSources[s.Machine]++
			lastHeard[s.Machine] = max(lastHeard[s.Machine], s.Since)
		}
	}

	var ends []client.Machine
	s := newSheet(console.Out, "", "machine", "site", "end")
	for _, m := range machines {
		running := 0
		for metric, stream := range m.Streams {
			if m.End == nil && stream.End == nil && cmp.Or(c.Metric, metric) == metric {
				running++
			}
		}
		if m.End != nil || running == 0 && (needSilence || c.Metric != "") || needSilence && silentSources[m.Name] < running {
			continue
		}
		end := at
		if c.At == "last" {
			end = lastHeard[m.Name]
		}
		began := *cmp.Or(m.Since, m.Start, &end)
		for _, stream := range m.Streams {
			began = min(began, *cmp.Or(stream.Waiting, &began))
		}
		end = max(end, began)
		entry := client.Machine{Name: m.Name, Term: m.Term, End: &end}
		if c.Metric != "" {
			entry.End, entry.Streams = nil, map[string]client.Stream{c.Metric: {End: &end}}
		}
		ends = append(ends, entry)
		s.row(s.text(m.Name), s.text(m.Site), clock(end))
	}
	if len(ends) == 0 {
		_, err := fmt.Fprintln(console.Out, "Nothing to retire: each selected machine is retired already, or has a source that is not silent.")
		return err
	}
	if err := s.flush(); err != nil {
		return err
	}
	if err := c.confirmed("Readings after an end are refused, even if they were taken and come late. " +
		"A machine whose agent or relay still runs begins a new term."); err != nil {
		return err
	}
	version, err := archive.Declare(ctx, client.Declaration{Machines: ends})
	if err != nil {
		return err
	}
	what := plural(len(ends), "machine")
	if c.Metric != "" {
		what = printable(c.Metric) + " of " + what
	}
	fmt.Fprintf(console.Out, "\nRetired %s in version %d of the inventory.\n", what, version)
	if c.At != "last" {
		fmt.Fprintln(console.Out, "A silence before the end stays unknown. If nothing was taken in it, say so with lacuna machines close.")
	}
	return nil
}
