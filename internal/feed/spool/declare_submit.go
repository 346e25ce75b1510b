package spool

import (
	"cmp"
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
)

func (d *declarer) submitAndList(ctx context.Context, machines []client.Machine) error {
	if err := d.submit(ctx, machines); err != nil {
		return err
	}
	return d.list(ctx)
}

// submit declares machines. One that the archive will not have is left out, so that it does not hold
// up the others.
func (d *declarer) submit(ctx context.Context, machines []client.Machine) error {
	err := d.declareFromFirst(ctx, machines)
	if err == nil {
		d.noteRetracted(machines)
	}
	refused, ok := lastingRefusal(err)
	if !ok {
		return err
	}
	if half := len(machines) / 2; half > 0 {
		if err := d.submit(ctx, machines[:half]); err != nil {
			return err
		}
		return d.submit(ctx, machines[half:])
	}
	if refused.Code == client.CodeConflict || refused.Code == client.CodeForbidden {
		if handled, err := d.tryAnotherName(ctx, machines[0]); handled || err != nil {
			return err
		}
	}
	d.refused[machines[0].Name] = true
	d.noteLimit(&machines[0], refused)
	d.warnRefused.Do(func() {
		d.cfg.Log.Error("the archive refused to declare a machine, whose readings stay in the spool",
			"machine", machines[0].Name, "error", err)
	})
	return nil
}

// declareFromFirst declares machines from their first reading on. If that has passed, only an
// administrator may; for anyone else they start now. So they do if it is far ahead.
func (d *declarer) declareFromFirst(ctx context.Context, machines []client.Machine) error {
	err := d.tell(ctx, d.archive, client.Declaration{Machines: machines})
	startNow := client.HasCode(err, client.CodeFuture)
	if client.HasCode(err, client.CodeBackdated) {
		err = d.tell(ctx, d.archive, client.Declaration{Machines: machines, Backdate: true, Seen: d.seen})
		startNow = client.HasCode(err, client.CodeBackdated) || client.HasCode(err, client.CodeForbidden)
	}
	if startNow {
		err = d.tell(ctx, d.archive, client.Declaration{Machines: startingNow(machines)})
	}
	return err
}

// tryAnotherName declares a machine as NAME@SITE, if its name was refused and is not this site's.
// If that is refused too, the token is at fault, and there is no use in trying other machines.
func (d *declarer) tryAnotherName(ctx context.Context, machine client.Machine) (handled bool, err error) {
	refused := machine.Name
	source := &d.copies[slices.IndexFunc(d.copies, func(s Source) bool { return s.Machine == refused })]
	local := source.local
	machine.Name = siteName(local, d.cfg.Site)
	machine.Labels, machine.Term = d.declaredLabels(source, machine.Name), 0
	ours, err := d.lookUp(ctx, refused)
	if terms := ours[refused]; err != nil || machine.Site == "" || machine.Name == refused ||
		len(terms) > 0 && !d.knewEndOf(terms[len(terms)-1]) {
		return false, err
	}
	declared, err := d.lookUp(ctx, machine.Name)
	if err == nil && len(declared) == 0 {
		err = d.declareFromFirst(ctx, []client.Machine{machine})
	}
	if client.HasCode(err, client.CodeInvalid) || client.HasCode(err, client.CodeConflict) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	d.taken[refused] = true
	d.cfg.Log.Warn("another site has a machine of this name, so this one takes another",
		"machine", local, "now", machine.Name)
	return true, nil
}

// knewEndOf tells whether a term was listed as ended when the declaration was made. If a restore has brought it since,
// the next declaration asks for the machine's return.
func (d *declarer) knewEndOf(term client.Machine) bool {
	return term.End != nil && slices.ContainsFunc(d.known[term.Name], func(listed client.Machine) bool {
		return listed.Term == term.Term && listed.End != nil
	})
}

// startingNow says in the same declaration that the earlier readings wait, so that no answer is complete without them.
func startingNow(machines []client.Machine) []client.Machine {
	machines = slices.Clone(machines)
	for i := range machines {
		streams := map[string]client.Stream{}
		for metric, stream := range machines[i].Streams {
			stream.Waiting = cmp.Or(stream.History, stream.Waiting, stream.Start)
			if since := machines[i].Since; since != nil && stream.Waiting != nil && *stream.Waiting < *since {
				stream.Waiting = since // admitting them must leave room for the terms before, which a backup has
			}
			stream.Start, stream.History, stream.Since, stream.Waiting = nil, nil, nil, cmp.Or(stream.Waiting, stream.Since)
			streams[metric] = stream
		}
		machines[i].Start, machines[i].Since, machines[i].Streams = nil, nil, streams
	}
	return machines
}

// declareInEarlierTerms gives the new streams of some entries to the earlier terms in which they have readings, if the token allows.
func (d *declarer) declareInEarlierTerms(ctx context.Context, added []client.Machine) error {
	wanted := entries{}
	for _, entry := range added {
		terms := d.known[entry.Name]
		for metric, stream := range entry.Streams {
			isNew := stream.Period != 0 && stream.Start != nil && (stream.Target == nil || !stream.Target.Aside)
			for i := 0; isNew && i < len(terms) && terms[i].Term < entry.Term; i++ {
				if term := &terms[i]; term.Site == d.cfg.Site && *term.End > *stream.Start {
					wanted.of(entry.Name, term.Term).Streams[metric] = stream
					wanted.of(entry.Name, entry.Term).Streams[metric] = stream
				}
			}
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	err := d.tell(ctx, d.archive, client.Declaration{Machines: wanted.inOrder(), Backdate: true, Seen: d.seen})
	if _, refused := lastingRefusal(err); refused { // the readings wait for an administrator then
		return nil
	}
	return err
}
