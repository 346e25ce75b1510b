package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

type machinesAdmitCmd struct {
	Match string `placeholder:"MATCHERS" help:"Only these machines, such as '{site=\"ayr\"}'."`
	Yes   bool   `help:"Make the change. Without this, it is only shown."`
	Connection
}

func (c *machinesAdmitCmd) Run(ctx context.Context, console *Console) error {
	archive, err := c.changer(ctx, changingPatience)
	if err != nil {
		return err
	}
	defer archive.Close()
	listing, err := listMachines(ctx, archive, c.Match)
	if err != nil {
		return err
	}
	if c.Match == "" { // admitting a double counts its machine twice, so that takes a choice
		listing.Machines = slices.DeleteFunc(listing.Machines, mayBeDouble)
	}
	admitted := admissions(listing.Machines)
	if len(admitted) == 0 {
		_, err := fmt.Fprintln(console.Out, "Nothing to admit: no selected machine has readings that wait.")
		return err
	}
	s := newSheet(console.Out, "", "machine", "from", "metrics")
	for _, m := range admitted {
		from := *cmp.Or(m.Since, new(int64(math.MaxInt64)))
		for _, stream := range m.Streams {
			from = min(from, *cmp.Or(stream.History, &from))
		}
		s.row(s.text(m.Name), clock(from), s.text(strings.Join(metricsOf(&m), " ")))
	}
	if err := s.flush(); err != nil {
		return err
	}
	if !c.Yes {
		return usageError(errors.New("nothing is changed yet. These machines would count from an earlier time, " +
			"which is unknown until then: add --yes to go ahead"))
	}
	version, err := archive.Declare(ctx, client.Declaration{Backdate: true, Machines: admitted})
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(console.Out, "\nAdmitted %s in version %d of the inventory. The readings will follow.\n",
		plural(len(latestTerms(admitted)), "machine"), version)
	return err
}

// admissions returns the entries that take in the readings which wait. A stream gets a history back to
// those before its start, and a term moves back to those between it and the one before.
func admissions(machines []client.Machine) (admitted []client.Machine) {
	for i, m := range machines {
		entry := client.Machine{Name: m.Name, Term: m.Term, Streams: map[string]client.Stream{}}
		first := i == 0 || machines[i-1].Name != m.Name
		for metric, stream := range m.Streams {
			if end := cmp.Or(stream.End, m.End); stream.Waiting == nil || end != nil && *end <= *stream.Waiting {
				continue
			}
			early := *stream.Waiting < *cmp.Or(stream.History, stream.Start)
			if entry.Streams[metric] = (client.Stream{}); early {
				entry.Streams[metric] = client.Stream{History: stream.Waiting}
			}
			if m.Since != nil && (first || !early) && *stream.Waiting < *cmp.Or(entry.Since, m.Since) {
				entry.Since = stream.Waiting
			}
		}
		if len(entry.Streams) > 0 {
			admitted = append(admitted, entry)
		}
	}
	return admitted
}

// admitLost admits the machines that were declared again before a restore, and that its backup does not
// know. The archive takes those without backdating, and refuses any others.
func admitLost(ctx context.Context, archive *client.Client) (admitted int, err error) {
	listing, err := archive.Machines(ctx, "")
	if err != nil {
		return 0, err
	}
	for _, m := range admissions(slices.DeleteFunc(listing.Machines, mayBeDouble)) {
		_, err := archive.Declare(ctx, client.Declaration{Machines: []client.Machine{m}})
		if err == nil {
			admitted++
		} else if !client.HasCode(err, client.CodeBackdated) && !client.HasCode(err, client.CodeConflict) {
			return admitted, err
		}
	}
	return admitted, nil
}

// writeFeedNotes tells what agents and relays have left for an operator to look at.
func writeFeedNotes(ctx context.Context, out io.Writer, archive *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, 2*askingPatience)
	defer cancel()
	listing, err := archive.Machines(ctx, "")
	if err != nil {
		fmt.Fprintln(out, "The machines could not be listed, so it is not known whether any have readings that wait.")
		return
	}
	var waiting, renamed, undecided []client.Machine
	for _, m := range listing.Machines {
		waits := len(admissions([]client.Machine{m})) > 0
		if mayBeDouble(m) && waits && m.End == nil {
			undecided = append(undecided, m)
		} else if m.Labels[spool.SharedNameLabel] != "" && m.End == nil {
			renamed = append(renamed, m)
		}
		if waits && !mayBeDouble(m) {
			waiting = append(waiting, m)
		}
	}
	if len(waiting) > 0 {
		fmt.Fprintf(out, "Readings of %s WAIT in spools, from before their declaration: see lacuna machines admit.\n",
			plural(len(latestTerms(waiting)), "machine"))
	}
	if len(renamed) > 0 {
		fmt.Fprintf(out, "%s had a NAME IN USE and took another, as %q did: see lacuna machines --match '{%s!=\"\"}'.\n",
			plural(len(renamed), "machine"), renamed[0].Name, spool.SharedNameLabel)
	}
	if len(undecided) > 0 {
		fmt.Fprintf(out, "The NAME of %s, such as %q, is fed by a relay and another producer, or twice from one host, "+
			"so totals are incomplete. If they are other machines, run lacuna machines admit --match '{%s=\"true\"}'; "+
			"if the same, retire them with --at last.\n",
			plural(len(undecided), "machine"), undecided[0].Name, spool.MaybeDoubleLabel)
	}
}

func mayBeDouble(m client.Machine) bool { return m.Labels[spool.MaybeDoubleLabel] != "" }
