package protocol

import (
	"fmt"
	"slices"
	"strings"
)

// Status is a replica's view of its shard.
type Status struct {
	Seated, Serving, Rebuilding bool
	Generation                  uint64
	// Waiting says what a seated replica that does not serve is waiting for, and what may help.
	Waiting string
	// Short names the replicas, this one included, that are absent or lack facts.
	Short []string
	// FencedOut names the peer that this replica has fenced out, or is about to.
	FencedOut string
	// Alone says that the other peer could start from this replica without that one.
	Alone bool
	// Excludes names the peer of whose seat, under any holder so far, this replica has every fact.
	Excludes string
	// Open counts the facts that are pending, or settled and not confirmed.
	Open int
	// Lag is the age, in ticks, of the oldest batch that a peer which is present still lacks.
	Lag int
	// QuickerLag is the same for batches that every peer which is present lacks.
	QuickerLag int
}

// Status describes the replica.
func (r *Replica) Status() Status {
	st := Status{
		Seated: r.seated(), Serving: r.mode == serving, Rebuilding: r.state.rebuilding() || r.state.isNewHolder(),
		Generation: r.state.ticket.generation, Alone: r.state.excluded >= 0,
	}
	if !st.Seated {
		return st
	}
	behind := !st.Serving
	for _, p := range r.peers {
		if !r.serves(p) {
			st.Short = append(st.Short, p.Node)
		} else if !p.pulled.covers(p.toPull) {
			behind = true
		}
		if r.state.suspect == p.seat || r.state.known[p.seat].isOut() && st.FencedOut == "" {
			st.FencedOut = p.Node
		}
		if st.Serving && r.excludesFirmly(p) && !r.isPardoned(p) && r.state.since[p.seat].generation == p.Generation {
			st.Excludes = p.Node
		}
	}
	if behind {
		st.Short = append(st.Short, r.cfg.Node)
	}
	if !st.Serving {
		st.Waiting = r.waiting()
	}
	if !st.Serving && r.old != nil {
		st.Waiting += fmt.Sprintf("; %v", r.old)
	}
	for b := range r.batches() {
		st.Open += b.open().count()
		lacked, had := false, false
		for _, p := range r.peers {
			if r.serves(p) {
				has := b.has[p.seat].covers(b.durable)
				lacked, had = lacked || !has, had || has
			}
		}
		if lacked {
			st.Lag = max(st.Lag, r.now-b.born)
		}
		if lacked && !had {
			st.QuickerLag = max(st.QuickerLag, r.now-b.born)
		}
	}
	return st
}

// Outcasts names, by seat, the peers that this replica knows to be fenced out.
func (r *Replica) Outcasts() (nodes [Seats]string) {
	for _, p := range r.peers {
		if p != nil && r.seated() && (r.state.known[p.seat].isOut() && r.state.known[p.seat].generation == p.Generation || r.state.excluded == p.seat) {
			nodes[p.seat] = p.Node
		}
	}
	return nodes
}

func (st *state) isNewHolder() bool { return st.tenure == awaiting || st.tenure == inherited }

func (r *Replica) isFencedOut() bool {
	return r.state.returning || slices.ContainsFunc(r.start.probed[:], func(m *Message) bool {
		return m != nil && m.known.isOut() && r.state.ticket.less(m.known)
	})
}

// isWaitingOutcast tells whether a peer could not join this replica even if that were vouched for.
func (r *Replica) isWaitingOutcast(p *peer) bool { return r.state.excluded == p.seat && r.hears(p) }

// withholdsCopy tells whether a starting peer has long given this replica no copy, as one on an unproved disk does.
func (r *Replica) withholdsCopy(p *peer) bool {
	return r.state.rebuilding() && r.mode == joining && p.mode == joining && r.start.copies.answers[p.seat] == nil &&
		r.now-r.start.began > r.cfg.Timing.Silence
}

func unprovedBesideALoss(lost, unproved, mend string) string {
	return fmt.Sprintf("stopped: %s has lost data, and nothing proves that the disk of %s is current, as after a reboot. "+
		"If that came from a backup or snapshot, put its latest one back. Otherwise, or to go on with all that the three "+
		"still hold, restart %s once with --trust-disk (or run lacuna node trust there)", lost, unproved, mend)
}

