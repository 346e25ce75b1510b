// Package witnesses checks a design that the product does not have yet: other nodes keep a node's marker, so that a
// reboot does not lose it. journal/witnesses.md has the rules, whose numbers the comments here use.
//
// There are three models. panel.go shows that a folder which witnesses prove has every sync that its node acted on.
// cluster.go shows what follows for a shard, a move and the inventory's voters, and drill.go that they serve again.
// write.go tries cheaper ways to carry notes.
package witnesses

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
)

// set has one bit for each node.
type set uint8

func only(node int) set         { return 1 << node }
func (s set) has(node int) bool { return s&only(node) != 0 }
func (s set) size() int         { return bits.OnesCount8(uint8(s)) }

func (s set) String() string {
	var names []string
	for node := range 8 {
		if s.has(node) {
			names = append(names, string(rune('A'+node)))
		}
	}
	return strings.Join(names, "+")
}

// step describes a change of state. A %v in the text stands for the nodes.
type step struct {
	text  string
	nodes set
}

func (s step) String() string { return strings.Replace(s.text, "%v", s.nodes.String(), 1) }

// model has the steps that lead from a state, and says what is wrong with a state, if anything.
type model[S comparable] interface {
	steps(from S, emit func(S, step))
	violation(S) string
}

// result is what a search found. The run is a shortest one to the violation.
type result struct {
	states    int
	violation string
	run       []string
}

func (r result) String() string {
	if r.violation == "" {
		return fmt.Sprintf("holds in %d states", r.states)
	}
	return fmt.Sprintf("%s after %d steps:\n  %s", r.violation, len(r.run), strings.Join(r.run, "\n  "))
}

// explore visits every state, breadth first and always in the same order, until one has a violation.
func explore[S comparable](m model[S], first S) result {
	queue, parents, seen := []S{first}, []int{0}, map[S]bool{first: true}
	for i := 0; i < len(queue); i++ {
		violation := m.violation(queue[i])
		if violation != "" {
			var run []string
			for at := i; at > 0; at = parents[at] {
				run = append(run, describe(m, queue[parents[at]], queue[at]))
			}
			slices.Reverse(run)
			return result{len(queue), violation, run}
		}
		m.steps(queue[i], func(next S, _ step) {
			if !seen[next] {
				seen[next], queue, parents = true, append(queue, next), append(parents, i)
			}
		})
	}
	return result{states: len(queue)}
}

func describe[S comparable](m model[S], from, to S) (text string) {
	m.steps(from, func(next S, s step) {
		if next == to && text == "" {
			text = s.String()
		}
	})
	return text
}
