package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// world plays the nodes' part in moves. Each copy and each start takes a random number of steps.
type world struct {
	t       *testing.T
	cluster *Cluster
	random  *rand.Rand
	down    map[string]bool
	serving map[[2]uint64]uint64 // by shard and seat: the generation that serves
	moves   int
	// The nodes tell of these disks, and each shard has about shardBytes.
	disks      map[string]Disk
	shardBytes int64
}

func newWorld(t *testing.T, seed uint64, zones ...string) *world {
	return &world{t: t, cluster: founded(zones...), random: rand.New(rand.NewPCG(seed, 0)), down: map[string]bool{}, serving: map[[2]uint64]uint64{}}
}

func (w *world) survey() *Survey {
	v := &Survey{Shards: map[string]map[int]ShardReport{}, Lost: w.down, Dead: w.down, Disks: w.disks}
	for _, name := range w.cluster.Names() {
		v.Shards[name] = map[int]ShardReport{}
	}
	for _, s := range w.cluster.Shards {
		for i, seat := range s.Seats {
			key := [2]uint64{uint64(s.ID), uint64(i)}
			if w.random.IntN(2) == 0 {
				w.serving[key] = seat.Generation
			}
			v.Shards[seat.Node][s.ID] = ShardReport{Serving: w.serving[key] == seat.Generation, Generation: seat.Generation, Bytes: w.size(s.ID)}
		}
		if s.Learner != "" {
			v.Shards[s.Learner][s.ID] = ShardReport{Copied: w.random.IntN(2) == 0}
		}
	}
	maps.DeleteFunc(v.Shards, func(name string, _ map[int]ShardReport) bool { return w.down[name] })
	return v
}

// step checks the rules of a move, and reports whether anything changed.
func (w *world) step() bool {
	v := w.survey()
	next := w.cluster.Rebalance(v)
	if next == nil {
		return false
	}
	for i, s := range next.Shards {
		old := &w.cluster.Shards[i]
		if len(slices.Compact(slices.Sorted(slices.Values(s.Holders())))) != Replicas || s.SeatOf(s.Learner) >= 0 || s.SeatOf(s.Former) >= 0 {
			w.t.Fatalf("a node has two parts in %+v", s)
		}
		for seat := range s.Seats {
			if s.Seats[seat] == old.Seats[seat] {
				continue
			}
			w.moves++
			if s.Former != old.Seats[seat].Node || v.needsFormer(old) {
				w.t.Fatalf("a holder may delete a copy that is needed, from %+v to %+v", old, s)
			}
			if !v.othersServe(old, seat) || s.Seats[seat] != (Seat{old.Learner, old.Seats[seat].Generation + 1}) || !v.Shards[old.Learner][i].Copied {
				w.t.Fatalf("an unsafe move from %+v to %+v", old, s)
			}
		}
	}
	w.cluster = next
	return true
}

// settle runs until nothing moves, and returns the number of seats of each node.
func (w *world) settle() map[string]int {
	for steps, idle := 0, 0; idle < 40; steps++ {
		if idle++; w.step() {
			idle = 0
		}
		if steps > 5000 {
			w.t.Fatal("the moves never end")
		}
	}
	seats := map[string]int{}
	for _, s := range w.cluster.Shards {
		for _, node := range s.Holders() {
			seats[node]++
		}
	}
	return seats
}

func (w *world) join(name, zone string) {
	w.cluster, _ = w.cluster.Join(Node{Name: name, Addr: "host:1", Zone: zone})
}

func (w *world) wantEven(nodes int) {
	w.t.Helper()
	seats := slices.Collect(maps.Values(w.settle()))
	if len(seats) != nodes || slices.Max(seats)-slices.Min(seats) > 1 {
		w.t.Fatalf("seats %v on %d nodes", seats, nodes)
	}
}

func (w *world) wantThreeZones() {
	w.t.Helper()
	for _, s := range w.cluster.Shards {
		zones := map[string]bool{}
		for _, name := range s.Holders() {
			n, _ := w.cluster.Node(name)
			zones[n.Zone] = true
		}
		if len(zones) != Replicas {
			w.t.Fatalf("%+v is in the zones %v", s, zones)
		}
	}
}