func (r *Replica) waiting() string {
	var absent, stalled, rebuilding, unproved []string
	needsFormer := false
	for _, p := range r.peers {
		needsFormer = needsFormer || r.hears(p) && p.awaits || r.awaitsFormer() && !r.serves(p)
		if !r.hears(p) {
			absent = append(absent, p.Node)
		} else if p.stalled {
			stalled = append(stalled, p.Node)
		} else if !p.lost.canRebuild(r.state.lost) && p.mode != serving {
			rebuilding = append(rebuilding, p.Node)
		} else if r.withholdsCopy(p) {
			unproved = append(unproved, p.Node)
		}
	}
	switch {
	case r.env.DiskError() != nil:
		return fmt.Sprintf("waiting for its disk: %v", r.env.DiskError())
	case r.mode == idle:
		return "setting damaged files aside"
	case r.awaitsFormer() && (r.start.pullingFormer || r.start.former != nil):
		return "taking over from " + r.placement.Former
	case needsFormer && r.placement.Former != "":
		return fmt.Sprintf("waiting for %[1]s to hand over its copy, which may be the only one of some saved readings; "+
			"bring %[1]s back, on an empty disk if its own is gone for good", r.placement.Former)
	case len(absent)+len(stalled) > 0 && r.start.pardons == nil && r.start.reading != inquiry{}:
		return fmt.Sprintf("waiting for the inventory to confirm that it may start without %s; "+
			"bring that back, or most of the inventory's voters; if those have rebooted, and their disks are certainly current, "+
			"restart one of them once with --trust-disk (or run lacuna node trust there)", strings.Join(append(absent, stalled...), " and "))
	case len(absent) > 0 && (r.state.blank() || r.state.rebuilding() || r.state.isNewHolder()):
		return fmt.Sprintf(
			"waiting for %s to return, since this disk may lack facts that are saved there",
			strings.Join(absent, " and "),
		)
	case len(absent) > 0 && r.isFencedOut():
		return fmt.Sprintf("waiting for %s to return, on an empty disk if its own is gone for good: "+
			"the peers went on without this replica, and it takes both to let it back in, "+
			"or one and the inventory of four or more nodes; until then it counts as down",
			strings.Join(absent, " and "))
	case len(absent) > 0 && slices.ContainsFunc(r.peers[:], r.isWaitingOutcast):
		return fmt.Sprintf("waiting for %s to return, on an empty disk if its own is gone for good, "+
			"since the third replica was fenced out", strings.Join(absent, " and "))
	case len(absent) > 0 && r.proved:
		return fmt.Sprintf("waiting for %s to return", strings.Join(absent, " or "))
	case len(absent) > 0:
		return fmt.Sprintf("waiting for %s to return and prove that this disk is current; "+
			"if it certainly is (not restored from a backup or snapshot), restart this node once with --trust-disk (or run lacuna node trust there)",
			strings.Join(absent, " and "))
	case len(stalled) > 0:
		return fmt.Sprintf("waiting for %s, whose disk is full, fails or hangs; "+
			"make room there, or copy its data folder to a sound disk, since it may hold the only copy of saved readings; "+
			"start it on an empty disk only if its own is gone for good",
			strings.Join(stalled, " and "))
	case len(rebuilding) > 0 && r.state.rebuilding():
		return fmt.Sprintf("stopped: this replica and the one on %s have both lost data, so saved readings may be gone; "+
			"put a later disk back if there is one; or, to go on with all that the three still hold, restart this node once with --trust-disk (or run lacuna node trust there)",
			strings.Join(rebuilding, " and "))
	case len(unproved) > 0:
		return unprovedBesideALoss("this replica", strings.Join(unproved, " and "), "this node")
	case len(rebuilding) > 0 && !r.isCurrent():
		return unprovedBesideALoss("the replica on "+rebuilding[0], "this node", rebuilding[0])
	case len(rebuilding) > 0:
		return fmt.Sprintf("waiting for %s to rebuild", strings.Join(rebuilding, " and "))
	case r.state.rebuilding():
		return "rebuilding from its peers"
	}
	return "catching up with its peers"
}
