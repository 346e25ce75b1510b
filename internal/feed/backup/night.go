package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/lacuna-archive/lacuna/client"
)

const (
	// A group has so many machines. A target's day is hundreds of times a stream's.
	groupMachines, groupTargets = 256, 16
	// rounds bounds the passes over an archive that changes under each.
	rounds = 6
	// tidyPatience is how long a backup that has ended tries to give up its claim.
	tidyPatience = 10 * time.Second
)

// ErrOtherShelf refuses a shelf whose nights are all of archives that were not restored into this one.
var ErrOtherShelf = errors.New("it has the backups of another archive, which was not restored into this one")

// errChanged says that the archive has changed in a way that spoils a pass.
var errChanged = errors.New("the archive has changed meanwhile")

type nightWriter struct {
	Copier
	client   *client.Client
	shelf    Shelf
	progress Progress
	packer   *zstd.Encoder
	// base is the night that this one builds on, if any.
	night, base Night
	// reread has those months of base whose objects are all read tonight.
	reread map[int64]bool
	// turns bounds the days that are being read.
	turns          chan struct{}
	objects, added atomic.Int64
	// roots were there at the claim, and reported has the damaged objects that they name.
	roots    map[string]int64
	reported map[string]bool
	// doubted has a pass compare all that it takes over with the archive.
	doubted bool

	mu      sync.Mutex
	damaged map[string]bool
	// harmed has the names of the damaged objects of readings, by the checksums that they should have.
	harmed map[string]string
}

// WriteNight adds a night to a shelf. It holds what [Write] would, but only what the archive's last night lacks is read and written.
func (o Copier) WriteNight(ctx context.Context, c *client.Client, shelf Shelf, progress Progress) (Night, error) {
	began := time.Now()
	w := &nightWriter{Copier: o, client: c, shelf: shelf, progress: progress, turns: make(chan struct{}, workers), damaged: map[string]bool{}, harmed: map[string]string{}}
	w.night = Night{Format: nightFormat, Name: began.UTC().Format(nameLayout) + "-" + strings.ToLower(rand.Text()[:8]), Began: began.UnixMilli(), Twins: true}
	w.packer, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(workers), zstd.WithWindowSize(1<<20)) // the options are valid
	before, err := stateToCopy(ctx, c)
	if err != nil {
		return Night{}, err
	}
	if !before.Corrections {
		return Night{}, errors.New("some nodes may still run an earlier lacuna: finish the upgrade, and until then back up to a file")
	}
	all := contents{Header: Header{Began: w.night.Began}}
	if err := o.readTokens(ctx, c, &all.Header); err != nil {
		return Night{}, err
	}
	defer w.remove(ctx, claimName(w.night.Name))
	if err := w.claim(ctx, before); err != nil {
		return Night{}, err
	}
	if err := w.copyAll(ctx, before, &all); err != nil {
		return Night{}, err
	}
	w.night.Damaged = slices.Sorted(maps.Keys(w.damaged))
	if overtaken, err := w.finish(ctx); !overtaken {
		return w.night, err
	}
	return Copier{Tokens: o.Tokens}.WriteNight(ctx, c, shelf, progress)
}

// remove does what a later prune would do otherwise.
func (w *nightWriter) remove(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tidyPatience)
	defer cancel()
	_ = w.shelf.Delete(ctx, name)
}

// claim chooses the base, and keeps a prune from deleting its objects. That has worked if its root is still there afterwards.
func (w *nightWriter) claim(ctx context.Context, cluster *client.Cluster) error {
	var header Header
	if err := header.describe(cluster, cluster); err != nil {
		return err
	}
	for {
		nights, err := w.shelf.Nights(ctx)
		if err != nil {
			return err
		}
		var used, continued bool
		w.base, w.night.Serial = Night{}, 1
		w.roots, w.reported, w.night.Restored = nights.roots, map[string]bool{}, map[string]int64{}
		for _, night := range nights.Finished {
			if slices.Contains(header.Archives, night.header().archive()) {
				maps.Copy(w.night.Restored, night.Restored)
			}
			for _, name := range night.Damaged {
				w.reported[name] = true
			}
			if night.Machines > 0 {
				used, continued = true, continued || header.Continues(night.header(), cluster.Lineage)
			}
			if header.SameArchive(night.header()) {
				w.base = night
			}
			w.night.Serial = night.Serial + 1
		}
		for _, h := range cluster.Lineage.Histories {
			w.night.Restored[h.Newest.Archive] = h.Newest.Began
		}
		if used && !continued {
			return ErrOtherShelf
		} else if i := slices.IndexFunc(nights.Unreadable, (*Damage).mayPass); i >= 0 && len(nights.Finished) == 0 && !w.Repair {
			return fmt.Errorf("%w, and nor can any other night: make it readable, or add --repair to copy everything anew", nights.Unreadable[i])
		}
		if err := w.putRoot(ctx, claimName(w.night.Name), w.base); err != nil || w.base.Name == "" {
			return err
		}
		if _, err := w.shelf.getRoot(ctx, rootName(w.base.Name)); !isDamage(err) {
			return err
		}
	}
}

