package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/holds"
)

type machinesChangeCmd struct {
	Names       []string          `arg:"" optional:"" name:"machine" help:"Machines, by name."`
	Match       string            `placeholder:"MATCHERS" help:"Machines, by label matchers on their latest terms."`
	Site        string            `help:"Move them to this site."`
	Label       map[string]string `mapsep:"none" placeholder:"NAME=VALUE" help:"Set a label, or with no value remove it. Repeatable."`
	Metric      string            `help:"Change the period, hold or limits of this metric alone."`
	Period      client.Duration   `placeholder:"DURATION" help:"The new period."`
	Hold        client.Duration   `placeholder:"DURATION" help:"The new hold."`
	Min         *float64          `help:"The new least value. Needs --metric."`
	Max         *float64          `help:"The new greatest value. Needs --metric."`
	Revive      bool              `help:"Bring back those that are retired."`
	Since       string            `placeholder:"TIME" help:"When the term begins (default: in 5 seconds)."`
	Backdate    bool              `help:"Let it begin in the past. Answers already given about that time no longer hold."`
	TrustPauses bool              `help:"Give a hold also to machines that the first version's agent feeds. They then count as off whenever it is stopped."`
	Yes         bool              `help:"Make the change. Without this, it is only shown."`
	Connection
}

func (c *machinesChangeCmd) Run(ctx context.Context, console *Console) error {
	stream := client.Stream{Period: c.Period, Hold: c.Hold, Min: (*client.Float)(c.Min), Max: (*client.Float)(c.Max)}
	switch {
	case c.Site == "" && len(c.Label) == 0 && stream == client.Stream{} && !c.Revive:
		return usageError(errors.New("say what changes: --site, --label, --period, --hold, --min, --max or --revive"))
	case (c.Min != nil || c.Max != nil) && c.Metric == "":
		return usageError(errors.New("limits are those of one metric: add --metric"))
	case len(c.Names) == 0 && c.Match == "":
		return usageError(errors.New("name the machines, or give --match"))
	}
	var since *int64
	if c.Since != "" {
		t, err := parseTime(c.Since, time.Now())
		if err != nil {
			return usageError(fmt.Errorf("--since: %w", err))
		}
		since = &t
	}
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	machines, err := c.latest(ctx, archive)
	if err != nil {
		return err
	}
	var entries []client.Machine
	s := newSheet(console.Out, "", "machine", "term", "site", "labels", "changed metrics")
	for _, m := range machines {
		if entry, changes := c.nextTerm(&m, stream); changes {
			if c.Hold != 0 && !c.TrustPauses && holds.HasOldAgent(&m) {
				return fmt.Errorf("the first version's agent seems to feed %s, and claims a pause whenever it is stopped: "+
					"upgrade the agent first or, if no such agent feeds it, add --trust-pauses", printable(m.Name))
			}
			entry.Since = since
			entries = append(entries, entry)
			s.row(s.text(m.Name), strconv.Itoa(entry.Term), s.text(entry.Site), s.text(labelText(entry.Labels)),
				s.text(strings.Join(metricsOf(&entry), " ")))
		}
	}
	if len(entries) == 0 {
		_, err := fmt.Fprintln(
			console.Out,
			"Nothing to change: each selected machine is like that already, or is retired (see --revive).",
		)
		return err
	}
	if err := s.flush(); err != nil {
		return err
	}
	if err := (&targetFlags{Yes: c.Yes}).confirmed("The present terms would end, and stay as they are."); err != nil {
		return err
	}
	version, err := archive.Declare(ctx, client.Declaration{Backdate: c.Backdate, Machines: entries})
	if client.HasCode(err, client.CodeBackdated) {
		return fmt.Errorf("%w; with this command, that is --backdate", err)
	} else if err != nil {
		return err
	}
	_, err = fmt.Fprintf(
		console.Out,
		"\nBegan a term of %s in version %d of the inventory.\n",
		plural(len(entries), "machine"),
		version,
	)
	return err
}

// latest returns the selected terms that are the latest of their machines.
func (c *machinesChangeCmd) latest(ctx context.Context, archive *client.Client) ([]client.Machine, error) {
	selected, _, err := (&targetFlags{Names: c.Names, Match: c.Match}).choose(ctx, archive)
	if err != nil {
		return nil, err
	}
	selected = latestTerms(selected)
	if c.Metric != "" &&
		!slices.ContainsFunc(selected, func(m client.Machine) bool { return m.Streams[c.Metric].Period != 0 }) {
		return nil, fmt.Errorf("no selected machine has the metric %s: see lacuna machines", c.Metric)
	}
	if c.Match == "" || !c.Revive {
		return selected, nil
	}
	// A term that has ended may be followed by one that does not match.
	all, err := archive.Machines(ctx, "")
	if err != nil {
		return nil, err
	}
	last := map[string]int{}
	for _, m := range all.Machines {
		last[m.Name] = m.Term
	}
	return slices.DeleteFunc(selected, func(m client.Machine) bool { return m.Term != last[m.Name] }), nil
}

// nextTerm returns the term that follows one, and whether it is needed.
func (c *machinesChangeCmd) nextTerm(m *client.Machine, wanted client.Stream) (entry client.Machine, changes bool) {
	entry = client.Machine{
		Name: m.Name, Term: m.Term + 1, Site: cmp.Or(c.Site, m.Site),
		Labels: map[string]string{}, Streams: map[string]client.Stream{},
	}
	maps.Copy(entry.Labels, m.Labels)
	maps.Copy(entry.Labels, c.Label)
	maps.DeleteFunc(entry.Labels, func(_, value string) bool { return value == "" })
	keeps := func(wanted, listed *client.Float) bool { return wanted == nil || listed != nil && *wanted == *listed }
	for metric, listed := range m.Streams {
		same := cmp.Or(wanted.Period, listed.Period) == listed.Period && cmp.Or(wanted.Hold, listed.Hold) == listed.Hold &&
			keeps(wanted.Min, listed.Min) &&
			keeps(wanted.Max, listed.Max)
		if listed.End == nil && !same && cmp.Or(c.Metric, metric) == metric {
			entry.Streams[metric] = wanted
		}
	}
	if m.End != nil {
		return entry, c.Revive
	}
	return entry, entry.Site != m.Site || !maps.Equal(entry.Labels, m.Labels) || len(entry.Streams) > 0
}
