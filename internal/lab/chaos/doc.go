// Package chaos tests whole nodes together, in one process and in virtual time. Each node has a
// disk and a wall clock of its own. A seed chooses the faults, package drive supplies the load, and
// package judge holds all that was seen against the promises.
//
// The faults stay within the promises' terms in one way only: after one node has lost data, no
// other does until the cluster is whole again. Everything else may come together.
//
// A seed fixes which faults come and in what order, but not how goroutines interleave or what the
// load is. A replay therefore shows a failure often, not always, and a failure keeps its evidence.
package chaos