func TestFoundingPlacementNeedsNoMoves(t *testing.T) {
	for _, n := range []int{3, 4, 5, 6, 7, 12, 24} {
		w := newWorld(t, 1, make([]string, n)...)
		if w.wantEven(n); w.moves > 0 {
			t.Errorf("%d nodes made %d moves", n, w.moves)
		}
	}
	for _, zones := range []string{"aabbcc", "abcd", "aaaabc", "abcabcabcabc"} {
		w := newWorld(t, 1, strings.Split(zones, "")...)
		if w.wantThreeZones(); w.step() {
			t.Errorf("zones %s need moves", zones)
		}
	}
}

func TestALargeClusterKeepsItsShardsWithinGroups(t *testing.T) {
	for _, zones := range [][]string{make([]string, 96), make([]string, 47), slices.Repeat([]string{"a", "b", "c"}, 32), slices.Repeat([]string{"a", "b", "c", "d", "e"}, 10)} {
		w := newWorld(t, 1, zones...)
		if w.wantEven(len(zones)); w.moves > 0 {
			t.Errorf("%d nodes made %d moves", len(zones), w.moves)
		}
		if zones[0] != "" {
			w.wantThreeZones()
		}
		w.wantFewPartners()
	}
}

func TestNewcomersKeepToFewPartners(t *testing.T) {
	w := newWorld(t, 1, make([]string, 16)...)
	for i := range 32 {
		w.join(fmt.Sprint("new", i), "")
	}
	w.wantEven(48)
	w.wantFewPartners()
}

func (w *world) wantFewPartners() {
	w.t.Helper()
	pairs := map[[2]string]bool{}
	for _, s := range w.cluster.Shards {
		for i, seat := range s.Seats {
			next := s.Seats[(i+1)%Replicas].Node
			pairs[[2]string{seat.Node, next}], pairs[[2]string{next, seat.Node}] = true, true
		}
	}
	if nodes := len(w.cluster.Nodes); len(pairs) > nodes*(groupSize+1) {
		w.t.Errorf("each of %d nodes shares shards with %d others on average", nodes, len(pairs)/nodes)
	}
}

func TestGrowingMovesOnlyTheNewcomersShare(t *testing.T) {
	w := newWorld(t, 1, "a", "b", "c")
	for _, zone := range []string{"a", "b", "c"} {
		w.join("new-"+zone, zone)
	}
	w.wantEven(6)
	if w.wantThreeZones(); w.moves != 72 {
		t.Errorf("%d moves, want 72", w.moves)
	}
	for _, zone := range []string{"a", "b", "c"} {
		w.cluster, _ = w.cluster.SetState("new-"+zone, Leaving)
	}
	if w.wantEven(3); len(w.cluster.Nodes) != 3 {
		t.Errorf("nodes %v", w.cluster.Names())
	}
}

func TestReplicasMoveIntoANewZone(t *testing.T) {
	w := newWorld(t, 1, "a", "a", "b")
	w.join("new", "c")
	w.settle()
	w.wantThreeZones()
}

func TestShardWithTwoNodesDownIsLeftAlone(t *testing.T) {
	w := newWorld(t, 1, "", "", "")
	w.join("spare", "")
	w.down["n00"], w.down["n01"] = true, true
	if w.settle(); w.moves > 0 {
		t.Fatalf("%d moves", w.moves)
	}
}

// The new holder of a seat dies before it serves. Either it or the former one may have a fact that is
// on only one other disk, so the seat moves on only once the other two replicas have everything.
func TestSeatMovesAgainOnlyOnceItsFormerHolderIsNotNeeded(t *testing.T) {
	cluster := founded("", "", "")
	cluster.Nodes = append(cluster.Nodes, Node{Name: "next", State: Active}, Node{Name: "old", State: Draining})
	cluster.Shards = cluster.Shards[:1]
	shard := &cluster.Shards[0]
	shard.Former, shard.Learner, shard.LearnerSeat = "old", "next", 0
	dead, b, c := shard.Seats[0].Node, shard.Seats[1].Node, shard.Seats[2].Node
	step := func(excludedByB, excludedByC string) *Cluster {
		gone := map[string]bool{dead: true}
		return cluster.Rebalance(&Survey{Lost: gone, Dead: gone, Shards: map[string]map[int]ShardReport{
			b: {0: {Serving: true, Excludes: excludedByB}}, c: {0: {Serving: true, Excludes: excludedByC}},
			"next": {0: {Copied: true}},
		}})
	}
	for _, excluded := range [][2]string{{"", ""}, {dead, ""}, {"old", "old"}} {
		if next := step(excluded[0], excluded[1]); next != nil {
			t.Errorf("with %q excluded, the shard became %+v", excluded, next.Shards[0])
		}
	}
	if next := step(dead, dead); next == nil || next.Shards[0].Former != dead || next.Shards[0].Seats[0].Node != "next" {
		t.Errorf("the seat has not moved on: %+v", next)
	}
}

