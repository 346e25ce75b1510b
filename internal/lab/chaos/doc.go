// Package chaos tests the whole system in one process and in virtual time. Each node has a disk and a wall clock of
// its own. There are two kinds of run on those nodes, which docs/internals/faults.md describes:
//
//   - A list of actions, drawn from a seed or kept in testdata, drives agents, relays and an operator through the real
//     commands. The truth is known, and every answer is held against it (federation_test.go, actions_test.go).
//   - In episodes, a seed chooses bursts of faults, package drive supplies the load, and package judge holds all that
//     was seen against the promises (world_test.go, faults_test.go).
//
// The faults stay within the promises' terms in one way only: after one node has lost data, no
// other does until the cluster is whole again. Everything else may come together.
//
// A seed or a list fixes what happens and in what order. Under .ci/repeatable, -schedule also fixes how a list's
// goroutines interleave. Otherwise a replay shows a failure often, not always. A failure keeps its evidence.
package chaos