// finish writes the root. If the claim is still there afterwards, no prune has taken the backup for dead.
func (w *nightWriter) finish(ctx context.Context) (overtaken bool, _ error) {
	root, claim := rootName(w.night.Name), claimName(w.night.Name)
	if _, err := w.shelf.getRoot(ctx, claim); err != nil {
		return false, cmp.Or(unlessDamage(err), errTakenForDead)
	}
	for _, name := range []string{rootTwinName(w.night.Name), root} {
		if err := w.putRoot(ctx, name, w.night); err != nil {
			return false, err
		}
	}
	roots, err := w.shelf.listRoots(ctx)
	switch {
	case err != nil:
		return false, err
	case roots[claim] > 0:
		return w.isOvertaken(ctx, roots)
	case roots[root] == 0: // it was finished, and a later night has already taken its place
		return false, nil
	}
	w.remove(ctx, root)
	return false, errTakenForDead
}

var errTakenForDead = errors.New("a prune has taken this backup for a dead one: back up again")

func (w *nightWriter) putRoot(ctx context.Context, name string, night Night) error {
	text, err := json.Marshal(night)
	if err != nil {
		return err
	}
	return w.shelf.Put(ctx, name, w.packer.EncodeAll(text, nil))
}

// pack returns an object's bytes, and a ref that has yet to get its name.
func (w *nightWriter) pack(data []byte) ([]byte, ref) {
	packed := w.packer.EncodeAll(data, nil)
	return packed, ref{Size: int64(len(packed)), Sum: sumOf(packed)}
}

func (w *nightWriter) newName(folder string) string {
	return fmt.Sprintf("%s/%s-%d", folder, w.night.Name, w.objects.Add(1))
}

func (w *nightWriter) add(ctx context.Context, name string, packed []byte) error {
	w.added.Add(int64(len(packed)))
	return w.shelf.Put(ctx, name, packed)
}

// putRecords writes an object of readings. If a damaged object had the same bytes, it mends that too, for the earlier nights.
func (w *nightWriter) putRecords(ctx context.Context, folder string, records []byte) (ref, error) {
	packed, r := w.pack(records)
	r.Name = w.newName(folder)
	w.mu.Lock()
	harmed := w.harmed[r.Sum]
	w.mu.Unlock()
	if harmed != "" {
		_ = w.shelf.Put(ctx, harmed, packed) // this night does not need that name, which may be beyond repair
	}
	return r, w.add(ctx, r.Name, packed)
}

// putJSON writes both copies of an index, unless one of some sound others is the same.
func (w *nightWriter) putJSON(ctx context.Context, folder string, v any, others ...ref) (ref, error) {
	text, err := json.Marshal(v)
	if err != nil {
		return ref{}, err
	}
	packed, r := w.pack(text)
	if same := slices.IndexFunc(others, func(other ref) bool { return other.Sum == r.Sum }); same >= 0 {
		return others[same], nil
	}
	r.Name = w.newName(folder)
	if err := w.add(ctx, r.Name, packed); err != nil {
		return ref{}, err
	}
	return r, w.add(ctx, r.twin().Name, packed)
}

// storedGroup is a group and its object, which is zero until it has been written.
type storedGroup struct {
	*group
	ref ref
}

