package witnesses

import (
	"flag"
	"slices"
	"testing"
)

var large = flag.Bool("large", false, "add wipes among six nodes, and markers beside a growing panel; it takes a minute")

func (m clusterModel) run() result { return explore(m, m.first()) }

func TestProofsLoseNoFactAndNoEntry(t *testing.T) {
	holds(t, "three and a witness", clusterModel{layout: threeAndWitness, saves: true, commits: true}.run())
	holds(t, "a move among four", clusterModel{layout: fourNodes, saves: true, moves: true}.run())
	holds(t, "a move among six", clusterModel{layout: sixNodes, saves: true, moves: true, noWipes: !*large}.run())
	holds(t, "five voters among six", clusterModel{layout: sixNodes, commits: true, noWipes: !*large}.run())
}

func TestEachRuleOfAProofIsNeeded(t *testing.T) {
	fails(t, "without notes of the log", clusterModel{layout: fourNodes, saves: true, unnoted: replicaLog}.run())
	fails(t, "without notes of a move", clusterModel{layout: fourNodes, saves: true, moves: true, unnoted: handover}.run())
	fails(t, "without notes of the Raft state", clusterModel{layout: threeAndWitness, commits: true, unnoted: raftState}.run())
	fails(t, "counting an empty witness", clusterModel{layout: threeAndWitness, saves: true, countsEmpty: true}.run())
	fails(t, "one flag for all parts", clusterModel{layout: threeAndWitness, saves: true, commits: true, oneFlag: true}.run())
	fails(t, "trusting the disks", clusterModel{layout: threeAlone, saves: true, trustsDisks: true}.run())
}

// script returns the stages of a drill, in which one node goes first and another stays down.
type script func(all, first, dead set) []stage

func powerCut(all, _, dead set) []stage { return []stage{{down: all}, {down: dead}} }

func diskDies(all, _, dead set) []stage { return []stage{{down: all}, {wiped: dead}} }

func cutInStages(all, first, dead set) []stage {
	return []stage{{down: first, long: true}, {down: all}, {down: dead}}
}

func returnInStages(all, first, dead set) []stage {
	return []stage{{down: all}, {down: all &^ first}, {down: dead}}
}

func reschedule(_, first, dead set) []stage {
	return []stage{{down: first}, {down: first | dead}, {down: dead}}
}

func deathDuringReboot(_, first, dead set) []stage {
	return []stage{{down: first, long: true}, {down: first | dead}, {down: dead}}
}

var scripts = []struct {
	name string
	script
}{
	{"a power cut", powerCut}, {"a disk dies in a power cut", diskDies}, {"a power cut in stages", cutInStages},
	{"power returns in stages", returnInStages}, {"a host dies while a pod moves", reschedule}, {"a death during a reboot", deathDuringReboot},
}

// play tries every node in each role, and returns the first failure.
func (m drill) play(l layout, stages script) (all result) {
	m.clusterModel = clusterModel{layout: l, saves: true, commits: true}
	for dead := range l.nodes.size() {
		for first := range l.nodes.size() {
			next := stages(l.nodes, only(first), only(dead))
			if first == dead || slices.Equal(next, m.stages) {
				continue
			}
			m.stages = next
			r := explore(m, drillState{clusterState: m.first()})
			if r.violation != "" {
				return r
			}
			all.states += r.states
		}
	}
	return all
}

func TestTheDrillsServeAgain(t *testing.T) {
	for _, s := range scripts {
		holds(t, s.name+", three and a witness", drill{}.play(threeAndWitness, s.script))
		holds(t, s.name+", six", drill{}.play(sixNodes, s.script))
		fails(t, s.name+", no witnesses", drill{impatient: true}.play(threeAlone, s.script))
	}
}

func TestEachRuleForServingAgainIsNeeded(t *testing.T) {
	fails(t, "without rule 11, in a power cut", drill{impatient: true}.play(threeAndWitness, cutInStages))
	fails(t, "without rule 11, in a reboot", drill{impatient: true}.play(threeAndWitness, deathDuringReboot))
	fails(t, "without rule 12", drill{provesAtOnce: true}.play(sixNodes, returnInStages))
}

func TestTheStopsThatStay(t *testing.T) {
	fails(t, "a zone stays down after a power cut", drill{}.play(sixNodes, func(all, _, _ set) []stage {
		return []stage{{down: all}, {down: only(c) | only(f)}}
	}))
	fails(t, "a node and the witness die", drill{}.play(threeAndWitness, func(_, _, _ set) []stage {
		return []stage{{down: only(c) | only(d)}}
	}))
	holds(t, "a zone dies", drill{}.play(sixNodes, func(_, _, _ set) []stage { return []stage{{down: only(b) | only(e)}} }))
}
