// Package simulation tests the production protocol, engine, log and store on a simulated network,
// clock and disk. One seed decides everything, so a failure prints the command that replays it.
//
//	go test ./internal/replica/simulation -seeds 100000 -timeout 0   # a long run
//	go test ./internal/replica/simulation -run Seeds -seed 17 -v   # one seed, with its story
package simulation