// readBase returns what is sound of the base's indexes. The rest will be copied anew.
func (w *nightWriter) readBase(ctx context.Context) (machines []ref, groups []storedGroup, _ error) {
	if w.base.Name == "" {
		return nil, nil, nil
	}
	base, err := mendJSON[contents](ctx, w, w.base.Contents)
	if err != nil {
		return nil, nil, w.noteDamage(err)
	}
	for _, r := range base.Machines {
		if _, err := w.mendIndex(ctx, r); err == nil {
			machines = append(machines, r)
		} else if w.noteDamage(err) != nil {
			return nil, nil, err
		}
	}
	groups = make([]storedGroup, len(base.Groups))
	err = inParallel(ctx, len(groups), func(ctx context.Context, i int) error {
		g, err := mendJSON[group](ctx, w, base.Groups[i])
		groups[i] = storedGroup{g, base.Groups[i]}
		return w.noteDamage(err)
	})
	return machines, slices.DeleteFunc(groups, func(g storedGroup) bool { return g.group == nil }), err
}

func unlessDamage(err error) error {
	if isDamage(err) {
		return nil
	}
	return err
}

// copyAll writes all but the root. The night has the listing that follows the last read, since facts may rest on any
// declaration before them. It makes another pass if some facts do not fit that listing.
func (w *nightWriter) copyAll(ctx context.Context, before *client.Cluster, all *contents) error {
	formerMachines, groups, err := w.readBase(ctx)
	if err != nil {
		return err
	}
	w.chooseReread(groups)
	lister := newLister(w.client, before)
	listing, err := lister.list(ctx)
	if err != nil {
		return err
	}
	w.doubted = w.Repair || w.base.Break == 0 || w.base.precedesBreak(lister.kept)
	for round := 1; ; round++ {
		w.night.Series, w.night.Break = lister.kept.Series, lister.kept.Break
		earlier := inventoryOf(listing)
		updates := w.planUpdates(groups, earlier, lister.kept)
		if err := w.runUpdates(ctx, updates, int64(len(earlier.lives))); err != nil {
			return err
		}
		if listing, err = lister.list(ctx); err != nil {
			return err
		}
		groups, err = settle(updates, earlier, inventoryOf(listing), lister.kept)
		if w.night.precedesBreak(lister.kept) && w.night.Series != "" && lister.kept.Series != "" {
			w.doubted, err = true, errors.New("the nodes have been rebooted meanwhile")
		}
		if err == nil {
			break
		} else if round == rounds {
			return fmt.Errorf("%w: back up again", err)
		}
	}
	if err := all.Header.describe(before, lister.kept); err != nil {
		return err
	}
	all.Header.describeListing(listing, before)
	for some := range slices.Chunk(byMachine(listing.Machines), frameMachines) {
		r, err := w.putJSON(ctx, indexFolder, slices.Concat(some...), formerMachines...)
		if err != nil {
			return err
		}
		all.Machines, w.night.Bytes = append(all.Machines, r), w.night.Bytes+2*r.Size
	}
	n := &w.night
	for _, g := range groups {
		all.Groups, n.Sources, n.Bytes = append(all.Groups, g.ref), n.Sources+int64(len(g.Sources)), n.Bytes+2*g.ref.Size
		for _, m := range g.Months {
			n.Readings, n.Bytes = n.Readings+m.Readings, n.Bytes+2*m.Size+m.Bytes
		}
	}
	n.Contents, err = w.putJSON(ctx, indexFolder, all)
	n.Archives, n.Machines, n.Tokens = all.Header.Archives, all.Header.Machines, all.Header.unrevokedTokens()
	n.Unvouched, n.Bytes, n.Added = len(before.Unconfirmed) > 0, n.Bytes+2*n.Contents.Size, w.added.Load()
	return err
}

// inventory is a listing for looking up.
type inventory struct {
	terms map[termName]*client.Machine
	lives map[sourceName]life
}

func inventoryOf(listing *client.Listing) inventory {
	inv := inventory{map[termName]*client.Machine{}, livesOf(listing.Machines)}
	for i, m := range listing.Machines {
		inv.terms[termName{m.Name, m.Term}] = &listing.Machines[i]
	}
	return inv
}

