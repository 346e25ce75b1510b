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
	RequireHold bool              `help:"Under a shortened hold, refuse writes that state no hold, and trust all pauses. Agents and relays state theirs."`
	Min         *float64          `help:"The new least value. Needs --metric."`
	Max         *float64          `help:"The new greatest value. Needs --metric."`
	Revive      bool              `help:"Bring back those that are retired."`
	Since       string            `placeholder:"TIME" help:"When the term begins (default: in 5 seconds)."`
	Backdate    bool              `help:"Let it begin in the past. Answers already given about that time no longer hold."`
	TrustPauses bool              `help:"Give a hold although an agent that states none may feed the machine, and claim false pauses."`
	Yes         bool              `help:"Make the change. Without this, it is only shown."`
	Connection
}

func (c *machinesChangeCmd) Run(ctx context.Context, console *Console) error {
	stream := client.Stream{Period: c.Period, Hold: c.Hold, Min: (*client.Float)(c.Min), Max: (*client.Float)(c.Max)}
	switch {
	case c.Site == "" && len(c.Label) == 0 && stream == client.Stream{} && !c.Revive && !c.RequireHold:
		return usageError(errors.New("say what changes: --site, --label, --period, --hold, --require-hold, --min, --max or --revive"))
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
	times, err := archiveTimes(ctx, archive)
	if err != nil {
		return err
	}
	now := times.Now
	machines, err := c.latest(ctx, archive, now)
	if err != nil {
		return err
	}
	var entries []client.Machine
	planned := planOutput(console.Out, c.Yes)
	s := newSheet(planned, "", "machine", "term", "site", "labels", "changed metrics")
	var omitted omissions
	for _, m := range machines {
		entry, differs := c.nextTerm(&m, stream)
		switch retired := m.End != nil && *m.End <= now; {
		case retired && !c.Revive:
			if len(c.Names) > 0 && differs {
				omitted.add(m.Name, "it is retired; see --revive")
			}
		case !differs && (m.End == nil || !c.Revive):
		case m.End != nil && !retired && (!c.Revive || since == nil):
			omitted.add(m.Name, "its present term is to end at %s, and an end cannot move", clock(*m.End))
		case m.Since != nil && *m.Since > now+int64(nextTermSoon) && since == nil:
			omitted.add(m.Name, "its next term is planned for %s; give a later --since", clock(*m.Since))
		case c.Hold != 0 && len(entry.Streams) > 0 && holds.LooksLikeOldAgents(&m) && !c.TrustPauses:
			omitted.add(m.Name, "the first version's agent may feed it, which claims false pauses; "+
				"upgrade the agent, or add --trust-pauses")
		default:
			entry.Since = since
			entries = append(entries, entry)
			s.row(s.text(m.Name), strconv.Itoa(entry.Term), s.text(entry.Site), s.text(labelText(entry.Labels)),
				s.text(strings.Join(metricsOf(&entry), " ")))
		}
	}
	if omitted.write(console.Out); len(entries) == 0 && len(omitted) > 0 {
		return omitted.err()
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
	err = planned.done("\nBegan a term of %s in version %d of the inventory.\n", plural(len(entries), "machine"), version)
	return cmp.Or(err, omitted.err())
}

// nextTermSoon is how far ahead a term begins by default.
const nextTermSoon = 5 * client.Second

// latest returns the last selected term of each machine, unless it is over and another has followed.
func (c *machinesChangeCmd) latest(ctx context.Context, archive *client.Client, now int64) ([]client.Machine, error) {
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
	terms, err := allTerms(ctx, archive, selected)
	return slices.DeleteFunc(selected, func(m client.Machine) bool {
		return m.End != nil && *m.End <= now &&
			slices.ContainsFunc(terms[m.Name], func(later client.Machine) bool { return later.Term > m.Term })
	}), err
}

// nextTerm returns the term that follows one, and whether it differs.
func (c *machinesChangeCmd) nextTerm(m *client.Machine, wanted client.Stream) (entry client.Machine, differs bool) {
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
		former, hold := max(listed.FormerHold, listed.Hold, listed.Period), cmp.Or(c.Hold, listed.Hold)
		requires := c.RequireHold && hold != 0 && former > hold
		if listed.End == nil && (!same || requires && listed.RequireHold == nil) && isChosen(c.Metric, metric, listed) {
			stream := wanted
			// With a since, the archive would take a shorter hold for the wish of the machine's agent or relay.
			if requires || c.Since != "" && hold != 0 && hold < max(listed.Hold, listed.Period) {
				stream.RequireHold = &requires
			}
			// A whole entry for the past gets no former hold by itself.
			if c.Backdate && c.Period != 0 && former > hold && (hold != 0 || listed.FormerHold != 0) {
				stream.FormerHold = former
			}
			entry.Streams[metric] = stream
		}
	}
	return entry, entry.Site != m.Site || !maps.Equal(entry.Labels, m.Labels) || len(entry.Streams) > 0
}
