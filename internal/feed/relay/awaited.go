package relay

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/prompb"
	"github.com/zeebo/xxh3"

	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/sender"
)

// The first list after a start declares nothing, so a listed target whose samples are still awaited has a note until they have come.

// awaitedTarget is the content of an [awaitedNote]. Its fields are those of a [listedTarget], of its list, and of its hearing.
type awaitedTarget struct {
	id                                 uint64
	up                                 labelSet
	isNew                              bool
	latest, since, declared, filtering int64
	heard                              hearing
}

func (n *awaitedTarget) code(c *coder) {
	codeList(c, (*[]prompb.Label)(&n.up), func(l *prompb.Label) { c.texts(&l.Name, &l.Value) })
	c.hash(&n.id)
	c.flags(&n.isNew)
	c.ints(&n.latest, &n.since, &n.declared, &n.filtering, &n.heard.up, &n.heard.count)
}

// saveAwaited brings the note of a listed target up to date, or removes it.
func (r *request) saveAwaited(list *targetList, target *listedTarget, isAwaited bool) {
	before := target.note
	if !isAwaited && before.id == 0 {
		return
	}
	target.note, r.undo = storedNote{}, append(r.undo, func() { target.note = before })
	if !isAwaited {
		r.tx.SetNote(before.id, nil)
		return
	}
	first, id := r.firstHeard(list, target.key, target.identity), before.id
	if id == 0 { // a target may be listed again while its former self is still awaited
		id = noteID(awaitedNote, name{list.name.machine, fmt.Sprint(target.labels)}, r.now)
	}
	n := note{kind: awaitedNote, name: list.name, awaited: awaitedTarget{
		id, seriesWith(selection.Up, target.labels), target.isNew, target.latest, target.since, target.declared, int64(list.filtering),
		*cmp.Or(r.listings.heard[target.key][target.identity], &hearing{up: first, count: first}),
	}}
	value := n.encode()
	target.note = storedNote{id, xxh3.Hash(value)}
	if target.note != before {
		r.tx.SetNote(target.note.id, value)
	}
}

// storedNote is the id of a note, which is zero if there is none, and a hash of its content.
type storedNote struct{ id, content uint64 }

// saveHeardOf stores what has been heard of an exporter's awaited targets.
func (r *request) saveHeardOf(k instanceKey) {
	for i := range r.listings.lists {
		list := &r.listings.lists[i]
		for _, target := range list.targets[k] {
			r.saveAwaited(list, target, target.note.id != 0)
		}
		for _, target := range list.leaving {
			if target.key == k {
				r.saveAwaited(list, target, target.note.id != 0)
			}
		}
	}
}

// resumeAwaited puts a target back on its sender's list, until that is read. If its sender has another address now, the first
// list takes it. Without any, the note waits.
func (r *Relay) resumeAwaited(n *note, now int64) {
	if len(r.Senders) == 0 {
		return
	}
	at := slices.IndexFunc(r.listings.lists, func(l targetList) bool { return l.name == n.name })
	list, stored, labels := &r.listings.lists[max(at, 0)], n.awaited, map[string]string{}
	for _, l := range stored.up {
		labels[l.Name] = l.Value
	}
	delete(labels, nameLabel)
	k, identity := r.exporterOf("", stored.up), r.identityOfUp(labels)
	target := &listedTarget{
		key: k, identity: identity, labels: labels, isNew: stored.isNew, latest: stored.latest, since: stored.since, noticed: now,
		declared: stored.declared, note: storedNote{id: stored.id},
	}
	list.filtering = sender.Filtering(stored.filtering)
	if list.targets[k][identity] != nil {
		list.leaving = append(list.leaving, target)
	} else {
		putUnder(list.targets, k, identity, target)
	}
	if stored.heard != (hearing{}) {
		putUnder(r.listings.heard, k, identity, &hearing{stored.heard.up, stored.heard.count, now})
	}
}

func putUnder[T any](all map[instanceKey]map[string]T, k instanceKey, identity string, value T) {
	if all[k] == nil {
		all[k] = map[string]T{}
	}
	all[k][identity] = value
}
