package witnesses

// stage is one moment of a drill. The nodes do all that they can between two stages, or any part of it.
type stage struct {
	down, wiped set
	long        bool // it lasts for longer than today's waits before a fence-out and the loss of a vote
}

// drill checks that a cluster serves again by itself, after the last of its stages.
type drill struct {
	clusterModel
	stages []stage

	impatient    bool // breaks rule 11
	provesAtOnce bool // breaks rule 12
}

type drillState struct {
	clusterState
	done int // stages
}

func (m drill) steps(s drillState, found func(drillState, step)) {
	emit := func(t clusterState, what step) { found(drillState{t, s.done}, what) }
	m.work(s.clusterState, emit)
	m.recover(s.clusterState, emit)
	if m.impatient && s.done > 0 && m.stages[s.done-1].long {
		t := s.clusterState
		t.excluded, t.voters = s.down, s.voters&^s.down
		emit(t, step{"the others fence out %v, and drop its vote", s.down})
	}
	if s.done == len(m.stages) {
		return
	}
	t, next := s.clusterState, m.stages[s.done]
	t.losePower(next.down)
	t.down = next.down
	for n := range t.disks {
		if next.wiped.has(n) {
			t.wipe(n)
		}
	}
	for n := range t.disks {
		if m.provesAtOnce && (s.down &^ next.down).has(n) && !m.isLatest(&t, n) {
			t.disks[n].current, t.disks[n].raftCurrent = false, false
		}
	}
	found(drillState{t, s.done + 1}, step{"the nodes without power are now [%v]", next.down})
}

// violation also judges each last state in which the nodes can do no more. Every step of recovery is progress, so each run ends in one.
func (m drill) violation(s drillState) string {
	violation, canGoOn := m.clusterModel.violation(s.clusterState), s.done < len(m.stages)
	m.recover(s.clusterState, func(clusterState, step) { canGoOn = true })
	if violation != "" || canGoOn {
		return violation
	}
	holders, voters := set(0b111)&^s.down, s.voters&^s.down
	switch {
	case holders&^s.serving != 0 || holders.size() < 2 || !m.mayAct(&s.clusterState, holders):
		return "THE SHARD STOPS"
	case voters&^s.voting != 0 || voters.size() < s.majority() || !m.mayAct(&s.clusterState, voters):
		return "THE INVENTORY STOPS"
	}
	return ""
}
