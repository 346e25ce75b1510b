package spool

import (
	"context"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
)

// A spool remembers its machines' listings, so a restored archive waits to hear from it. See [client.Machine.Unheard].

// relayFeeder ends the feeder of a machine that a relay feeds, and no agent.
const relayFeeder = "+relay"

// Remembers tells whether a spool keeps the listing of a machine.
func Remembers(m *client.Machine) bool {
	return (strings.HasPrefix(m.Feeder, unknownKernel) || strings.HasSuffix(m.Feeder, relayFeeder)) && m.Labels[wire.StandsFor] == ""
}

// Outdated returns a feeder that names the same machine, but that its agent replaces when it connects, in any release.
func Outdated(text string) string {
	if f, ok := parseFeeder(text); ok {
		f.epoch = 0
		return f.String()
	} else if text == unknownKernel {
		return text + " 0"
	}
	return text
}

func isUnheard(terms []client.Machine) bool {
	return slices.ContainsFunc(terms, func(m client.Machine) bool { return m.Unheard != nil })
}

// tellHeard follows the declaration of all that the archive had lost of the copies' machines.
func (d *declarer) tellHeard(ctx context.Context) error {
	var entries []client.Machine
	for _, name := range slices.Sorted(d.machines()) {
		latest, listed := d.latest(name)
		entry := client.Machine{Name: name}
		if listed && !d.cfg.OwnMachine && (latest.Feeder == "" || latest.Feeder == wire.ImportFeeder) {
			entry.Feeder = latest.Feeder + relayFeeder
		}
		if isUnheard(d.known[name]) {
			entry.Unheard = new(int64)
		}
		if entry.Feeder != "" || entry.Unheard != nil {
			entries = append(entries, entry)
		}
	}
	if len(entries) == 0 {
		return nil
	}
	err := d.tell(ctx, d.archive, client.Declaration{Machines: entries})
	if _, refused := lastingRefusal(err); refused { // an administrator can vouch for them
		return nil
	}
	return err
}
