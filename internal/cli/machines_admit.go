package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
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
	matchers, err := catalog.ParseMatchers(c.Match)
	if err != nil {
		return usageError(err)
	}
	// Admitting a double counts its machine twice, so that takes a choice.
	listing.Machines = slices.DeleteFunc(listing.Machines, func(m client.Machine) bool {
		return isStandIn(m) || mayBeDouble(m) && !choosesDouble(matchers, m.Name)
	})
	admitted := listings.Admissions(listing.Machines)
	takenIn, err := takeIn(ctx, archive, listing.Machines, client.TakeIn{Match: c.Match, Preview: !c.Yes})
	if err := cmp.Or(err, writeTakenIn(console.Out, takenIn, c.Yes)); err != nil {
		return err
	}
	switch {
	case len(admitted) > 0:
	case len(takenIn) > 0 && c.Yes:
		return nil
	case len(takenIn) > 0:
		return usageError(errors.New("nothing is changed yet: add --yes to go ahead"))
	default:
		_, err := fmt.Fprintln(console.Out, "Nothing to admit: no selected machine has readings that wait.")
		return err
	}
	planned := planOutput(console.Out, c.Yes)
	s := newSheet(planned, "", "machine", "from", "metrics")
	waiting := firstWaiting(listing.Machines)
	for _, m := range admitted {
		from := *cmp.Or(m.Since, new(int64(math.MaxInt64)))
		for _, stream := range m.Streams {
			from = min(from, *cmp.Or(stream.History, stream.Since, &from))
		}
		if from == math.MaxInt64 { // the readings go to an earlier term, and move nothing back
			from = waiting[m.Name]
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
	var a admitting
	if err := a.declare(ctx, archive, admitted); err != nil {
		return err
	}
	if a.machines > 0 {
		a.omitted.write(planned)
		return cmp.Or(planned.done("\nAdmitted %s in version %d of the inventory. The readings will follow.\n",
			plural(a.machines, "machine"), a.version), a.omitted.err())
	}
	a.omitted.write(console.Out)
	return a.omitted.err()
}

// firstWaiting returns the time from which readings wait, for each machine that has any.
func firstWaiting(machines []client.Machine) map[string]int64 {
	first := map[string]int64{}
	for _, m := range machines {
		for _, stream := range m.Streams {
			if known, has := first[m.Name]; stream.Waiting != nil && (!has || *stream.Waiting < known) {
				first[m.Name] = *stream.Waiting
			}
		}
	}
	return first
}

// choosesDouble reports whether matchers ask for doubles, or for a machine by its very name.
func choosesDouble(matchers catalog.Matchers, name string) bool {
	return slices.ContainsFunc(matchers, func(m *catalog.Matcher) bool {
		names := strings.Split(m.Value, "|")
		return m.Name == spool.MaybeDoubleLabel || m.Name == catalog.MachineLabel &&
			(m.Value == name || slices.Contains(names, name) || slices.Contains(names, regexp.QuoteMeta(name)))
	})
}

// admitting is the outcome of some admissions.
type admitting struct {
	machines int
	version  uint64
	omitted  omissions
}

// declare halves a request that conflicts, so that one machine does not keep the others out.
func (a *admitting) declare(ctx context.Context, archive *client.Client, entries []client.Machine) error {
	names := namesOf(entries)
	version, err := archive.Declare(ctx, client.Declaration{Backdate: true, Machines: entries})
	switch {
	case err == nil:
		a.machines, a.version = a.machines+len(names), version
	case !client.HasCode(err, client.CodeConflict):
		return err
	case len(names) == 1:
		a.omitted.add(names[0], "%v", err)
	default:
		first, second := listings.Halve(entries)
		if err := a.declare(ctx, archive, first); err != nil {
			return err
		}
		return a.declare(ctx, archive, second)
	}
	return nil
}

// admitLost admits the machines that were declared again before a restore, and that its backup does not
// know. The archive takes those without backdating, and refuses any others.
func admitLost(ctx context.Context, archive *client.Client) (admitted int, err error) {
	listing, err := archive.Machines(ctx, "")
	if err != nil {
		return 0, err
	}
	machines := slices.DeleteFunc(slices.DeleteFunc(listing.Machines, mayBeDouble), isStandIn)
	taken := map[string]bool{}
	for _, m := range listings.Admissions(machines) {
		_, err := archive.Declare(ctx, client.Declaration{Machines: []client.Machine{m}})
		if err == nil {
			taken[m.Name] = true
		} else if !client.HasCode(err, client.CodeBackdated) && !client.HasCode(err, client.CodeConflict) {
			return 0, err
		}
	}
	if len(taken) == 0 {
		return 0, nil
	}
	// An entry may be taken and change nothing, if it rests on one that was refused.
	if listing, err = archive.Machines(ctx, ""); err != nil {
		return 0, err
	}
	before, after := firstWaiting(machines), firstWaiting(listing.Machines)
	for name := range taken {
		if after[name] != before[name] {
			admitted++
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
	var waiting, renamed, undecided, standIns []client.Machine
	admissible := map[string]bool{}
	for _, m := range listings.Admissions(listing.Machines) {
		admissible[m.Name] = true
	}
	for _, m := range listing.Machines {
		if isStandIn(m) {
			if m.End == nil {
				standIns = append(standIns, m)
			}
			continue
		}
		waits := admissible[m.Name]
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
	if aside, _ := takeIn(ctx, archive, listing.Machines, client.TakeIn{Preview: true}); len(aside) > 0 { // a reader's token is refused
		fmt.Fprintf(out, "Whole readings of %q, and perhaps of others, are SET ASIDE, and could count: see lacuna machines admit.\n", aside[0].Machine)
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
	if len(standIns) > 0 {
		fmt.Fprintf(out, "The NAME of %s, such as %q, has a new agent, and the earlier machine may still run, so totals are incomplete. "+
			"If those were replaced, run lacuna machines retire --match '{%s!=\"\"}' --at last.\n",
			plural(len(standIns), "machine"), standIns[0].Labels[spool.StandsForLabel], spool.StandsForLabel)
	}
}

// isStandIn reports whether a machine is only a tail for another, and takes no readings.
func isStandIn(m client.Machine) bool {
	return m.Labels[spool.StandsForLabel] != "" && m.Labels[spool.LostTermLabel] == ""
}

func mayBeDouble(m client.Machine) bool { return m.Labels[spool.MaybeDoubleLabel] != "" }