func TestMovesStaySafeAndEndWhateverHappens(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := newWorld(t, seed, "", "", "", "")
			w.cluster.Features = DatedFeatures
			for i := range 100 {
				names := w.cluster.Names()
				switch name := names[w.random.IntN(len(names))]; w.random.IntN(20) {
				case 0:
					w.join(fmt.Sprint("new", i), "")
				case 1:
					if next, err := w.cluster.SetState(name, []NodeState{Active, Draining, Leaving}[w.random.IntN(3)]); err == nil {
						w.cluster = next
					}
				case 2:
					w.down[name] = true
				case 3, 4:
					clear(w.down)
				}
				w.step()
			}
			clear(w.down)
			w.wantEven(w.cluster.activeCount())
		})
	}
}

func TestHealVoters(t *testing.T) {
	for name, c := range map[string]struct{ zones, voters, leaving, lost, want string }{
		"whole":                    {"abc", "012", "", "", "012"},
		"grows to five":            {"abcde", "012", "", "", "01234"},
		"drops a lost one":         {"abc", "012", "", "1", "02"},
		"replaces a lost one":      {"abcd", "012", "", "1", "023"},
		"keeps two":                {"abc", "02", "", "12", "02"},
		"replaces one that leaves": {"abcd", "012", "0", "", "123"},
		"shrinks to three":         {"abcde", "01234", "4", "", "012"},
		"spreads over zones":       {"aabc", "012", "", "", "023"},
	} {
		cluster := founded(strings.Split(c.zones, "")...)
		var voters []string
		for i := range cluster.Nodes {
			if strings.Contains(c.voters, fmt.Sprint(i)) {
				voters = append(voters, cluster.Nodes[i].Name)
			}
			if strings.Contains(c.leaving, fmt.Sprint(i)) {
				cluster.Nodes[i].State = Leaving
			}
		}
		lost := func(node string) bool { return strings.Contains(c.lost, node[2:]) }
		for range 10 {
			add, remove := cluster.HealVoters(voters, func(node string) bool { return !lost(node) }, lost)
			voters = slices.DeleteFunc(append(voters, add), func(v string) bool { return v == "" || v == remove })
			slices.Sort(voters)
		}
		if got := strings.ReplaceAll(strings.Join(voters, ""), "n0", ""); got != c.want {
			t.Errorf("%s: got voters %s, want %s", name, got, c.want)
		}
	}
}

func TestAMoveGivesWayToReplacingAHolderThatReportsAndDoesNotServe(t *testing.T) {
	cluster := founded("", "", "")
	cluster.Nodes = append(cluster.Nodes, Node{Name: "new", State: Active})
	cluster.Shards = cluster.Shards[:1]
	shard := &cluster.Shards[0]
	shard.Learner, shard.LearnerSeat = "new", 0
	a, b, failed := shard.Seats[0].Node, shard.Seats[1].Node, shard.Seats[2].Node
	step := func(dead, serving bool) *Cluster {
		return cluster.Rebalance(&Survey{Dead: map[string]bool{failed: dead}, Shards: map[string]map[int]ShardReport{
			a: {0: {Serving: true}}, b: {0: {Serving: true}}, failed: {0: {Serving: serving}}, "new": {0: {Copied: true}},
		}})
	}
	if next := step(false, false); next != nil {
		t.Errorf("beside a holder that is only starting, the shard became %+v", next.Shards[0])
	}
	if next := step(true, true); next == nil || next.Shards[0].Seats[0].Node != "new" {
		t.Errorf("beside a holder that still serves this shard, the move did not go on: %+v", next)
	}
	if next := step(true, false); next == nil || next.Shards[0].Learner != "new" || next.Shards[0].LearnerSeat != 2 {
		t.Errorf("the failed holder is not being replaced: %+v", next)
	}
}

func founders(zones ...string) (nodes []Node) {
	for i, zone := range zones {
		nodes = append(nodes, Node{Name: fmt.Sprintf("n%02d", i), Addr: "host:1", Zone: zone})
	}
	return nodes
}

func founded(zones ...string) *Cluster { return Found("test", founders(zones...), "") }
