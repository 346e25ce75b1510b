package spool

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/model"
)

// No term can be put between two others. So if one is lost that the token can in no way give back, as at another site, its machine must not begin a
// later one. All its readings wait, and each lost term has a stand-in, which ends once the term is listed again.

// LostTermsFile, in the spool's folder, has the declaration for which readings wait, if any do.
const LostTermsFile = "lost-terms.json"

// needsAdministrator tells whether some of a loss's time could not be admitted to a term that begins now.
func (d *declarer) needsAdministrator(l loss) bool {
	present := slices.IndexFunc(l.terms, func(m client.Machine) bool { return m.End == nil || *m.End > d.now })
	return present < 0 || slices.ContainsFunc(l.terms[:present], func(m client.Machine) bool { return !fits(&m, &l.terms[present]) })
}

// freeFrom returns the earliest since that a term can have after a machine's latest: no end and no saved fact may lie beyond its seam.
func (d *declarer) freeFrom(ctx context.Context, latest *client.Machine) (int64, error) {
	if latest.End != nil {
		return *latest.End, nil
	}
	free := max(*cmp.Or(latest.Since, latest.Start)+1, d.expired)
	for metric, s := range latest.Streams {
		if s.End != nil {
			free = max(free, *s.End)
			continue
		}
		ahead := max(d.now+client.MaxAhead, free, *cmp.Or(s.Start, latest.Start)) + int64(s.Period)
		beyond := client.Selection{Metric: metric, Match: client.MatchMachines(latest.Name), From: ahead, To: ahead + int64(s.Period)}
		_, err := d.archive.StreamReadings(ctx, beyond, func(held *client.SourceReadings) error {
			for _, tail := range held.Tails {
				if tail.To == 0 {
					free = max(free, tail.From-int64(s.Period)+1)
				}
			}
			return nil
		})
		if err != nil {
			return 0, fmt.Errorf("asking how far %s has been fed: %s", latest.Name, err.Error()) // which is no refusal of a term
		}
	}
	return free, nil
}

// awaitTerms has a machine wait for its lost terms. Their declaration is nil if the spool does not know it.
func (d *declarer) awaitTerms(ctx context.Context, machine string, l loss, declaration []client.Machine) error {
	d.awaited[machine] = declaration
	mend := "lacuna machines apply --backdate " + filepath.Join(d.cfg.Dir, LostTermsFile)
	if declaration == nil {
		latest, _ := d.latest(machine)
		free, err := d.freeFrom(ctx, &latest)
		if err != nil {
			return err
		}
		lost := &l.terms[0]
		mend = fmt.Sprintf("lacuna machines change %s --backdate --since %s --label NAME=VALUE --yes, with the labels that it had then",
			machine, time.UnixMilli(*lost.Since).UTC().Format(time.RFC3339Nano))
		if free > *lost.Since {
			mend = fmt.Sprintf("lacuna machines change %s --label NAME=VALUE --yes, with the labels that it had before the loss", machine)
		} else if lost.Term > latest.Term+1 { // nothing is known of those between, not even when they began
			mend, lost.Since = fmt.Sprintf("%s, after repeating the %d changes before that one", mend, lost.Term-latest.Term-1), &free
		}
	}
	d.warnTerm.Do(func() {
		d.cfg.Log.Error("the archive has lost a term of a machine, whose readings wait in the spool until an administrator runs "+mend,
			"machine", machine)
	})
	for _, lost := range append(d.tailsBefore(machine, l), l.terms...) {
		if err := d.standInUntilListed(ctx, &lost); err != nil {
			return err
		}
	}
	entry := client.Machine{Name: machine}
	for i := range d.copies {
		if d.copies[i].Machine == machine {
			addRetracted(&entry, &d.copies[i])
		}
	}
	if entry.Retracted == nil {
		return nil
	}
	err := d.tell(ctx, d.archive, client.Declaration{Machines: []client.Machine{entry}})
	if _, refused := lastingRefusal(err); refused { // they are told again with the terms
		return nil
	}
	return err
}