// planUpdates leaves each machine in its group. Others fill up groups site by site, so that most lie on one shard.
func (w *nightWriter) planUpdates(groups []storedGroup, listed inventory, cluster *client.Cluster) (updates []*update) {
	sites, room := map[string]map[string]string{}, map[string]int{}
	for name, l := range listed.lives {
		if sites[name.metric] == nil {
			sites[name.metric], room[name.metric] = map[string]string{}, groupMachines
		}
		if l.target != nil {
			room[name.metric] = groupTargets
		}
		sites[name.metric][name.machine] = max(sites[name.metric][name.machine], listed.terms[termName{name.machine, name.term}].Site)
	}
	byMetric := map[string][]*update{}
	add := func(g storedGroup) *update {
		u := &update{nightWriter: w, old: g, listed: listed.lives, horizon: cluster.HorizonOf(g.Metric)}
		byMetric[g.Metric] = append(byMetric[g.Metric], u)
		return u
	}
	for _, g := range groups {
		u := add(g)
		for _, source := range g.Sources {
			if _, stays := sites[g.Metric][source.Machine]; stays {
				u.machines = append(u.machines, source.Machine)
				delete(sites[g.Metric], source.Machine)
			}
		}
	}
	for _, metric := range slices.Sorted(maps.Keys(sites)) {
		site := sites[metric]
		left := slices.SortedFunc(maps.Keys(site), func(a, b string) int { return cmp.Or(cmp.Compare(site[a], site[b]), cmp.Compare(a, b)) })
		for i := 0; len(left) > 0; i++ {
			if i == len(byMetric[metric]) {
				add(storedGroup{group: &group{Metric: metric}})
			}
			u := byMetric[metric][i]
			n := min(len(left), max(0, room[metric]-len(u.machines)))
			u.machines, left = append(u.machines, left[:n]...), left[n:]
		}
		updates = append(updates, byMetric[metric]...)
	}
	return slices.DeleteFunc(updates, func(u *update) bool { return len(u.machines) == 0 })
}

func (w *nightWriter) runUpdates(ctx context.Context, updates []*update, total int64) error {
	var mu sync.Mutex
	var done int64
	w.progress(0, total)
	return inParallel(ctx, len(updates), func(ctx context.Context, i int) error {
		u := updates[i]
		u.new, u.failure = u.run(ctx)
		if errors.Is(u.failure, errChanged) {
			return nil
		} else if u.failure != nil {
			return fmt.Errorf("copying %s of %s and %d more machines: %w", u.old.Metric, u.machines[0], len(u.machines)-1, u.failure)
		}
		mu.Lock()
		defer mu.Unlock()
		done += int64(len(u.new.Sources))
		w.progress(done, total)
		return nil
	})
}

// settle returns the groups of a pass between two listings. If they do not fit the later, it says why, and returns those
// on which another pass can build.
func settle(updates []*update, earlier, later inventory, cluster *client.Cluster) (groups []storedGroup, misfit error) {
	unread := maps.Clone(earlier.lives)
	for _, u := range updates {
		if u.failure != nil {
			groups, misfit = append(groups, u.old), u.failure
			continue
		}
		kept := u.new
		if kept.Horizon > cluster.HorizonOf(kept.Metric) {
			misfit = errors.New("expired days have come back meanwhile")
		}
		for _, source := range u.new.Sources {
			name, term := u.new.nameOf(&source), termName{source.Machine, source.Term}
			was, is := earlier.terms[term], later.terms[term]
			switch l, listed := later.lives[name]; {
			case !listed && earlier.lives[name].end <= cluster.Horizon:
				misfit = fmt.Errorf("%s has expired meanwhile", name.machine)
			case !listed || *is.Start != *was.Start || sinceOf(is) != sinceOf(was) || l.period != source.Period:
				// Its readings were asked for by name and term, and so may be another's.
				kept, misfit = u.old, fmt.Errorf("a reset or a restore has changed the terms of %s meanwhile", name.machine)
			case source.Last.From > l.end:
				misfit = fmt.Errorf("a reset has dropped facts of %s meanwhile", name.machine)
			}
			delete(unread, name)
		}
		groups = append(groups, kept)
	}
	for name := range unread {
		return groups, cmp.Or(misfit, fmt.Errorf("the archive lists %s of %s, but did not give its readings", name.metric, name.machine))
	}
	return groups, misfit
}