// tailsBefore returns the remembered terms before the lost ones, with nothing but their lost tails; see [declarer.restateTails].
func (d *declarer) tailsBefore(machine string, l loss) (terms []client.Machine) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, m := range d.remembered(machine) {
		maps.DeleteFunc(m.Streams, func(name string, _ client.Stream) bool { return l.tails[name].Target == nil })
		if m.Term < l.terms[0].Term && len(m.Streams) > 0 {
			m.Since = new(countsFrom(&m))
			terms = append(terms, m)
		}
	}
	return terms
}

func (d *declarer) standInUntilListed(ctx context.Context, lost *client.Machine) error {
	from, common := *cmp.Or(lost.Since, lost.Start), int64(1)
	for _, s := range lost.Streams {
		from, common = min(from, *cmp.Or(s.Waiting, &from)), model.CommonMultiple(common, int64(s.Period))
	}
	if from <= d.now { // an end within a slot would leave that a tail
		from = max(model.Floor(from, common), d.expired)
	}
	in := standIn{Machine: d.describeStandIn(lost, from), Term: lost.Term}
	if from > d.now || len(in.Machine.Streams) == 0 {
		return nil
	}
	for _, in.Machine.Site = range []string{lost.Site, d.cfg.Site} { // the token may be for the second alone
		noted, err := d.noteStandIn(in)
		if err == nil {
			err = d.settleStandIn(ctx, noted)
		}
		if _, refused := lastingRefusal(err); !refused {
			return err
		} else if !client.HasCode(err, client.CodeForbidden) { // the archive is told of the refusal
			return nil
		}
		if err := d.forgetStandIn(noted.Machine.Name); err != nil {
			return err
		}
	}
	return nil
}

// termReturned returns the start of a lost term's stand-in if its machine no longer waits for it, or else zero.
func (s *Spool) termReturned(ctx context.Context, archive *client.Client, in standIn) (_ int64, err error) {
	d, machine := &declarer{Spool: s, archive: archive}, in.Machine.Labels[StandsForLabel]
	if d.known, err = d.listTerms(ctx, client.MatchMachines(machine)); err != nil {
		return 0, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.now, d.expired = d.presentOfArchive(), d.horizon
	l := d.lostOf(machine)
	if len(l.terms) > 0 && l.terms[0].Term <= in.Term || len(l.terms) == 0 && l.overtaken || len(l.tails) > 0 {
		return 0, nil
	}
	return *in.Machine.Start, nil
}

// setAside takes the copies of the machines that wait for terms out of this declaration, and has them tried again later.
func (d *declarer) setAside() {
	d.mu.Lock()
	defer d.mu.Unlock()
	changed := false
	for machine := range d.machines() {
		_, waited := d.lostTerms[machine]
		declaration, waits := d.awaited[machine]
		if delete(d.lostTerms, machine); waits {
			d.lostTerms[machine] = declaration
		}
		changed = changed || waits || waited
	}
	if !changed {
		return
	}
	d.standInsSeen = false
	d.copies = slices.DeleteFunc(d.copies, func(copied Source) bool {
		_, waits := d.awaited[copied.Machine]
		if source := d.sources[copied.id]; waits && source != nil {
			source.Start, source.retry, d.unsettled[source] = 0, time.Now().Add(retryAfter/2), true
		}
		return waits
	})
	if err := d.saveLostTerms(); err != nil {
		d.linkTrouble(err)
	}
}

func (s *Spool) saveLostTerms() error {
	var all client.Declaration
	for _, machine := range slices.Sorted(maps.Keys(s.lostTerms)) {
		all.Machines = append(all.Machines, s.lostTerms[machine]...)
	}
	file := filepath.Join(s.cfg.Dir, LostTermsFile)
	if len(all.Machines) == 0 {
		return os.RemoveAll(file)
	}
	text, err := json.Marshal(all, json.Deterministic(true), jsontext.Multiline(true))
	return errors.Join(err, vfs.WriteFile(vfs.OS, file, text))
}
